#include "loop/lane/rank_worker.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "base/assert.hpp"
#include "loop/lane/lane_shape.hpp"
#include "loop/step/step_decision.hpp"
#include "system/diagnostic.hpp"

namespace rankscan::loop {
namespace {

// Such a step takes many calls, so a `step` that checks the identity as it checks a state makes the loop very slow.
void report_sequential_steps(const RankState& state, std::uint64_t previous_count, std::uint64_t count) {
  constexpr std::uint64_t kReportedCount = 16;
  if (state.rank != 0 || !state.partitions.get_naming().has_step_function || previous_count >= kReportedCount ||
      count < kReportedCount)
    return;
  print_diagnostic(
      fmt::format("warning: {} steps have run rank after rank, because step or the operator threw in a prediction; "
                  "skip checks of the state if context.is_prediction is set",
                  count));
}

WorkBudget make_budget(const LoopContext& context) {
  const detail::Lane lane(context.communicator);
  // Even one step can be too long for ranks that work in rank order.
  const bool has_turns = context.partitions.is_in_place() && lane.get_geometry().rank_count > 1;
  if (context.options.window == 1 && !has_turns) return {};
  return {context.communicator.size() == 1 ? kNoTimeout : context.communicator.get_timeout(), lane,
          get_max_window_output_bytes(context.communicator.get_host_count())};
}

RankState make_rank_state(LoopContext& context, WorkBudget& budget, BatchScanner& scanner, std::uint64_t first_step) {
  const detail::LaneGeometry& geometry = scanner.get_lane().get_geometry();
  const ParameterFunction parameters(context.program, context.options.has_uniform_parameters);
  const LaneShape shape = choose_lane_shape(context.operation, geometry,
                                            {.window = context.options.window,
                                             .max_steps_in_flight = scanner.get_max_steps_in_flight(),
                                             .scope = scanner.get_scope(),
                                             .is_in_place = context.partitions.is_in_place(),
                                             .has_uniform_parameters = parameters.is_uniform(),
                                             .memory_scale = context.partitions.get_map().get_memory_scale(),
                                             .host_count = context.communicator.get_host_count(),
                                             .step_count = context.options.step_count});
  const int rank = context.communicator.rank();
  const int first_rank = rank - scanner.get_rank_index();
  const LanePosition lane{.first_rank = first_rank,
                          .end_rank = first_rank + shape.rank_count,
                          .job_rank_count = context.communicator.size(),
                          .writer = static_cast<std::uint32_t>(geometry.lane_index) + 1};
  return {.program = context.program,
          .operation = context.operation,
          .partitions = context.partitions,
          .budget = budget,
          .rank = rank,
          .rank_index = scanner.get_rank_index(),
          .is_in_place = context.partitions.is_in_place(),
          .parameters = parameters,
          .memory = {context.operation, shape, scanner.get_lane().get_memory()},
          .verifier = {context.operation, context.program.get_traits(), lane,
                       context.operation.is_sparse() && shape.has_blocks, first_step},
          .poller = CallPoller([&scanner] { scanner.get_lane().advance_calls(); })};
}

}  // namespace

RankWorker::RankWorker(LoopContext& context, const Snapshot& start)
    : context_(context),
      budget_(make_budget(context)),
      scanner_(context.communicator, context.operation, budget_, context.partitions.get_map()),
      state_(make_rank_state(context, budget_, scanner_, start.step)),
      folder_(state_),
      applier_(state_, folder_, context.store.get(), start.step) {
  context.partitions.forget_steps();
  set_verified_step_count(start.step);
}

[[gnu::hot]] void RankWorker::work_in_turn(std::uint64_t end_step, BatchParameters parameters) {
  Turn& turn = state_.memory.get_turn();
  const std::uint64_t first_step = applier_.get_applied_step_count();
  const bool has_folds = turn.kind == TurnKind::kStartBatch && turn.layout != StepLayout::kDirect;
  if (const auto step = folder_.get_divergent_step()) [[unlikely]] {
    applier_.record_failure(make_divergence_failure(*step, *step));
  }
  budget_.share_deadline(turn.deadline, !turn.has_progress);
  if (turn.kind == TurnKind::kApplyOnly || (turn.kind == TurnKind::kStartBatch && state_.get_lane_rank_count() == 1)) {
    applier_.apply_steps(end_step);  // The rank reports its progress after the batch's last step.
  } else {
    apply_steps(end_step);
  }
  if (has_folds) {
    BatchSignals& signals = state_.memory.get_reports()[state_.rank_index].signals = collect_signals();
    folder_.fold_steps(parameters, applier_.has_backlog());
    signals.limit_window(take_window_limit());
  }
  if (turn.deadline != kNever && (has_folds || applier_.get_applied_step_count() > first_step)) {
    turn.has_progress = true;
  }
}

[[gnu::hot]] void RankWorker::apply_steps(std::uint64_t end_step) {
  applier_.apply_steps(end_step);
  // Steps that run again only to restore lost output are no progress.
  context_.progress.step_count = std::max(context_.progress.step_count, applier_.get_applied_step_count());
  context_.notify_progress();
}

[[gnu::hot]] void RankWorker::start_batch(std::optional<Snapshot>& snapshot, const InputWriter& write_input) {
  RANKSCAN_ASSERT(started_count_ - committed_count_ < batches_.size());
  const Turn& turn = state_.memory.get_turn();
  PendingBatch& batch = get_batch(started_count_++);
  batch.concurrency = turn.concurrency;
  batch.checked_step_count = turn.checked_step_count;
  if (snapshot) batch.snapshot = std::exchange(snapshot, std::nullopt);
  batch.request = scanner_.start_batch(turn, write_input);
}

[[gnu::hot]] void RankWorker::start_direct_batch(std::optional<Snapshot>& snapshot, BatchParameters parameters,
                                                 LaneScan* scan) {
  // An exception inside start_batch would lose its status code.
  struct {
    BatchParameters parameters;
    LaneScan* scan;
    BatchSignals signals;
  } input{parameters, scan, collect_signals()};
  input.signals.verification_sum = state_.verifier.sum_steps(state_.memory.get_turn().checked_step_count);
  start_batch(snapshot, [this, &input](std::span<std::byte> blocks) {
    folder_.fold_steps(input.parameters, applier_.has_backlog(), blocks.data());
    if (input.scan != nullptr) input.scan->retain_direct_inputs(blocks.data());
    input.signals.limit_window(take_window_limit());
    get_header(blocks.data()).signals = input.signals;
  });
}

[[gnu::hot]] BatchSignals RankWorker::collect_signals() {
  const std::uint64_t output_kib = applier_.get_output_bytes() >> 10U;
  const std::uint64_t new_output_kib = output_kib - std::exchange(reported_output_kib_, output_kib);
  const bool has_clock = state_.rank == 0;
  return {.time_ns = has_clock ? std::chrono::nanoseconds(std::chrono::steady_clock::now() - start_time_).count() : 0,
          .digest = applier_.get_digest(),
          .storage_signals = context_.store ? context_.store->get_signals() : 0,
          .output_kib = static_cast<std::uint16_t>(std::min<std::uint64_t>(new_output_kib, UINT16_MAX)),
          .must_halt = context_.poll_halt_request(),
          .needs_step_decision = applier_.needs_step_decision() || state_.memory.get_turn().is_blocked,
          .costs = scanner_.get_sampler().get_costs()};
}

[[gnu::hot]] std::uint32_t RankWorker::take_window_limit() {
  return std::min({budget_.take_window_limit(), window_limit_,
                   context_.timeouts.get_window_limit(state_.memory.get_turn().accepted_step_count)});
}

[[gnu::hot]] bool RankWorker::finish_batch(const BatchSignals& signals) {
  RANKSCAN_ASSERT(finished_count_ < started_count_);
  PendingBatch& batch = get_batch(finished_count_++);
  // A follower needs no result, but the engine copies an unread one before a later batch reuses its memory.
  if (state_.rank_index > 0) batch.request.wait_provisional().status.throw_if_failed();
  std::optional<Snapshot> snapshot = std::exchange(batch.snapshot, std::nullopt);
  if (signals.needs_step_decision) {
    snapshot.reset();  // Its steps are not verified, or a rank with a backlog lacks their digest and output.
  } else {
    set_verified_step_count(batch.checked_step_count);
  }
  if (snapshot && !snapshot->carry.empty()) {
    snapshot->digest += signals.digest;
    // A provisional total is exact, and shows that every rank has applied those steps.
    const bool needs_carry = context_.store && context_.store->writes_checkpoints();
    context_.history.add_snapshot(needs_carry ? *snapshot : std::exchange(*snapshot, {.step = snapshot->step}));
  }
  if (!scanner_.is_fused()) {
    commit_batches(finished_count_);  // Its calls were blocking.
  } else {
    // This batch carried the agreement of those that had to finish before it started, so these waits send nothing.
    commit_batches(finished_count_ - std::min<std::uint64_t>(batch.concurrency, finished_count_));
  }
  if (!context_.store) return false;
  const storage::SignalActions actions = context_.store->on_signals(signals.storage_signals);
  must_pause_ = must_pause_ || actions.must_pause;
  must_checkpoint_ = must_checkpoint_ || actions.must_checkpoint;
  // The checkpoint is written only after later batches, which show that all ranks have finished this one.
  if (snapshot && std::exchange(must_checkpoint_, false))
    context_.store->start_checkpoint(make_checkpoint(*context_.store, *snapshot));
  context_.progress.saved_step_count = actions.saved_step.value_or(context_.progress.saved_step_count);
  return actions.must_checkpoint && must_checkpoint_;
}

[[gnu::hot]] void RankWorker::commit_batches(std::uint64_t end_index) {
  for (; committed_count_ < end_index; ++committed_count_) {
    PendingBatch& batch = get_batch(committed_count_);
    batch.request.wait().throw_if_failed();
    batch.request = {};  // The next batch reuses its call, which is now in the cache.
  }
}

void RankWorker::commit_all_batches(TurnKind kind) {
  if (kind == TurnKind::kWaitForDisks) {
    context_.store->wait_for_disks();
    must_pause_ = false;
    budget_.restart_clock();
  }
  commit_batches(started_count_);
}

Snapshot RankWorker::settle_steps(TrueCarry* carry, bool waits_for_disks, const std::function<Snapshot()>& run_turn) {
  RANKSCAN_ASSERT(finished_count_ == started_count_);
  const StepEnvironment environment{context_.communicator, state_, scanner_.can_scan_blocks()};
  std::optional<Snapshot> snapshot;
  const StepDecision decision =
      agree_on_step_decision(environment, applier_, carry, [&](std::uint64_t verified_step_count) {
        // The first round may follow the last batch without a wait, so it belongs to that period.
        if (snapshot) {
          set_verified_step_count(verified_step_count);
          if (waits_for_disks && context_.store) context_.store->wait_for_disks();
          budget_.start_backlog_period();
        }
        snapshot = run_turn();
      });
  RANKSCAN_ASSERT(snapshot.has_value());
  budget_.restart_clock();
  set_verified_step_count(snapshot->step);
  commit_batches(started_count_);
  snapshot->digest += decision.digest;
  std::uint64_t& sequential_count = snapshot->statistics.sequential_step_count;
  sequential_count += decision.sequential_step_count;
  report_sequential_steps(state_, sequential_count - decision.sequential_step_count, sequential_count);
  return *std::move(snapshot);
}

[[gnu::hot]] void RankWorker::set_verified_step_count(std::uint64_t step_count) {
  state_.verifier.release_steps(step_count);
  if (!context_.store) return;
  verified_step_count_ = std::max(verified_step_count_, step_count);
  context_.store->set_verified_step_count(verified_step_count_);
}

}  // namespace rankscan::loop
