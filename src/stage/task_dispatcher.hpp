// Decides which host gets which task. It uses no clock and no floating point.
#pragma once

#include <chrono>
#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <tuple>
#include <vector>

#include "rankscan/tasks.hpp"

namespace rankscan::stage {

// The tasks from the previous run's end to `end_index` have this locality.
struct LocalityRun {
  std::uint64_t end_index = 0;
  TaskLocality locality = TaskLocality::kAvailable;

  static auto get_fields(auto& self) { return std::tie(self.end_index, self.locality); }
};

struct TaskDemand {
  std::uint64_t idle_count = 0;  // Threads without a task.
  std::uint64_t held_count = 0;  // The tasks that it runs or has queued.
  // Further tasks that it expects to start before its next request is answered, and those that would also cover a stall
  // of the coordinator. It gets the latter only while the end of the stage is far.
  std::uint64_t next_count = 0;
  std::uint64_t lookahead_count = 0;
};

class TaskDispatcher {
 public:
  // Each host's runs end with costs.size(). No task is waiting yet.
  TaskDispatcher(std::span<const std::uint64_t> costs, std::span<const std::vector<LocalityRun>> localities);

  void add_task(std::size_t task_index);
  // For a task that needs no further run. It may already be assigned.
  void remove_task(std::size_t task_index);
  // The waiting tasks that no host has, ascending.
  [[nodiscard]] std::vector<std::size_t> list_unavailable_tasks() const;
  // What the task may take longer on `host`, because other hosts prefer it. Returns nullopt if it is unavailable there.
  [[nodiscard]] std::optional<std::chrono::nanoseconds> estimate_delay(std::size_t host, std::size_t task_index) const;
  [[nodiscard]] bool has_available_task() const noexcept { return available_count_ > 0; }

  // Returns the tasks of each host that gets any, in the order in which it should start them. Costly tasks come first.
  // Both maps are by host. `elapsed` is the time since the first call.
  std::map<std::size_t, std::vector<std::size_t>> assign_tasks(const std::map<std::size_t, TaskDemand>& demands,
                                                               std::chrono::nanoseconds elapsed);

 private:
  // The tasks with equal localities on all hosts.
  struct Group {
    std::vector<std::size_t> hosts{};
    std::vector<std::size_t> preferring_hosts{};
    std::set<std::pair<int, std::size_t>> tasks{};  // The waiting ones, by their negated order of magnitude.
  };

  [[nodiscard]] std::pair<int, std::size_t> make_key(std::size_t task_index) const;
  [[nodiscard]] std::int64_t get_scaled_cost(std::size_t task_index) const;
  void add_to_backlogs(std::size_t task_index, std::int64_t sign);
  [[nodiscard]] bool is_backlog_short(const Group& group) const;
  [[nodiscard]] std::uint64_t count_queued_tasks(std::size_t host, const TaskDemand& demand) const;
  std::optional<std::size_t> take_task(std::size_t host, bool is_idle);

  std::vector<std::uint64_t> costs_;
  std::vector<std::uint32_t> group_indices_;  // By task.
  std::vector<Group> groups_;
  std::optional<std::uint32_t> unavailable_group_;
  // By host.
  std::vector<std::vector<std::uint32_t>> host_groups_;
  std::vector<std::int64_t> backlogs_;  // Its share of the waiting tasks' cost.
  std::vector<std::int64_t> shares_;    // The same for their number, where a preferred task counts only for its hosts.
  std::vector<std::int64_t> preferred_counts_;  // The waiting tasks that it prefers.
  std::vector<std::uint64_t> assigned_counts_;
  std::uint64_t available_count_ = 0;
  std::chrono::nanoseconds elapsed_{};
};

}  // namespace rankscan::stage
