// One rank's side of its current all-gather, gather, scatter or all-to-all.
//
// An exchange is a pipelined call, whose result stays in staging memory until the commit barrier. Its first segment
// runs alone. It carries the start of every stream, and gives all ranks the summary from which they derive the further
// segments. If the summary shows that the ranks disagree on a block's size, they transfer the sizes instead of the
// blocks, to name both ranks. No rank then enters the commit barrier.
#pragma once

#include <array>
#include <memory>
#include <optional>
#include <vector>

#include "protocol/engine/execution_state.hpp"
#include "protocol/exchange/block_receiver.hpp"
#include "protocol/exchange/block_sender.hpp"
#include "protocol/exchange/segment_budget.hpp"

namespace rankscan::protocol {

class Exchange {
 public:
  Exchange(const SharedRegion& region, int rank);

  // Valid until the next call of this method. Throws Error(kInvalidArgument).
  CachedPlan& find_plan(const Call& call);
  // Requires find_plan() for this call, and no execution in flight. Throws Error.
  void begin_call(PendingCall& pending);

  // The segments that are known so far, and that write_segment() has not written.
  [[nodiscard]] std::uint64_t get_unwritten_segment_count() const { return unwritten_segment_count_; }
  // If true, the next segment overlaps no other.
  [[nodiscard]] bool is_first_segment() const {
    return phase_ == Phase::kFirstBlockSegment || phase_ == Phase::kFirstSizeSegment;
  }
  // If true, the commit barrier follows those segments.
  [[nodiscard]] bool is_schedule_final() const { return phase_ == Phase::kBlocks; }

  // Also sets run.value_bytes.
  void write_segment(ExecutionState& run);
  // Requires that `run` has finished. Returns a cause if this rank expects another size than a source sends.
  [[nodiscard]] std::optional<Cause> read_segment(const ExecutionState& run);

 private:
  enum class Phase : std::uint8_t { kFirstBlockSegment, kBlocks, kFirstSizeSegment, kSizes };

  struct CachedExchange {
    CachedPlan cached;
    SegmentBudget budget;
  };

  [[nodiscard]] plan::ExchangeRoles get_roles() const;
  [[nodiscard]] SegmentView get_segment(const ExecutionState& run) const {
    return {region_, current_->cached.plan, endpoint_, lanes_, run.entry, current_->cached.stride};
  }
  void begin_transfer(const std::byte* input, BlockLayout send_layout, std::byte* output, BlockLayout receive_layout);
  void begin_size_transfer();
  [[nodiscard]] std::optional<Cause> compare_sizes() const;

  SharedRegion region_;
  int rank_;
  int endpoint_;
  std::vector<LaneView> lanes_;
  int lane_index_;
  std::array<std::unique_ptr<CachedExchange>, 4> latest_plans_;  // Of each collective.
  CachedExchange* current_ = nullptr;

  Phase phase_ = Phase::kBlocks;
  std::uint64_t unwritten_segment_count_ = 0;
  std::uint64_t unread_segment_count_ = 0;
  ExchangeSummary summary_;  // Of this rank.
  BlockSender sender_;
  BlockReceiver receiver_;
  // Only after a mismatch.
  BlockLayout expected_layout_;
  std::vector<std::uint64_t> sent_sizes_;
  std::vector<std::uint64_t> received_sizes_;
};

}  // namespace rankscan::protocol
