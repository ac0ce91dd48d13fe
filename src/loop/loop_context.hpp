// The state of one loop on one rank that outlives a recovery, and the calls of the program's optional callbacks.
#pragma once

#include <algorithm>
#include <functional>
#include <memory>

#include "loop/block/block_operator.hpp"
#include "loop/recovery/snapshot.hpp"
#include "loop/speculation/timeout_history.hpp"
#include "loop/step/partition_runner.hpp"
#include "loop/step/work_budget.hpp"
#include "rankscan/step_program.hpp"
#include "storage/output_store.hpp"

namespace rankscan::loop {

// Only a rank that writes checkpoints needs the carry.
[[nodiscard]] inline storage::Checkpoint make_checkpoint(const storage::OutputStore& store, const Snapshot& snapshot) {
  return {snapshot.step, store.writes_checkpoints() ? encode_checkpoint_state(snapshot) : std::vector<std::byte>()};
}

struct LoopContext {
  Communicator& communicator;
  StepProgram& program;
  const StepLoopOptions& options;
  BlockOperator operation;
  PartitionRunner partitions{
      program, operation, options, communicator.rank(), communicator.size(), communicator.get_timeout()};
  std::unique_ptr<storage::OutputStore> store{};  // Null without an output directory.
  StepLoopProgress progress{};
  std::function<void()> update_repair{};  // If set, a repair of lost output runs it before each report of progress.
  SnapshotHistory history{};
  TimeoutHistory timeouts{};
  JobRequest halt_request = JobRequest::kNone;  // The greatest that this rank has seen and the loop has not answered.

  // Returns true if this rank asks all ranks to halt, for a drain or a stop.
  bool poll_halt_request() {
    const bool must_stop = options.is_stop_requested && invoke_callback(options.is_stop_requested);
    halt_request = std::max(halt_request, must_stop ? JobRequest::kStop : communicator.poll_job_request());
    return halt_request != JobRequest::kNone;
  }

  void record_missing_output(const storage::MissingOutput& missing) noexcept {
    progress.missing_output_count = missing.extent_count;
    if (missing.extent_count > 0)
      progress.saved_step_count = std::min(progress.saved_step_count, missing.next_steps.begin);
  }

  // Without the steps that the missing output is worth.
  [[nodiscard]] std::uint64_t count_net_steps() const noexcept {
    if (progress.missing_output_count == 0) return progress.step_count;
    return progress.step_count -
           std::min(progress.step_count,
                    (progress.missing_output_count - 1) / partitions.get_map().partition_count + 1);
  }

  void notify_progress() {
    if (update_repair) update_repair();
    communicator.report_progress(count_net_steps(), options.step_count);
    if (options.on_progress) invoke_callback(options.on_progress, progress);
  }

  // The loop takes an Error for a failure that all ranks have, but a callback's may come from an OutputReader or from
  // another communicator. If a call of the loop's communicator has failed, fail_call returns that failure.
  template <typename Callback, typename... Arguments>
  typename Callback::result_type invoke_callback(const Callback& callback, const Arguments&... arguments) {
    try {
      return callback(arguments...);
    } catch (const Error& error) {
      throw Error(communicator.fail_call(error.status()));
    }
  }
};

}  // namespace rankscan::loop
