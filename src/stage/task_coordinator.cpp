#include "stage/task_coordinator.hpp"

#include <algorithm>
#include <utility>

namespace rankscan::stage {

TaskCoordinator::TaskCoordinator(const TaskLog& log, std::size_t host_count, bool repeats_slow_tasks,
                                 PostFunction post_message)
    : repeats_slow_tasks_(repeats_slow_tasks),
      post_message_(std::move(post_message)),
      is_needed_(log.get_entries().size()),
      costs_(log.get_entries().size()),
      end_index_(log.get_end_index()),
      localities_(host_count),
      demands_(host_count),
      assignments_(host_count),
      cancellations_(host_count),
      busy_counts_(host_count),
      host_times_(host_count),
      answered_(host_count) {
  for (std::size_t index = 0; index < is_needed_.size(); ++index) is_needed_[index] = log.needs_task(index);
  needed_count_ = static_cast<std::size_t>(std::count(is_needed_.begin(), is_needed_.end(), true));
}

void TaskCoordinator::record_offer(std::size_t host, TaskOffer offer) {
  localities_[host] = std::move(offer.localities);
  for (std::size_t index = 0; index < costs_.size(); ++index) {
    costs_[index] = std::max(costs_[index], offer.costs.empty() ? 1 : offer.costs.at(index));
  }
  for (const std::uint64_t index : offer.started_tasks) {
    if (is_needed_.at(index)) {
      assigned_tasks_.add_assignee(index, host, Clock::now() - creation_time_);
    } else if (repeats_slow_tasks_) {
      cancellations_[host].push_back(index);
    }
  }
  ++offer_count_;
}

void TaskCoordinator::create_dispatcher() {
  dispatcher_.emplace(costs_, std::exchange(localities_, {}));
  dispatch_time_ = Clock::now();
  for (std::size_t index = 0; index < costs_.size(); ++index) {
    if (is_needed_[index] && !assigned_tasks_.contains(index)) dispatcher_->add_task(index);
    counts_.total_cost += costs_[index];
    if (is_needed_[index] || index >= end_index_) continue;
    counts_.finished_cost += costs_[index];
    ++counts_.finished_count;
  }
}

void TaskCoordinator::drop_task(std::size_t task_index) {
  if (!is_needed_[task_index]) return;
  is_needed_[task_index] = false;
  --needed_count_;
  assigned_tasks_.remove_task(task_index);
  if (dispatcher_) dispatcher_->remove_task(task_index);
}

// As in TaskLog::record_outcome.
void TaskCoordinator::record_outcome(std::size_t host, const TaskOutcome& outcome) {
  const std::size_t index = outcome.task_index;
  if (!is_needed_.at(index)) return;
  if (outcome.code != StatusCode::kOk) {
    while (end_index_ > index) drop_task(--end_index_);
    return;
  }
  for (const std::size_t assignee : assigned_tasks_.remove_task(index)) {
    if (assignee != host) cancellations_[assignee].push_back(index);
  }
  drop_task(index);
  if (!dispatcher_) return;
  counts_.finished_cost += costs_[index];
  ++counts_.finished_count;
}

void TaskCoordinator::record_report(std::size_t host, PoolReport report) {
  for (const TaskOutcome& outcome : report.outcomes) record_outcome(host, outcome);
  for (const std::uint64_t index : report.returned_tasks) {
    if (assigned_tasks_.remove_assignee(index, host) && dispatcher_ && is_needed_.at(index))
      dispatcher_->add_task(index);
  }
  demands_[host] = assignments_[host].empty() ? report.demand : TaskDemand();
  busy_counts_[host] = report.busy_count + assignments_[host].size();
  HostTimes& times = host_times_[host];
  times.busy_ns = report.busy_ns;
  times.thread_count = report.thread_count;
  if (report.outcomes.empty()) return;
  for (const TaskOutcome& outcome : report.outcomes) times.finished_cost += costs_.at(outcome.task_index);
  times.task_count += report.outcomes.size();
  times.finish_ns = std::chrono::nanoseconds(Clock::now() - creation_time_).count();
  post_message_({host, std::move(report.outcomes)});
}

void TaskCoordinator::give_tasks(std::size_t host, std::vector<std::size_t> task_indices) {
  const AssignedTasks::Duration now = Clock::now() - creation_time_;
  for (const std::size_t index : task_indices) assigned_tasks_.add_assignee(index, host, now);
  busy_counts_[host] += task_indices.size();
  assignments_[host] = std::move(task_indices);
  demands_[host] = {};
  answered_[host].notify_one();
}

void TaskCoordinator::assign_tasks() {
  std::vector<std::vector<std::size_t>> assignments =
      dispatcher_.value().assign_tasks(demands_, Clock::now() - dispatch_time_);
  for (std::size_t host = 0; host < assignments.size(); ++host) {
    if (!assignments[host].empty()) give_tasks(host, std::move(assignments[host]));
  }
  if (dispatcher_->has_available_task() || std::ranges::max(busy_counts_) > 0) return;
  is_finished_ = true;
  post_message_({.host_times = host_times_, .counts = counts_});
  for (std::condition_variable& answered : answered_) answered.notify_one();
}

TaskReply TaskCoordinator::answer_request(std::size_t host, TaskRequest request) {
  std::unique_lock lock(mutex_);
  if (is_finished_) return {.is_last = true};
  if (request.offer) record_offer(host, std::move(*request.offer));
  record_report(host, std::move(request.report));
  if (!dispatcher_ && offer_count_ == demands_.size()) create_dispatcher();
  if (dispatcher_) assign_tasks();
  // A host with more tasks may have idle threads, but no idle core.
  if (repeats_slow_tasks_ && dispatcher_ && demands_[host].idle_count > 0 && demands_[host].held_count <= 1) {
    const std::optional<std::size_t> index =
        assigned_tasks_.find_slow_task(host, Clock::now() - creation_time_, costs_, host_times_, *dispatcher_);
    if (index) give_tasks(host, {*index});
  }
  const auto has_answer = [&] { return is_finished_ || busy_counts_[host] > 0; };
  const bool is_delayed = !has_answer();
  answered_[host].wait_for(lock, kReportInterval, has_answer);
  if (dispatcher_) demands_[host] = {};
  return {std::exchange(assignments_[host], {}),
          std::exchange(cancellations_[host], {}),
          needed_count_ > 0 ? end_index_ : 0,
          is_finished_,
          is_delayed,
          std::ranges::max(busy_counts_) > 0,
          dispatcher_ ? std::optional(counts_) : std::nullopt};
}

std::vector<std::size_t> TaskCoordinator::list_unavailable_tasks() const {
  const std::scoped_lock lock(mutex_);
  return dispatcher_ ? dispatcher_->list_unavailable_tasks() : std::vector<std::size_t>();
}

}  // namespace rankscan::stage
