// A block is one step of a batch: a header, then the step's vector. A batch is a single scan whose elements are blocks.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <map>

#include "base/aligned_buffer.hpp"
#include "base/prefetch.hpp"
#include "rankscan/operator.hpp"
#include "rankscan/status.hpp"

namespace rankscan::loop {

// What the ranks tell each other with each batch. The comments say how two ranks' values are combined.
struct BatchSignals {
  std::int64_t time_ns = 0;                 // The lower rank's, so the total has rank 0's clock.
  std::uint64_t digest = 0;                 // The sum.
  std::uint64_t storage_signals = 0;        // The sum.
  std::uint64_t output_bytes = 0;           // The maximum.
  std::uint32_t window_limit = UINT32_MAX;  // The minimum.
  bool must_halt = false;                   // The disjunction. Set for a stop request.
  bool needs_verdict = false;               // The disjunction. Set by a rank that has a backlog, or is blocked.
};

struct BlockHeader {
  std::uint64_t step = 0;
  // The vector is undefined if any of these four is set. has_operator_failed depends on the parenthesisation, so it can
  // differ between the totals of two ranks, unless the batch has a uniform total. The others cannot.
  bool is_fold_skipped = false;  // A rank had no time for the step, or was blocked.
  bool has_fold_failed = false;
  bool has_operator_failed = false;
  bool has_step_mismatch = false;
  bool is_state = false;   // In a sequential step: the vector includes the carry and the inputs of all lower ranks.
  BatchSignals signals{};  // Used in the first block of a batch.

  [[nodiscard]] bool has_vector() const noexcept {
    return !is_fold_skipped && !has_fold_failed && !has_operator_failed && !has_step_mismatch;
  }
};

[[nodiscard]] inline const BlockHeader& get_header(const std::byte* block) noexcept {
  return *reinterpret_cast<const BlockHeader*>(block);
}
[[nodiscard]] inline BlockHeader& get_header(std::byte* block) noexcept {
  return *reinterpret_cast<BlockHeader*>(block);
}

// Lifts the user's operator to blocks. An exception in a speculated step must not fail the call, so it becomes a flag
// of that step's header. Only a lack of resources fails the call.
class BlockOperator {
 public:
  BlockOperator(const OperatorView& operation, std::size_t vector_bytes);
  BlockOperator(const BlockOperator&) = delete;
  BlockOperator& operator=(const BlockOperator&) = delete;

  [[nodiscard]] OperatorView get_view() const noexcept;
  [[nodiscard]] const OperatorView& get_vector_operator() const noexcept { return operation_; }
  [[nodiscard]] std::size_t get_element_count() const noexcept { return element_count_; }
  [[nodiscard]] std::size_t get_vector_bytes() const noexcept { return vector_bytes_; }
  [[nodiscard]] std::size_t get_block_bytes() const noexcept { return block_bytes_; }
  template <typename Byte>
  [[nodiscard]] Byte* get_vector(Byte* block) const noexcept {
    return block + alignment_;
  }

  [[nodiscard]] AlignedBuffer allocate_vector() const { return allocate_aligned(vector_bytes_, alignment_); }
  [[nodiscard]] AlignedBuffer copy_vector(const std::byte* vector) const {
    AlignedBuffer copy = allocate_vector();
    std::copy_n(vector, vector_bytes_, copy.get());
    return copy;
  }
  [[nodiscard]] AlignedBuffer allocate_blocks(std::size_t block_count) const {
    return allocate_aligned(block_count * block_bytes_, alignment_);
  }

  void prefetch_block(const std::byte* block) const noexcept {
    prefetch<false>(block, sizeof(BlockHeader));
    prefetch_vector(get_vector(block));
  }
  void prefetch_vector(const std::byte* vector) const noexcept {
    prefetch<false>(vector, std::min<std::uint64_t>(vector_bytes_, kMaxPrefetchBytes));
  }

  // Writes the header of `step` and identity elements.
  void initialize_block(std::uint64_t step, std::byte* block) const noexcept;
  // Throws what the user's operator throws.
  void combine_vectors(const std::byte* lower, const std::byte* upper, std::byte* result) const {
    operation_.apply(operation_.context, lower, upper, result, element_count_);
  }
  [[nodiscard]] static BlockHeader combine_headers(const BlockHeader& lower, const BlockHeader& upper) noexcept;
  // The function of get_view(). `context` is a BlockOperator.
  static void combine_blocks(const void* context, const void* lower, const void* upper, void* result,
                             std::size_t block_count);

  // Call it in a catch block, for the operator's exception in the scan of `step`. Throws Error for a lack of resources.
  void record_current_exception(std::uint64_t step) const;
  // A rounding operator's first recorded exception in this process since clear_error(step), or an ok status.
  [[nodiscard]] Status find_error(std::uint64_t step) const;
  void clear_error(std::uint64_t step) {
    if (!operation_.is_exact && !errors_.empty()) errors_.erase(step);
  }

 private:
  OperatorView operation_;
  std::size_t element_count_;
  std::size_t vector_bytes_;
  std::size_t alignment_;  // Also the offset of the vector in its block.
  std::size_t block_bytes_;
  mutable std::map<std::uint64_t, Status> errors_;  // By step.
};

}  // namespace rankscan::loop
