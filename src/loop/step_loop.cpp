// The attempts of a loop: agreement on its configuration and its first step, the steps, and the final checkpoint.
#include <fmt/core.h>

#include <algorithm>
#include <optional>
#include <stdexcept>

#include "loop/batch_pipeline.hpp"
#include "loop/configuration_check.hpp"
#include "loop/output_repair.hpp"
#include "rankscan/recovery.hpp"
#include "rankscan/step_program.hpp"

namespace rankscan {
namespace loop {
namespace {

// A step that is longer than the timeout fails in every attempt.
constexpr int kMaxTimeoutsWithoutProgress = 10;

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
      : context_{communicator, program, options, {operation, initial.size()}}, initial_(initial) {}

  void run_attempt();
  // Returns false if the loop must not recover from the transient `failure`.
  bool handle_failure(const Status& failure);

  [[nodiscard]] const StepLoopSummary& get_summary() const noexcept { return summary_; }
  [[nodiscard]] std::span<const std::byte> get_carry() const noexcept { return result_.carry; }

 private:
  Snapshot select_snapshot(std::uint64_t max_step);
  Snapshot restore_state(std::uint64_t max_step);
  Snapshot run_steps(Snapshot start, std::uint64_t end_step);
  bool complete_output();

  LoopContext context_;
  std::optional<BatchPipeline> pipeline_;
  std::span<const std::byte> initial_;
  Snapshot result_;
  StepLoopSummary summary_;
  std::uint64_t failed_step_ = 0;  // The first step of the previous failed attempt.
  std::uint64_t first_step_ = 0;
  int timeout_count_ = 0;
  std::uint64_t failed_repair_count_ = 0;
};

void LoopRunner::run_attempt() {
  const StepLoopOptions& options = context_.options;
  pipeline_.reset();
  check_same_configuration(context_.communicator, initial_.size(), options);
  if (!options.output.directory.empty() && !context_.store) {
    context_.store = std::make_unique<storage::OutputStore>(context_.communicator, options.output, options.step_count,
                                                            context_.operation.get_vector_operator().is_exact);
  }
  Snapshot start = restore_state(context_.store ? context_.store->open().begin : options.step_count);
  context_.progress.step_count = first_step_ = start.step;
  if (options.on_start) {
    options.on_start(first_step_);
  }
  result_ = run_steps(std::move(start), options.step_count);
  context_.history.add_snapshot(result_);

  const bool is_complete = result_.step == options.step_count && (!context_.store || complete_output());
  if (context_.store) {
    if (!is_complete) {
      context_.store->save({result_.step, encode_checkpoint_state(result_)});
    }
    context_.progress.saved_step_count = result_.step;
    if (options.on_progress) {
      options.on_progress(context_.progress);
    }
  }
  summary_ = {result_.step, !is_complete, result_.digest, result_.statistics};
  if (options.on_finish) {
    options.on_finish(summary_, result_.carry);
  }
  // No rank leaves while another one could still die without having delivered the result.
  context_.communicator.barrier().throw_if_failed();
}

// Returns the latest snapshot that any rank has in memory, or rank 0's initial state.
Snapshot LoopRunner::select_snapshot(std::uint64_t max_step) {
  const Snapshot* const latest = context_.history.find_latest(max_step);
  Snapshot snapshot = latest != nullptr ? *latest : Snapshot{.carry = {initial_.begin(), initial_.end()}};
  const auto select_later = [](const SnapshotOffer& lower, const SnapshotOffer& upper) noexcept {
    return upper.step > lower.step ? upper : lower;
  };
  const auto operation = make_operator("latest-snapshot", SnapshotOffer{}, select_later, {.is_exact = true});
  SnapshotOffer offer{snapshot.step, snapshot.digest, snapshot.statistics, context_.communicator.rank()};
  context_.communicator.all_reduce({&offer, 1}, {&offer, 1}, operation).throw_if_failed();
  context_.communicator.broadcast(snapshot.carry, static_cast<int>(offer.rank)).throw_if_failed();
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
    if (snapshot.carry.size() != initial_.size()) {
      throw std::runtime_error(
          fmt::format("the checkpoint in {} belongs to another run: its carry has {} bytes, not {}",
                      context_.options.output.directory.string(), snapshot.carry.size(), initial_.size()));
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

// Runs the steps again whose output was lost with a disk. Returns false after a stop request.
bool LoopRunner::complete_output() {
  while (true) {
    const storage::StepRange steps = context_.store->finish({result_.step, encode_checkpoint_state(result_)});
    if (steps.is_empty()) {
      return true;
    }
    const RepairOutcome outcome = run_repair_groups(context_, failed_repair_count_);
    if (outcome == RepairOutcome::kStopped ||
        (outcome == RepairOutcome::kFailed && run_steps(restore_state(steps.begin), steps.end).step < steps.end)) {
      return false;
    }
  }
}

bool LoopRunner::handle_failure(const Status& failure) {
  // The ranks of a job that is being terminated are not restarted, so a recovery would only wait for them.
  if (context_.options.is_stop_requested && context_.options.is_stop_requested()) {
    return false;
  }
  timeout_count_ = failure.code() == StatusCode::kTimeout && first_step_ <= failed_step_ ? timeout_count_ + 1 : 0;
  failed_step_ = first_step_;
  if (timeout_count_ >= kMaxTimeoutsWithoutProgress) {
    throw std::runtime_error(
        fmt::format("{} consecutive attempts from step {} timed out; raise --timeout, or use more and shorter steps",
                    timeout_count_, first_step_));
  }
  return true;
}

}  // namespace
}  // namespace loop

StepLoopSummary run_step_loop(Communicator& communicator, const OperatorView& operation, StepProgram& program,
                              std::span<std::byte> carry, const StepLoopOptions& options) {
  std::optional<loop::LoopRunner> runner;
  const auto run_attempt = [&] {
    if (!runner) {
      loop::check_loop_arguments(operation, carry.size());
      runner.emplace(communicator, operation, program, carry, options);
    }
    runner->run_attempt();
  };
  run_with_recovery(communicator, run_attempt, [&](const Status& failure) {
    return !runner || runner->handle_failure(failure);
  }).throw_if_failed();
  std::ranges::copy(runner->get_carry(), carry.begin());
  return runner->get_summary();
}

}  // namespace rankscan
