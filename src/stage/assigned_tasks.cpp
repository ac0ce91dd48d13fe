#include "stage/assigned_tasks.hpp"

#include <algorithm>

namespace rankscan::stage {
namespace {

// The stage waits for the cancellation of the second run, so a smaller gain is none.
constexpr double kMinGainNs = 100e6;
// A task that has taken this multiple of its expected time is expected to take as long again.
constexpr double kOverdueFactor = 1.5;

}  // namespace

void AssignedTasks::add_assignee(std::size_t task_index, std::size_t host, Duration now) {
  tasks_.try_emplace(task_index, Assignment{now}).first->second.hosts.push_back(host);
}

bool AssignedTasks::remove_assignee(std::size_t task_index, std::size_t host) {
  const auto entry = tasks_.find(task_index);
  if (entry == tasks_.end()) return true;
  std::erase(entry->second.hosts, host);
  if (!entry->second.hosts.empty()) return false;
  tasks_.erase(entry);
  return true;
}

std::vector<std::size_t> AssignedTasks::remove_task(std::size_t task_index) {
  auto node = tasks_.extract(task_index);
  return node ? std::move(node.mapped().hosts) : std::vector<std::size_t>();
}

std::optional<std::size_t> AssignedTasks::find_slow_task(std::size_t host, Duration now,
                                                         std::span<const std::uint64_t> costs,
                                                         std::span<const HostTimes> times,
                                                         const TaskDispatcher& dispatcher) const {
  HostTimes total;
  for (const HostTimes& other : times) {
    total.busy_ns += other.busy_ns;
    total.finished_cost += other.finished_cost;
  }
  if (total.finished_cost == 0) return std::nullopt;
  const auto estimate_duration = [&](std::size_t task_index, std::size_t task_host) {
    const HostTimes& known = times[task_host].finished_cost > 0 ? times[task_host] : total;
    return static_cast<double>(known.busy_ns) * static_cast<double>(costs[task_index]) /
           static_cast<double>(known.finished_cost);
  };
  std::optional<std::size_t> best_index;
  double best_gain_ns = kMinGainNs;
  for (const auto& [task_index, assignment] : tasks_) {
    if (assignment.hosts.size() != 1 || assignment.hosts.front() == host) continue;
    const auto age_ns = static_cast<double>((now - assignment.time).count());
    const double expected_ns = estimate_duration(task_index, assignment.hosts.front());
    const double remaining_ns = age_ns > kOverdueFactor * expected_ns ? age_ns : expected_ns - age_ns;
    const std::optional<Duration> delay = dispatcher.estimate_delay(host, task_index);
    if (!delay) continue;
    const double gain_ns = remaining_ns - estimate_duration(task_index, host) - static_cast<double>(delay->count());
    if (gain_ns <= best_gain_ns) continue;
    best_index = task_index;
    best_gain_ns = gain_ns;
  }
  return best_index;
}

}  // namespace rankscan::stage
