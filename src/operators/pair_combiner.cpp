#include "operators/pair_combiner.hpp"

#include <algorithm>
#include <bit>
#include <cstdint>

namespace rankscan::operators {

void PairCombiner::combine_pairs(const OperatorView& operation) {
  if (pairs_.empty()) return;
  const std::size_t element_bytes = operation.element_bytes;
  const std::size_t alignment = std::max(kOperandAlignment, operation.element_alignment);
  const std::size_t stride = (pairs_.size() * element_bytes + alignment - 1) / alignment * alignment;
  if (capacity_bytes_ < 3 * stride || vectors_.get_deleter().alignment < std::align_val_t{alignment}) {
    vectors_ = allocate_aligned(std::bit_ceil(3 * stride), alignment);
    capacity_bytes_ = std::bit_ceil(3 * stride);
  }
  std::byte* const lower = vectors_.get();
  std::byte* const upper = lower + stride;
  std::byte* const result = upper + stride;
  for (std::size_t offset = 0; const Pair& pair : pairs_) {
    copy_element(pair.lower, lower + offset, element_bytes);
    copy_element(pair.upper, upper + offset, element_bytes);
    offset += element_bytes;
  }
  operation.apply(operation.context, lower, upper, result, pairs_.size());
  for (std::size_t offset = 0; const Pair& pair : pairs_) {
    copy_element(result + offset, pair.result, element_bytes);
    offset += element_bytes;
  }
  pairs_.clear();
}

std::size_t PairCombiner::combine_unaligned_elements(const OperatorView& operation, const std::byte* lower,
                                                     const std::byte* upper, std::byte* result, std::size_t count) {
  const std::uintptr_t mask = std::max(kOperandAlignment, operation.element_alignment) - 1;
  const auto is_aligned = [&](const std::byte* element) {
    return (reinterpret_cast<std::uintptr_t>(element) & mask) == 0;
  };
  clear_pairs();
  while (pairs_.size() < count && !(is_aligned(lower) && is_aligned(upper) && is_aligned(result))) {
    add_pair(lower, upper, result);
    lower += operation.element_bytes;
    upper += operation.element_bytes;
    result += operation.element_bytes;
  }
  const std::size_t combined_count = pairs_.size();
  combine_pairs(operation);
  return combined_count;
}

}  // namespace rankscan::operators
