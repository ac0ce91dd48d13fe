#include "loop/batch_pipeline.hpp"

#include <algorithm>
#include <bit>
#include <utility>

#include "base/assert.hpp"
#include "base/rounding_mode.hpp"

namespace rankscan::loop {
namespace {

// A step in flight takes one block of shared memory, and two private ones while an earlier step is scanned again.
constexpr std::uint64_t kMaxWindowBytes = std::uint64_t{544} << 10U;
constexpr std::uint64_t kMaxStepsInFlight = 1024;
// Bounds the work that a recovery repeats.
constexpr std::chrono::milliseconds kSnapshotInterval{50};

WindowLimits get_window_limits(const LoopContext& context, const BatchScanner& scanner) {
  const std::uint64_t memory_limit = std::max<std::uint64_t>(kMaxWindowBytes / context.operation.get_block_bytes(), 1);
  const std::uint64_t limit = std::bit_floor(
      std::min({memory_limit, kMaxStepsInFlight, scanner.is_fused() ? 2 * scanner.get_max_batch_length() : 1}));
  const bool is_automatic = context.options.window == kAutoWindow;
  const std::uint64_t max_window = is_automatic ? limit : std::min(context.options.window, limit);
  // After a recovery the window starts small, because its size may have caused a timeout.
  return {.initial_window = is_automatic || context.communicator.get_recovery_count() > 0 ? 1 : max_window,
          .max_window = max_window,
          .adapts_to_mispredictions = is_automatic,
          .timeout = context.communicator.get_timeout()};
}

// How long the other ranks wait for this one.
std::chrono::nanoseconds get_peer_timeout(const Communicator& communicator) {
  return communicator.size() == 1 ? kNoTimeout : communicator.get_timeout();
}

bool is_in_place(const LoopContext& context) {
  return context.options.is_in_place && context.operation.get_vector_operator().is_exact;
}

}  // namespace

BatchPipeline::BatchPipeline(LoopContext& context, const Snapshot& start, std::uint64_t end_step)
    : context_(context),
      start_digest_(start.digest),
      statistics_(start.statistics),
      budget_(context.options.window == 1 ? WorkBudget() : WorkBudget(get_peer_timeout(context.communicator))),
      scanner_(context.communicator, context.operation, budget_),
      limits_(get_window_limits(context, scanner_)),
      applier_(context.program, context.operation, budget_, context.store.get(), context.communicator.rank(), start),
      speculator_(context.program, context.operation, applier_, budget_, statistics_, end_step, limits_.max_window,
                  is_in_place(context)),
      policy_(limits_) {}

Snapshot BatchPipeline::run_steps() {
  try {
    return run_until_halt();
  } catch (const OverrunError& error) {
    throw_failure(context_.communicator.fail_call({StatusCode::kTimeout, error.what()}));
  } catch (const Error& error) {
    throw_failure(error.status());
  }
}

// The communicator has no transient failure that a rank can raise, so all ranks convert an overrun to one.
void BatchPipeline::throw_failure(const Status& failure) {
  if (failure.code() == StatusCode::kTimeout || budget_.has_overrun()) {
    context_.timeouts.add_timeout(applier_.get_applied_step_count(), speculator_.get_next_new_step(),
                                  budget_.has_overrun());
  }
  if (is_overrun(failure)) {
    throw Error(StatusCode::kTimeout, remove_overrun_tags(failure.message()));
  }
  throw Error(failure);
}

Snapshot BatchPipeline::run_until_halt() {
  while (true) {
    run_batches();
    Snapshot snapshot = settle_steps();
    if (must_halt_ || speculator_.is_finished()) {
      return snapshot;
    }
    context_.history.add_snapshot(std::move(snapshot));
    speculator_.validate_scanned_steps();
    needs_verdict_ = speculator_.is_blocked();
  }
}

[[gnu::hot]] void BatchPipeline::run_batches() {
  while (!must_halt_ && !needs_verdict_ && !speculator_.is_finished()) {
    if (must_pause_ && finished_count_ == started_count_) {
      context_.store->wait_for_disks();
      commit_batches(started_count_);
      must_pause_ = false;
      budget_.restart_clock();
    }
    while (!must_pause_ && start_batch()) {
    }
    applier_.apply_pending_steps();  // After the next batch has been sent, so that it overlaps the network.
    report_progress();
    finish_batch();
  }
}

[[gnu::hot]] bool BatchPipeline::start_batch() {
  const int concurrency = context_.options.commit == Commit::kBlocking ? 1 : policy_.get_concurrency();
  if (std::cmp_greater_equal(started_count_ - finished_count_, concurrency)) {
    return false;
  }
  RANKSCAN_ASSERT(started_count_ - committed_count_ < batches_.size());
  PendingBatch& batch = get_batch(started_count_);
  const std::uint64_t window = policy_.get_window();
  speculator_.select_steps(window, std::min(window / concurrency, scanner_.get_max_batch_length()), batch.steps);
  if (batch.steps.empty()) {
    return false;
  }
  batch.concurrency = concurrency;
  batch.is_lockstep = concurrency == 1 && speculator_.get_next_new_step() == applier_.get_next_step() + 1;
  batch.sample = {.window = window,
                  .validated_step_count = applier_.get_next_step(),
                  .discarded_step_count = statistics_.discarded_step_count,
                  .parameter_change_count = statistics_.parameter_change_count};
  if (std::exchange(must_snapshot_, false)) {
    batch.snapshot = take_snapshot();
  }
  // An exception inside start_batch would lose its status code.
  const std::pair input(&batch, collect_signals());
  const InputWriter write_input = [this, &input](std::span<std::byte> blocks) {
    speculator_.fold_steps(input.first->steps, blocks.data());
    get_header(blocks.data()).signals = input.second;
    get_header(blocks.data()).signals.window_limit =
        std::min(budget_.take_window_limit(), context_.timeouts.get_window_limit(applier_.get_next_step()));
  };
  batch.request = batch.is_lockstep ? scanner_.start_lockstep_batch(write_input)
                                    : scanner_.start_batch(batch.steps.size(), concurrency, write_input);
  ++started_count_;
  return true;
}

[[gnu::hot]] BatchSignals BatchPipeline::collect_signals() const {
  const bool has_clock = context_.communicator.rank() == 0;
  return {.time_ns = has_clock ? std::chrono::nanoseconds(std::chrono::steady_clock::now() - start_time_).count() : 0,
          .digest = applier_.get_digest(),
          .storage_signals = context_.store ? context_.store->get_signals() : 0,
          .output_bytes = applier_.get_output_bytes(),
          .must_halt = context_.poll_halt_request(),
          .needs_verdict = applier_.has_backlog() || speculator_.is_blocked()};
}

[[gnu::hot]] void BatchPipeline::finish_batch() {
  RANKSCAN_ASSERT(finished_count_ < started_count_);
  PendingBatch& batch = get_batch(finished_count_++);
  const BatchResult result = scanner_.wait_for_result(batch.request);
  prefetch_working_set(batch, result);
  budget_.start_period();
  const BatchSignals signals = get_header(result.totals).signals;
  speculator_.validate_steps(batch.steps, result.prefixes, result.totals);
  if (signals.needs_verdict) {
    batch.snapshot.reset();  // A rank with a backlog lacks the digest and the output of earlier steps.
  } else if (batch.snapshot) {
    batch.snapshot->digest += signals.digest;
    // A provisional total is exact, and shows that every rank has applied those steps. Only a checkpoint awaits the
    // commit.
    context_.history.add_snapshot(*batch.snapshot);
  }
  if (context_.options.commit == Commit::kBlocking || !scanner_.is_fused()) {
    applier_.apply_pending_steps();
    commit_batches(finished_count_);
  } else {
    // This batch carried the agreement of those that had to finish before it started, so these waits send nothing.
    commit_batches(finished_count_ - std::min<std::uint64_t>(batch.concurrency, finished_count_));
  }

  must_halt_ = must_halt_ || signals.must_halt;
  // A lockstep batch can block some ranks only. The lengths of the next batches do not depend on its result, so such a
  // rank starts them like the others, and signals its request there.
  const bool may_be_alone = batch.is_lockstep && !applier_.has_carry();
  needs_verdict_ = needs_verdict_ || signals.needs_verdict || (speculator_.is_blocked() && !may_be_alone);
  batch.sample.time = std::chrono::nanoseconds(signals.time_ns);
  batch.sample.output_bytes = signals.output_bytes;
  batch.sample.window_limit = signals.window_limit;
  if (limits_.max_window > 1) {
    const ScopedRoundToNearest rounding;
    policy_.add_sample(batch.sample);
  }
  if (batch.sample.time - snapshot_time_ >= kSnapshotInterval) {
    snapshot_time_ = batch.sample.time;
    must_snapshot_ = true;
  }
  if (context_.store) {
    handle_storage_signals(signals.storage_signals);
  }
}

// A rank that shares its core wakes with cold caches, and would otherwise take these misses one at a time.
[[gnu::hot]] void BatchPipeline::prefetch_working_set(const PendingBatch& batch, const BatchResult& result) {
  prefetch<true>(this, reinterpret_cast<std::byte*>(&policy_) - reinterpret_cast<std::byte*>(this) + 1);
  prefetch<false>(&context_, sizeof(context_));
  prefetch<false>(batch.steps.data(), 1);
  prefetch<true>(get_batch(started_count_).steps.data(), 1);
  speculator_.prefetch_next_step();
  context_.operation.prefetch_block(result.prefixes);
  applier_.prefetch_vectors();
  prefetch<false>(&context_.program, 1);
  prefetch<false>(context_.operation.get_vector_operator().identity, 1);
  prefetch<false>(&context_.options.commit, 1);
  prefetch<false>(&context_.options.on_progress, 1);
}

[[gnu::hot]] void BatchPipeline::commit_batches(std::uint64_t end_index) {
  for (; committed_count_ < end_index; ++committed_count_) {
    PendingBatch& batch = get_batch(committed_count_);
    batch.request.wait().throw_if_failed();
    if (!batch.snapshot) {
      continue;
    }
    if (std::exchange(must_checkpoint_, false)) {
      context_.store->start_checkpoint({batch.snapshot->step, context_.store->writes_checkpoints()
                                                                  ? encode_checkpoint_state(*batch.snapshot)
                                                                  : std::vector<std::byte>()});
    }
    batch.snapshot.reset();
  }
}

void BatchPipeline::handle_storage_signals(std::uint64_t signals) {
  const storage::SignalActions actions = context_.store->on_signals(signals);
  must_pause_ = must_pause_ || actions.must_pause;
  must_checkpoint_ = must_checkpoint_ || actions.must_checkpoint;
  must_snapshot_ = must_snapshot_ || actions.must_checkpoint;
  context_.progress.saved_step_count = actions.saved_step.value_or(context_.progress.saved_step_count);
}

[[gnu::hot]] void BatchPipeline::report_progress() {
  // Steps that run again only to restore lost output are no progress.
  context_.progress.step_count = std::max(context_.progress.step_count, applier_.get_applied_step_count());
  context_.communicator.report_progress(context_.progress.step_count, context_.options.step_count);
  context_.notify_progress();
}

// The digest still lacks the ranks' sums since the start.
Snapshot BatchPipeline::take_snapshot() const {
  return {applier_.get_applied_step_count(), start_digest_, statistics_, applier_.copy_applied_carry()};
}

// Finishes and commits all batches. Returns the state after all accepted steps, or throws the agreed failure of one.
Snapshot BatchPipeline::settle_steps() {
  while (finished_count_ < started_count_) {
    finish_batch();
  }
  const StepEnvironment environment{context_.communicator, context_.program, context_.operation, is_in_place(context_),
                                    scanner_.is_fused()};
  const StepVerdict verdict = agree_on_verdict(environment, applier_, [this, has_waited = false]() mutable {
    if (needs_verdict_ && context_.store) {
      context_.store->wait_for_disks();
    }
    // The first round may follow the last batch without a wait, so it belongs to that period.
    if (std::exchange(has_waited, true)) {
      budget_.start_backlog_period();
    }
    applier_.apply_pending_steps();
    report_progress();
  });
  budget_.restart_clock();
  statistics_.sequential_step_count += verdict.sequential_step_count;
  commit_batches(started_count_);
  Snapshot snapshot = take_snapshot();
  snapshot.digest += verdict.digest;
  return snapshot;
}

}  // namespace rankscan::loop
