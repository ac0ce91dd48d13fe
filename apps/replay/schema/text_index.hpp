// A hash table from texts to integers, for a lookup in every row. A lookup of up to 16 bytes reads only its slot.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "replay/schema/short_text.hpp"

namespace rankscan::replay {

// A key is a text and a tag.
class TextIndex {
 public:
  static constexpr std::uint32_t kAbsent = UINT32_MAX;

  [[nodiscard]] std::size_t size() const noexcept { return entry_count_; }

  template <Padding kPadding = Padding::kAbsent>
  [[nodiscard]] std::uint32_t find(std::string_view text, std::uint32_t tag = 0) const noexcept {
    const Key key = make_key<kPadding>(text, tag);
    for (std::size_t index = get_first_index(key);; index = (index + 1) & (slots_.size() - 1)) {
      const Slot& slot = slots_[index];
      const bool is_equal = ((slot.key.low ^ key.low) | (slot.key.high ^ key.high) | (slot.key.shape ^ key.shape)) == 0;
      if (is_equal && (text.size() <= kMaxInlineBytes || long_texts_[slot.long_text_index] == text)) [[likely]] {
        return slot.value;
      }
      if (slot.value == kAbsent) {
        return kAbsent;
      }
    }
  }

  // The key is absent, and `value` is not kAbsent.
  void insert(std::string_view text, std::uint32_t tag, std::uint32_t value);

 private:
  static constexpr std::size_t kMaxInlineBytes = 2 * kWordBytes;

  struct Key {
    std::uint64_t low = 0;
    std::uint64_t high = 0;   // For a long text, its hash.
    std::uint64_t shape = 0;  // The size and the tag.
  };
  struct Slot {
    Key key;
    std::uint32_t value = kAbsent;
    std::uint32_t long_text_index = 0;
  };

  template <Padding kPadding = Padding::kAbsent>
  [[nodiscard]] static Key make_key(std::string_view text, std::uint32_t tag) noexcept {
    const std::uint64_t shape = text.size() << 32 | tag;
    if (text.size() > kMaxInlineBytes) [[unlikely]] {
      return {load_word(text.data()), hash_text(text), shape};
    }
    if constexpr (kPadding == Padding::kPresent) {
      const char* const mask = get_prefix_mask(text.size());
      return {load_word(text.data()) & load_word(mask),
              load_word(text.data() + kWordBytes) & load_word(mask + kWordBytes), shape};
    } else {
      return {load_first_word<kPadding>(text), text.size() > kWordBytes ? load_short_text(text.substr(kWordBytes)) : 0,
              shape};
    }
  }
  [[nodiscard]] static std::uint64_t hash_text(std::string_view text) noexcept;

  // Multiplicative hashing, whose high bits depend on all others.
  [[nodiscard]] std::size_t get_first_index(const Key& key) const noexcept {
    const std::uint64_t sum =
        key.low * 0x9E37'79B9'7F4A'7C15 + key.high * 0xC2B2'AE3D'27D4'EB4F + key.shape * 0x1656'67B1'9E37'79F9;
    return (sum ^ sum >> 32) * 0xD6E8'FEB8'6659'FD93 >> index_shift_;
  }
  void store_slot(const Slot& slot) noexcept;

  unsigned index_shift_ = 64 - 8;
  std::vector<Slot> slots_ = std::vector<Slot>(std::size_t{1} << (64 - index_shift_));
  std::vector<std::string> long_texts_;
  std::size_t entry_count_ = 0;
};

}  // namespace rankscan::replay
