// The output directory of one loop on one rank. Without a directory, the methods only answer drains and locate data
// sets.
#pragma once

#include <chrono>
#include <functional>
#include <optional>

#include "loop/loop_context.hpp"

namespace rankscan::loop {

// It owns context.store. All methods before report_disk_failure() are collective.
class LoopOutput {
 public:
  // Runs `steps` again on all ranks, from the nearest earlier state. Returns false if the loop halts first.
  using RepeatSteps = std::function<bool(storage::StepRange steps)>;

  // directory_key differs between the loops of a program, but not between the processes that run one loop.
  LoopOutput(LoopContext& context, std::uint64_t directory_key) : context_(context), directory_key_(directory_key) {}

  // Begins an attempt. Returns the latest step at which it may start.
  std::uint64_t open(std::uint64_t initial_checksum);
  // Returns the latest stored state up to max_step if it is later than `snapshot`, and otherwise `snapshot`.
  Snapshot load_later_state(Snapshot snapshot, std::uint64_t max_step);
  // Returns once no host's restoration of lost copies of the output or of a data set advances, or the loop must halt.
  void wait_for_restoration();
  // After the last step: recomputes the output that has no copy, and commits the run. Returns false if the loop halts
  // first.
  bool commit(const Snapshot& result, const RepeatSteps& repeat_steps);
  // After commit(): replaces the copies that are lost or on draining hosts. Returns false if some output has none.
  // Unless `is_final` is set, the job expects a further call, or another attempt.
  bool validate_commit(bool is_final);
  // Saves the state of a loop that halts, and answers a drain.
  void save(const Snapshot& state);

  // Asks the next recovery to move this host's ranks if its disk has failed. Returns false if there is nothing new to
  // report: a rank that has outlived that recovery cannot move, and fails the job with the disk's error.
  // In a subgroup it prints `fault` and waits for the eviction, so it returns false.
  bool report_disk_failure(const std::string& fault);
  // For each failed attempt.
  void record_failure();
  // True if the latest failure has interrupted a restoration, or has soon followed another. After a single failure the
  // steps run beside the restoration. Recurring ones would then take both copies.
  [[nodiscard]] bool are_failures_recurring() const noexcept { return are_failures_recurring_; }

 private:
  using Clock = std::chrono::steady_clock;

  [[nodiscard]] bool is_restoring() const;
  void save_checkpoint(const Snapshot& state);
  [[nodiscard]] int count_required_machines() const;
  bool agree_on_repeated_drain();
  bool wait_for_halt_request(const Snapshot& result);
  storage::StepRange try_commit(storage::Checkpoint checkpoint, bool is_final);
  void record_saved_step_count(std::uint64_t step_count);

  LoopContext& context_;
  std::uint64_t directory_key_;
  std::uint64_t output_id_ = 0;  // See report_copy_sets.
  std::optional<ScopedLoopSignal> disk_failure_signal_;
  std::optional<ScopedLoopSignal> machine_signal_;
  bool is_open_ = false;  // The failures that precede an attempt's open() count as one.
  std::optional<Clock::time_point> failure_time_;
  bool are_failures_recurring_ = false;
};

}  // namespace rankscan::loop
