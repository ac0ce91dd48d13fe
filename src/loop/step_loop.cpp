// The attempts of a loop: agreement on its configuration and its first step, the steps, and the final checkpoint.
#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <optional>
#include <stdexcept>
#include <utility>

#include "base/assert.hpp"
#include "context/lane.hpp"
#include "context/loop_state.hpp"
#include "context/relocatable_scope.hpp"
#include "context/supervised_scope.hpp"
#include "input/host_network.hpp"
#include "loop/configuration_check.hpp"
#include "loop/exception_status.hpp"
#include "loop/lane/batch_pipeline.hpp"
#include "loop/output/loop_output.hpp"
#include "loop/recovery/attempts.hpp"
#include "loop/recovery/loop_entry.hpp"
#include "loop/recovery/loop_scope.hpp"
#include "loop/recovery/recovery_policy.hpp"
#include "loop/recovery/snapshot_exchange.hpp"
#include "loop/step/step_failure.hpp"
#include "loop/verification/promise_check.hpp"
#include "rankscan/builtin_operators.hpp"
#include "rankscan/recovery.hpp"
#include "rankscan/step_program.hpp"
#include "storage/format/checksum.hpp"
#include "system/diagnostic.hpp"

namespace rankscan {
namespace loop {
namespace {

// For LoopEntry::enter_loop().
constexpr std::uint64_t kNeedsLockstep = 1;
constexpr std::uint64_t kRestoresCopiesFirst = 2;

BlockOperator make_block_operator(const OperatorView& operation, std::size_t carry_bytes, StepProgram& program,
                                  const StepLoopOptions& options, int rank_count) {
  const PartitionMap map = make_partition_map(options, rank_count);
  const bool has_tree_nodes = !operation.is_exact && !map.has_one_partition_per_rank();
  return {operation, carry_bytes, can_use_sparse_blocks(operation, carry_bytes, program, options), program.get_traits(),
          has_tree_nodes ? map.partition_count : 0};
}

// Runs the steps of another context without its callbacks and its store, and so cannot release unverified output.
struct SilentContext {
  explicit SilentContext(const LoopContext& original)
      : options{.step_count = original.options.step_count,
                .partition_count = original.options.partition_count,
                .input = original.options.input,
                .window = original.options.window,
                .is_in_place = original.options.is_in_place,
                .has_uniform_parameters = original.options.has_uniform_parameters},
        context{original.communicator, original.program, options,
                make_block_operator(original.operation.get_vector_operator(), original.operation.get_vector_bytes(),
                                    original.program, options, original.communicator.size())} {}

  StepLoopOptions options;
  LoopContext context;
};

std::uint64_t allocate_directory_key(Communicator& communicator, const OutputOptions& output) {
  const detail::LoopState& state = detail::get_loop_state(communicator);
  detail::DirectoryKeys& keys = *state.history->directory_keys;
  // New processes that omit the earlier loop would get its key, and continue its run. LoopEntry checks the job's loops.
  if (state.is_subgroup && state.history->may_restart() && output.resume && output.identity.empty() &&
      !output.directory.empty() && keys.has_unmarked_use(state.member_hash, output.directory.native())) {
    throw std::invalid_argument(fmt::format(
        "an earlier step loop has used {}, so restarted ranks could not tell the two apart; give each loop its own "
        "output.identity, or use marks",
        output.directory.native()));
  }
  return state.allocate_call_key(output.directory.native()).select_value(!output.identity.empty());
}

class LoopRunner {
 public:
  LoopRunner(Communicator& communicator, const OperatorView& operation, StepProgram& program,
             std::span<const std::byte> initial, StepLoopOptions& options)
      : context_{communicator, program, options,
                 make_block_operator(operation, initial.size(), program, options, communicator.size())},
        window_(options.window),
        entry_(communicator, describe_entry(operation, initial), initial),
        output_(context_, allocate_directory_key(communicator, options.output)),
        recovery_policy_(detail::get_loop_state(communicator).is_subgroup) {}

  void run_attempt();
  // Returns false if the loop must not recover from the transient `failure`.
  bool handle_failure(const Status& failure) {
    output_.report_disk_failure(failure.message());
    output_.record_failure();
    if (failure.code() != StatusCode::kTimeout) entry_.set_delivered(false);
    recovery_policy_.record_hosts(detail::get_loop_state(context_.communicator).host_set_id);
    return !entry_.must_rewind() && recovery_policy_.should_recover(failure, context_.progress.step_count);
  }
  // `status` is that of the last attempt. Returns the loop's outcome, or throws its failure.
  const LoopOutcome& record_outcome(const Status& status);

 private:
  bool run_recoverable(bool (LoopRunner::*phase)());
  bool audit_output() { return output_.validate_commit(true); }
  bool copy_draining_output() { return output_.validate_commit(false); }
  bool run_and_save_steps();
  [[nodiscard]] LoopConfiguration describe_entry(const OperatorView& operation,
                                                 std::span<const std::byte> initial) const;
  [[nodiscard]] std::uint64_t hash_carry(std::span<const std::byte> carry) const;
  [[nodiscard]] const Snapshot* find_latest_snapshot(std::uint64_t max_step) const;
  Snapshot restore_state(std::uint64_t max_step, bool is_for_all_ranks = false);
  // It follows each restore_state(), since a program may keep the position of the next step.
  void announce_start(std::uint64_t step) {
    if (context_.options.on_start) context_.invoke_callback(context_.options.on_start, step);
  }
  Snapshot run_steps(Snapshot start, std::uint64_t end_step);
  Status explain_verification_error(const VerificationError& error);
  JobRequest agree_on_halt_request();
  void deliver_result(bool is_stopped);

  LoopContext context_;
  std::uint64_t& window_;  // Of context_.options.
  std::optional<SilentContext> silent_context_;
  std::optional<BatchPipeline> pipeline_;
  LoopEntry entry_;
  LoopOutput output_;
  RecoveryPolicy recovery_policy_;
  Snapshot result_;
  StepLoopSummary summary_;
  bool has_restored_state_ = false;
  bool needs_lockstep_ = false;  // A function has lacked resources on this rank, perhaps for predicted arguments.
};

void LoopRunner::run_attempt() {
  Communicator& communicator = context_.communicator;
  pipeline_.reset();
  while (true) {
    // A drain ends with its epoch. The poll also tells the agent that this epoch will answer a request.
    const JobRequest request = communicator.poll_job_request();
    if (context_.halt_request != JobRequest::kStop) {
      context_.halt_request = request;
    }
    if (!entry_.enter_loop((needs_lockstep_ ? kNeedsLockstep : 0) |
                           (output_.are_failures_recurring() ? kRestoresCopiesFirst : 0))) {
      return;
    }
    needs_lockstep_ = (entry_.get_attempt_flags() & kNeedsLockstep) != 0;
    if (needs_lockstep_) window_ = 1;
    // Repeating an on_finish that has outlasted the timeout would time out again.
    if (entry_.is_delivered()) {
      communicator.barrier().throw_if_failed();
      return;
    }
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
    if (!output_.report_disk_failure(error.what())) throw;
    // A stopping launcher logs no failed epoch, and this rank may not have received the stop request yet.
    print_diagnostic(fmt::format("warning: {}", error.what()));
    throw RecoveryRequest(error.what());
  }
}

// Runs steps until the loop is complete or halts, and saves the state after them. Returns true if it is complete.
bool LoopRunner::run_and_save_steps() {
  const StepLoopOptions& options = context_.options;
  // A request of the job ends the wait for unreachable input, and no step can run then.
  const JobRequest request = options.input ? input::synchronize_data_sets(context_.communicator) : JobRequest::kNone;
  context_.halt_request = std::max(context_.halt_request, request);
  const bool creates_store = !options.output.directory.empty() && !context_.store;
  Snapshot start = restore_state(output_.open(creates_store ? hash_carry(entry_.get_initial_carry()) : 0));
  context_.progress.step_count = start.step;
  recovery_policy_.record_start(start.step);
  get_result_log(context_.communicator).get_progress().record_steps(context_.count_net_steps());
  announce_start(start.step);
  recovery_policy_.record_missing_output(context_.progress.missing_output_count);
  if ((entry_.get_attempt_flags() & kRestoresCopiesFirst) != 0) output_.wait_for_restoration();
  const std::uint64_t end_step = request == JobRequest::kNone ? options.step_count : start.step;
  result_ = run_steps(std::move(start), end_step);
  if (result_.step == options.step_count) entry_.record_last_step();

  const auto repeat_steps = [this](storage::StepRange steps) {
    Snapshot state = restore_state(steps.begin);
    announce_start(state.step);
    return run_steps(std::move(state), steps.end).step == steps.end;
  };
  const bool is_complete =
      request == JobRequest::kNone && result_.step == options.step_count && output_.commit(result_, repeat_steps);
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

void LoopRunner::deliver_result(bool is_stopped) {
  summary_ = {result_.step, is_stopped, result_.digest, result_.statistics};
  const std::uint64_t failed_epoch_hash = detail::Lane::get_failed_epoch_hash();
  const bool must_audit = context_.options.checks_output_after_finish && !is_stopped;
  if (context_.options.on_finish) {
    const auto clear_function = [](std::function<void()>* function) { *function = nullptr; };
    const std::unique_ptr<std::function<void()>, decltype(clear_function)> on_drain(
        &detail::get_loop_state(context_.communicator).copy_draining_output);
    if (must_audit) *on_drain = [this] { run_recoverable(&LoopRunner::copy_draining_output); };
    context_.invoke_callback(context_.options.on_finish, summary_, result_.carry);
  }
  if (must_audit && !run_recoverable(&LoopRunner::audit_output)) {
    throw RecoveryRequest("output was lost after the last step");
  }
  // A recovery would outdate that audit, and must repeat the callback if it fails a call of it.
  entry_.set_delivered(!must_audit && detail::Lane(context_.communicator).has_last_call_succeeded() &&
                       detail::Lane::get_failed_epoch_hash() == failed_epoch_hash);
  // No rank leaves while another one could still die without having delivered the result.
  context_.communicator.barrier().throw_if_failed();
}

const LoopOutcome& LoopRunner::record_outcome(const Status& status) {
  if (status.ok()) return entry_.leave_loop({.summary = summary_, .carry = std::move(result_.carry)});
  LoopOutcome outcome;
  outcome.set_status(recovery_policy_.explain_failure(status));
  return entry_.leave_loop(std::move(outcome));
}

// With library input, rank 0 moves without an option. It could then read its initial carry from another host's file.
LoopConfiguration LoopRunner::describe_entry(const OperatorView& operation, std::span<const std::byte> initial) const {
  LoopConfiguration configuration = describe_configuration(operation, initial.size(), context_.options);
  if (context_.options.input) configuration.initial_checksum = hash_carry(initial);
  return configuration;
}

// Equal vectors have equal hashes if the program can clear their padding.
std::uint64_t LoopRunner::hash_carry(std::span<const std::byte> carry) const {
  constexpr std::size_t kChunkBytes = std::size_t{32} << 10U;
  const OperatorView& operation = context_.operation.get_vector_operator();
  const std::size_t chunk_bytes =
      std::max<std::size_t>(kChunkBytes / operation.element_bytes, 1) * operation.element_bytes;
  const AlignedBuffer buffer = allocate_aligned(chunk_bytes, context_.operation.get_view().element_alignment);
  return storage::compute_stream_checksum([&]() -> std::span<const std::byte> {
    const std::span chunk(buffer.get(), std::min(chunk_bytes, carry.size()));
    std::copy_n(carry.begin(), chunk.size(), chunk.begin());
    carry = carry.subspan(chunk.size());
    context_.program.clear_padding(chunk);
    return chunk;
  });
}

// The history has no copy of result_, because every rank has that.
const Snapshot* LoopRunner::find_latest_snapshot(std::uint64_t max_step) const {
  const Snapshot* const latest = context_.history.find_latest(max_step);
  return result_.step <= max_step && result_.step > (latest != nullptr ? latest->step : 0) ? &result_ : latest;
}

// Unless `is_for_all_ranks` is set, only the ranks that lead a lane get the carry.
Snapshot LoopRunner::restore_state(std::uint64_t max_step, bool is_for_all_ranks) {
  Communicator& communicator = context_.communicator;
  const bool needs_carry =
      is_for_all_ranks ||
      choose_batch_layout(communicator, context_.operation, context_.partitions.get_map()).rank_index == 0;
  std::optional<Snapshot> snapshot;
  // No rank has a snapshot before the first steps of the first epoch.
  if (std::exchange(has_restored_state_, true) || communicator.get_recovery_count() > 0) {
    snapshot = share_latest_snapshot(communicator, context_.operation, find_latest_snapshot(max_step), needs_carry);
  }
  const std::span<const std::byte> initial = needs_carry ? entry_.get_initial_carry() : std::span<const std::byte>();
  if (!snapshot) snapshot = {.carry = {initial.begin(), initial.end()}};
  return output_.load_later_state(*std::move(snapshot), max_step);
}

Snapshot LoopRunner::run_steps(Snapshot start, std::uint64_t end_step) {
  if (context_.store) {
    context_.store->begin_steps(start.step);
  }
  pipeline_.emplace(context_, start, end_step);
  start = {};  // The pipeline has its own copy of the carry.
  try {
    Snapshot end = pipeline_->run_steps();
    pipeline_.reset();
    return end;
  } catch (const VerificationError& error) {
    throw Error(explain_verification_error(error));
  } catch (const ResourceError& error) {
    if (window_ == 1) throw;
    // In lockstep, all arguments are true.
    needs_lockstep_ = true;
    throw RecoveryRequest(fmt::format("the loop continues with a window of 1 after: {}", error.what()));
  }
}

// The states of the failed step are gone, so the steps since the latest snapshot run again.
Status LoopRunner::explain_verification_error(const VerificationError& error) {
  pipeline_.reset();  // All ranks have the same uncommitted batches.
  const std::uint64_t step = error.get_step();
  Snapshot snapshot = restore_state(step, /*is_for_all_ranks=*/true);
  announce_start(snapshot.step);
  if (snapshot.step < step) {
    snapshot = pipeline_.emplace(silent_context_.emplace(context_).context, snapshot, step).run_steps();
    pipeline_.reset();
  }
  if (snapshot.step < step) return error.status();  // The job stops or drains.
  const StepFailure failure = find_false_promise(context_.communicator, context_.operation.get_vector_operator(),
                                                 context_.program, context_.partitions, step, snapshot.carry);
  return failure.has_failed() ? convert_to_status(failure, context_.partitions.get_naming()) : error.status();
}

}  // namespace
}  // namespace loop

StepLoopSummary run_step_loop(Communicator& communicator, const OperatorView& operation, StepProgram& program,
                              std::span<std::byte> carry, const StepLoopOptions& options) {
  const std::vector initial(carry.begin(), carry.end());  // A callback may write to `carry`.
  return run_step_loop(communicator, operation, program, initial, carry, options);
}

StepLoopSummary run_step_loop(Communicator& communicator, const OperatorView& operation, StepProgram& program,
                              std::span<const std::byte> initial, std::span<std::byte> result,
                              const StepLoopOptions& options) {
  const loop::LoopScope scope(communicator);
  const detail::SupervisedScope supervised_scope(communicator);
  std::optional<detail::RelocatableScope> relocatable_scope;
  if (options.input) relocatable_scope.emplace(communicator);
  StepLoopOptions resolved_options = loop::resolve_options(options, program.get_traits());
  std::optional<loop::LoopRunner> runner;
  const auto run_attempt = [&] {
    if (!runner) {
      if (scope.is_nested())
        throw std::invalid_argument("a step loop cannot run inside another one of its communicator; run it afterwards");
      if (!result.empty() && result.size() != initial.size()) {
        throw std::invalid_argument(
            fmt::format("the loop's result has {} bytes; expected 0 or {}", result.size(), initial.size()));
      }
      loop::check_loop_arguments(operation, initial.size(), resolved_options, program.get_traits());
      runner.emplace(communicator, operation, program, initial, resolved_options);
    }
    runner->run_attempt();
  };
  const Status status = loop::run_attempts(
      communicator, run_attempt, [&](const Status& failure) { return !runner || runner->handle_failure(failure); },
      [](const Status& /*failure*/) { return true; });
  if (!runner) {
    throw Error(status);
  }
  const loop::LoopOutcome& outcome = runner->record_outcome(status);
  RANKSCAN_ASSERT(outcome.carry.size() == initial.size());
  if (!result.empty()) std::ranges::copy(outcome.carry, result.begin());
  return outcome.summary;
}

}  // namespace rankscan
