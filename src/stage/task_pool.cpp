#include "stage/task_pool.hpp"

#include <algorithm>
#include <utility>

#include "input/host_thread.hpp"
#include "input/task_stop_token.hpp"
#include "loop/exception_status.hpp"
#include "rankscan/recovery.hpp"
#include "system/host_error.hpp"

namespace rankscan::stage {
namespace {

// The queue lasts this long if the coordinator stalls.
constexpr std::chrono::milliseconds kLookaheadTime{100};
// A thread whose tasks are this much longer loses little in such a stall.
constexpr int kLongTaskFactor = 10;
constexpr std::size_t kMaxReportBytes = std::size_t{1} << 20U;
constexpr std::uint64_t kMaxLookaheadCount = std::uint64_t{1} << 16U;

}  // namespace

TaskPool::TaskPool(TaskFunction run_task, std::size_t thread_count, const detail::HostResources& resources)
    : run_task_(std::move(run_task)), thread_count_(thread_count), resources_(resources) {}

TaskPool::~TaskPool() {
  cancel_tasks(0, SIZE_MAX);
  std::unique_lock lock(mutex_);
  is_closing_ = true;
  lock.unlock();
  task_added_.notify_all();
}

std::vector<std::uint64_t> TaskPool::begin_attempt(bool recovers_from_host_errors) {
  const std::scoped_lock lock(mutex_);
  ++attempt_count_;
  queue_.clear();
  reported_count_ = refill_length_ = 0;
  returned_tasks_.clear();
  recovery_request_.reset();
  host_error_.reset();
  recovers_from_host_errors_ = recovers_from_host_errors;
  std::vector<std::uint64_t> task_indices;
  task_indices.reserve(running_tasks_.size() + outcomes_.size());
  for (const auto& [task_index, stop_source] : running_tasks_) task_indices.push_back(task_index);
  for (const TaskOutcome& outcome : outcomes_) task_indices.push_back(outcome.task_index);
  return task_indices;
}

void TaskPool::add_tasks(std::span<const std::size_t> task_indices) {
  std::unique_lock lock(mutex_);
  for (const std::size_t task_index : task_indices) queue_.push_back({task_index, Clock::now()});
  const std::size_t thread_count = std::min(thread_count_, queue_.size() + running_tasks_.size());
  refill_length_ = (queue_.size() + running_tasks_.size() - thread_count) / 2;
  if (task_indices.empty()) return;
  lock.unlock();
  while (threads_.size() < thread_count) threads_.emplace_back(&TaskPool::run_thread, this, threads_.size());
  task_added_.notify_all();
}

void TaskPool::cancel_tasks(std::size_t begin_index, std::size_t end_index) {
  std::vector<std::stop_source> stop_sources;
  std::unique_lock lock(mutex_);
  std::erase_if(queue_,
                [&](const QueuedTask& task) { return begin_index <= task.task_index && task.task_index < end_index; });
  for (auto entry = running_tasks_.lower_bound(begin_index); entry != running_tasks_.lower_bound(end_index); ++entry) {
    stop_sources.push_back(entry->second);
  }
  lock.unlock();
  for (std::stop_source& stop_source : stop_sources) stop_source.request_stop();
}

bool TaskPool::is_running(std::size_t task_index) {
  const std::scoped_lock lock(mutex_);
  return running_tasks_.contains(task_index);
}

bool TaskPool::has_running_task() {
  const std::scoped_lock lock(mutex_);
  return !running_tasks_.empty();
}

bool TaskPool::needs_report() const {
  const bool has_news = reported_count_ < outcomes_.size();
  return has_new_failure_ || (queue_.empty() && running_tasks_.empty()) ||
         (has_news && queue_.size() <= refill_length_);
}

void TaskPool::wait_for_report(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  task_ended_.wait_for(lock, stop_token, kReportInterval, [this] { return needs_report(); });
}

TaskDemand TaskPool::make_demand(std::chrono::nanoseconds call_time) const {
  const std::size_t task_count = queue_.size() + running_tasks_.size();
  TaskDemand demand{thread_count_ - std::min(thread_count_, task_count), task_count};
  if (!mean_duration_ || is_blocked_) return demand;
  const std::uint64_t queued_count = task_count - std::min(task_count, thread_count_);
  const auto count_further_tasks = [&](std::chrono::nanoseconds horizon, std::uint64_t extra_count) {
    const std::uint64_t length = thread_count_ * horizon / *mean_duration_ + extra_count;
    return std::max(std::min(length, kMaxLookaheadCount), queued_count) - queued_count;
  };
  demand.next_count = count_further_tasks(std::min<std::chrono::nanoseconds>(2 * call_time, kReportInterval), 0);
  if (*mean_duration_ < kLongTaskFactor * kLookaheadTime)
    demand.lookahead_count = count_further_tasks(kLookaheadTime, 1);
  return demand;
}

PoolReport TaskPool::make_report(std::chrono::nanoseconds call_time) {
  const std::scoped_lock lock(mutex_);
  if (recovery_request_) throw RecoveryRequest(*recovery_request_);
  has_new_failure_ = false;
  PoolReport report{.returned_tasks = std::exchange(returned_tasks_, {}),
                    .thread_count = thread_count_,
                    .busy_ns = busy_time_.count()};
  for (std::size_t byte_count = 0; reported_count_ < outcomes_.size() && byte_count < kMaxReportBytes;) {
    const TaskOutcome& outcome = report.outcomes.emplace_back(outcomes_[reported_count_++]);
    byte_count += sizeof outcome + outcome.message.size() + outcome.result.size();
  }
  // The tasks are longer than expected, so another host may start the queued ones earlier.
  const std::chrono::nanoseconds max_queue_time =
      2 * std::max<std::chrono::nanoseconds>(kLookaheadTime, mean_duration_.value_or(kLookaheadTime));
  if (!queue_.empty() && running_tasks_.size() == thread_count_ &&
      Clock::now() - queue_.front().time > max_queue_time) {
    for (const QueuedTask& task : std::exchange(queue_, {})) report.returned_tasks.push_back(task.task_index);
    is_blocked_ = true;
  }
  report.busy_count =
      queue_.size() + running_tasks_.size() + (host_error_ ? 1 : 0) + outcomes_.size() - reported_count_;
  report.demand = make_demand(call_time);
  return report;
}

std::optional<std::string> TaskPool::get_host_error() {
  const std::scoped_lock lock(mutex_);
  return host_error_;
}

void TaskPool::acknowledge_outcomes(std::size_t count) {
  const std::scoped_lock lock(mutex_);
  outcomes_.erase(outcomes_.begin(), outcomes_.begin() + static_cast<std::ptrdiff_t>(count));
  reported_count_ -= count;
}

void TaskPool::run_thread(std::size_t thread_index) {
  input::enter_host_thread(resources_);
  std::unique_lock lock(mutex_);
  while (true) {
    task_added_.wait(lock, [this] { return is_closing_ || !queue_.empty(); });
    if (is_closing_) return;
    run_next_task(lock, thread_index);
    if (queue_.empty() && needs_report()) task_ended_.notify_one();
  }
}

void TaskPool::run_next_task(std::unique_lock<std::mutex>& lock, std::size_t thread_index) {
  const std::size_t task_index = queue_.front().task_index;
  queue_.pop_front();
  const std::stop_token stop_token = running_tasks_[task_index].get_token();
  const std::uint64_t attempt_count = attempt_count_;
  if (needs_report()) task_ended_.notify_one();
  lock.unlock();
  const Clock::time_point start_time = Clock::now();
  TaskOutcome outcome{task_index};
  Status failure;
  bool has_host_error = false;
  input::get_task_stop_token() = stop_token;
  try {
    outcome.result = run_task_({task_index, thread_index, thread_count_, stop_token});
  } catch (const RecoveryRequest& request) {
    failure = {StatusCode::kTimeout, request.what()};
  } catch (const Error& error) {
    failure = error.status().ok() ? Status(StatusCode::kInvalidArgument, error.what()) : error.status();
  } catch (const std::exception& error) {
    failure = loop::convert_current_exception(StatusCode::kInvalidArgument);
    has_host_error = is_host_error(error);
  } catch (...) {
    failure = loop::convert_current_exception(StatusCode::kInvalidArgument);
  }
  const std::chrono::nanoseconds duration =
      std::max<std::chrono::nanoseconds>(Clock::now() - start_time, std::chrono::microseconds(1));
  lock.lock();
  running_tasks_.erase(task_index);
  busy_time_ += duration;
  is_blocked_ = false;
  if (has_host_error && recovers_from_host_errors_ && !stop_token.stop_requested()) {
    host_error_ = failure.message();  // The next attempt assigns the task again.
  } else if (stop_token.stop_requested() || failure.is_transient()) {
    returned_tasks_.push_back(task_index);
    // The recovery that has begun this attempt may have removed the cause.
    if (!stop_token.stop_requested() && attempt_count == attempt_count_) recovery_request_ = failure.message();
  } else {
    outcome.code = failure.code();
    outcome.message = failure.message();
    outcomes_.push_back(std::move(outcome));
    mean_duration_ = mean_duration_ ? (3 * *mean_duration_ + duration) / 4 : duration;
  }
  has_new_failure_ = has_new_failure_ || !failure.ok();
}

}  // namespace rankscan::stage
