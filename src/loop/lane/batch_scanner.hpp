// Runs the scan of a batch of blocks on the communicator.
#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "context/lane.hpp"
#include "loop/block/block_codec.hpp"
#include "loop/block/block_operator.hpp"
#include "loop/lane/lane_scan.hpp"
#include "loop/speculation/cost_sampler.hpp"
#include "loop/step/work_budget.hpp"
#include "rankscan/communicator.hpp"

namespace rankscan::loop {

// How a loop's blocks are scanned until the next recovery.
struct BatchLayout {
  bool can_scan_blocks = false;  // A block is short enough to be an element of an ordinary call.
  // With BatchScope::kRanks, each rank is the leader of a lane of its own.
  detail::BatchScope scope = detail::BatchScope::kRanks;
  std::uint64_t max_batch_length = 0;  // 0 if a block fits no batch.
  int rank_index = 0;                  // In the lane. The other members are equal on all ranks.
};

[[nodiscard]] BatchLayout choose_batch_layout(Communicator& communicator, const BlockOperator& operation,
                                              const PartitionMap& map);

// A block that is too long for a fused call is scanned by ordinary blocking calls, one step at a time.
// Methods throw Error if a call fails.
class BatchScanner {
 public:
  // It is valid until the next recovery.
  BatchScanner(Communicator& communicator, const BlockOperator& operation, WorkBudget& budget, const PartitionMap& map);
  BatchScanner(const BatchScanner&) = delete;
  BatchScanner& operator=(const BatchScanner&) = delete;

  [[nodiscard]] bool is_fused() const noexcept { return layout_.max_batch_length > 0; }
  [[nodiscard]] std::uint64_t get_max_batch_length() const noexcept {
    return is_fused() ? layout_.max_batch_length : 1;
  }
  // More than two batches in flight are shorter ones.
  [[nodiscard]] std::uint64_t get_max_steps_in_flight() const noexcept {
    return is_fused() ? 2 * layout_.max_batch_length : 1;
  }
  [[nodiscard]] bool can_scan_blocks() const noexcept { return layout_.can_scan_blocks; }
  [[nodiscard]] detail::Lane& get_lane() noexcept { return lane_; }
  [[nodiscard]] detail::BatchScope get_scope() const noexcept { return layout_.scope; }
  [[nodiscard]] int get_rank_index() const noexcept { return layout_.rank_index; }

  // Its totals have the same flags on all ranks, except that a lockstep batch has the fastest plan, and so can have
  // has_operator_failed on some ranks only.
  [[nodiscard]] Request start_batch(const Turn& turn, const InputWriter& write_input);
  [[nodiscard]] bool should_chain(std::uint64_t step_count, int concurrency, detail::BatchPlanning planning) const;
  // A leader calls it before it starts a chained batch.
  void set_next_chain(detail::BatchChain& chain) noexcept { next_chain_ = &chain; }
  [[nodiscard]] CostSampler& get_sampler() const noexcept { return sampler_; }
  // For a leader. The result is valid until the next batch starts, or this batch's request completes.
  [[nodiscard]] BatchResult wait_for_result(Request& request);

 private:
  [[nodiscard]] Batch make_batch(std::uint64_t step_count, int concurrency) const;
  void scan_long_block(const InputWriter& write_input);
  void scan_long_vector(std::byte* input, std::byte* total);
  static void combine_blocks(const void* context, const void* lower, const void* upper, void* result,
                             std::size_t block_count);
  static void combine_segments(const void* context, const void* lower, const void* upper, void* result,
                               std::size_t element_count);

  Communicator& communicator_;
  const BlockOperator& operation_;
  WorkBudget& budget_;
  PartitionMap map_;
  detail::Lane lane_;
  OperatorView view_;
  BatchLayout layout_;
  std::vector<const std::byte*> prefixes_;
  detail::BatchChain* next_chain_ = nullptr;
  AlignedBuffer long_blocks_;  // The prefix and the total, unless is_fused().
  BlockCodec codec_{operation_};
  mutable CostSampler sampler_{operation_, codec_};
};

}  // namespace rankscan::loop
