#include "stage/task_dispatcher.hpp"

#include <algorithm>
#include <bit>
#include <map>
#include <utility>

namespace rankscan::stage {
namespace {

// A host that prefers a task keeps it, unless it would not start it within this many rounds, which take about a second.
constexpr std::uint64_t kPreferenceRoundCount = 12;
// Backlogs have no overflow for a million tasks.
constexpr std::uint64_t kMaxCost = std::uint64_t{1} << 36U;
constexpr std::uint64_t kBacklogScale = 64;

}  // namespace

TaskDispatcher::TaskDispatcher(std::span<const std::uint64_t> costs,
                               std::span<const std::vector<LocalityRun>> localities)
    : costs_(costs.begin(), costs.end()),
      host_groups_(localities.size()),
      backlogs_(localities.size()),
      preferred_counts_(localities.size()),
      assigned_counts_(localities.size()) {
  std::map<std::vector<TaskLocality>, std::uint32_t> indices;
  std::vector<std::size_t> run_indices(localities.size());
  std::vector<TaskLocality> signature(localities.size());
  while (group_indices_.size() < costs.size()) {
    std::uint64_t end_index = costs.size();
    for (std::size_t host = 0; host < localities.size(); ++host) {
      while (localities[host].at(run_indices[host]).end_index <= group_indices_.size()) ++run_indices[host];
      const LocalityRun& run = localities[host][run_indices[host]];
      signature[host] = run.locality;
      end_index = std::min(end_index, run.end_index);
    }
    const auto [entry, is_new] = indices.try_emplace(signature, static_cast<std::uint32_t>(groups_.size()));
    group_indices_.resize(end_index, entry->second);
    if (!is_new) continue;
    Group& group = groups_.emplace_back();
    for (std::size_t host = 0; host < localities.size(); ++host) {
      if (signature[host] == TaskLocality::kUnavailable) continue;
      group.hosts.push_back(host);
      host_groups_[host].push_back(entry->second);
      if (signature[host] == TaskLocality::kPreferred) group.preferring_hosts.push_back(host);
    }
  }
}

// Tasks of similar cost stay in order, so that the earliest error is soon certain.
std::pair<int, std::size_t> TaskDispatcher::make_key(std::size_t task_index) const {
  return {-static_cast<int>(std::bit_width(costs_[task_index])), task_index};
}

std::int64_t TaskDispatcher::get_scaled_cost(std::size_t task_index) const {
  return static_cast<std::int64_t>(std::clamp<std::uint64_t>(costs_[task_index], 1, kMaxCost) * kBacklogScale);
}

void TaskDispatcher::add_to_backlogs(std::size_t task_index, std::int64_t sign) {
  const Group& group = groups_[group_indices_[task_index]];
  if (group.hosts.empty()) return;
  for (const std::size_t host : group.hosts)
    backlogs_[host] += sign * (get_scaled_cost(task_index) / std::ssize(group.hosts));
  for (const std::size_t host : group.preferring_hosts) preferred_counts_[host] += sign;
  waiting_count_ += sign;
}

void TaskDispatcher::add_task(std::size_t task_index) {
  if (groups_[group_indices_.at(task_index)].tasks.insert(make_key(task_index)).second) add_to_backlogs(task_index, 1);
}

void TaskDispatcher::remove_task(std::size_t task_index) {
  if (groups_[group_indices_.at(task_index)].tasks.erase(make_key(task_index)) != 0) add_to_backlogs(task_index, -1);
}

std::vector<std::size_t> TaskDispatcher::list_unavailable_tasks() const {
  std::vector<std::size_t> task_indices;
  for (const Group& group : groups_) {
    if (!group.hosts.empty()) continue;
    for (const auto& [order, task_index] : group.tasks) task_indices.push_back(task_index);
  }
  std::ranges::sort(task_indices);
  return task_indices;
}

// True if a host that prefers the group's tasks will soon start them, at its rate so far.
bool TaskDispatcher::is_backlog_short(const Group& group) const {
  return std::ranges::any_of(group.preferring_hosts, [this](std::size_t host) {
    return round_count_ < kPreferenceRoundCount ||
           preferred_counts_[host] * round_count_ <= assigned_counts_[host] * kPreferenceRoundCount;
  });
}

// A host takes the task whose other hosts have the most work of their own.
std::optional<std::size_t> TaskDispatcher::take_task(std::size_t host, bool is_idle) {
  const Group* best_group = nullptr;
  std::tuple<int, int, std::int64_t> best_score;
  for (const std::uint32_t group_index : host_groups_[host]) {
    const Group& group = groups_[group_index];
    if (group.tasks.empty()) continue;
    const int preference = group.preferring_hosts.empty()                             ? 1
                           : std::ranges::binary_search(group.preferring_hosts, host) ? 2
                                                                                      : 0;
    if (preference == 0 && (!is_idle || is_backlog_short(group))) continue;
    std::int64_t least_backlog = INT64_MAX;
    for (const std::size_t other_host : group.hosts) {
      if (other_host != host) least_backlog = std::min(least_backlog, backlogs_[other_host]);
    }
    // A task that is a large part of the host's remaining work must not begin last.
    const bool is_large = 4 * get_scaled_cost(group.tasks.begin()->second) >= backlogs_[host];
    const std::tuple score{preference, is_large ? -group.tasks.begin()->first : 0, least_backlog};
    if (best_group == nullptr || score > best_score) {
      best_group = &group;
      best_score = score;
    }
  }
  if (best_group == nullptr) return std::nullopt;
  const std::size_t task_index = best_group->tasks.begin()->second;
  remove_task(task_index);
  ++assigned_counts_[host];
  return task_index;
}

std::vector<std::vector<std::size_t>> TaskDispatcher::assign_tasks(std::span<const TaskDemand> demands) {
  std::vector<std::vector<std::size_t>> assignments(demands.size());
  for (const bool is_idle : {true, false}) {
    std::vector<std::uint64_t> counts;
    counts.reserve(demands.size());
    for (const TaskDemand& demand : demands) counts.push_back(is_idle ? demand.idle_count : demand.lookahead_count);
    // The last tasks go to the hosts that are idle first, and not into a queue.
    const std::uint64_t reserved_count = is_idle ? 0 : demands.size() - 1;
    for (bool has_assigned = true; std::exchange(has_assigned, false);) {
      for (std::size_t host = 0; host < demands.size() && waiting_count_ > reserved_count; ++host) {
        const std::optional<std::size_t> task_index = counts[host] > 0 ? take_task(host, is_idle) : std::nullopt;
        counts[host] = task_index ? counts[host] - 1 : 0;
        if (task_index) assignments[host].push_back(*task_index);
        has_assigned = has_assigned || task_index;
      }
    }
  }
  ++round_count_;
  return assignments;
}

}  // namespace rankscan::stage
