#include "loop/verification/element_hasher.hpp"

#include <algorithm>
#include <cstring>
#include <functional>

namespace rankscan::loop {
namespace {

constexpr std::size_t kChunkBytes = std::size_t{8} << 10U;

auto select_comparison(const OperatorView& operation, const ProgramTraits& traits) {
  const auto are_equal = traits.are_elements_equal != nullptr ? traits.are_elements_equal : operation.is_equal;
  return traits.may_have_unused_bytes ? are_equal : nullptr;
}

}  // namespace

ElementHasher::ElementHasher(const OperatorView& operation, const ProgramTraits& traits)
    : element_bytes_(operation.element_bytes),
      value_mask_(static_cast<const std::byte*>(operation.value_mask)),
      are_equal_(select_comparison(operation, traits)),
      chunk_element_count_(std::max<std::size_t>(kChunkBytes / element_bytes_, 1)),
      chunk_(allocate_aligned(chunk_element_count_ * element_bytes_ + sizeof(Hash128),
                              std::max(alignof(std::max_align_t), operation.element_alignment))) {}

[[gnu::hot]] Hash128 ElementHasher::hash_elements(const std::byte* elements, std::size_t count) {
  if (value_mask_ == nullptr && are_equal_ == nullptr) return hash_bytes({elements, count * element_bytes_});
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

[[gnu::hot]] void ElementHasher::copy_canonical_element(const std::byte* element, std::byte* copy) const {
  if (value_mask_ == nullptr) {
    std::memcpy(copy, element, element_bytes_);
  } else {
    std::transform(element, element + element_bytes_, value_mask_, copy, std::bit_and());
  }
  if (are_equal_ != nullptr) clear_unused_bytes(element, copy);
}

// Only operator== knows which bytes of a union are in use. It also ignores the sign of a zero, so a byte counts as
// unused only if another of its bits can change too.
void ElementHasher::clear_unused_bytes(const std::byte* element, std::byte* copy) const {
  constexpr std::byte kExponentBit{0x40};
  for (std::byte& byte : std::span(copy, element_bytes_)) {
    const std::byte original = byte;
    const auto is_ignored = [&](std::byte value) {
      byte = value;
      return are_equal_(element, copy);
    };
    const bool is_unused = original != std::byte{} && is_ignored(std::byte{}) && is_ignored(original ^ kExponentBit);
    byte = is_unused ? std::byte{} : original;
  }
}

}  // namespace rankscan::loop
