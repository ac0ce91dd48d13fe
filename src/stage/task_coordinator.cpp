#include "stage/task_coordinator.hpp"

#include <algorithm>
#include <utility>

#include "base/job_scale.hpp"

namespace rankscan::stage {

// The requests of host 0 are function calls.
std::chrono::nanoseconds get_request_interval(std::size_t host, std::size_t host_count) {
  constexpr std::chrono::milliseconds kIntervalPerHost{2};
  constexpr std::chrono::milliseconds kMaxInterval{2000};
  return host == 0 ? kReportInterval
                   : std::clamp<std::chrono::nanoseconds>(host_count * kIntervalPerHost, kReportInterval, kMaxInterval);
}

TaskCoordinator::TaskCoordinator(const TaskLog& log, std::size_t host_count, bool repeats_slow_tasks,
                                 PostFunction post_message)
    : repeats_slow_tasks_(repeats_slow_tasks),
      post_message_(std::move(post_message)),
      is_needed_(log.get_entries().size()),
      costs_(log.get_entries().size()),
      end_index_(log.get_end_index()),
      localities_(host_count),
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
bool TaskCoordinator::record_outcome(std::size_t host, const TaskOutcome& outcome) {
  const std::size_t index = outcome.task_index;
  if (!is_needed_.at(index)) return false;
  if (outcome.code != StatusCode::kOk) {
    while (end_index_ > index) drop_task(--end_index_);
    return true;
  }
  bool has_other_assignee = false;
  for (const std::size_t assignee : assigned_tasks_.remove_task(index)) {
    if (assignee == host) continue;
    cancellations_[assignee].push_back(index);
    has_other_assignee = true;
  }
  drop_task(index);
  if (dispatcher_) {
    counts_.finished_cost += costs_[index];
    ++counts_.finished_count;
  }
  return has_other_assignee;
}

void TaskCoordinator::set_busy_count(std::size_t host, std::uint64_t count) {
  if (std::exchange(busy_counts_[host], count) > 0) --busy_host_count_;
  if (count > 0) ++busy_host_count_;
}

void TaskCoordinator::record_report(std::size_t host, PoolReport report) {
  bool is_urgent = false;
  for (const TaskOutcome& outcome : report.outcomes) is_urgent = record_outcome(host, outcome) || is_urgent;
  for (const std::uint64_t index : report.returned_tasks) {
    if (!assigned_tasks_.remove_assignee(index, host) || !dispatcher_ || !is_needed_.at(index)) continue;
    dispatcher_->add_task(index);
    full_assignment_time_ = {};
  }
  if (assignments_[host].empty()) demands_[host] = report.demand;
  set_busy_count(host, report.busy_count + assignments_[host].size());
  HostTimes& times = host_times_[host];
  times.busy_ns = report.busy_ns;
  times.thread_count = report.thread_count;
  if (report.outcomes.empty()) return;
  for (const TaskOutcome& outcome : report.outcomes) times.finished_cost += costs_.at(outcome.task_index);
  times.task_count += report.outcomes.size();
  times.finish_ns = std::chrono::nanoseconds(Clock::now() - creation_time_).count();
  post_message_({host, std::move(report.outcomes)}, is_urgent);
}

void TaskCoordinator::give_tasks(std::size_t host, std::vector<std::size_t> task_indices) {
  const AssignedTasks::Duration now = Clock::now() - creation_time_;
  for (const std::size_t index : task_indices) assigned_tasks_.add_assignee(index, host, now);
  set_busy_count(host, busy_counts_[host] + task_indices.size());
  assignments_[host] = std::move(task_indices);
  demands_.erase(host);
  answered_[host].notify_one();
}

// Only a returned task or the passing of time can give a task to a host that is already waiting.
void TaskCoordinator::assign_tasks(std::size_t host) {
  const Clock::time_point now = Clock::now();
  const bool is_full = now >= full_assignment_time_;
  if (is_full) full_assignment_time_ = now + kReportInterval;
  const std::map own_demand(demands_.lower_bound(host), demands_.upper_bound(host));
  for (auto& [assignee, task_indices] :
       dispatcher_.value().assign_tasks(is_full ? demands_ : own_demand, now - dispatch_time_)) {
    give_tasks(assignee, std::move(task_indices));
  }
  if (dispatcher_->has_available_task() || busy_host_count_ > 0) return;
  is_finished_ = true;
  post_message_({.host_times = host_times_, .counts = counts_}, true);
  for (std::condition_variable_any& answered : answered_) answered.notify_one();
}

void TaskCoordinator::post_first_assignments() {
  demands_.clear();
  post_message_({.first_assignments = std::exchange(assignments_, decltype(assignments_)(assignments_.size()))}, true);
}

TaskReply TaskCoordinator::answer_request(std::size_t host, TaskRequest request, const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  if (is_finished_) return {.is_last = true};
  // A host with more tasks may have idle threads, but no idle core.
  const bool has_idle_core = request.report.demand.idle_count > 0 && request.report.demand.held_count <= 1;
  if (request.offer) record_offer(host, std::move(*request.offer));
  record_report(host, std::move(request.report));
  const bool is_last_offer = !dispatcher_ && offer_count_ == busy_counts_.size();
  if (is_last_offer) create_dispatcher();
  if (dispatcher_) assign_tasks(host);
  if (is_last_offer && is_large_job(busy_counts_.size()) && !is_finished_) post_first_assignments();
  if (repeats_slow_tasks_ && dispatcher_ && has_idle_core && demands_.contains(host)) {
    const std::optional<std::size_t> index =
        assigned_tasks_.find_slow_task(host, Clock::now() - creation_time_, costs_, host_times_, *dispatcher_);
    if (index) give_tasks(host, {*index});
  }
  const auto has_answer = [&] { return is_finished_ || busy_counts_[host] > 0; };
  const bool is_delayed = request.may_wait && !has_answer();
  if (is_delayed) answered_[host].wait_for(lock, stop_token, get_request_interval(host, answered_.size()), has_answer);
  if (dispatcher_) demands_.erase(host);
  return {std::exchange(assignments_[host], {}),
          std::exchange(cancellations_[host], {}),
          needed_count_ > 0 ? end_index_ : 0,
          is_finished_,
          is_delayed,
          busy_host_count_ > 0,
          dispatcher_ ? std::optional(counts_) : std::nullopt};
}

std::vector<std::size_t> TaskCoordinator::list_unavailable_tasks() const {
  const std::scoped_lock lock(mutex_);
  return dispatcher_ ? dispatcher_->list_unavailable_tasks() : std::vector<std::size_t>();
}

}  // namespace rankscan::stage
