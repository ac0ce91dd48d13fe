// The threads on which a host's leader runs tasks. They continue while the ranks recover.
#pragma once

#include <chrono>
#include <condition_variable>
#include <deque>
#include <map>
#include <mutex>
#include <optional>
#include <thread>

#include "base/host_description.hpp"
#include "rankscan/tasks.hpp"
#include "stage/task_dispatcher.hpp"
#include "stage/task_log.hpp"

namespace rankscan::stage {

// What a leader says in each round.
struct PoolReport {
  std::vector<TaskOutcome> outcomes{};
  std::vector<std::uint64_t> returned_tasks{};  // They need another assignment.
  TaskDemand demand{};
  std::uint64_t busy_count = 0;  // The tasks that it still has.
  bool is_stalled = false;       // The remaining tasks are unavailable.

  static auto get_fields(auto& self) {
    return std::tie(self.outcomes, self.returned_tasks, self.demand, self.busy_count, self.is_stalled);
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
  // `recovers_from_disk_errors`, such an error of a task is a transient failure.
  std::vector<std::uint64_t> begin_attempt(bool recovers_from_disk_errors);
  void add_tasks(std::span<const std::size_t> task_indices);
  void cancel_tasks_from(std::size_t task_index);

  // Returns early once it has no task left, or a task has thrown.
  void wait_for_tasks(std::chrono::nanoseconds timeout);
  // `horizon` is the time for which its queue should last, or nullopt to ask for all tasks. The outcomes take about
  // `max_bytes` at most. Throws the RecoveryRequest of a task of this attempt.
  PoolReport make_report(std::optional<std::chrono::nanoseconds> horizon, std::size_t max_bytes);
  // The message of such a transient disk error in this attempt, if any.
  [[nodiscard]] std::optional<std::string> get_disk_error();
  // All ranks have the first outcomes.
  void acknowledge_outcomes(std::size_t count);

 private:
  using Clock = std::chrono::steady_clock;

  struct QueuedTask {
    std::size_t task_index = 0;
    Clock::time_point time;
  };

  void run_thread(std::size_t thread_index);
  void run_next_task(std::unique_lock<std::mutex>& lock, std::size_t thread_index);

  TaskFunction run_task_;
  std::size_t thread_count_;
  detail::HostResources resources_;
  std::mutex mutex_;  // Guards all but threads_.
  std::condition_variable task_added_;
  std::condition_variable task_ended_;
  std::deque<QueuedTask> queue_;
  std::map<std::size_t, std::stop_source> running_tasks_;
  std::deque<TaskOutcome> outcomes_;
  std::vector<std::uint64_t> returned_tasks_;
  std::optional<std::string> recovery_request_;
  std::optional<std::string> disk_error_;
  std::optional<std::chrono::nanoseconds> mean_duration_;  // Of recent tasks.
  std::uint64_t attempt_count_ = 0;
  bool recovers_from_disk_errors_ = false;
  bool has_new_failure_ = false;
  bool is_closing_ = false;
  std::vector<std::jthread> threads_;
};

}  // namespace rankscan::stage
