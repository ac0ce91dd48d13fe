// Answers each leader's report with its next tasks, and passes the outcomes to all leaders. It runs on host 0, for one
// attempt. All that a later attempt needs is in the leaders' logs and pools.
#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <optional>

#include "stage/assigned_tasks.hpp"
#include "stage/task_pool.hpp"

namespace rankscan::stage {

// The time between two requests of a host that has no news. It bounds their rate at the coordinator, for any host
// count.
[[nodiscard]] std::chrono::nanoseconds get_request_interval(std::size_t host, std::size_t host_count);

struct TaskOffer {
  std::vector<LocalityRun> localities{};
  std::vector<std::uint64_t> costs{};          // Empty if all are 1.
  std::vector<std::uint64_t> started_tasks{};  // In an earlier attempt.

  static auto get_fields(auto& self) {
    return std::tuple_cat(std::tie(self.localities, self.started_tasks), std::tuple(Packed(self.costs)));
  }
};

struct TaskRequest {
  std::optional<TaskOffer> offer{};  // In a host's first request.
  PoolReport report{};
  bool may_wait = false;  // For a task, if the host has none. Never in a large job.

  static auto get_fields(auto& self) { return std::tie(self.offer, self.report, self.may_wait); }
};

struct TaskCounts {
  std::uint64_t finished_count = 0;
  std::uint64_t finished_cost = 0;
  std::uint64_t total_cost = 0;
};

struct TaskReply {
  std::vector<std::size_t> task_indices{};
  std::vector<std::size_t> cancelled_tasks{};  // Another host has finished them.
  std::uint64_t end_index = 0;                 // The tasks from this one on are no longer needed.
  bool is_last = false;
  bool was_delayed = false;            // It has waited for other hosts.
  bool has_running_tasks = false;      // On any host.
  std::optional<TaskCounts> counts{};  // Once all hosts have made their offers.

  static auto get_fields(auto& self) {
    return std::tie(self.task_indices, self.cancelled_tasks, self.end_index, self.is_last, self.was_delayed,
                    self.has_running_tasks, self.counts);
  }
};

// What all leaders receive, in one order.
struct TaskMessage {
  std::uint64_t host_index = 0;
  std::vector<TaskOutcome> outcomes{};
  // Only in the last message. No task is running then, and any that are still needed are unavailable.
  std::vector<HostTimes> host_times{};
  TaskCounts counts{};
  // Only in a large job, once all hosts have made their offers: each host's tasks. No host sends a request between its
  // offer and this message, or the last one.
  std::vector<std::vector<std::size_t>> first_assignments{};

  static auto get_fields(auto& self) {
    return std::tie(self.host_index, self.outcomes, self.host_times, self.counts, self.first_assignments);
  }
};

// Thread-safe.
class TaskCoordinator {
 public:
  using PostFunction = std::function<void(const TaskMessage& message, bool is_urgent)>;

  TaskCoordinator(const TaskLog& log, std::size_t host_count, bool repeats_slow_tasks, PostFunction post_message);

  // A host without any task may wait here for one, for up to its request interval.
  TaskReply answer_request(std::size_t host, TaskRequest request, const std::stop_token& stop_token);

  // The needed tasks that no host has, ascending.
  [[nodiscard]] std::vector<std::size_t> list_unavailable_tasks() const;

 private:
  using Clock = std::chrono::steady_clock;

  void record_offer(std::size_t host, TaskOffer offer);
  void create_dispatcher();
  void record_report(std::size_t host, PoolReport report);
  // Returns true if another host must stop a task.
  bool record_outcome(std::size_t host, const TaskOutcome& outcome);
  void drop_task(std::size_t task_index);
  void set_busy_count(std::size_t host, std::uint64_t count);
  void assign_tasks(std::size_t host);
  void post_first_assignments();
  void give_tasks(std::size_t host, std::vector<std::size_t> task_indices);

  bool repeats_slow_tasks_;
  PostFunction post_message_;
  Clock::time_point creation_time_ = Clock::now();
  Clock::time_point dispatch_time_;
  Clock::time_point full_assignment_time_;  // The next one that considers all waiting hosts.
  mutable std::mutex mutex_;
  // By task.
  std::vector<bool> is_needed_;
  std::vector<std::uint64_t> costs_;
  std::size_t needed_count_ = 0;
  std::size_t end_index_;
  AssignedTasks assigned_tasks_;
  TaskCounts counts_;
  // By host. One has a demand only while its request is in progress, or until the first assignments.
  std::map<std::size_t, TaskDemand> demands_;
  std::vector<std::vector<LocalityRun>> localities_;
  std::vector<std::vector<std::size_t>> assignments_;
  std::vector<std::vector<std::size_t>> cancellations_;
  std::vector<std::uint64_t> busy_counts_;
  std::vector<HostTimes> host_times_;
  std::vector<std::condition_variable_any> answered_;
  std::size_t busy_host_count_ = 0;
  std::size_t offer_count_ = 0;
  std::optional<TaskDispatcher> dispatcher_;
  bool is_finished_ = false;
};

}  // namespace rankscan::stage
