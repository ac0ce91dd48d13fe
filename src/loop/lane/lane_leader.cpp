#include "loop/lane/lane_leader.hpp"

#include <algorithm>
#include <utility>

#include "base/assert.hpp"
#include "base/rounding_mode.hpp"
#include "loop/lane/lane_shape.hpp"

namespace rankscan::loop {
namespace {

using detail::TurnOrder;

// Bounds the work that a recovery repeats.
constexpr std::chrono::milliseconds kSnapshotInterval{50};

// Two batches in flight then have a step for each host, up to this many steps.
constexpr std::uint64_t kMaxEfficientWindow = 128;

std::uint64_t get_efficient_window(const LoopContext& context) {
  const auto host_count = static_cast<std::uint64_t>(context.communicator.get_host_count());
  return host_count > 1 ? std::min(2 * host_count, kMaxEfficientWindow) : 1;
}

WindowLimits get_window_limits(const LoopContext& context, const RankState& state, const Snapshot& start) {
  const std::uint64_t max_window = state.memory.get_shape().max_window;
  const bool is_automatic = context.options.window == kAutoWindow;
  const bool has_recovered = context.communicator.get_recovery_count() > 0;
  const std::uint64_t mean_window =
      start.statistics.window_sum / std::max<std::uint64_t>(start.statistics.scanned_step_count, 1);
  // After a recovery the window starts small, because its size may have caused a timeout.
  return {.initial_window = is_automatic || has_recovered ? 1 : max_window,
          .max_window = max_window,
          .adapts_to_mispredictions = is_automatic,
          .timeout = context.communicator.get_timeout(),
          .efficient_window = get_efficient_window(context),
          .resumed_window = has_recovered ? std::clamp<std::uint64_t>(mean_window + mean_window / 2, 1, max_window) : 0,
          .has_constant_parameters = state.parameters.is_constant(),
          .max_output_bytes = get_max_window_output_bytes(context.communicator.get_host_count())};
}

}  // namespace

LaneLeader::LaneLeader(LoopContext& context, RankWorker& worker, const Snapshot& start, std::uint64_t end_step)
    : context_(context),
      worker_(worker),
      state_(worker.get_state()),
      turn_(state_.memory.get_turn()),
      lane_(worker.get_scanner().get_lane()),
      has_followers_(state_.get_lane_rank_count() > 1),
      defers_last_step_(worker.get_scanner().get_scope() == detail::BatchScope::kRanks ||
                        lane_.get_geometry().max_rank_count == 1),
      start_digest_(start.digest),
      statistics_(start.statistics),
      layout_policy_(state_.memory.get_shape(), state_.is_in_place),
      carry_(context.operation, worker.get_applier(), start),
      scan_(state_, worker.get_applier(), start.step, [this] { run_turn(TurnKind::kApplyOnly); }),
      speculator_(state_, worker.get_applier(), carry_, scan_, statistics_, end_step),
      policy_(get_window_limits(context, state_, start)),
      planner_(state_, worker.get_scanner(), worker.get_applier(), speculator_, carry_) {}

Snapshot LaneLeader::run_steps() {
  while (true) {
    run_batches();
    Snapshot snapshot = settle_steps();
    if (turn_.is_last) {
      return snapshot;
    }
    context_.history.add_snapshot(std::move(snapshot));
    speculator_.validate_scanned_steps();
    needs_step_decision_ = speculator_.is_blocked();
  }
}

[[gnu::hot]] void LaneLeader::run_batches() {
  while (!must_halt_ && !needs_step_decision_ && !speculator_.is_finished()) {
    if (worker_.must_pause() && count_batches_in_flight() == 0) {
      commit_all_batches(TurnKind::kWaitForDisks);
    }
    while (!worker_.must_pause() && start_batch()) {
    }
    // A single rank applies its pending step once the next batch has been sent, so that it overlaps the network.
    if (!has_followers_) worker_.apply_steps(carry_.get_next_step());
    finish_batch();
  }
}

[[gnu::hot]] bool LaneLeader::start_batch() {
  const int concurrency = context_.options.commit == Commit::kBlocking ? 1 : policy_.get_concurrency();
  if (std::cmp_greater_equal(count_batches_in_flight(), concurrency)) {
    return false;
  }
  BatchInFlight& batch = batches_[worker_.get_started_count() % batches_.size()];
  const std::uint64_t window = policy_.get_window();
  speculator_.select_steps(window, std::min(window / concurrency, worker_.get_scanner().get_max_batch_length()),
                           batch.steps);
  if (batch.steps.empty()) {
    return false;
  }
  batch.is_lockstep = concurrency == 1 && speculator_.get_next_new_step() == carry_.get_next_step() + 1;
  batch.sample = {.window = window,
                  .validated_step_count = carry_.get_next_step(),
                  .discarded_step_count = statistics_.discarded_step_count,
                  .parameter_change_count = statistics_.parameter_change_count};
  folded_step_count_ += batch.steps.size();
  turn_.concurrency = concurrency;
  turn_.is_lockstep = batch.is_lockstep;
  turn_.planning = batch.is_lockstep ? detail::BatchPlanning() : planner_.plan_batch(batch.steps, window, concurrency);
  if (carry_.get_next_step() < context_.timeouts.get_lockstep_end()) layout_policy_.record_slow_turn();
  scan_.order_folds(batch.steps, speculator_.get_selected_parameters(),
                    layout_policy_.select_layout(batch.steps.size() <= scan_.get_free_frame_count()));
  turn_.checked_step_count = prepare_snapshot();
  begin_turn(TurnKind::kStartBatch, turn_.checked_step_count);
  if (turn_.layout == StepLayout::kDirect) {
    if (!has_followers_) scan_.retire_steps();
    worker_.start_direct_batch(snapshot_, speculator_.get_selected_parameters(), &scan_);
    end_turn();
  } else {
    end_turn();
    start_lane_batch();
  }
  return true;
}

// Returns the end of the steps that all ranks apply before the batch starts, which is also the step of its snapshot.
[[gnu::hot]] std::uint64_t LaneLeader::prepare_snapshot() {
  turn_.has_snapshot = std::exchange(must_snapshot_, false);
  if (turn_.has_snapshot && !(snapshot_ && snapshot_->step + 1 == carry_.get_next_step())) {
    snapshot_ = take_snapshot();
    return carry_.get_next_step();
  }
  return carry_.get_next_step() - (defers_last_step_ && carry_.get_next_step() > 0 ? 1 : 0);
}

[[gnu::hot]] void LaneLeader::start_lane_batch() {
  const std::span<const TurnReport> reports = state_.memory.get_reports();
  BatchSignals signals = reports.front().signals;
  for (const TurnReport& report : reports.subspan(1)) signals = combine_signals(signals, report.signals);
  signals.verification_sum = state_.verifier.sum_steps(turn_.checked_step_count);
  if (signals.window_limit == 1 && turn_.deadline != kNever) layout_policy_.record_slow_turn();
  scan_.combine_inputs();
  worker_.start_batch(snapshot_, [this, &signals](std::span<std::byte> blocks) {
    scan_.copy_inputs(blocks.data());
    signals.limit_window(std::min(totals_window_limit_, find_memory_limit(blocks.data(), turn_.fold_count)));
    get_header(blocks.data()).signals = signals;
  });
}

[[gnu::hot]] std::uint32_t LaneLeader::find_memory_limit(const std::byte* blocks,
                                                         std::size_t block_count) const noexcept {
  if (!context_.operation.has_variable_blocks()) return UINT32_MAX;
  return find_variable_window_limit(context_.operation, lane_.get_geometry(),
                                    state_.partitions.get_map().get_memory_scale(), blocks, block_count);
}

[[gnu::hot]] BatchResult LaneLeader::wait_for_result(const BatchInFlight& batch) {
  if (state_.rank != 0 || context_.options.window != kAutoWindow) return worker_.wait_for_result();
  const std::chrono::nanoseconds busy_time = std::chrono::steady_clock::now() - result_time_;
  const BatchResult result = worker_.wait_for_result();
  result_time_ = std::chrono::steady_clock::now();
  const std::uint64_t applied_step_count = std::exchange(result_step_count_, batch.steps.size());
  // While the pipeline drains, the steps are applied later.
  if (const std::uint64_t fold_count = std::exchange(folded_step_count_, 0); fold_count > 0) {
    const std::chrono::nanoseconds application_time(
        detail::ElementCosts::convert_to_value(get_header(result.totals).signals.costs.application_level));
    work_limit_.add_batch(busy_time, (fold_count + applied_step_count + 1) / 2, application_time);
    worker_.set_window_limit(work_limit_.get_window_limit(policy_.get_window(), get_efficient_window(context_)));
  }
  return result;
}

[[gnu::hot]] void LaneLeader::finish_batch() {
  BatchInFlight& batch = batches_[worker_.get_finished_count() % batches_.size()];
  const BatchResult result = wait_for_result(batch);
  prefetch_working_set(batch, result);
  state_.budget.start_period();
  ++turn_.result_count;
  BatchSignals& signals = turn_.signals[worker_.get_finished_count() % turn_.signals.size()] =
      get_header(result.totals).signals;
  signals.needs_step_decision = signals.needs_step_decision || !signals.verification_sum.is_zero();
  batch.sample.time = std::chrono::nanoseconds(signals.time_ns);
  batch.sample.output_bytes = output_bytes_ += std::uint64_t{signals.output_kib} << 10U;
  batch.sample.window_limit = signals.window_limit;
  totals_window_limit_ = find_memory_limit(result.totals, batch.steps.size());
  if (batch.sample.time - snapshot_time_ >= kSnapshotInterval) {
    snapshot_time_ = batch.sample.time;
    must_snapshot_ = true;
    // If every rank leads itself, a snapshot before the step lets all of them apply it during the next batch.
    if (batch.is_lockstep && !signals.needs_step_decision && worker_.get_scanner().is_fused() &&
        lane_.get_geometry().max_rank_count == 1) {
      snapshot_ = take_snapshot();
    }
  }
  if (batch.is_lockstep) {
    speculator_.validate_steps(batch.steps, result);
  } else {
    planner_.finish_batch(batch.steps, batch.sample.window, result);
    if (!signals.needs_step_decision) carry_.release_slices(batch.sample.validated_step_count);
  }
  // The leaders have accepted different steps, so this batch verifies neither output nor a snapshot.
  signals.needs_step_decision = signals.needs_step_decision || speculator_.has_step_mismatch();
  must_snapshot_ = worker_.finish_batch(signals) || must_snapshot_;
  must_halt_ = must_halt_ || signals.must_halt;
  // A lockstep batch can block some leaders only. The lengths of the next batches do not depend on its result, so such
  // a leader starts them like the others, and signals its request there.
  const bool may_be_alone = batch.is_lockstep && !carry_.is_known();
  needs_step_decision_ =
      needs_step_decision_ || signals.needs_step_decision || (speculator_.is_blocked() && !may_be_alone);
  if (state_.memory.get_shape().max_window > 1) {
    const ScopedRoundToNearest rounding;
    policy_.add_sample(batch.sample);
  }
  if (context_.options.commit == Commit::kBlocking || !worker_.get_scanner().is_fused()) {
    commit_all_batches(TurnKind::kCommit);
  }
}

// A rank that shares its core wakes with cold caches, and would otherwise take these misses one at a time.
[[gnu::hot]] void LaneLeader::prefetch_working_set(const BatchInFlight& batch, const BatchResult& result) {
  prefetch<true>(this, reinterpret_cast<std::byte*>(&policy_) - reinterpret_cast<std::byte*>(this) + 1);
  prefetch<false>(&context_, sizeof(context_));
  prefetch<false>(batch.steps.data(), 1);
  speculator_.prefetch_next_step();
  context_.operation.prefetch_block(result.totals);
  context_.operation.prefetch_vector(carry_.get_vector().data());
}

// The followers wait with the order of the previous turn, so an empty turn announces another one.
[[gnu::hot]] void LaneLeader::select_turn_order(TurnKind kind) {
  const bool has_folds = kind == TurnKind::kStartBatch;
  const bool is_in_place = scan_.has_in_place_states() || (has_folds && turn_.layout == StepLayout::kInPlace);
  // A lane without frames has no other way to make progress, so each of its ranks keeps its own budget.
  turn_.deadline = is_in_place && state_.memory.get_shape().frame_count > 0 ? state_.budget.get_deadline() : kNever;
  turn_.period_start_time = state_.budget.get_start_time();
  turn_.has_progress = false;
  const TurnOrder order = is_in_place ? TurnOrder::kSequential : TurnOrder::kConcurrent;
  if (order != turn_order_) {
    turn_.kind = TurnKind::kChangeOrder;
    lane_.pass_turn(std::exchange(turn_order_, order));
    lane_.wait_for_followers().throw_if_failed();
  }
}

// Includes this rank's own work.
[[gnu::hot]] void LaneLeader::begin_turn(TurnKind kind, std::uint64_t end_step) {
  if (has_followers_) select_turn_order(kind);
  turn_.kind = kind;
  turn_.is_blocked = speculator_.is_blocked();
  turn_.accepted_step_count = carry_.get_next_step();
  turn_.next_new_step = speculator_.get_next_new_step();
  turn_.finished_batch_count = worker_.get_finished_count();
  if (has_followers_ && turn_order_ == TurnOrder::kConcurrent) lane_.pass_turn(turn_order_);
  worker_.work_in_turn(end_step, speculator_.get_selected_parameters());
  if (has_followers_ && turn_order_ == TurnOrder::kSequential) lane_.pass_turn(turn_order_);
}

[[gnu::hot]] void LaneLeader::end_turn() {
  if (has_followers_) lane_.wait_for_followers().throw_if_failed();
  scan_.retire_steps();
}

// For a turn that starts no batch.
void LaneLeader::run_turn(TurnKind kind) {
  begin_turn(kind, carry_.get_next_step());
  end_turn();
}

void LaneLeader::commit_all_batches(TurnKind kind) {
  snapshot_.reset();  // Its step is applied now.
  run_turn(kind);
  worker_.commit_all_batches(kind);
}

// Also publishes it to the followers. The digest still lacks the ranks' sums since the start.
Snapshot LaneLeader::take_snapshot() const {
  const std::span<const std::byte> vector = carry_.get_vector();
  if (has_followers_) {
    turn_.snapshot_statistics = statistics_;
    std::ranges::copy(vector, state_.memory.get_snapshot_carry().begin());
  }
  return {carry_.get_next_step(), start_digest_, statistics_, {vector.begin(), vector.end()}};
}

// Finishes and commits all batches. Returns the state after all accepted steps, or throws the agreed failure of one.
Snapshot LaneLeader::settle_steps() {
  while (count_batches_in_flight() > 0) {
    finish_batch();
  }
  snapshot_.reset();
  turn_.needs_step_decision = needs_step_decision_;
  turn_.is_last = must_halt_ || speculator_.is_finished();
  Snapshot snapshot = worker_.settle_steps(&carry_, needs_step_decision_, [this] {
    Snapshot latest = take_snapshot();
    run_turn(TurnKind::kStepDecision);
    return latest;
  });
  statistics_ = snapshot.statistics;
  return snapshot;
}

}  // namespace rankscan::loop
