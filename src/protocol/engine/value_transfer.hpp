// Moves one rank's inputs into its lane's slots, and its results out of them.
#pragma once

#include <array>

#include "plan/generators/sliced.hpp"
#include "protocol/engine/execution_state.hpp"
#include "protocol/engine/pending_call.hpp"
#include "protocol/shared_region/working_set.hpp"
#include "rankscan/statistics.hpp"

namespace rankscan::protocol {

// The result of an unpipelined call stays in shared memory, which the call then holds. It is copied to the call's
// staging memory only if a later execution needs the slots first. A pipelined call collects its result in the staging
// memory, or in the total area, which it holds in the same way.
class ValueTransfer {
 public:
  ValueTransfer(const SharedRegion& region, const LaneView& lane, int rank, Statistics& statistics)
      : lane_(lane),
        statistics_(statistics),
        rank_(rank),
        total_area_(region.get_total_area()),
        total_slices_slot_(plan::get_total_slices_slot(region.get_topology().get_rank_count())) {}

  // Decides where the segments of a pipelined call go. Throws Error(kResourceExhausted).
  void choose_destinations(PendingCall& pending, const CachedPlan& cached, bool has_commit_barrier);

  // Stages the results in all ordinary entries. After an exchange's first segment, other ranks write there without
  // waiting.
  void release_entries();
  // Sets run.area. Exceptions of the operator and of the input writer propagate.
  void write_input(ExecutionState& run);

  // Each requires a finished execution. They throw Error(kResourceExhausted).
  void hold_result(const ExecutionState& run);
  void copy_segment_result(const ExecutionState& run, OutputSlots slots);

  void list_working_set(WorkingSet& working_set) const { working_set.add_members(*this, entry_owners_[1]); }

 private:
  InPlaceArea choose_area(const ExecutionState& run);
  PendingCall*& get_owner(const ExecutionState& run);
  void list_rank_prefixes(const ExecutionState& run) const;

  const LaneView& lane_;
  Statistics& statistics_;
  int rank_;
  InPlaceArea packed_area_;  // Of the latest execution in a packed area, which had this stride.
  std::uint64_t packed_stride_ = 0;
  PendingCall* packed_area_owner_ = nullptr;
  std::array<PendingCall*, kEntryCount> entry_owners_{};
  std::array<PendingCall*, kMaxBatchConcurrency> batch_area_owners_{};
  std::array<ExecutionIndex, kMaxBatchConcurrency> batch_area_executions_{};  // The latest execution of each area.
  StagingBuffer initial_operands_;
  StagingBuffer batch_input_;
  std::span<std::byte> total_area_;
  int total_slices_slot_;
  PendingCall* total_area_owner_ = nullptr;
  bool can_stage_directly_ = false;  // The routines of the current pipelined call may write to its destinations.
};

}  // namespace rankscan::protocol
