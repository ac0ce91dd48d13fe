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

// The backup of the rank at `local_rank` among the `local_rank_count` initial ranks of `home_host`. Those ranks form
// contiguous chunks, whose backups are evenly spaced around the ring of hosts. So if up to a fifth of the hosts are
// lost, all consecutive, every backup survives and takes one chunk. A single host is its own backup.
constexpr int get_backup_host(int host_count, int home_host, int local_rank_count, int local_rank) {
  const int chunk_count = std::max(1, std::min({kMaxBackupChunkCount, host_count - 1, local_rank_count}));
  const int chunk = find_block(local_rank_count, chunk_count, local_rank);
  return (home_host + get_block_start(host_count, chunk_count + 1, chunk + 1)) % host_count;
}

// The same for the default placement, in which `rank` starts on host find_block(rank_count, host_count, rank).
constexpr int get_default_backup_host(int rank_count, int host_count, int rank) {
  const int home_host = find_block(rank_count, host_count, rank);
  const int first_rank = get_block_start(rank_count, host_count, home_host);
  return get_backup_host(host_count, home_host, get_block_start(rank_count, host_count, home_host + 1) - first_rank,
                         rank - first_rank);
}

}  // namespace rankscan
