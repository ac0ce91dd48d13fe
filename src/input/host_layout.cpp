#include "input/host_layout.hpp"

#include <algorithm>
#include <array>
#include <map>
#include <numeric>

#include "base/copy_placement.hpp"
#include "storage/partition_map.hpp"

namespace rankscan::input {
namespace {

// The hosts that have the partitions of `range`, in a range in which no host's copies begin or end.
std::vector<int> list_hosts(std::span<const HostCopies> copies, PartitionSet HostCopies::*member,
                            PartitionRange range) {
  std::vector<int> hosts;
  for (std::size_t host = 0; host < copies.size(); ++host) {
    if ((copies[host].*member).contains(range)) hosts.push_back(static_cast<int>(host));
  }
  return hosts;
}

// The partitions of `home`, from `local_index` on, that one host would take over.
int count_equal_backups(int host_count, int home, int local_count, int local_index) {
  const int backup = get_backup_host(host_count, home, local_count, local_index);
  int low = local_index + 1;
  for (int high = local_count; low < high;) {
    const int middle = std::midpoint(low, high);
    get_backup_host(host_count, home, local_count, middle) == backup ? low = middle + 1 : high = middle;
  }
  return low - local_index;
}

std::vector<std::uint64_t> list_boundaries(std::span<const HostCopies> copies) {
  std::vector<std::uint64_t> boundaries{UINT64_MAX};
  for (const HostCopies& host : copies) {
    for (const PartitionSet* const partitions : {&host.held, &host.complete}) {
      for (const PartitionRange range : partitions->get_ranges()) {
        boundaries.insert(boundaries.end(), {range.begin, range.end});
      }
    }
  }
  std::ranges::sort(boundaries);
  return boundaries;
}

// Lists of a key for each host, from the strictest on. Two copies should be on hosts with different keys.
std::vector<std::vector<std::size_t>> list_failure_domains(const HostLayout& layout,
                                                           std::span<const HostCopies> copies) {
  std::map<std::uint64_t, std::size_t> machines;
  std::map<std::pair<std::uint64_t, std::uint64_t>, std::size_t> directories;
  std::vector<std::vector<std::size_t>> domains(3);
  for (std::size_t host = 0; host < copies.size(); ++host) {
    const std::uint64_t boot_hash = layout.leaders[host].boot_hash;
    const std::uint64_t inode = copies[host].directory_inode;
    domains[0].push_back(machines.try_emplace(boot_hash, host).first->second);
    domains[1].push_back(inode == 0 ? host : directories.try_emplace({boot_hash, inode}, host).first->second);
    domains[2].push_back(host);
  }
  domains.erase(std::unique(domains.begin(), domains.end()), domains.end());
  domains.erase(
      std::remove_if(domains.begin(), domains.end() - 1, [](const auto& keys) { return std::ranges::max(keys) == 0; }),
      domains.end() - 1);
  return domains;
}

}  // namespace

std::vector<PartitionSet> list_running_partitions(const HostLayout& layout, std::uint64_t partition_count) {
  const PartitionMap map{static_cast<std::uint32_t>(partition_count), static_cast<std::uint32_t>(layout.rank_count)};
  std::vector<PartitionSet> partitions(layout.leaders.size());
  const auto get_first_partition = [&](std::size_t run_index) {
    const int rank = run_index < layout.rank_runs.size() ? layout.rank_runs[run_index].first_rank : layout.rank_count;
    return map.get_first_partition(rank);
  };
  for (std::size_t index = 0; index < layout.rank_runs.size(); ++index) {
    partitions[layout.rank_runs[index].host_index].insert({get_first_partition(index), get_first_partition(index + 1)});
  }
  return partitions;
}

std::vector<PartitionSet> plan_copies(const HostLayout& layout, std::span<const HostCopies> copies,
                                      std::uint64_t partition_count, std::size_t copy_count, bool needs_running_host) {
  const auto host_count = static_cast<int>(layout.leaders.size());
  const auto is_unsuitable = [](const HostLeader& leader) { return leader.is_draining || leader.has_failed_disk; };
  const auto unsuitable_count = static_cast<int>(std::ranges::count_if(layout.leaders, is_unsuitable));
  const int candidate_count = static_cast<int>(std::min<std::size_t>(copy_count, host_count)) + unsuitable_count;
  const std::vector<PartitionSet> running = list_running_partitions(layout, partition_count);
  const std::vector<std::uint64_t> boundaries = list_boundaries(copies);
  std::vector<PartitionSet> plan(host_count);
  std::vector<int> chosen;
  const std::vector<std::vector<std::size_t>> domains = list_failure_domains(layout, copies);
  const auto choose_hosts = [&](std::span<const int> hosts, std::span<const std::size_t> keys) {
    for (const int host : hosts) {
      const HostLeader& leader = layout.leaders[host];
      const bool is_skipped = leader.has_failed_disk || (leader.is_draining && unsuitable_count < host_count);
      const auto has_same_key = [&](int other) { return keys[other] == keys[host]; };
      if (chosen.size() < copy_count && !is_skipped && std::ranges::none_of(chosen, has_same_key))
        chosen.push_back(host);
    }
  };
  for (int home = 0; home < host_count; ++home) {
    const auto local_count = static_cast<int>(running[home].count_steps());
    int local_index = 0;
    for (PartitionRange range : running[home].get_ranges()) {
      while (!range.is_empty()) {
        const std::uint64_t backup_end = range.begin + count_equal_backups(host_count, home, local_count, local_index);
        const PartitionRange part =
            range.intersect({0, std::min(backup_end, *std::ranges::upper_bound(boundaries, range.begin))});
        chosen.clear();
        for (const std::vector<std::size_t>& keys : domains) {
          if (needs_running_host || copies[home].complete.contains(part)) choose_hosts({&home, 1}, keys);
          choose_hosts(list_hosts(copies, &HostCopies::complete, part), keys);
          choose_hosts({&home, 1}, keys);
          if (chosen.size() < copy_count) choose_hosts(list_hosts(copies, &HostCopies::held, part), keys);
          choose_hosts(list_copy_hosts(host_count, home, local_count, local_index, candidate_count), keys);
          for (int distance = 1; distance < host_count && chosen.size() < copy_count; ++distance) {
            choose_hosts(std::array{(home + distance) % host_count}, keys);
          }
        }
        for (const int host : chosen) plan[host].insert(part);
        range.begin = part.end;
        local_index += static_cast<int>(part.get_length());
      }
    }
  }
  return plan;
}

}  // namespace rankscan::input
