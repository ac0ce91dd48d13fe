#include "protocol/engine/execution_queue.hpp"

#include <algorithm>
#include <utility>

#include "base/assert.hpp"

namespace rankscan::protocol {
namespace {

constexpr unsigned kArrivalCountBits = 20;
constexpr std::uint64_t kArrivalCountMask = (std::uint64_t{1} << kArrivalCountBits) - 1;
// A leader sleeps on its oldest execution's blocker only, so it looks at its other executions this often.
constexpr Nanoseconds kPipelinePollInterval = 200'000;
// The datagram that wakes a leader can be lost.
constexpr Nanoseconds kSocketPollInterval = 2'000'000;
constexpr std::uint64_t kMaxShortExecutionBytes = 16384;  // It shrinks with the simulator's segments.
constexpr Nanoseconds kMaxPostponementNs = 100'000'000;

}  // namespace

ExecutionQueue::ExecutionQueue(const SharedRegion& region, const LaneView& lane, int rank, Platform& platform,
                               Network& network, Statistics& statistics)
    : lane_(lane),
      rank_index_(rank - lane_.first_rank),
      max_short_execution_bytes_(kMaxShortExecutionBytes * region.get_settings().max_segment_bytes / kMaxSegmentBytes),
      max_postponement_ns_(std::min(kMaxPostponementNs, region.get_settings().timeout_ns / 16)),
      platform_(platform),
      executor_(region, rank, platform, network, statistics) {}

[[gnu::hot]] std::optional<Cause> ExecutionQueue::enter(const ExecutionState& run) {
  RANKSCAN_ASSERT(size_ < plan::kMaxPipelineDepth);
  if (size_ == 0) oldest_ = 0;
  ExecutionState& entered = get_run(size_++);
  entered = run;
  entered.is_long = run.value_bytes > max_short_execution_bytes_;
  has_long_turns_ = entered.is_long && run.cached->signature.batch_concurrency > 1;
  lane_.entered_executions[rank_index_].store(run.execution, std::memory_order_relaxed);
  return lane_.rank_count > 1 ? count_arrival(entered) : std::nullopt;
}

[[gnu::hot]] std::optional<Cause> ExecutionQueue::count_arrival(ExecutionState& run) {
  const std::uint64_t hash = run.get_hash();
  const std::size_t index = run.execution % kMaxBatchConcurrency;
  if (std::exchange(published_hashes_[index], hash) != hash) {
    lane_.rank_states[rank_index_].signatures[index] = run.get_signature();
  }
  // One addition counts the rank and sums the hashes, so the last rank checks all signatures without reading them.
  std::atomic<std::uint64_t>& counter = lane_.control->arrivals[run.execution % plan::kMaxPipelineDepth];
  const std::uint64_t increment = ((hash + run.execution) << kArrivalCountBits) + 1;
  const std::uint64_t arrivals = counter.fetch_add(increment, std::memory_order_acq_rel) + increment;
  if (is_leader()) run.wait_reason = WaitReason::kInputs;
  if ((arrivals & kArrivalCountMask) != static_cast<std::uint64_t>(lane_.rank_count)) return std::nullopt;
  if (arrivals != increment * lane_.rank_count) return describe_lane_mismatch(run);
  counter.store(0, std::memory_order_relaxed);
  lane_.entries[run.entry].gathered_execution.store(run.execution);
  lane_.control->signalled.notify(platform_);
  if (run.is_led() && !is_leader()) executor_.get_waker().wake_leader(lane_);
  return std::nullopt;
}

Cause ExecutionQueue::describe_lane_mismatch(const ExecutionState& run) const {
  const std::span<const SharedRankState> rank_states(lane_.rank_states, lane_.rank_count);
  const std::size_t index = run.execution % kMaxBatchConcurrency;
  const Signature& first = rank_states.front().signatures[index];
  auto other =
      std::ranges::find_if(rank_states, [&](const SharedRankState& state) { return state.signatures[index] != first; });
  if (other == rank_states.end()) --other;
  return describe_mismatch(run.execution, lane_.first_rank, first,
                           lane_.first_rank + static_cast<int>(other - rank_states.begin()), other->signatures[index]);
}

[[gnu::hot]] void ExecutionQueue::remove_oldest() {
  oldest_ = (oldest_ + 1) % plan::kMaxPipelineDepth;
  --size_;
  ++progress_count_;
  stall_time_ = 0;
}

void ExecutionQueue::remove_executions_from(ExecutionIndex execution) {
  while (size_ != 0 && get_run(size_ - 1).execution >= execution) --size_;
}

[[gnu::hot]] Completion ExecutionQueue::advance(ExecutionIndex commit_index) {
  ExecutionState& oldest = get_oldest();
  if (is_leader()) {
    while (advance_led_executions(commit_index) && executor_.get_messenger().drain_socket()) {
      stall_time_ = 0;
    }
  }
  return read_completion(oldest, commit_index);
}

// If the ranks got two results at once, each would write two inputs in one turn on the core. Those batches would then
// be sent together, return together, and never overlap the ranks' work. So a result waits for the inputs that the
// previous result enabled, the leader's own included.
bool ExecutionQueue::should_postpone(const ExecutionState& run, ExecutionIndex commit_index) {
  if (lane_.rank_count == 1 || !run.is_long_overlapping_batch() ||
      run.execution <= std::max(commit_index, overdue_execution_))
    return false;
  const ExecutionState& newest = get_run(size_ - 1);
  return run.execution > awaited_execution_ || (&newest != &run && !newest.is_started);
}

// Returns true if the oldest execution is unfinished and an execution waits for a message.
bool ExecutionQueue::advance_led_executions(ExecutionIndex commit_index) {
  bool needs_message = false;
  for (int index = 0; index < size_; ++index) {
    ExecutionState& run = get_run(index);
    if (run.wait_reason == WaitReason::kNone) continue;
    if (run.wait_reason == WaitReason::kInputs && lane_.entries[run.entry].gathered_execution.load() != run.execution)
      break;
    const std::uint32_t previous_index = run.instruction_index;
    run.is_postponed = should_postpone(run, commit_index);
    run.is_awaited = run.pending != nullptr && run.pending->sequence <= awaited_sequence_;
    try {
      executor_.advance(run, commit_index);
    } catch (...) {
      remove_executions_from(run.execution);
      throw;
    }
    progress_count_ += run.instruction_index - previous_index;
    needs_message |= run.wait_reason == WaitReason::kMessage;
  }
  if (get_oldest().is_postponed && !should_postpone(get_oldest(), commit_index))
    return advance_led_executions(commit_index);
  return needs_message && get_oldest().wait_reason != WaitReason::kNone;
}

[[gnu::hot]] Completion ExecutionQueue::read_completion(ExecutionState& run, ExecutionIndex commit_index) const {
  const EntryControl& entry = lane_.entries[run.entry];
  const FinishedExecution finished = entry.finished_execution.load();
  if (finished.execution == run.execution) {
    run.application_ns = entry.final_application_ns;
    run.round_count = entry.final_round_count;
    return finished.completion;
  }
  // The leader may have died or stopped inside the confirm barrier.
  const bool is_decided = !is_leader() && run.can_skip_confirm(commit_index) &&
                          (lane_.control->state.load() & LaneControl::kExecutionMask) >= run.execution;
  return is_decided ? Completion::kByDecision : Completion::kPending;
}

bool ExecutionQueue::has_wait_reason(WaitReason reason) const {
  for (int index = 0; index < size_; ++index) {
    if (get_run(index).wait_reason == reason) return true;
  }
  return false;
}

[[gnu::hot]] bool ExecutionQueue::lacks_subscription() const {
  for (int index = 0; index < size_; ++index) {
    const ExecutionState& run = get_run(index);
    if (run.wait_reason == WaitReason::kSignal && run.is_led() &&
        !is_subscribed_to_signals(lane_, executor_.get_awaited_lane(run)))
      return true;
  }
  return false;
}

[[gnu::hot]] Blocker ExecutionQueue::get_blocker() const {
  if (awaits_several_events()) {
    const bool is_lane_busy = awaits_followers_ || has_wait_reason(WaitReason::kInputs);
    return {.word = has_wait_reason(WaitReason::kMessage) ? nullptr : &lane_.control->leader_event,
            .is_leader = !is_lane_busy,
            .max_yield_count = static_cast<std::uint8_t>(has_long_turns_ ? 0 : 1),
            .lacks_subscription = lacks_subscription()};
  }
  const ExecutionState& run = runs_[oldest_];
  if (size_ == 0) return {.word = &lane_.control->finished};
  const bool is_lane_idle =
      !run.is_long_overlapping_batch() || runs_[(oldest_ + size_ - 1) % plan::kMaxPipelineDepth].is_started;
  switch (run.is_postponed && run.wait_reason == WaitReason::kLeader ? WaitReason::kInputs : run.wait_reason) {
    case WaitReason::kInputs:
      return {.word = &lane_.control->signalled};
    case WaitReason::kSignal:
      return {.word = &executor_.get_awaited_lane(run).control->signalled, .is_leader = is_lane_idle};
    case WaitReason::kMessage:
      return {.is_leader = is_lane_idle};
    case WaitReason::kDelivery:
      return {.word = &lane_.control->finished, .is_leader = is_lane_idle};
    default:
      return {.word = &lane_.control->finished, .chain_mask = is_leader() ? 0 : run.get_chain_mask()};
  }
}

[[gnu::hot]] void ExecutionQueue::list_working_set(WorkingSet& working_set) const {
  const ExecutionState& run = runs_[oldest_];
  working_set.add(lane_.control, kCacheLineBytes);
  working_set.add_members(*this, runs_.front());
  working_set.add_members(run.cached->hash, run.cached->plan.agreement);
  working_set.add_vector(run.get_slot(lane_, run.cached->input_slot), run.value_bytes);
}

[[gnu::hot]] ExecutionQueue::TimerResult ExecutionQueue::run_timers(Nanoseconds now) {
  TimerResult result;
  if (size_ == 0 || !is_leader()) return result;
  Messenger& messenger = executor_.get_messenger();
  if (stall_time_ == 0) {
    stall_time_ = now;
    mismatch_timer_.restart_after_interval(now);
    messenger.reset_backoff();
  }
  const bool is_mismatch_check_due = mismatch_timer_.consume_expiry(now);
  std::array<const ExecutionState*, plan::kMaxPipelineDepth> waiting_runs{};
  std::size_t waiting_count = 0;
  for (int index = 0; index < size_; ++index) {
    const ExecutionState& run = get_run(index);
    if (run.wait_reason == WaitReason::kDelivery) result.next_time = std::min(result.next_time, run.delivery_time);
    if (run.wait_reason == WaitReason::kMessage) waiting_runs[waiting_count++] = &run;
    if (run.wait_reason == WaitReason::kSignal && is_mismatch_check_due && !result.cause) {
      result.cause = executor_.find_mismatch(run);
    }
  }
  // A stopped rank can have interrupted a chain of wake-ups. The ranks behind it must not be reported as late.
  if (is_mismatch_check_due && get_run(size_ - 1).wait_reason == WaitReason::kInputs)
    lane_.control->finished.notify(platform_);
  result.next_time = std::min({result.next_time, mismatch_timer_.get_deadline(),
                               messenger.run_timers(now, std::span(waiting_runs).first(waiting_count))});
  if (size_ > 1 || awaits_followers_) {
    // A rank may start its next batch only after another rank has got this result.
    if (get_oldest().is_postponed && now - stall_time_ >= max_postponement_ns_)
      overdue_execution_ = get_run(size_ - 1).execution;
    result.next_time = std::min(result.next_time, awaits_several_events() ? subscribe_to_events(now)
                                                                          : get_poll_time(now, kPipelinePollInterval));
  }
  return result;
}

// The interval grows with the stall, so that a long wait is not a busy one.
Nanoseconds ExecutionQueue::get_poll_time(Nanoseconds now, Nanoseconds min_interval_ns) const {
  return now + std::max(min_interval_ns, (now - stall_time_) / 4);
}

Nanoseconds ExecutionQueue::subscribe_to_events(Nanoseconds now) const {
  Nanoseconds poll_time = kNever;
  bool has_new_subscription = false;
  if (has_wait_reason(WaitReason::kMessage)) {
    has_new_subscription = subscribe_to_datagram(lane_);
    poll_time = get_poll_time(now, kSocketPollInterval);
  }
  for (int index = 0; index < size_; ++index) {
    const ExecutionState& run = get_run(index);
    if (!run.is_led()) {
      poll_time = get_poll_time(now, kPipelinePollInterval);
    } else if (run.wait_reason == WaitReason::kSignal) {
      has_new_subscription |= subscribe_to_signals(lane_, executor_.get_awaited_lane(run));
    }
  }
  return has_new_subscription ? now : poll_time;
}

}  // namespace rankscan::protocol
