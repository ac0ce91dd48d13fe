// A hash table from texts to integers, for a lookup in every row. A lookup of up to 16 bytes reads only its slot.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "replay/schema/field_block.hpp"

namespace rankscan::replay {

// A key is a text and a tag.
class TextIndex {
 public:
  static constexpr std::uint32_t kAbsent = UINT32_MAX;

  [[nodiscard]] std::size_t size() const noexcept { return entry_count_; }

  [[nodiscard]] std::uint32_t find(std::string_view text, std::uint32_t tag = 0) const noexcept;
  // Replaces each of `tags` by the value of that tag and its row's field.
  void find_column(FieldColumn fields, std::span<std::uint32_t> tags) const noexcept;

  // The key is absent, and `value` is not kAbsent.
  void insert(std::string_view text, std::uint32_t tag, std::uint32_t value);

 private:
  static constexpr std::size_t kMaxInlineBytes = 2 * kWordBytes;

  struct Key {
    std::uint64_t low = 0;
    std::uint64_t high = 0;            // For a long text, its hash.
    std::uint64_t shape = UINT64_MAX;  // The size and the tag.

    friend bool operator==(const Key&, const Key&) = default;
  };
  struct Slot {
    Key key;
    std::uint32_t value = kAbsent;
    std::uint32_t long_text_index = 0;
  };

  [[nodiscard]] static Key make_key(std::string_view text, std::uint32_t tag) noexcept;
  [[nodiscard]] static std::uint64_t hash_key(const Key& key) noexcept;
  void store_slot(const Slot& slot) noexcept;

  unsigned index_shift_ = 64 - 8;
  std::vector<Slot> slots_ = std::vector<Slot>(std::size_t{1} << (64 - index_shift_));
  std::vector<std::string> long_texts_;
  std::size_t entry_count_ = 0;
};

}  // namespace rankscan::replay
