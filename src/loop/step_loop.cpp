// The attempts of a loop: agreement on its configuration and its first step, the steps, and the final checkpoint.
#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <optional>
#include <stdexcept>
#include <utility>

#include "base/assert.hpp"
#include "base/lane.hpp"
#include "base/loop_state.hpp"
#include "loop/attempts.hpp"
#include "loop/batch_pipeline.hpp"
#include "loop/configuration_check.hpp"
#include "loop/loop_end.hpp"
#include "loop/loop_entry.hpp"
#include "loop/loop_scope.hpp"
#include "loop/recovery_policy.hpp"
#include "loop/repair/background_repair.hpp"
#include "loop/repair/group_repair.hpp"
#include "loop/step_failure.hpp"
#include "loop/subgroup_sequence.hpp"
#include "rankscan/builtin_operators.hpp"
#include "rankscan/recovery.hpp"
#include "rankscan/step_program.hpp"
#include "system/diagnostic.hpp"

namespace rankscan {
namespace loop {
namespace {

// A snapshot without its carry, and the rank that has it.
struct SnapshotOffer {
  std::uint64_t step = 0;
  std::uint64_t digest = 0;
  SpeculationStatistics statistics;
  std::int64_t rank = 0;
};

class LoopRunner {
 public:
  LoopRunner(Communicator& communicator, const OperatorView& operation, StepProgram& program,
             std::span<const std::byte> initial, const StepLoopOptions& options)
      : context_{communicator,
                 program,
                 options,
                 {operation, initial.size(), can_use_sparse_blocks(operation, initial.size(), program, options)}},
        configuration_(describe_configuration(operation, initial.size(), options)),
        call_(program, context_.operation, options, initial, configuration_.result_hash, communicator.rank()),
        key_{.configuration = configuration_.result_hash},
        directory_key_(get_result_log(communicator).allocate_directory_key(options.output.directory)),
        entry_recovery_count_(communicator.get_recovery_count()),
        recovery_policy_(detail::get_loop_state(communicator).is_subgroup) {}

  void run_attempt();
  // Returns false if the loop must not recover from the transient `failure`.
  bool handle_failure(const Status& failure) {
    report_disk_failure();
    is_delivered_ = is_delivered_ && failure.code() == StatusCode::kTimeout;
    return recovery_policy_.should_recover(failure, context_.progress.step_count);
  }
  // Returns the loop's record in the communicator's log. `status` is that of the last attempt.
  const LoopRecord& record_outcome(const Status& status);

 private:
  bool report_disk_failure();
  bool run_recoverable(bool (LoopRunner::*phase)());
  bool audit_output();
  bool run_and_save_steps();
  Snapshot select_snapshot(std::uint64_t max_step);
  Snapshot restore_state(std::uint64_t max_step);
  Snapshot run_steps(Snapshot start, std::uint64_t end_step);
  [[nodiscard]] VectorDescription describe_vectors() const;
  bool complete_output();
  bool repeat_steps(storage::StepRange steps);
  JobRequest agree_on_halt_request();
  bool agree_on_delivery();
  void deliver_result(bool is_stopped);

  LoopContext context_;
  BackgroundRepair background_repair_{context_};
  std::optional<BatchPipeline> pipeline_;
  LoopConfiguration configuration_;
  LoopCall call_;
  LoopKey key_;
  std::uint64_t directory_key_;
  std::uint64_t entry_recovery_count_;
  RecoveryPolicy recovery_policy_;
  const LoopRecord* replayed_record_ = nullptr;          // Set if the loop had already ended on other ranks.
  std::optional<SubgroupSequenceCheck> sequence_check_;  // Set on a subgroup once the loop has passed its entry.
  Snapshot result_;
  StepLoopSummary summary_;
  bool is_delivered_ = false;  // This rank has reached the final barrier, and only timeouts have followed.
  std::optional<ScopedLoopSignal> disk_failure_signal_;
  std::uint64_t failed_repair_count_ = 0;
};

void LoopRunner::run_attempt() {
  Communicator& communicator = context_.communicator;
  std::optional<detail::UnconfirmedLoopEnd>& unconfirmed_end = detail::get_loop_state(communicator).unconfirmed_end;
  if (unconfirmed_end && unconfirmed_end->has_succeeded) return;
  pipeline_.reset();
  while (true) {
    // A drain ends with its epoch. The poll also tells the agent that this epoch will answer a request.
    const JobRequest request = communicator.poll_job_request();
    if (context_.halt_request != JobRequest::kStop) {
      context_.halt_request = request;
    }
    replayed_record_ = enter_loop(communicator, configuration_, call_, key_, entry_recovery_count_);
    if (replayed_record_ != nullptr) return;
    if (agree_on_delivery()) {
      run_final_barrier(communicator);
      return;
    }
    if (detail::get_loop_state(communicator).is_subgroup)
      sequence_check_.emplace(communicator, key_, call_, !context_.options.output.directory.empty());
    unconfirmed_end.reset();
    const bool is_complete = run_recoverable(&LoopRunner::run_and_save_steps);
    if (is_complete || agree_on_halt_request() == JobRequest::kStop) {
      deliver_result(!is_complete);
      return;
    }
    communicator.recover().throw_if_failed();
  }
}

// Asks the next recovery to move this host's ranks if its disk has failed. Returns false if there is nothing new to
// report: a rank that has outlived that recovery cannot move, and fails the job with the disk's error.
bool LoopRunner::report_disk_failure() {
  const detail::LoopState& state = detail::get_loop_state(context_.communicator);
  if (disk_failure_signal_ || state.is_subgroup || context_.communicator.get_host_count() == 1 || !context_.store ||
      !context_.store->has_local_disk_failed()) {
    return false;
  }
  disk_failure_signal_.emplace(state.reporter, LoopSignal::kDiskFailure);
  return true;
}

// Returns the result of `phase`. A failure of this host's disk in it starts a recovery.
bool LoopRunner::run_recoverable(bool (LoopRunner::*phase)()) {
  const ScopedLoopSignal signal(detail::get_loop_state(context_.communicator).reporter, LoopSignal::kRecoverable);
  try {
    return (this->*phase)();
  } catch (const Error&) {
    throw;
  } catch (const std::exception& error) {
    if (!report_disk_failure()) throw;
    // A stopping launcher logs no failed epoch, and this rank may not have received the stop request yet.
    print_diagnostic(fmt::format("warning: {}", error.what()));
    throw RecoveryRequest(error.what());
  }
}

// Runs steps until the loop is complete or halts, and saves the state after them. Returns true if it is complete.
bool LoopRunner::run_and_save_steps() {
  const StepLoopOptions& options = context_.options;
  background_repair_.cancel_round();
  if (const auto index =
          context_.operation.find_identity_change(key_.initial.data(), context_.operation.get_element_count())) {
    throw Error(make_identity_error(*index, "the initial carry"));
  }
  if (!options.output.directory.empty() && !context_.store) {
    const OperatorView& operation = context_.operation.get_vector_operator();
    context_.store = std::make_unique<storage::OutputStore>(
        context_.communicator, extend_identity(options.output, operation, call_.hash_vector(key_.initial)),
        options.step_count, operation.is_exact && !context_.operation.is_sparse(), directory_key_);
  }
  Snapshot start = restore_state(context_.store ? context_.store->open().begin : options.step_count);
  context_.progress.step_count = start.step;
  recovery_policy_.record_start(start.step);
  if (options.on_start) {
    context_.invoke_callback(options.on_start, start.step);
  }
  if (context_.store) background_repair_.begin_epoch(start.step, describe_vectors());
  recovery_policy_.record_missing_output(context_.progress.missing_output_count);
  result_ = run_steps(std::move(start), options.step_count);
  context_.history.add_snapshot(result_);
  key_.is_finishing = key_.is_finishing || result_.step == options.step_count;
  if (sequence_check_ && result_.step == options.step_count) sequence_check_->check_result(result_);

  const bool is_complete = result_.step == options.step_count && (!context_.store || complete_output());
  if (context_.store) {
    if (!is_complete) {
      background_repair_.cancel_round();
      context_.record_missing_output(context_.store->save({result_.step, encode_checkpoint_state(result_)}));
    }
    if (context_.progress.missing_output_count == 0) context_.progress.saved_step_count = result_.step;
    context_.notify_progress();
  }
  return is_complete;
}

JobRequest LoopRunner::agree_on_halt_request() {
  std::array<std::uint64_t, 2> values{static_cast<std::uint64_t>(context_.halt_request),
                                      context_.options.is_stop_requested ? 1U : 0U};
  context_.communicator.all_reduce(values, values, make_max_operator<std::uint64_t>()).throw_if_failed();
  const auto request = static_cast<JobRequest>(values[0]);
  RANKSCAN_ASSERT(request != JobRequest::kNone);
  // A program that never requests a stop has no reason to read is_stopped, and would take the carry for the final one.
  if (request == JobRequest::kStop && values[1] == 0) {
    throw Error(StatusCode::kInterrupted,
                fmt::format("the job was stopped after {} of {} steps", result_.step, context_.options.step_count));
  }
  return request;
}

// After complete_output(). Returns true if the output is still complete. It reads no part file again.
bool LoopRunner::audit_output() { return !context_.store || context_.store->finish({}).is_empty(); }

// True if only the final barrier is left. Repeating an on_finish that has outlasted the timeout would time out again.
bool LoopRunner::agree_on_delivery() {
  if (context_.communicator.get_recovery_count() == 0) return false;
  std::array<std::uint64_t, 1> is_delivered{is_delivered_ ? 1U : 0U};
  context_.communicator.all_reduce(is_delivered, is_delivered, make_min_operator<std::uint64_t>()).throw_if_failed();
  is_delivered_ = is_delivered[0] != 0;
  return is_delivered_;
}

void LoopRunner::deliver_result(bool is_stopped) {
  summary_ = {result_.step, is_stopped, result_.digest, result_.statistics};
  const std::uint64_t failed_epoch_hash = detail::Lane::get_failed_epoch_hash();
  if (context_.options.on_finish) {
    context_.invoke_callback(context_.options.on_finish, summary_, result_.carry);
  }
  const bool must_audit = std::exchange(detail::get_loop_state(context_.communicator).should_audit_after_finish, false);
  if (must_audit && !run_recoverable(&LoopRunner::audit_output)) {
    throw RecoveryRequest("output was lost after the last step");
  }
  // A recovery would outdate that audit, and must repeat the callback if it fails a call of it.
  is_delivered_ = !must_audit && detail::Lane(context_.communicator).has_last_call_succeeded() &&
                  detail::Lane::get_failed_epoch_hash() == failed_epoch_hash;
  // No rank leaves while another one could still die without having delivered the result.
  run_final_barrier(context_.communicator);
}

const LoopRecord& LoopRunner::record_outcome(const Status& status) {
  detail::get_loop_state(context_.communicator).unconfirmed_end.reset();
  if (replayed_record_ != nullptr) {
    return *replayed_record_;
  }
  if (sequence_check_ && !status.is_transient() && status.code() != StatusCode::kUnavailable)
    sequence_check_->record_end();
  LoopRecord record{.key = std::move(key_), .recovery_count = context_.communicator.get_recovery_count()};
  if (status.ok()) {
    record.summary = summary_;
    record.carry = std::move(result_.carry);
  } else {
    record.set_status(record.key.is_agreed ? recovery_policy_.explain_failure(status, record.key.is_finishing)
                                           : recovery_policy_.explain_entry_failure(status));
  }
  return get_result_log(context_.communicator).add_own_record(std::move(record));
}

// Returns the latest snapshot that any rank has in memory, or rank 0's initial state.
Snapshot LoopRunner::select_snapshot(std::uint64_t max_step) {
  const Snapshot* const latest = context_.history.find_latest(max_step);
  Snapshot snapshot = latest != nullptr ? *latest : Snapshot{.carry = key_.initial};
  const auto select_later = [](const SnapshotOffer& lower, const SnapshotOffer& upper) noexcept {
    return upper.step > lower.step ? upper : lower;
  };
  const auto operation = make_operator("latest-snapshot", SnapshotOffer{}, select_later, {.is_exact = true});
  SnapshotOffer offer{snapshot.step, snapshot.digest, snapshot.statistics, context_.communicator.rank()};
  context_.communicator.all_reduce({&offer, 1}, {&offer, 1}, operation).throw_if_failed();
  if (offer.step > 0) {
    context_.communicator.broadcast(snapshot.carry, static_cast<int>(offer.rank)).throw_if_failed();
  }
  return {offer.step, offer.digest, offer.statistics, std::move(snapshot.carry)};
}

Snapshot LoopRunner::restore_state(std::uint64_t max_step) {
  Snapshot snapshot = select_snapshot(max_step);
  if (!context_.store || snapshot.step == max_step) {
    return snapshot;
  }
  const std::optional<storage::Checkpoint> checkpoint = context_.store->load_checkpoint(max_step);
  if (checkpoint && checkpoint->step > snapshot.step) {
    snapshot = decode_checkpoint_state(checkpoint->step, checkpoint->state);
    if (snapshot.carry.size() != key_.initial.size()) {
      throw std::runtime_error(
          fmt::format("the checkpoint in {} belongs to another run: its carry has {} bytes, not {}",
                      context_.options.output.directory.string(), snapshot.carry.size(), key_.initial.size()));
    }
  }
  return snapshot;
}

Snapshot LoopRunner::run_steps(Snapshot start, std::uint64_t end_step) {
  if (context_.store) {
    context_.store->begin_steps(start.step);
  }
  pipeline_.emplace(context_, start, end_step);
  start = {};  // The pipeline has its own copy of the carry.
  Snapshot end = pipeline_->run_steps();
  pipeline_.reset();
  return end;
}

VectorDescription LoopRunner::describe_vectors() const {
  constexpr std::size_t kMinOperandAlignment = 64;
  return {key_.initial, std::max(kMinOperandAlignment, context_.operation.get_vector_operator().element_alignment)};
}

// Recomputes the output that is still missing, in the cheapest way that works. Returns false if the loop halts first.
bool LoopRunner::complete_output() {
  while (background_repair_.wait_for_round()) {
    const storage::StepRange steps = context_.store->finish({result_.step, encode_checkpoint_state(result_)});
    if (steps.is_empty()) {
      context_.progress.missing_output_count = 0;
      return true;
    }
    RepairOutcome outcome = background_repair_.start_round(context_.store->get_missing_output());
    if (outcome == RepairOutcome::kFailed)
      outcome = run_repair_groups(context_, describe_vectors(), failed_repair_count_);
    if (outcome == RepairOutcome::kStopped || (outcome == RepairOutcome::kFailed && !repeat_steps(steps))) break;
  }
  return false;
}

// Runs `steps` again on all ranks. Returns false if the loop halts first.
bool LoopRunner::repeat_steps(storage::StepRange steps) {
  // An estimate, which takes the gaps to be spread evenly over `steps`.
  context_.update_repair = [&store = *context_.store, &progress = context_.progress, steps] {
    const storage::StepRange remaining{std::max(store.get_next_step(), steps.begin), steps.end};
    progress.missing_output_count = static_cast<std::uint64_t>(__uint128_t{store.get_missing_output().extent_count} *
                                                               remaining.get_length() / steps.get_length());
  };
  const bool is_complete = run_steps(restore_state(steps.begin), steps.end).step == steps.end;
  context_.update_repair = nullptr;
  return is_complete;
}

}  // namespace
}  // namespace loop

StepLoopSummary run_step_loop(Communicator& communicator, const OperatorView& operation, StepProgram& program,
                              std::span<std::byte> carry, const StepLoopOptions& options) {
  const loop::LoopScope scope(communicator);
  std::optional<loop::LoopRunner> runner;
  const auto run_attempt = [&] {
    if (!runner) {
      if (scope.is_nested())
        throw std::invalid_argument("a step loop cannot run inside another one of its communicator; run it afterwards");
      loop::check_loop_arguments(operation, carry.size());
      if (options.output.recomputer && !options.is_in_place)
        throw std::invalid_argument("output.recomputer requires the option is_in_place");
      runner.emplace(communicator, operation, program, carry, options);
    }
    runner->run_attempt();
  };
  const Status status = loop::run_attempts(
      communicator, run_attempt, [&](const Status& failure) { return !runner || runner->handle_failure(failure); },
      [](const Status& /*failure*/) { return true; });
  if (!runner) {
    throw Error(status);
  }
  const loop::LoopRecord& record = runner->record_outcome(status);
  record.get_status().throw_if_failed();
  RANKSCAN_ASSERT(record.carry.size() == carry.size());
  std::ranges::copy(record.carry, carry.begin());
  return record.summary;
}

}  // namespace rankscan
