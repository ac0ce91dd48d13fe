#include "replay/schema/text_index.hpp"

#include <span>

#include "replay/hash.hpp"
#include "replay/input/vectorized_call.hpp"

namespace rankscan::replay {

TextIndex::Key TextIndex::make_key(std::string_view text, std::uint32_t tag) noexcept {
  const std::uint64_t high = text.size() > kMaxInlineBytes ? hash_bytes(std::as_bytes(std::span(text)))
                             : text.size() > kWordBytes    ? load_short_text(text.substr(kWordBytes))
                                                           : 0;
  return {load_first_word(text), high, text.size() << 32U | tag};
}

// Multiplicative hashing, whose high bits depend on all others.
inline std::uint64_t TextIndex::hash_key(const Key& key) noexcept {
  const std::uint64_t sum = key.low * 0x9E37'79B9'7F4A'7C15 + key.high * 0xC2B2'AE3D'27D4'EB4F + key.shape;
  return (sum ^ sum >> 32U) * 0xD6E8'FEB8'6659'FD93;
}

[[gnu::noinline]] std::uint32_t TextIndex::find(std::string_view text, std::uint32_t tag) const noexcept {
  const Key key = make_key(text, tag);
  for (std::size_t index = hash_key(key) >> index_shift_;; index = (index + 1) & (slots_.size() - 1)) {
    const Slot& slot = slots_[index];
    if (slot.value == kAbsent ||
        (slot.key == key && (text.size() <= kMaxInlineBytes || long_texts_[slot.long_text_index] == text))) {
      return slot.value;
    }
  }
}

void TextIndex::find_column(const FieldColumn fields, std::span<std::uint32_t> tags) const noexcept {
  call_vectorized([this, fields, tags, slots = slots_.data(), index_shift = index_shift_] {
    const std::uint32_t* offsets = fields.offsets;
    for (std::uint32_t& tag : tags) {
      const std::string_view text(fields.text + offsets[0], offsets[1] - offsets[0] - 1);
      offsets += fields.stride;
      const std::uint64_t shape = text.size() << 32U | tag;
      if (text.size() <= kWordBytes) [[likely]] {
        const std::uint64_t low = load_word(text.data()) & load_word(get_prefix_mask(text.size()));
        const Slot& slot = slots[hash_key({low, 0, shape}) >> index_shift];
        if (slot.key.low == low && slot.key.shape == shape) [[likely]] {
          tag = slot.value;
          continue;
        }
      } else if (text.size() <= kMaxInlineBytes) {
        const Key key{load_word(text.data()),
                      load_word(text.data() + kWordBytes) & load_word(get_prefix_mask(text.size() - kWordBytes)),
                      shape};
        if (const Slot& slot = slots[hash_key(key) >> index_shift]; slot.key == key) [[likely]] {
          tag = slot.value;
          continue;
        }
      }
      tag = find(text, tag);
    }
  });
}

void TextIndex::store_slot(const Slot& slot) noexcept {
  std::size_t index = hash_key(slot.key) >> index_shift_;
  while (slots_[index].value != kAbsent) {
    index = (index + 1) & (slots_.size() - 1);
  }
  slots_[index] = slot;
}

void TextIndex::insert(std::string_view text, std::uint32_t tag, std::uint32_t value) {
  // A key outside its first slot costs a mispredicted branch, so a table that fits the cache is kept nearly empty.
  constexpr std::size_t kMaxSparseSlotCount = 8192;
  if (++entry_count_ * (slots_.size() < kMaxSparseSlotCount ? 32 : 3) > slots_.size()) {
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
