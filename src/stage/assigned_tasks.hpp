// The tasks that hosts hold, and the choice of one that an idle host should repeat. It reads no clock.
#pragma once

#include <chrono>
#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "stage/task_dispatcher.hpp"

namespace rankscan::stage {

struct HostTimes {
  std::int64_t busy_ns = 0;
  std::int64_t finish_ns = 0;  // Of its last task, from the coordinator's creation.
  std::uint64_t task_count = 0;
  std::uint64_t thread_count = 0;
  std::uint64_t finished_cost = 0;
};

class AssignedTasks {
 public:
  using Duration = std::chrono::nanoseconds;

  void add_assignee(std::size_t task_index, std::size_t host, Duration now);
  // Returns true if no host holds the task afterwards.
  bool remove_assignee(std::size_t task_index, std::size_t host);
  // Returns the hosts that have held it.
  std::vector<std::size_t> remove_task(std::size_t task_index);
  [[nodiscard]] bool contains(std::size_t task_index) const { return tasks_.contains(task_index); }

  // Of the tasks that only one other host holds, returns the one that `host` is expected to finish earliest relative to
  // that host, if it is earlier at all. `costs` is by task, and `times` by host.
  [[nodiscard]] std::optional<std::size_t> find_slow_task(std::size_t host, Duration now,
                                                          std::span<const std::uint64_t> costs,
                                                          std::span<const HostTimes> times,
                                                          const TaskDispatcher& dispatcher) const;

 private:
  struct Assignment {
    Duration time{};  // Of the first assignee.
    std::vector<std::size_t> hosts{};
  };

  std::map<std::size_t, Assignment> tasks_;
};

}  // namespace rankscan::stage
