#include "loop/repair/background_repair.hpp"

#include <fmt/core.h>

#include <utility>

#include "system/diagnostic.hpp"

namespace rankscan::loop {
namespace {

// Each poll empties the pipeline of batches.
constexpr std::chrono::seconds kPollInterval{1};

}  // namespace

void BackgroundRepair::begin_epoch(std::uint64_t first_step, const VectorDescription& vectors) {
  vectors_ = vectors;
  first_step_ = first_step;
  is_enabled_ =
      storage::make_rank_group(context_.communicator)->reduce_max(context_.options.output.recomputer ? 0 : 1) == 0;
  start_round_before_first_step();
}

void BackgroundRepair::start_round_before_first_step() {
  if (start_round(context_.store->get_auditor().find_gaps(first_step_)) == RepairOutcome::kRunning) schedule_poll();
}

RepairOutcome BackgroundRepair::start_round(const storage::MissingOutput& missing) {
  context_.record_missing_output(missing);
  missing_extent_count_ = missing.extent_count;
  if (!is_enabled_ || missing.groups.empty()) return RepairOutcome::kFailed;
  const std::vector<std::uint32_t>& worker_ranks = context_.store->get_auditor().get_survey().worker_ranks;
  const RepairPlan plan = plan_repair(missing.groups, worker_ranks.size(), vectors_.initial.size());
  const std::size_t worker_index =
      std::ranges::find(worker_ranks, static_cast<std::uint32_t>(context_.communicator.rank())) - worker_ranks.begin();
  std::vector<WorkerTask> own_tasks;
  for (const RepairTask& task : plan.tasks) {
    if (task.worker_index != worker_index) continue;
    const storage::RepairGroup& group = missing.groups[task.group_index];
    own_tasks.push_back({group, task.steps, {group.get_logged_steps(task.steps)}});
  }
  std::vector<storage::RepairGroup> own_groups;
  for (const std::size_t index : plan.local_group_indices) {
    if (std::cmp_equal(missing.groups[index].reader_rank, context_.communicator.rank()))
      own_groups.push_back(missing.groups[index]);
  }
  const RepairOutcome outcome = send_logs(missing, plan, own_tasks);
  is_enabled_ = outcome != RepairOutcome::kFailed;
  is_running_ = outcome == RepairOutcome::kRunning;
  is_partial_ = plan.is_partial;
  if (is_running_ && !(own_tasks.empty() && own_groups.empty())) {
    std::uint64_t start_step = context_.progress.step_count;
    // No other worker reads the input of a local group.
    if (own_groups.empty())
      start_step += choose_start_delay(plan, worker_index, context_.options.step_count - start_step);
    delayed_assignment_.emplace(WorkerAssignment{std::move(own_tasks),
                                                 std::move(own_groups),
                                                 missing.gaps,
                                                 context_.options.output.recomputer,
                                                 {vectors_.initial.begin(), vectors_.initial.end()},
                                                 vectors_.alignment,
                                                 context_.store->make_recomputed_queue(),
                                                 context_.store->make_log_reader()});
    context_.update_repair = [this, start_step] {
      if (context_.progress.step_count >= start_step) start_worker();
    };
  }
  return outcome;
}

RepairOutcome BackgroundRepair::send_logs(const storage::MissingOutput& missing, const RepairPlan& plan,
                                          std::vector<WorkerTask>& own_tasks) {
  std::vector<storage::StepSet> logged_steps(missing.groups.size());
  for (const RepairTask& task : plan.tasks)
    logged_steps[task.group_index].insert(missing.groups[task.group_index].get_logged_steps(task.steps));
  LaneBroadcaster broadcaster(context_.communicator);
  for (std::size_t index = 0; index < missing.groups.size(); ++index) {
    const storage::RepairGroup& group = missing.groups[index];
    LogSource source{broadcaster, static_cast<int>(group.reader_rank), context_.store->make_log_reader(),
                     group.first_rank};
    std::vector<LogSegment*> segments;
    for (WorkerTask& task : own_tasks) {
      if (task.group.first_rank == group.first_rank) segments.push_back(&task.log);
    }
    for (storage::StepRange steps : logged_steps[index].get_ranges()) {
      while (!steps.is_empty()) {
        const RepairOutcome outcome = transfer_log_entries(source, steps, segments, context_.poll_halt_request());
        if (outcome != RepairOutcome::kRunning) return outcome;
      }
    }
  }
  return RepairOutcome::kRunning;
}

void BackgroundRepair::start_worker() {
  if (!delayed_assignment_) return;
  worker_.start_assignment(std::move(*delayed_assignment_));
  delayed_assignment_.reset();
}

void BackgroundRepair::schedule_poll() {
  context_.store->get_pause_controller().schedule_task(kPollInterval, [this] {
    const RepairOutcome outcome = poll_round({}, false);
    if (outcome == RepairOutcome::kRunning) schedule_poll();
    if (outcome != RepairOutcome::kComplete) return;
    // An audit that finds no gap lets checkpoints be saved again.
    is_partial_ ? start_round_before_first_step()
                : context_.record_missing_output(context_.store->get_auditor().find_gaps(first_step_));
  });
}

RepairOutcome BackgroundRepair::poll_round(std::chrono::nanoseconds timeout, bool must_stop) {
  const RepairStatus own =
      delayed_assignment_ ? RepairStatus{RepairOutcome::kRunning} : worker_.wait_for_status(timeout);
  const RepairStatus agreed = agree_on_repair_status(
      context_.communicator, {must_stop ? RepairOutcome::kStopped : own.outcome, own.extent_count});
  context_.progress.missing_output_count = missing_extent_count_ - agreed.extent_count;
  if (agreed.outcome == RepairOutcome::kFailed) {
    is_enabled_ = false;
    const std::uint64_t failed_rank_end = own.outcome == RepairOutcome::kFailed ? context_.communicator.rank() + 1 : 0;
    if (storage::make_rank_group(context_.communicator)->reduce_max(failed_rank_end) == failed_rank_end) {
      print_diagnostic(
          fmt::format("rank {} cannot recompute the output of other ranks, so they do it after the last step: {}",
                      context_.communicator.rank(), worker_.get_error_message()));
    }
  }
  if (agreed.outcome != RepairOutcome::kRunning) cancel_round();
  return agreed.outcome;
}

bool BackgroundRepair::wait_for_round() {
  start_worker();
  while (is_running_) {
    if (poll_round(get_repair_slice_time(context_.communicator), context_.poll_halt_request()) ==
        RepairOutcome::kStopped)
      return false;
    context_.notify_progress();
  }
  return true;
}

void BackgroundRepair::cancel_round() {
  worker_.cancel_assignment();
  delayed_assignment_.reset();
  context_.update_repair = nullptr;
  is_running_ = false;
  if (context_.store) context_.store->get_pause_controller().schedule_task({}, nullptr);
}

}  // namespace rankscan::loop
