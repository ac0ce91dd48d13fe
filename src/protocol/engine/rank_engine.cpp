#include "protocol/engine/rank_engine.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/assert.hpp"
#include "protocol/engine/recomputation.hpp"

namespace rankscan::protocol {

RankEngine::RankEngine(const SharedRegion& region, int rank, Platform& platform, Network& network,
                       Statistics& statistics)
    : rank_(rank),
      rank_count_(region.get_topology().get_rank_count()),
      statistics_(statistics),
      lane_(region.find_lane(rank)),
      values_(region, lane_, rank, statistics),
      failure_(region, *lane_.control, rank, platform),
      turns_(region, lane_, rank, platform, network),
      plans_(region.get_planning_context(), rank),
      region_(region),
      executions_(region, lane_, rank, platform, network, statistics),
      lane_plans_(region, lane_, rank) {}

[[gnu::hot]] void RankEngine::start(PendingCall& pending, const Call& call, BatchInput batch) {
  pending.reset(call, batch, ++call_count_);
  pending.previous_blocking_sequence = started_blocking_sequence_;
  if (call.commit == Commit::kBlocking) started_blocking_sequence_ = pending.sequence;
  ++statistics_.calls;
  if (failure_.is_failed()) return;
  calls_.push_call(pending);
  advance(0);
}

[[gnu::hot]] bool RankEngine::poll(PendingCall& pending, Goal goal) {
  if (failure_.is_failed()) return true;
  if (goal == Goal::kTurn) {
    // In this order, so that a leader sends what its followers have written before it returns.
    const bool is_blocked = turns_.is_blocked();
    advance(0);
    return !is_blocked || failure_.is_failed();
  }
  const auto has_reached_goal = [&] {
    if (goal == Goal::kOutcome) return is_committed(pending);
    return pending.stage >= (goal == Goal::kValue ? CallStage::kFinished : CallStage::kEntered);
  };
  // Even if a decision has committed the call, so that later calls have the same execution numbers as on the other
  // ranks.
  if (goal == Goal::kOutcome && pending.call.commit == Commit::kDeferred && !pending.is_commit_requested) {
    request_commit(pending);
  }
  if (goal != Goal::kInputWritten) executions_.set_awaited_call(pending.sequence);
  if (!has_reached_goal()) advance(goal == Goal::kValue ? pending.outcome_execution : kNoExecution);
  if (!has_reached_goal()) return failure_.is_failed();
  pending.deadline = 0;
  return true;
}

// A barrier, if one is needed, follows all calls started so far, whether or not this rank has entered them yet.
[[gnu::hot]] void RankEngine::request_commit(PendingCall& pending) {
  pending.is_commit_requested = true;
  PendingCall* newest = calls_.get_newest();
  if (calls_.get_first_unentered() == nullptr) {
    sequencer_.await_commit(pending.outcome_execution);
  } else if (pending.outcome_execution == kNoExecution) {
    pending.last_call_before_wait = newest;
  } else {
    newest->awaited_execution = std::max(newest->awaited_execution, pending.outcome_execution);
  }
}

[[gnu::hot]] Nanoseconds RankEngine::run_timers(PendingCall& pending, Nanoseconds now) {
  if (failure_.is_decision_overdue() && failure_.adopt_remote_decision(get_next_outcome_execution())) {
    committed_execution_ = std::max(committed_execution_, failure_.get_commit_index());
    return now;
  }
  Nanoseconds next_time = run_execution_timers(now);
  if (turns_.get_wait() == TurnWait::kFollowers) next_time = std::min(next_time, turns_.run_timer(now));
  return std::min(next_time, failure_.run_timer(pending, now));
}

[[gnu::hot]] Nanoseconds RankEngine::run_execution_timers(Nanoseconds now) {
  ExecutionQueue::TimerResult result;
  try {
    result = executions_.run_timers(now);
  } catch (...) {
    failure_.raise_current_exception();
  }
  if (result.cause) {
    halt_at(result.cause->invalid_execution, *result.cause);
    return now;
  }
  return result.next_time;
}

void RankEngine::advance_calls(Nanoseconds now) {
  if (!failure_.is_failed()) advance(0);
  if (!failure_.is_failed()) run_execution_timers(now);
}

[[gnu::hot]] void RankEngine::pass_turn(detail::TurnOrder order) noexcept {
  if (failure_.is_failed()) return;
  try {
    turns_.pass_turn(order);
  } catch (...) {
    failure_.raise_current_exception();
  }
}

[[gnu::hot]] PendingCall& RankEngine::begin_turn_wait(TurnWait wait) {
  turn_wait_.deadline = 0;
  turns_.set_wait(wait, executions_.has_long_turns());
  executions_.set_awaits_followers(wait == TurnWait::kFollowers);
  return turn_wait_;
}

[[gnu::hot]] Status RankEngine::end_turn_wait() {
  turns_.set_wait(TurnWait::kNone);
  executions_.set_awaits_followers(false);
  if (!failure_.is_failed()) return {};
  turn_wait_.sequence = call_count_ + 1;
  return report_failure(turn_wait_);
}

[[gnu::hot]] Blocker RankEngine::get_blocker() const {
  const bool awaits_turn = turns_.get_wait() == TurnWait::kPreviousRank || turns_.get_wait() == TurnWait::kLeader;
  // After a decision, the wait ends when the executions up to its commit index have finished.
  return awaits_turn && (!failure_.is_catching_up() || executions_.get_size() == 0) ? turns_.get_blocker()
                                                                                    : executions_.get_blocker();
}

[[gnu::hot]] void RankEngine::list_working_set(WorkingSet& working_set) const {
  const PendingCall* pending = calls_.get_oldest();
  if (pending == nullptr || executions_.get_size() == 0) return;
  working_set.add_members(calls_, lane_);
  sequencer_.list_working_set(working_set);
  values_.list_working_set(working_set);
  failure_.list_working_set(working_set);
  working_set.add(&turns_, sizeof turns_ + sizeof(void*));  // And the start of plans_.
  executions_.list_working_set(working_set);
  if (turns_.get_wait() != TurnWait::kNone) {
    working_set.add(&lane_.turns[rank_ - lane_.first_rank], 1);
    working_set.add(&lane_plans_, 1);
    working_set.add(&turn_wait_.deadline, 1);
  }
  working_set.add_members(pending->outcome_execution, pending->outcome);
  working_set.add_members(statistics_.calls, statistics_.max_rounds);
  if (pending->call.input != nullptr) working_set.add_vector(pending->call.input, pending->get_byte_count());
}

[[gnu::hot]] bool RankEngine::is_committed(const PendingCall& pending) const {
  return pending.stage == CallStage::kFinished && pending.outcome_execution <= committed_execution_;
}

void RankEngine::record_recovery() noexcept {
  if (has_reported_failure_) failed_epoch_hash_ -= region_.get_settings().epoch_id;
}

Status RankEngine::report_failure(const PendingCall& pending) {
  if (!std::exchange(has_reported_failure_, true)) failed_epoch_hash_ += region_.get_settings().epoch_id;
  return failure_.get_failure(pending.sequence, pending.previous_blocking_sequence > committed_blocking_sequence_);
}

[[gnu::hot]] Provisional RankEngine::read_value(PendingCall& pending) {
  if (failure_.is_failed() && !is_committed(pending)) return {.status = report_failure(pending)};
  RANKSCAN_ASSERT(pending.stage == CallStage::kFinished);
  // A call that has been started but not entered could reuse the slots while the caller still reads them.
  if (pending.owner != nullptr && !failure_.is_failed() && calls_.get_first_unentered() != nullptr)
    pending.release_shared_memory();
  pending.is_value_read = true;
  const auto make_view = [&](const std::byte* value) {
    return value == nullptr ? Bytes() : Bytes(value, pending.get_byte_count());
  };
  return {.prefix = make_view(pending.prefix_value),
          .total = make_view(pending.total_value),
          .element_type = pending.call.operation.element_type};
}

[[gnu::hot]] Status RankEngine::complete(PendingCall& pending) {
  if (pending.owner != nullptr) *pending.owner = nullptr;
  if (!is_committed(pending)) return report_failure(pending);
  pending.write_outputs();
  succeeded_sequence_ = std::max(succeeded_sequence_, pending.sequence);
  return {};
}

[[gnu::hot]] void RankEngine::advance(ExecutionIndex awaited_execution) {
  executions_.set_awaited_execution(awaited_execution);
  // An execution that is blocked may be released by a decision, so the executions run again once it has been read.
  do {
    try {
      do {
        while (enter_next_execution()) {
        }
      } while (finish_oldest_execution());
    } catch (...) {
      is_halted_ = true;
      failure_.raise_current_exception();
    }
  } while (read_decision());
  if (failure_.is_catching_up()) end_catching_up();
}

[[gnu::hot]] bool RankEngine::read_decision() {
  if (!failure_.read_decision()) return false;
  committed_execution_ = std::max(committed_execution_, failure_.get_commit_index());
  executions_.reset_backoff();
  return true;
}

void RankEngine::halt_at(ExecutionIndex execution, const Cause& cause) {
  is_halted_ = true;
  executions_.remove_executions_from(execution);
  failure_.raise_cause(cause);
}

// Returns false if there is no execution to enter, or if it must wait for earlier ones.
[[gnu::hot]] bool RankEngine::enter_next_execution() {
  if (is_halted_) return false;
  // The sequencer assumes that executions finish by their barriers. Up to the commit index that is safe in any case,
  // because the members entered those executions before the decision. A later execution could overwrite messages that a
  // host still needs.
  if (failure_.is_catching_up() && sequencer_.get_last_execution() >= failure_.get_commit_index()) return false;
  PendingCall* pending = calls_.get_first_unentered();
  if (entering_plan_ != nullptr && is_exchange(entering_plan_->plan.collective)) [[unlikely]] {
    return enter_exchange_execution(*pending);
  }
  if (entering_plan_ != nullptr && entered_segment_count_ < entering_plan_->plan.segment_count) {
    const int max_depth = std::max(entering_plan_->plan.pipeline_depth, pending->get_max_depth());
    if (!can_enter_execution(max_depth)) return false;
    enter_segment(*pending, max_depth);
  } else if (entering_plan_ != nullptr || sequencer_.needs_barrier()) {
    if (!can_enter_execution(1)) return false;
    enter_barrier(entering_plan_ != nullptr ? pending : nullptr);
  } else if (pending != nullptr && can_enter_execution(pending->get_max_depth())) {
    begin_call(*pending);
  } else {
    return false;
  }
  return true;
}

[[gnu::hot]] void RankEngine::begin_call(PendingCall& pending) {
  validate_call(pending, rank_, rank_count_);
  CachedPlan& cached = is_exchange(pending.call.collective)
                           ? find_exchange_plan(pending.call)
                           : get_plans(pending.batch.scope).find_plan(pending.call, pending.batch);
  const plan::Plan& plan = cached.plan;
  RANKSCAN_ASSERT(pending.batch.concurrency == 0 || (plan.is_synchronizing && !plan.is_pipelined));
  if (pending.get_max_depth() == 1) sequencer_.add_fence();
  // One entry always stays free, for the barrier that frees the others.
  if (!cached.uses_lane_entry && !sequencer_.has_free_entries(pending.get_max_depth(), plan.pipeline_depth + 1)) {
    sequencer_.request_barrier();
    return;
  }
  entering_plan_ = &cached;
  entered_segment_count_ = 0;
  latest_algorithm_ = plan.algorithm;
  const Call& call = pending.call;
  if (is_exchange(call.collective)) {
    values_.release_entries();
    exchange_->begin_call(pending);
    return;
  }
  const bool has_commit_barrier =
      plan.is_pipelined && (plan.agreement != Agreement::kNone || call.commit == Commit::kDeferred);
  pending.outcome_execution = sequencer_.get_last_execution() + plan.segment_count + (has_commit_barrier ? 1 : 0);
  if (pending.last_call_before_wait != nullptr)
    pending.last_call_before_wait->awaited_execution = pending.outcome_execution;
  if (plan.is_pipelined) values_.choose_destinations(pending, cached, has_commit_barrier);
}

[[gnu::hot]] void RankEngine::enter_segment(PendingCall& pending, int max_depth) {
  CachedPlan& cached = *entering_plan_;
  const std::uint64_t index = entered_segment_count_++;
  ExecutionState run{sequencer_.append_execution(cached.plan, max_depth, cached.uses_lane_entry), &cached, &pending,
                     &pending.call.operation};
  run.format = pending.batch.format;
  run.program_position = pending.position;
  run.first_element = index * cached.segment_elements;
  run.element_count = std::min(cached.segment_elements, cached.signature.count - run.first_element);
  run.value_bytes = run.element_count * cached.signature.element_bytes;
  if (index != 0) run.variant = static_cast<int>(index % cached.plan.variant_count);
  if (run.value_bytes != 0) values_.write_input(run);
  enter_execution(run);
}

CachedPlan& RankEngine::find_exchange_plan(const Call& call) {
  if (!exchange_) exchange_ = std::make_unique<Exchange>(region_, rank_);
  return exchange_->find_plan(call);
}

// The call has no outcome_execution until its first segment has finished, and never gets one if its counts mismatch.
bool RankEngine::enter_exchange_execution(PendingCall& pending) {
  if (exchange_->get_unwritten_segment_count() == 0) {
    if (pending.outcome_execution == kNoExecution || !can_enter_execution(1)) return false;
    enter_barrier(&pending);
    return true;
  }
  const plan::Plan& plan = entering_plan_->plan;
  if (!can_enter_execution(plan.pipeline_depth)) return false;
  ExecutionState run{sequencer_.append_execution(plan, plan.pipeline_depth), entering_plan_, &pending,
                     &pending.call.operation};
  run.program_position = pending.position;
  if (exchange_->is_first_segment()) sequencer_.add_fence();
  exchange_->write_segment(run);
  enter_execution(run);
  return true;
}

void RankEngine::finish_exchange_segment(const ExecutionState& run) {
  if (const std::optional<Cause> mismatch = exchange_->read_segment(run)) failure_.raise_cause(*mismatch);
  if (exchange_->is_schedule_final() && run.pending->outcome_execution == kNoExecution) {
    run.pending->outcome_execution = run.execution + exchange_->get_unwritten_segment_count() + 1;
  }
}

// `pending` is the pipelined call that the barrier commits, or null.
void RankEngine::enter_barrier(PendingCall* pending) {
  ++statistics_.barriers;
  CachedPlan& cached = plans_.get_commit_plan();
  enter_execution({sequencer_.append_execution(cached.plan, 1), &cached, pending});
  sequencer_.add_fence();
}

[[gnu::hot]] void RankEngine::enter_execution(const ExecutionState& run) {
  RANKSCAN_ASSERT(run.get_predecessor() <= finished_execution_ &&
                  run.execution == finished_execution_ + executions_.get_size() + 1);
  if (const auto mismatch = executions_.enter(run)) halt_at(run.execution, *mismatch);
  if (!run.is_last_of_call()) return;
  entering_plan_ = nullptr;
  calls_.mark_entered(*run.pending);
  sequencer_.await_commit(run.pending->awaited_execution);
  if (run.pending->get_max_depth() == 1) sequencer_.add_fence();
}

// Returns false if there is no execution in flight, or if the oldest one is blocked.
[[gnu::hot]] bool RankEngine::finish_oldest_execution() {
  if (executions_.get_size() == 0 || (failure_.is_catching_up() && deviates_at_commit_index())) return false;
  Completion completion = executions_.advance(failure_.get_commit_index());
  const ExecutionState& run = executions_.get_oldest();
  try {
    if (completion == Completion::kPending && failure_.is_catching_up()) completion = recompute_committed_execution();
    if (completion == Completion::kPending) return false;
    read_decision();  // The lane's leader may have seen it first.
    finish_execution(run, completion);
  } catch (...) {
    executions_.remove_executions_from(run.execution);
    throw;
  }
  executions_.remove_oldest();
  return true;
}

[[gnu::hot]] void RankEngine::finish_execution(const ExecutionState& run, Completion completion) {
  RANKSCAN_ASSERT(run.execution == finished_execution_ + 1);
  RANKSCAN_ASSERT(completion == Completion::kByBarrier || run.execution <= failure_.get_commit_index());
  CachedPlan& cached = *run.cached;
  statistics_.rounds += run.round_count;
  statistics_.max_rounds = std::max<std::uint64_t>(statistics_.max_rounds, run.round_count);
  committed_execution_ = std::max(committed_execution_, get_committed_execution(cached.plan, run, completion));
  if (is_exchange(cached.plan.collective)) {
    finish_exchange_segment(run);
  } else if (cached.plan.is_pipelined) {
    values_.copy_segment_result(run, plans_.get_output_slots(cached, run.variant));
  } else if (run.value_bytes != 0) {
    values_.hold_result(run);
  }
  finished_execution_ = run.execution;
  if (run.is_last_of_call()) {
    calls_.mark_finished(*run.pending);
    if (run.pending->call.commit == Commit::kBlocking) committed_blocking_sequence_ = run.pending->sequence;
  }
  if (cached.is_calibrating) {
    RANKSCAN_ASSERT(executions_.get_size() == 1);  // No other execution executes the routines that this replaces.
    get_plans(cached.signature.batch_scope).record_calibration(cached, run.application_ns);
  }
}

// Finishes the oldest execution without the endpoint's leaders, which may be dead or stopped, if it is a commit index
// that a lane has committed under kSurvivors. That commit proves that all ranks have written their inputs of this
// execution. Returns kPending for any other execution, and until the agent has fetched the other endpoints' inputs.
Completion RankEngine::recompute_committed_execution() {
  ExecutionState& run = executions_.get_oldest();
  if (failure_.get_decision().repair_host < 0 || run.execution != failure_.get_commit_index())
    return Completion::kPending;
  if (run.value_bytes != 0) {
    const Bytes endpoint_inputs = region_.get_endpoint_inputs();
    if (endpoint_inputs.empty() && region_.get_topology().get_endpoint_count() > 1) return Completion::kPending;
    const auto [prefix, total] =
        recompute_outputs(region_, rank_, run, endpoint_inputs, run.pending->reserve_staging());
    run.pending->prefix_value = prefix;
    run.pending->total_value = total;
  }
  run.is_recomputed = true;
  return Completion::kByDecision;
}

// The members could not compare their call with that of a host that did not report, so its ranks do it themselves. An
// execution behind the oldest is a batch or a segment, which no lane gets through unless all made the same call.
bool RankEngine::deviates_at_commit_index() const {
  const Decision& decision = failure_.get_decision();
  if (decision.commit_hash == 0 || executions_.get_size() == 0) return false;
  const ExecutionState& run = executions_.get_oldest();
  return run.execution == decision.commit_index && run.get_hash() != decision.commit_hash;
}

// No call that this rank has not finished can succeed by an earlier execution.
ExecutionIndex RankEngine::get_next_outcome_execution() const {
  const PendingCall* oldest = calls_.get_oldest();
  return oldest != nullptr && oldest->outcome_execution != kNoExecution ? oldest->outcome_execution
                                                                        : finished_execution_ + 1;
}

// Every execution that could finish has. The epoch is over unless the next one is within the commit index.
void RankEngine::end_catching_up() {
  const ExecutionIndex next_execution = get_next_outcome_execution();
  if (deviates_at_commit_index()) {
    failure_.fail_as_evicted(fmt::format("; mismatched calls: rank {} made another call than those hosts", rank_));
  } else if (next_execution > failure_.get_commit_index()) {
    failure_.fail_as_decided();
  } else if (is_halted_ && executions_.get_size() == 0) {
    failure_.fail_as_evicted();
  }
}

}  // namespace rankscan::protocol
