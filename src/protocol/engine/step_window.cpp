#include "protocol/engine/step_window.hpp"

#include <algorithm>
#include <utility>

#include "base/assert.hpp"

namespace rankscan::protocol {
namespace {

constexpr unsigned kArrivalCountBits = 20;
constexpr std::uint64_t kArrivalCountMask = (std::uint64_t{1} << kArrivalCountBits) - 1;
// A leader sleeps on its oldest step's blocker only, so it looks at its other steps this often.
constexpr Nanoseconds kPipelinePollInterval = 200'000;
constexpr std::uint64_t kMaxShortStepBytes = 16384;  // It shrinks with the simulator's segments.
constexpr Nanoseconds kMaxPostponementNs = 100'000'000;

}  // namespace

StepWindow::StepWindow(const SharedRegion& region, const LaneView& lane, int rank, Platform& platform, Network& network,
                       Statistics& statistics)
    : lane_(lane),
      rank_index_(rank - lane_.first_rank),
      max_short_step_bytes_(kMaxShortStepBytes * region.get_settings().max_segment_bytes / kMaxSegmentBytes),
      max_postponement_ns_(std::min(kMaxPostponementNs, region.get_settings().timeout_ns / 16)),
      platform_(platform),
      executor_(region, rank, platform, network, statistics) {}

[[gnu::hot]] std::optional<Cause> StepWindow::enter(const StepRun& run) {
  RANKSCAN_ASSERT(size_ < plan::kMaxWindow);
  if (size_ == 0) oldest_ = 0;
  StepRun& entered = get_run(size_++);
  entered = run;
  entered.is_long = run.value_bytes > max_short_step_bytes_;
  lane_.entered_steps[rank_index_].store(run.step, std::memory_order_relaxed);
  return lane_.rank_count > 1 ? count_arrival(entered) : std::nullopt;
}

[[gnu::hot]] std::optional<Cause> StepWindow::count_arrival(StepRun& run) {
  const CachedPlan& cached = *run.cached;
  const std::size_t index = run.step % kMaxBatchConcurrency;
  if (std::exchange(published_hashes_[index], cached.hash) != cached.hash) {
    lane_.records[rank_index_].signatures[index] = cached.signature;
  }
  // One addition counts the rank and sums the hashes, so the last rank checks all signatures without reading them.
  std::atomic<std::uint64_t>& counter = lane_.control->arrivals[run.step % plan::kMaxWindow];
  const std::uint64_t increment = ((cached.hash + run.step) << kArrivalCountBits) + 1;
  const std::uint64_t arrivals = counter.fetch_add(increment, std::memory_order_acq_rel) + increment;
  if (is_leader()) run.wait_reason = WaitReason::kInputs;
  if ((arrivals & kArrivalCountMask) != static_cast<std::uint64_t>(lane_.rank_count)) return std::nullopt;
  if (arrivals != increment * lane_.rank_count) return describe_lane_mismatch(run);
  counter.store(0, std::memory_order_relaxed);
  lane_.entries[run.entry].gathered_step.store(run.step);
  lane_.control->signalled.notify(platform_);
  return std::nullopt;
}

Cause StepWindow::describe_lane_mismatch(const StepRun& run) const {
  const std::span<const RankRecord> records(lane_.records, lane_.rank_count);
  const std::size_t index = run.step % kMaxBatchConcurrency;
  const Signature& first = records.front().signatures[index];
  auto other =
      std::ranges::find_if(records, [&](const RankRecord& record) { return record.signatures[index] != first; });
  if (other == records.end()) --other;
  return describe_mismatch(run.step, lane_.first_rank, first,
                           lane_.first_rank + static_cast<int>(other - records.begin()), other->signatures[index]);
}

[[gnu::hot]] void StepWindow::remove_oldest() {
  oldest_ = (oldest_ + 1) % plan::kMaxWindow;
  --size_;
  ++progress_count_;
  stall_time_ = 0;
}

void StepWindow::remove_steps_from(Step step) {
  while (size_ != 0 && get_run(size_ - 1).step >= step) --size_;
}

[[gnu::hot]] Completion StepWindow::advance(Step commit_index) {
  StepRun& oldest = get_oldest();
  if (is_leader()) {
    while (advance_led_steps(commit_index) && executor_.get_messenger().drain_socket()) {
      stall_time_ = 0;
    }
  }
  return read_completion(oldest, commit_index);
}

// If the ranks got two results at once, each would write two inputs in one turn on the core. Those batches would then
// be sent together, return together, and never overlap the ranks' work. So a result waits for the inputs that the
// previous result enabled, the leader's own included.
bool StepWindow::should_postpone(const StepRun& run, Step commit_index) {
  if (lane_.rank_count == 1 || !run.is_long_overlapping_batch() || run.step <= std::max(commit_index, overdue_step_))
    return false;
  const StepRun& newest = get_run(size_ - 1);
  return run.step > awaited_step_ || (&newest != &run && !newest.is_started);
}

// Returns true if the oldest step is unfinished and a step waits for a message.
bool StepWindow::advance_led_steps(Step commit_index) {
  bool needs_message = false;
  for (int index = 0; index < size_; ++index) {
    StepRun& run = get_run(index);
    if (run.wait_reason == WaitReason::kNone) continue;
    if (run.wait_reason == WaitReason::kInputs && lane_.entries[run.entry].gathered_step.load() != run.step) break;
    const std::uint32_t previous_index = run.instruction_index;
    run.is_postponed = should_postpone(run, commit_index);
    try {
      executor_.advance(run, commit_index);
    } catch (...) {
      remove_steps_from(run.step);
      throw;
    }
    progress_count_ += run.instruction_index - previous_index;
    needs_message |= run.wait_reason == WaitReason::kMessage;
  }
  if (get_oldest().is_postponed && !should_postpone(get_oldest(), commit_index)) return advance_led_steps(commit_index);
  return needs_message && get_oldest().wait_reason != WaitReason::kNone;
}

[[gnu::hot]] Completion StepWindow::read_completion(StepRun& run, Step commit_index) const {
  const EntryControl& entry = lane_.entries[run.entry];
  const FinishedStep finished = entry.finished_step.load();
  if (finished.step == run.step) {
    run.application_ns = entry.final_application_ns;
    run.round_count = entry.final_round_count;
    return finished.completion;
  }
  // The leader may have died or stopped inside the confirm barrier.
  const bool is_decided = !is_leader() && run.can_skip_confirm(commit_index) &&
                          (lane_.control->state.load() & LaneControl::kStepMask) >= run.step;
  return is_decided ? Completion::kByDecision : Completion::kPending;
}

[[gnu::hot]] Blocker StepWindow::get_blocker() const {
  const StepRun& run = runs_[oldest_];
  if (size_ == 0) return {.word = &lane_.control->finished};
  const bool is_lane_idle =
      !run.is_long_overlapping_batch() || runs_[(oldest_ + size_ - 1) % plan::kMaxWindow].is_started;
  switch (run.is_postponed && run.wait_reason == WaitReason::kLeader ? WaitReason::kInputs : run.wait_reason) {
    case WaitReason::kInputs:
      return {.word = &lane_.control->signalled};
    case WaitReason::kSignal:
      return {.word = &executor_.get_signal_word(run), .is_leader = is_lane_idle};
    case WaitReason::kMessage:
      return {.is_leader = is_lane_idle};
    case WaitReason::kDelivery:
      return {.word = &lane_.control->finished, .is_leader = is_lane_idle};
    default:
      return {.word = &lane_.control->finished, .chain_mask = is_leader() ? 0 : run.get_chain_mask()};
  }
}

[[gnu::hot]] void StepWindow::list_working_set(WorkingSet& working_set) const {
  const StepRun& run = runs_[oldest_];
  working_set.add(lane_.control, kCacheLineBytes);
  working_set.add_members(*this, runs_.front());
  working_set.add_members(run.cached->hash, run.cached->plan.agreement);
  working_set.add_vector(run.get_slot(lane_, rank_index_), run.value_bytes);
}

[[gnu::hot]] StepWindow::TimerResult StepWindow::run_timers(Nanoseconds now) {
  TimerResult result;
  if (size_ == 0 || !is_leader()) return result;
  Messenger& messenger = executor_.get_messenger();
  if (stall_time_ == 0) {
    stall_time_ = now;
    mismatch_timer_.restart_after_interval(now);
    messenger.reset_backoff();
  }
  const bool is_mismatch_check_due = mismatch_timer_.consume_expiry(now);
  std::array<const StepRun*, plan::kMaxWindow> waiting_runs{};
  std::size_t waiting_count = 0;
  for (int index = 0; index < size_; ++index) {
    const StepRun& run = get_run(index);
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
  if (size_ > 1) {
    // A rank may start its next batch only after another rank has got this result.
    if (get_oldest().is_postponed && now - stall_time_ >= max_postponement_ns_) overdue_step_ = get_run(size_ - 1).step;
    // The interval grows with the stall, so that a long wait is not a busy one.
    result.next_time = std::min(result.next_time, now + std::max(kPipelinePollInterval, (now - stall_time_) / 4));
  }
  return result;
}

}  // namespace rankscan::protocol
