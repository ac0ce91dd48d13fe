#include "replay/schema/text_index.hpp"

#include <span>

#include "replay/hash.hpp"

namespace rankscan::replay {

std::uint64_t TextIndex::hash_text(std::string_view text) noexcept {
  return hash_bytes(std::as_bytes(std::span(text)));
}

void TextIndex::store_slot(const Slot& slot) noexcept {
  std::size_t index = get_first_index(slot.key);
  while (slots_[index].value != kAbsent) {
    index = (index + 1) & (slots_.size() - 1);
  }
  slots_[index] = slot;
}

void TextIndex::insert(std::string_view text, std::uint32_t tag, std::uint32_t value) {
  if (++entry_count_ * 3 > slots_.size()) {
    std::vector<Slot> old_slots(slots_.size() * 2);
    old_slots.swap(slots_);
    --index_shift_;
    for (const Slot& slot : old_slots) {
      if (slot.value != kAbsent) {
        store_slot(slot);
      }
    }
  }
  store_slot({make_key(text, tag), value, static_cast<std::uint32_t>(long_texts_.size())});
  if (text.size() > kMaxInlineBytes) {
    long_texts_.emplace_back(text);
  }
}

}  // namespace rankscan::replay
