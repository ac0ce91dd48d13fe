// A hash table from short texts to values, for a lookup in every row. A lookup does not allocate.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "replay/hash.hpp"

namespace rankscan::replay {

template <typename Value>
class TextIndex {
 public:
  [[nodiscard]] std::size_t size() const noexcept { return entry_count_; }

  // The pointer is valid until the next insertion.
  [[nodiscard]] const Value* find(std::string_view text) const noexcept {
    const std::uint32_t hash = hash_text(text);
    for (std::size_t index = hash;; ++index) {
      const Slot& slot = slots_[index & (slots_.size() - 1)];
      if (slot.hash == 0) {
        return nullptr;
      }
      if (slot.hash == hash && std::string_view(bytes_.data() + slot.offset, slot.size) == text) {
        return &slot.value;
      }
    }
  }

  // `text` is absent.
  void insert(std::string_view text, const Value& value) {
    if (++entry_count_ * 2 > slots_.size()) {
      std::vector<Slot> old_slots(slots_.size() * 2);
      old_slots.swap(slots_);
      for (const Slot& slot : old_slots) {
        if (slot.hash != 0) {
          store_slot(slot);
        }
      }
    }
    store_slot({bytes_.size(), static_cast<std::uint32_t>(text.size()), hash_text(text), value});
    bytes_.append(text);
  }

 private:
  struct Slot {
    std::size_t offset = 0;
    std::uint32_t size = 0;
    std::uint32_t hash = 0;  // 0 in an empty slot.
    Value value{};
  };

  static std::uint32_t hash_text(std::string_view text) noexcept {
    return static_cast<std::uint32_t>(hash_bytes(std::as_bytes(std::span(text)))) | 1U << 31;
  }

  void store_slot(const Slot& slot) noexcept {
    std::size_t index = slot.hash;
    while (slots_[index & (slots_.size() - 1)].hash != 0) {
      ++index;
    }
    slots_[index & (slots_.size() - 1)] = slot;
  }

  std::vector<Slot> slots_ = std::vector<Slot>(64);  // A power of two.
  std::string bytes_;
  std::size_t entry_count_ = 0;
};

}  // namespace rankscan::replay
