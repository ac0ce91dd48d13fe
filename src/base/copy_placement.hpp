// The hosts that store the copies of a rank's input.
// Hosts are node ranks of the job's start.
#pragma once

#include <algorithm>
#include <vector>

#include "base/rank_placement.hpp"

namespace rankscan {

inline constexpr int kDefaultCopyCount = 3;

// Returns min(copy_count, host_count) distinct hosts: `home_host`, the rank's backup host, and then hosts at intervals
// of an eighth of the ring after that backup. A shift keeps the backups' balance and keeps adjacent chunks on adjacent
// hosts, and a rack of host_count / 8 consecutive hosts has only one of two such copies.
inline std::vector<int> list_copy_hosts(int host_count, int home_host, int local_rank_count, int local_rank,
                                        int copy_count = kDefaultCopyCount) {
  const int interval = std::max(kMaxBackupChunkCount, host_count / 8);
  std::vector<int> hosts{home_host};
  int host = get_backup_host(host_count, home_host, local_rank_count, local_rank);
  for (; std::ssize(hosts) < std::min(copy_count, host_count); host = (host + interval) % host_count) {
    while (std::ranges::find(hosts, host) != hosts.end()) host = (host + 1) % host_count;
    hosts.push_back(host);
  }
  return hosts;
}

// The same for the default placement, in which `rank` starts on host find_block(rank_count, host_count, rank).
inline std::vector<int> list_default_copy_hosts(int rank_count, int host_count, int rank,
                                                int copy_count = kDefaultCopyCount) {
  const int home_host = find_block(rank_count, host_count, rank);
  const int first_rank = get_block_start(rank_count, host_count, home_host);
  return list_copy_hosts(host_count, home_host, get_block_start(rank_count, host_count, home_host + 1) - first_rank,
                         rank - first_rank, copy_count);
}

}  // namespace rankscan
