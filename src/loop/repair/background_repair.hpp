// Recomputes lost output on all cores of the job, while the steps continue.
//
// In a round, all ranks derive one plan from the missing output. The state logs of its tasks are broadcast, and one
// rank of each core starts a RepairWorker, as does the reader of each local group. Its files are synchronised with
// every checkpoint. A round needs no commit and no undo: whatever a worker writes is correct, and the audit before the
// job's success finds whatever it has not written.
#pragma once

#include <chrono>
#include <cstdint>
#include <optional>

#include "loop/loop_context.hpp"
#include "loop/repair/repair_plan.hpp"
#include "loop/repair/repair_worker.hpp"

namespace rankscan::loop {

// It outlives recoveries. All methods but cancel_round() are collective, and require the context's store.
class BackgroundRepair {
 public:
  explicit BackgroundRepair(LoopContext& context) : context_(context) {}

  // Finds the output that is missing before first_step, and starts to recompute it if all ranks have a recomputer.
  void begin_epoch(std::uint64_t first_step, const VectorDescription& vectors);
  // Returns kRunning if it has started a round, and kFailed if `missing` must be recomputed in another way.
  RepairOutcome start_round(const storage::MissingOutput& missing);
  // Returns false if the loop must halt before the round, if any, has ended.
  bool wait_for_round();
  void cancel_round();

 private:
  void start_round_before_first_step();
  RepairOutcome send_logs(const storage::MissingOutput& missing, const RepairPlan& plan,
                          std::vector<WorkerTask>& own_tasks);
  void start_worker();
  void schedule_poll();
  RepairOutcome poll_round(std::chrono::nanoseconds timeout, bool must_stop);

  LoopContext& context_;
  VectorDescription vectors_;
  // All five are equal on all ranks.
  std::uint64_t first_step_ = 0;            // Of the epoch.
  std::uint64_t missing_extent_count_ = 0;  // At the start of the round.
  bool is_enabled_ = false;                 // A failure clears it for the rest of the epoch.
  bool is_running_ = false;
  bool is_partial_ = false;
  std::optional<WorkerAssignment> delayed_assignment_;
  RepairWorker worker_{context_.options.output.io_timeout};
};

}  // namespace rankscan::loop
