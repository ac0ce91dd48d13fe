// Applies an element-wise operator to pairs of elements at arbitrary addresses. It gathers them into aligned vectors,
// so that one invocation of the operator's function covers all pairs.
#pragma once

#include <cstddef>
#include <cstring>
#include <vector>

#include "base/aligned_buffer.hpp"
#include "rankscan/operator.hpp"

namespace rankscan::operators {

// The least alignment of an operator's operands.
inline constexpr std::size_t kOperandAlignment = 64;

// Copies of a constant size are inlined, which saves a call and touches no page of the C library.
inline constexpr std::size_t kInlineCopyBytes = 64;

inline void copy_element(const std::byte* source, std::byte* destination, std::size_t element_bytes) noexcept {
  constexpr std::size_t kWordBytes = 8;
  if (element_bytes % kInlineCopyBytes == 0) {
    for (std::size_t offset = 0; offset < element_bytes; offset += kInlineCopyBytes) {
      std::memcpy(destination + offset, source + offset, kInlineCopyBytes);
    }
  } else if (element_bytes >= kWordBytes && element_bytes <= 2 * kWordBytes) {
    std::memcpy(destination, source, kWordBytes);
    std::memcpy(destination + element_bytes - kWordBytes, source + element_bytes - kWordBytes, kWordBytes);
  } else {
    std::memcpy(destination, source, element_bytes);
  }
}

class PairCombiner {
 public:
  // Up to this size of the results, the gathered vectors stay in the caches.
  static constexpr std::size_t kCachedBytes = std::size_t{32} << 10U;

  // `result` may be one of the operands.
  void add_pair(const std::byte* lower, const std::byte* upper, std::byte* result) {
    pairs_.push_back({lower, upper, result});
  }
  [[nodiscard]] std::size_t get_pair_count() const noexcept { return pairs_.size(); }
  void clear_pairs() noexcept { pairs_.clear(); }

  // Writes the results, and clears the pairs. If the operator throws, it does neither.
  void combine_pairs(const OperatorView& operation);
  void combine_pairs_if_full(const OperatorView& operation) {
    if (pairs_.size() * operation.element_bytes >= kCachedBytes) combine_pairs(operation);
  }

  // Combines the first elements of three vectors of `count` elements, up to the index from which all three have the
  // alignment of an operator's operands. Returns that index, or `count`.
  std::size_t combine_unaligned_elements(const OperatorView& operation, const std::byte* lower, const std::byte* upper,
                                         std::byte* result, std::size_t count);

 private:
  struct Pair {
    const std::byte* lower;
    const std::byte* upper;
    std::byte* result;
  };

  std::vector<Pair> pairs_;
  AlignedBuffer vectors_;  // The lower operands, the upper operands and the results.
  std::size_t capacity_bytes_ = 0;
};

}  // namespace rankscan::operators
