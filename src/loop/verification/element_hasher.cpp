#include "loop/verification/element_hasher.hpp"

#include <algorithm>
#include <cstring>
#include <functional>
#include <utility>

namespace rankscan::loop {
namespace {

constexpr std::size_t kChunkBytes = std::size_t{8} << 10U;
constexpr std::byte kSignBit{0x80};
constexpr std::size_t kMaxNumberBytes = 10;  // Of an x87 long double.

// True if `word` can hold the sign and the exponent of a negative zero.
bool may_end_negative_zero(std::uint32_t word) { return word == 0x8000'0000 || word == 0x8000; }

// The same for a NaN.
bool may_end_nan(std::uint32_t word) {
  constexpr std::uint32_t kFloatExponent = 0x7f80'0000;
  constexpr std::uint32_t kLongDoubleExponent = 0x7fff;
  return (word & kFloatExponent) == kFloatExponent || (word | 0x8000U) == (kLongDoubleExponent | 0x8000U);
}

}  // namespace

ElementHasher::ElementHasher(const OperatorView& operation, const ProgramTraits& traits)
    : element_bytes_(operation.element_bytes),
      value_mask_(static_cast<const std::byte*>(operation.value_mask)),
      are_equal_(traits.are_elements_equal != nullptr ? traits.are_elements_equal : operation.is_equal),
      normalize_(traits.normalize_element),
      equates_zeros_(!operation.has_exact_identity),
      may_have_unused_bytes_(traits.may_have_unused_bytes),
      chunk_element_count_(std::max<std::size_t>(kChunkBytes / element_bytes_, 1)),
      chunk_(allocate_aligned(chunk_element_count_ * element_bytes_ + sizeof(Hash128),
                              std::max(alignof(std::max_align_t), operation.element_alignment))) {}

[[gnu::hot]] Hash128 ElementHasher::hash_elements(const std::byte* elements, std::size_t count) {
  if (value_mask_ == nullptr && are_equal_ == nullptr && !normalize_)
    return hash_bytes({elements, count * element_bytes_});
  Hash128 hash;
  for (std::size_t begin = 0; begin < count; begin += chunk_element_count_) {
    const std::size_t byte_count = std::min(chunk_element_count_, count - begin) * element_bytes_;
    for (std::size_t offset = 0; offset < byte_count; offset += element_bytes_) {
      copy_canonical_element(elements + begin * element_bytes_ + offset, chunk_.get() + offset);
    }
    std::memcpy(chunk_.get() + byte_count, &hash, sizeof(hash));
    hash = hash_bytes({chunk_.get(), byte_count + sizeof(hash)});
  }
  return hash;
}

[[gnu::hot]] Hash128 ElementHasher::hash_indexed_element(const std::byte* element, std::uint64_t index) {
  copy_canonical_element(element, chunk_.get());
  std::memcpy(chunk_.get() + element_bytes_, &index, sizeof(index));
  return hash_bytes({chunk_.get(), element_bytes_ + sizeof(index)});
}

// Equal elements give equal bytes.
[[gnu::hot]] void ElementHasher::copy_canonical_element(const std::byte* element, std::byte* copy) const {
  if (value_mask_ == nullptr) {
    std::memcpy(copy, element, element_bytes_);
  } else {
    std::transform(element, element + element_bytes_, value_mask_, copy, std::bit_and());
  }
  if (normalize_) normalize_(copy);
  if (are_equal_ == nullptr) return;
  if (may_have_unused_bytes_) return clear_ignored_bits(element, copy, 0, element_bytes_);
  for (std::size_t end = sizeof(std::uint32_t); end <= element_bytes_; end += sizeof(std::uint32_t)) {
    std::uint32_t word = 0;
    std::memcpy(&word, copy + end - sizeof(word), sizeof(word));
    if (may_end_nan(word) || (equates_zeros_ && may_end_negative_zero(word))) [[unlikely]] {
      clear_ignored_bits(element, copy, end - std::min(end, kMaxNumberBytes + 2), end);
    }
  }
}

// Only operator== knows which bits are part of the value. Clears each byte of the range, or else its sign bit, if the
// copy then still equals the element.
void ElementHasher::clear_ignored_bits(const std::byte* element, std::byte* copy, std::size_t begin,
                                       std::size_t end) const {
  for (std::byte& byte : std::span(copy + begin, copy + end)) {
    for (const std::byte cleared : {std::byte{}, byte & ~kSignBit}) {
      if (cleared == byte) break;
      const std::byte original = std::exchange(byte, cleared);
      if (are_equal_(element, copy)) break;
      byte = original;
    }
  }
}

}  // namespace rankscan::loop
