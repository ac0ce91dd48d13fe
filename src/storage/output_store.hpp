// One rank's side of a job's checkpoints and durable ordered output. A step loop uses it like this:
//
//   after connect() and after each recover():
//     steps = store.open();
//     do {
//       state = the latest in-memory snapshot or store.load_checkpoint(steps.begin), at most at steps.begin;
//       the first time, store.get_auditor().find_gaps(state.step);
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
// Output that was lost with a disk does not delay the job: it is recomputed meanwhile, or finish() returns its steps.
// A failed call is thrown as rankscan::Error. Any other exception is a permanent failure of this rank alone, which the
// caller passes to Communicator::fail_call.
#pragma once

#include <chrono>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>

#include "base/assert.hpp"
#include "rankscan/communicator.hpp"
#include "rankscan/output.hpp"
#include "storage/catalog/directory_survey.hpp"
#include "storage/checkpointer.hpp"
#include "storage/output_appender.hpp"
#include "storage/output_auditor.hpp"
#include "storage/pause_controller.hpp"
#include "storage/state_log_reader.hpp"

namespace rankscan::storage {

// How long a rank may wait for its disk between two calls with `timeout`.
[[nodiscard]] std::chrono::nanoseconds get_max_blocking_time(std::chrono::nanoseconds timeout);

// Of the launcher that has started this process, if it has an id.
[[nodiscard]] std::optional<std::uint64_t> read_launch_id();

struct StoreEnvironment {
  std::unique_ptr<RankGroup> group;
  FileSystem* file_system = &get_kernel_file_system();
  Launch launch;
  // How long a rank may wait for its disk between two calls.
  std::chrono::nanoseconds max_blocking_time{};
  // False for sparse states, and for an operator that rounds, whose bits depend on all lower ranks' partial results.
  bool can_log_states = false;
  std::shared_ptr<LoopReporter> reporter{};
  std::function<bool()> is_job_stopping = [] { return false; };
};

// It orders the work of its parts: DirectorySurvey, OutputAppender, PauseController, Checkpointer and OutputAuditor.
class OutputStore {
 public:
  // Does no I/O. The store outlives recoveries. The identity and the step count are equal on all ranks.
  // directory_key differs between the loops of a program, but not between the processes that run one loop.
  OutputStore(Communicator& communicator, const OutputOptions& options, std::uint64_t step_count, bool can_log_states,
              std::uint64_t directory_key);
  OutputStore(StoreEnvironment environment, const OutputOptions& options, std::uint64_t step_count);

  // Collective. The job may start at any step up to `begin`; `end` is the step count.
  StepRange open();
  // Collective. The latest stored checkpoint at or before max_step.
  std::optional<Checkpoint> load_checkpoint(std::uint64_t max_step);
  // The next end_step() is that of first_step.
  void begin_steps(std::uint64_t first_step);
  [[nodiscard]] std::uint64_t get_next_step() const noexcept { return appender_.get_output().get_next_step(); }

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

  // If true, the caller passes every step to log_state() before it ends that step. `state` is empty if it is not
  // dense. `carry` is read only if has_new_parameters, and is any from which get_parameters derives the true
  // parameters.
  [[nodiscard]] bool has_state_log() const noexcept { return appender_.get_state_log() != nullptr; }
  void log_state(std::span<const std::byte> state, std::span<const std::byte> carry, bool has_new_parameters) {
    RANKSCAN_ASSERT(appender_.get_state_log()->get_queue().get_next_step() == get_next_step());
    appender_.get_state_log()->log_step(state, carry, has_new_parameters, appender_.get_output().get_appended_bytes());
  }

  // This rank's term of a sum over all ranks. Any number of sums may be in flight, if they arrive in order.
  [[nodiscard]] std::uint64_t get_signals();
  SignalActions on_signals(std::uint64_t total);
  // All steps before checkpoint.step are ended and committed. Its state is read only if writes_checkpoints().
  void start_checkpoint(Checkpoint checkpoint);
  // True on the lowest rank of each directory.
  [[nodiscard]] bool writes_checkpoints() const noexcept { return checkpointer_.is_writer(); }
  // Collective: runs the pause that on_signals() has asked for, or else waits until no rank's disk is behind or
  // the job is stopping.
  void wait_for_disks() { pause_controller_.run_pause(); }
  // True if a file operation has failed in a directory that no other host is known to use. The store is then unusable,
  // but the job can continue without this host.
  [[nodiscard]] bool has_local_disk_failed() const { return !is_directory_shared_ && io_thread_.has_failed(); }
  // Returns false if file operations of this rank are still pending after `timeout`.
  bool wait_until_idle(std::chrono::nanoseconds timeout) {
    return io_thread_.wait_for_task(io_thread_.submit_task([] {}), timeout);
  }

  // Collective: returns once `checkpoint` and the output before it are durable, except for the output that it returns.
  // For a drain or a stop. A stop may be killed before a blocked disk responds, so it writes snapshots meanwhile.
  MissingOutput save(Checkpoint checkpoint);
  // Collective: calls save() for the last step, then returns steps whose output is missing or corrupt on some rank. If
  // there are none, the run is complete. After such steps, `checkpoint` is ignored.
  StepRange finish(Checkpoint checkpoint);

  // The parts that a repair of lost output uses. The auditor is valid from open() until the next recovery.
  [[nodiscard]] OutputAuditor& get_auditor() noexcept { return *auditor_; }
  [[nodiscard]] PauseController& get_pause_controller() noexcept { return pause_controller_; }
  // What the latest finish() has found.
  [[nodiscard]] const MissingOutput& get_missing_output() const noexcept { return missing_output_; }
  // Another thread may use these two while the store exists. The queue takes the output of any ranks.
  [[nodiscard]] OutputQueue make_recomputed_queue() { return make_queue(files_->recomputed); }
  [[nodiscard]] StateLogReader make_log_reader() {
    return {io_thread_, {files_, &files_->logs}, io_.max_blocking_time};
  }

 private:
  // open() passes through kClosed to kRunning, and the first finish() after it begins kRepairing.
  enum class Stage : std::uint8_t { kClosed, kRunning, kRepairing };

  OutputStore(StoreEnvironment& environment, const OutputOptions& options, Manifest manifest);
  [[nodiscard]] OutputQueue make_queue(PartSet& parts) {
    return {io_thread_, {files_, &parts}, group_->get_rank(), io_.max_blocking_time};
  }
  std::uint64_t open_own_files(const SurveyResult& survey);
  void submit_output_before(std::uint64_t checkpoint_step);

  std::unique_ptr<RankGroup> group_;
  std::shared_ptr<RankFiles> files_;
  IoThread io_thread_;
  OutputAppender appender_;
  CollectiveIo io_;
  PauseController pause_controller_;
  Checkpointer checkpointer_;
  Stage stage_ = Stage::kClosed;
  bool can_log_states_;
  std::uint64_t step_count_;
  std::uint64_t first_begun_step_ = step_count_;
  DirectorySurvey survey_;
  bool is_directory_shared_ = false;
  std::unique_ptr<OutputAuditor> auditor_;
  // Both are valid in kRepairing.
  Checkpoint final_checkpoint_;
  MissingOutput missing_output_;
};

}  // namespace rankscan::storage
