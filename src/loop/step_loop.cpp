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
#include "loop/loop_output.hpp"
#include "loop/loop_scope.hpp"
#include "loop/recovery_policy.hpp"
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
                 {operation, initial.size(), can_use_sparse_blocks(operation, initial.size(), program, options),
                  program.get_traits()}},
        configuration_(describe_configuration(operation, initial.size(), options)),
        call_(program, context_.operation, options, initial, configuration_.result_hash, communicator.rank()),
        key_{.configuration = configuration_.result_hash},
        output_(context_, get_result_log(communicator).allocate_directory_key(options.output.directory)),
        entry_recovery_count_(communicator.get_recovery_count()),
        recovery_policy_(detail::get_loop_state(communicator).is_subgroup) {}

  void run_attempt();
  // Returns false if the loop must not recover from the transient `failure`.
  bool handle_failure(const Status& failure) {
    output_.report_disk_failure();
    is_delivered_ = is_delivered_ && failure.code() == StatusCode::kTimeout;
    return recovery_policy_.should_recover(failure, context_.progress.step_count);
  }
  // Returns the loop's record in the communicator's log. `status` is that of the last attempt.
  const LoopRecord& record_outcome(const Status& status);

 private:
  bool run_recoverable(bool (LoopRunner::*phase)());
  bool audit_output() { return output_.validate_commit(); }
  bool run_and_save_steps();
  Snapshot select_snapshot(std::uint64_t max_step);
  Snapshot restore_state(std::uint64_t max_step);
  Snapshot run_steps(Snapshot start, std::uint64_t end_step);
  JobRequest agree_on_halt_request();
  bool agree_on_delivery();
  void deliver_result(bool is_stopped);

  LoopContext context_;
  std::optional<BatchPipeline> pipeline_;
  LoopConfiguration configuration_;
  LoopCall call_;
  LoopKey key_;
  LoopOutput output_;
  std::uint64_t entry_recovery_count_;
  RecoveryPolicy recovery_policy_;
  const LoopRecord* replayed_record_ = nullptr;          // Set if the loop had already ended on other ranks.
  std::optional<SubgroupSequenceCheck> sequence_check_;  // Set on a subgroup once the loop has passed its entry.
  Snapshot result_;
  StepLoopSummary summary_;
  bool is_delivered_ = false;  // This rank has reached the final barrier, and only timeouts have followed.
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

// Returns the result of `phase`. A failure of this host's disk in it starts a recovery.
bool LoopRunner::run_recoverable(bool (LoopRunner::*phase)()) {
  const ScopedLoopSignal signal(detail::get_loop_state(context_.communicator).reporter, LoopSignal::kRecoverable);
  try {
    return (this->*phase)();
  } catch (const Error&) {
    throw;
  } catch (const std::exception& error) {
    if (!output_.report_disk_failure()) throw;
    // A stopping launcher logs no failed epoch, and this rank may not have received the stop request yet.
    print_diagnostic(fmt::format("warning: {}", error.what()));
    throw RecoveryRequest(error.what());
  }
}

// Runs steps until the loop is complete or halts, and saves the state after them. Returns true if it is complete.
bool LoopRunner::run_and_save_steps() {
  const StepLoopOptions& options = context_.options;
  Snapshot start = restore_state(output_.open(options.output.directory.empty() ? 0 : call_.hash_vector(key_.initial)));
  context_.progress.step_count = start.step;
  recovery_policy_.record_start(start.step);
  if (options.on_start) {
    context_.invoke_callback(options.on_start, start.step);
  }
  recovery_policy_.record_missing_output(context_.progress.missing_output_count);
  result_ = run_steps(std::move(start), options.step_count);
  context_.history.add_snapshot(result_);
  key_.is_finishing = key_.is_finishing || result_.step == options.step_count;
  if (sequence_check_ && result_.step == options.step_count) sequence_check_->check_result(result_);

  const auto repeat_steps = [this](storage::StepRange steps) {
    return run_steps(restore_state(steps.begin), steps.end).step == steps.end;
  };
  const bool is_complete = result_.step == options.step_count && output_.commit(result_, repeat_steps);
  if (!is_complete) output_.save(result_);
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
  return output_.load_later_state(select_snapshot(max_step), max_step);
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
