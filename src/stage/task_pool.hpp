// The threads on which a host's leader runs tasks. They continue while the ranks recover.
#pragma once

#include <chrono>
#include <condition_variable>
#include <deque>
#include <map>
#include <mutex>
#include <optional>
#include <thread>

#include "context/host_description.hpp"
#include "rankscan/tasks.hpp"
#include "stage/task_dispatcher.hpp"
#include "stage/task_log.hpp"

namespace rankscan::stage {

// The longest time between two checks of a host's pool.
inline constexpr std::chrono::milliseconds kReportInterval{50};

// What a leader tells the coordinator.
struct PoolReport {
  std::vector<TaskOutcome> outcomes{};          // Since its previous report in this attempt.
  std::vector<std::uint64_t> returned_tasks{};  // They need another assignment.
  TaskDemand demand{};
  std::uint64_t busy_count = 0;  // The tasks that it still has.
  std::uint64_t thread_count = 0;
  std::int64_t busy_ns = 0;  // The sum of the durations of all its tasks that have ended.

  // Otherwise the coordinator waits for nothing that this report says.
  [[nodiscard]] bool has_news() const { return !outcomes.empty() || !returned_tasks.empty() || busy_count == 0; }
  static auto get_fields(auto& self) {
    return std::tie(self.outcomes, self.returned_tasks, self.demand, self.busy_count, self.thread_count, self.busy_ns);
  }
};

// One thread calls its methods.
class TaskPool {
 public:
  TaskPool(TaskFunction run_task, std::size_t thread_count, const detail::HostResources& resources);
  TaskPool(const TaskPool&) = delete;
  TaskPool& operator=(const TaskPool&) = delete;
  // Stops the running tasks, and waits for them.
  ~TaskPool();

  // Drops the tasks that have not started. Returns the others whose outcomes are not acknowledged. If
  // `recovers_from_host_errors`, such an error of a task is a transient failure.
  std::vector<std::uint64_t> begin_attempt(bool recovers_from_host_errors);
  void add_tasks(std::span<const std::size_t> task_indices);
  void cancel_tasks(std::size_t begin_index, std::size_t end_index);
  [[nodiscard]] bool is_running(std::size_t task_index);
  [[nodiscard]] bool has_running_task();

  // Returns once the pool needs tasks and has news, has no task at all, or a task has thrown. Otherwise it returns
  // after kReportInterval, or at a stop request.
  void wait_for_report(const std::stop_token& stop_token);
  // The answer takes about `call_time`. Throws the RecoveryRequest of a task of this attempt.
  PoolReport make_report(std::chrono::nanoseconds call_time);
  // The message of such a transient host error in this attempt, if any.
  [[nodiscard]] std::optional<std::string> get_host_error();
  // This leader's log has the first outcomes.
  void acknowledge_outcomes(std::size_t count);

 private:
  using Clock = std::chrono::steady_clock;

  struct QueuedTask {
    std::size_t task_index = 0;
    Clock::time_point time;
  };

  // These two need the mutex.
  [[nodiscard]] bool needs_report() const;
  [[nodiscard]] TaskDemand make_demand(std::chrono::nanoseconds call_time) const;
  void run_thread(std::size_t thread_index);
  void run_next_task(std::unique_lock<std::mutex>& lock, std::size_t thread_index);

  TaskFunction run_task_;
  std::size_t thread_count_;
  detail::HostResources resources_;
  std::mutex mutex_;  // Guards all but threads_.
  std::condition_variable task_added_;
  std::condition_variable_any task_ended_;
  std::deque<QueuedTask> queue_;
  std::map<std::size_t, std::stop_source> running_tasks_;
  std::deque<TaskOutcome> outcomes_;
  std::size_t reported_count_ = 0;  // Of outcomes_, in this attempt.
  std::size_t refill_length_ = 0;   // Of the queue.
  std::chrono::nanoseconds busy_time_{};
  std::vector<std::uint64_t> returned_tasks_;
  std::optional<std::string> recovery_request_;
  std::optional<std::string> host_error_;
  std::optional<std::chrono::nanoseconds> mean_duration_;  // Of recent tasks.
  std::uint64_t attempt_count_ = 0;
  bool recovers_from_host_errors_ = false;
  bool is_blocked_ = false;  // It has returned its queue, and no task has ended since.
  bool has_new_failure_ = false;
  bool is_closing_ = false;
  std::vector<std::jthread> threads_;
};

}  // namespace rankscan::stage
