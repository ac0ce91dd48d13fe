// Runs the scan of a batch of blocks on the communicator.
#pragma once

#include <cstddef>
#include <cstdint>

#include "loop/block_operator.hpp"
#include "loop/work_budget.hpp"
#include "rankscan/communicator.hpp"

namespace rankscan::loop {

// Valid until the next batch starts, or this batch's request completes.
struct BatchResult {
  const std::byte* prefixes = nullptr;  // Undefined on rank 0.
  const std::byte* totals = nullptr;
};

// A block that is too long for a fused call is scanned by ordinary blocking calls, one step at a time.
// Methods throw Error if a call fails.
class BatchScanner {
 public:
  // It is valid until the next recovery.
  BatchScanner(Communicator& communicator, const BlockOperator& operation, WorkBudget& budget);
  BatchScanner(const BatchScanner&) = delete;
  BatchScanner& operator=(const BatchScanner&) = delete;

  [[nodiscard]] bool is_fused() const noexcept { return max_batch_length_ > 0; }
  [[nodiscard]] std::uint64_t get_max_batch_length() const noexcept { return is_fused() ? max_batch_length_ : 1; }

  // Its totals have the same flags on all ranks. Requires is_fused().
  [[nodiscard]] Request start_batch(std::uint64_t block_count, int concurrency, const InputWriter& write_input);
  // One block, with the fastest plan. Its total can have has_operator_failed on some ranks only.
  [[nodiscard]] Request start_lockstep_batch(const InputWriter& write_input);
  [[nodiscard]] BatchResult wait_for_result(Request& request) const;

 private:
  void scan_long_block(const InputWriter& write_input);
  static void combine_blocks(const void* context, const void* lower, const void* upper, void* result,
                             std::size_t block_count);
  static void combine_segments(const void* context, const void* lower, const void* upper, void* result,
                               std::size_t element_count);

  Communicator& communicator_;
  const BlockOperator& operation_;
  WorkBudget& budget_;
  Batch lockstep_batch_;
  std::uint64_t max_batch_length_ = 0;
  AlignedBuffer long_blocks_;  // The prefix and the total, unless is_fused().
};

}  // namespace rankscan::loop
