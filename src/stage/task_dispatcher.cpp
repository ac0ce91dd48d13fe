#include "stage/task_dispatcher.hpp"

#include <algorithm>
#include <bit>
#include <utility>

namespace rankscan::stage {
namespace {

// A host that prefers a task keeps it, unless it would not start it within this time.
constexpr std::chrono::milliseconds kPreferenceTime{1200};
// A host may take this multiple of its share at once if the tasks are short, so that few requests exhaust them. A queue
// of longer tasks stays this many times shorter than the share, so that a slow host does not end the stage with it.
constexpr std::uint64_t kShareFactor = 4;
constexpr std::int64_t kShareScale = 1 << 20;
// Backlogs have no overflow for a million tasks.
constexpr std::uint64_t kMaxCost = std::uint64_t{1} << 36U;
constexpr std::uint64_t kBacklogScale = 64;

}  // namespace

TaskDispatcher::TaskDispatcher(std::span<const std::uint64_t> costs,
                               std::span<const std::vector<LocalityRun>> localities)
    : costs_(costs.begin(), costs.end()),
      host_groups_(localities.size()),
      backlogs_(localities.size()),
      shares_(localities.size()),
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
    if (group.hosts.empty()) unavailable_group_ = entry->second;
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
  const std::vector<std::size_t>& owners = group.preferring_hosts.empty() ? group.hosts : group.preferring_hosts;
  for (const std::size_t host : owners) shares_[host] += sign * (kShareScale / std::ssize(owners));
  available_count_ += sign;
}

void TaskDispatcher::add_task(std::size_t task_index) {
  if (groups_[group_indices_.at(task_index)].tasks.insert(make_key(task_index)).second) add_to_backlogs(task_index, 1);
}

void TaskDispatcher::remove_task(std::size_t task_index) {
  if (groups_[group_indices_.at(task_index)].tasks.erase(make_key(task_index)) != 0) add_to_backlogs(task_index, -1);
}

std::vector<std::size_t> TaskDispatcher::list_unavailable_tasks() const {
  std::vector<std::size_t> task_indices;
  if (!unavailable_group_) return task_indices;
  for (const auto& [order, task_index] : groups_[*unavailable_group_].tasks) task_indices.push_back(task_index);
  std::ranges::sort(task_indices);
  return task_indices;
}

std::optional<std::chrono::nanoseconds> TaskDispatcher::estimate_delay(std::size_t host, std::size_t task_index) const {
  const Group& group = groups_[group_indices_.at(task_index)];
  if (!std::ranges::binary_search(group.hosts, host)) return std::nullopt;
  const bool is_preferred = group.preferring_hosts.empty() || std::ranges::binary_search(group.preferring_hosts, host);
  return is_preferred ? std::chrono::milliseconds(0) : kPreferenceTime;
}

// True if a host that prefers the group's tasks will soon start them, at its rate so far.
bool TaskDispatcher::is_backlog_short(const Group& group) const {
  return std::ranges::any_of(group.preferring_hosts, [this](std::size_t host) {
    return elapsed_ < kPreferenceTime ||
           preferred_counts_[host] * (elapsed_ / std::chrono::milliseconds(1)) <=
               static_cast<std::int64_t>(assigned_counts_[host]) * kPreferenceTime.count();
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
    // A task that is a large part of the host's remaining work must not begin last.
    const bool is_large = 4 * get_scaled_cost(group.tasks.begin()->second) >= backlogs_[host];
    std::tuple score{preference, is_large ? -group.tasks.begin()->first : 0, std::int64_t{INT64_MAX}};
    std::int64_t& least_backlog = std::get<2>(score);
    for (const std::size_t other_host : group.hosts) {
      if (best_group != nullptr && score <= best_score) break;
      if (other_host != host) least_backlog = std::min(least_backlog, backlogs_[other_host]);
    }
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

std::uint64_t TaskDispatcher::count_queued_tasks(std::size_t host, const TaskDemand& demand) const {
  const auto share = static_cast<std::uint64_t>(shares_[host] / kShareScale);
  const std::uint64_t held_count = demand.held_count + demand.idle_count;
  const std::uint64_t max_lookahead_count = std::max(share / kShareFactor, held_count) - held_count;
  return std::max(std::min(demand.next_count, kShareFactor * (share + 1)),
                  std::min(demand.lookahead_count, max_lookahead_count));
}

std::map<std::size_t, std::vector<std::size_t>> TaskDispatcher::assign_tasks(
    const std::map<std::size_t, TaskDemand>& demands, std::chrono::nanoseconds elapsed) {
  elapsed_ = elapsed;
  std::map<std::size_t, std::vector<std::size_t>> assignments;
  for (const bool is_idle : {true, false}) {
    std::map<std::size_t, std::uint64_t> counts;  // By host.
    for (const auto& [host, demand] : demands) {
      const std::uint64_t count = is_idle ? demand.idle_count : count_queued_tasks(host, demand);
      if (count > 0) counts[host] = count;
    }
    while (!counts.empty() && has_available_task()) {
      for (auto entry = counts.begin(); entry != counts.end();) {
        const std::optional<std::size_t> task_index = take_task(entry->first, is_idle);
        if (task_index) assignments[entry->first].push_back(*task_index);
        entry = task_index && --entry->second > 0 ? std::next(entry) : counts.erase(entry);
      }
    }
  }
  return assignments;
}

}  // namespace rankscan::stage
