// One rank's side of a job's checkpoints and durable ordered output. A step loop uses it like this:
//
//   after connect() and after each recover():
//     steps = store.open();
//     do {
//       state = the latest in-memory snapshot or store.load_checkpoint(steps.begin), at most at steps.begin;
//       store.begin_steps(state.step);
//       for each step from state.step to steps.end:
//         apply it, with append() if needs_output(step); end_step();
//         for each batch, add get_signals() over all ranks and pass the sum to on_signals();
//       steps = store.finish(state);
//     } while (!steps.is_empty());
//
// Output goes to the disk before its step is committed. That is safe, because a provisional value is exact, so a step
// that is repeated gives the same bytes. Readers see it only after a checkpoint, which follows the commit.
//
// Output that was lost with a disk does not delay the job: finish() returns its steps, and they run again at the end.
// A failed call is thrown as rankscan::Error. Any other exception is a permanent failure of this rank alone, which the
// caller passes to Communicator::fail_call.
#pragma once

#include <chrono>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>

#include "loop/storage/checkpointer.hpp"
#include "loop/storage/directory_survey.hpp"
#include "loop/storage/output_appender.hpp"
#include "loop/storage/output_auditor.hpp"
#include "rankscan/communicator.hpp"
#include "rankscan/output.hpp"

namespace rankscan::storage {

// Of the launcher that has started this process, if it has an id.
[[nodiscard]] std::optional<std::uint64_t> read_launch_id();

struct StoreEnvironment {
  std::unique_ptr<RankGroup> group;
  FileSystem* file_system = &get_kernel_file_system();
  Launch launch;
  // How long a rank may wait for its disk between two calls.
  std::chrono::nanoseconds max_blocking_time{};
  // A state log is of no use to an operator that rounds, whose bits depend on all lower ranks' partial results.
  bool is_operator_exact = false;
  std::shared_ptr<LoopReporter> reporter{};
};

// It orders the work of its four parts: DirectorySurvey, OutputAppender, Checkpointer and OutputAuditor.
class OutputStore {
 public:
  // Does no I/O. The store outlives recoveries. The identity and the step count are equal on all ranks.
  // loop_index counts the earlier loops on the communicator.
  OutputStore(Communicator& communicator, const OutputOptions& options, std::uint64_t step_count,
              bool is_operator_exact, std::uint64_t loop_index);
  OutputStore(StoreEnvironment environment, const OutputOptions& options, std::uint64_t step_count);

  // Collective. The job may start at any step up to `begin`; `end` is the step count.
  StepRange open();
  // Collective. The latest stored checkpoint at or before max_step.
  std::optional<Checkpoint> load_checkpoint(std::uint64_t max_step);
  // The next end_step() is that of first_step.
  void begin_steps(std::uint64_t first_step);

  // False if this rank's output of `step` is stored already. What is appended in such a step is discarded.
  [[nodiscard]] bool needs_output(std::uint64_t step) const noexcept {
    return appender_.get_output().needs_output(step);
  }
  // Extends the current step's output. The caller fills the result, which is valid until the next call of any method.
  [[nodiscard]] std::span<std::byte> append(std::size_t byte_count) {
    return appender_.get_output().append(byte_count);
  }
  // Once for every step, in order, with or without output.
  void end_step() { appender_.get_output().end_step(); }
  // The output and the log entries of later steps stay in memory, and open() and the destructor discard them. After
  // open() the count is UINT64_MAX. It must reach a checkpoint's step before start_checkpoint(), save() or finish().
  void set_verified_step_count(std::uint64_t step_count) { appender_.set_verified_step_count(step_count); }

  // If true, the caller passes every step to log_state() before it ends that step.
  [[nodiscard]] bool has_state_log() const noexcept { return appender_.get_state_log() != nullptr; }
  void log_state(std::span<const std::byte> state, std::span<const std::byte> carry, bool has_new_parameters) {
    appender_.get_state_log()->log_step(state, carry, has_new_parameters, appender_.get_output().get_appended_bytes());
  }

  // This rank's term of a sum over all ranks. Any number of sums may be in flight, if they arrive in order.
  [[nodiscard]] std::uint64_t get_signals();
  SignalActions on_signals(std::uint64_t total) { return checkpointer_.on_signals(total); }
  // All steps before checkpoint.step are ended and committed. Its state is read only if writes_checkpoints().
  void start_checkpoint(Checkpoint checkpoint);
  // True on the lowest rank of each directory.
  [[nodiscard]] bool writes_checkpoints() const noexcept { return checkpointer_.is_writer(); }
  // Collective: polls with short calls until no rank's disk is behind.
  void wait_for_disks();
  // True if a file operation has failed in a directory that no other host is known to use. The store is then unusable,
  // but the job can continue without this host.
  [[nodiscard]] bool has_local_disk_failed() const { return !survey_result_.is_shared && io_thread_.has_failed(); }
  // Returns false if file operations of this rank are still pending after `timeout`.
  bool wait_until_idle(std::chrono::nanoseconds timeout) {
    return io_thread_.wait_for_task(io_thread_.submit_task([] {}), timeout);
  }

  // Collective: returns once `checkpoint` and the output before it are durable. For a drain or a stop.
  void save(Checkpoint checkpoint);
  // Collective: saves the checkpoint of the last step, then returns steps whose output is missing on some rank. If
  // there are none, the run is complete. After such steps, `checkpoint` is ignored.
  StepRange finish(Checkpoint checkpoint);
  // If there are any, they can run their steps instead of all ranks running those that finish() has returned.
  [[nodiscard]] const std::vector<RepairGroup>& get_repair_groups() const noexcept { return repair_groups_; }
  // For a group's reader. Returns nullopt if the disk is slow; the caller then repeats the request. Returns no entries
  // if one is corrupt.
  std::optional<LogEntries> read_state_log(std::uint32_t log_rank, StepRange steps);

 private:
  // open() passes through kClosed to kRunning, and the first finish() after it begins kRepairing.
  enum class Stage : std::uint8_t { kClosed, kRunning, kRepairing };

  OutputStore(StoreEnvironment& environment, const OutputOptions& options, Manifest manifest);
  std::uint64_t open_own_files();
  void submit_output_before(std::uint64_t checkpoint_step);

  std::unique_ptr<RankGroup> group_;
  std::shared_ptr<RankFiles> files_;
  IoThread io_thread_;
  OutputAppender appender_;
  CollectiveIo io_;
  Checkpointer checkpointer_;
  Stage stage_ = Stage::kClosed;
  bool is_operator_exact_;
  std::uint64_t step_count_;
  DirectorySurvey survey_;
  SurveyResult survey_result_;
  // These three are valid in kRepairing.
  Checkpoint final_checkpoint_;
  std::optional<OutputAuditor> auditor_;
  std::vector<RepairGroup> repair_groups_;
};

}  // namespace rankscan::storage
