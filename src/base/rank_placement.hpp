// The default placement of ranks on hosts, and the host that is first in line to take over each rank.
// Hosts are node ranks of the job's start. Header-only, so that applications can place data by the same rule.
#pragma once

#include <algorithm>
#include <cstdint>

namespace rankscan {

// A survivor takes a quarter of a lost host's ranks. More chunks would balance better, but each is one more endpoint.
inline constexpr int kMaxBackupChunkCount = 4;

// The first of `item_count` items that belongs to block `block` of `block_count`. Valid for block == block_count too.
constexpr int get_block_start(int item_count, int block_count, int block) {
  return static_cast<int>(std::int64_t{block} * item_count / block_count);
}

// The inverse of get_block_start.
constexpr int find_block(int item_count, int block_count, int item) {
  return static_cast<int>((std::int64_t{item + 1} * block_count - 1) / item_count);
}

// The first of the consecutive hosts that back up `home_host`. They lie on the far side of the ring of hosts. From 16
// hosts on, any host_count / 8 consecutive hosts have disjoint backups, mostly in the same order. Chunks that are
// adjacent in rank order then go to adjacent hosts, so a scan combines them early and sends few extra vectors.
constexpr int get_first_backup_host(int host_count, int home_host, int chunk_count) {
  const int group_count = host_count / (2 * kMaxBackupChunkCount);  // In each half of the ring.
  if (group_count < 2) return (home_host + 1 + (host_count - 1 - chunk_count) / 2) % host_count;
  const int first_host = home_host % group_count * kMaxBackupChunkCount;
  const int distance = (first_host + kMaxBackupChunkCount / 2 - home_host + host_count) % host_count;
  const bool is_far = 4 * distance >= host_count && 4 * distance < 3 * host_count;
  return is_far ? first_host : first_host + host_count / 2;
}

// The most ranks of a host that began with `local_rank_count`, once it has taken a chunk of one lost host. The other
// hosts are assumed to have equal shares of the job's `rank_count`.
constexpr int count_ranks_after_takeover(int host_count, int rank_count, int local_rank_count) {
  if (host_count < 2 || local_rank_count >= rank_count) return local_rank_count;
  const int lost_count = (rank_count - local_rank_count - 1) / (host_count - 1) + 1;
  return local_rank_count + (lost_count - 1) / std::min(kMaxBackupChunkCount, host_count - 1) + 1;
}

// The backup of the rank at `local_rank` among the `local_rank_count` initial ranks of `home_host`. Those ranks form
// contiguous chunks, one for each backup. A single host is its own backup.
constexpr int get_backup_host(int host_count, int home_host, int local_rank_count, int local_rank) {
  const int chunk_count = std::max(1, std::min({kMaxBackupChunkCount, host_count - 1, local_rank_count}));
  return (get_first_backup_host(host_count, home_host, chunk_count) +
          find_block(local_rank_count, chunk_count, local_rank)) %
         host_count;
}

// The same for the default placement, in which `rank` starts on host find_block(rank_count, host_count, rank).
constexpr int get_default_backup_host(int rank_count, int host_count, int rank) {
  const int home_host = find_block(rank_count, host_count, rank);
  const int first_rank = get_block_start(rank_count, host_count, home_host);
  return get_backup_host(host_count, home_host, get_block_start(rank_count, host_count, home_host + 1) - first_rank,
                         rank - first_rank);
}

}  // namespace rankscan
