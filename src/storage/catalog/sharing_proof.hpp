// Finds out which hosts share a directory. Stored bytes cannot show that, because a disk image copies all of them, and
// neither can attributes, which network file systems cache. The only proof is to see a file that another host has just
// created. Without it the directories count as separate, which costs a copy and loses nothing.
#pragma once

#include "storage/catalog/storage_layout.hpp"
#include "storage/collective_io.hpp"
#include "storage/io/directory.hpp"

namespace rankscan::storage {

struct DirectoryUser {
  std::uint32_t leader_rank = 0;
  int host_index = 0;
  std::uint64_t boot_hash = 0;      // See Launch.
  std::uint64_t directory_key = 0;  // Users with different keys do not share a directory.
  bool is_known_shared = false;
};

// Collective. `users` is equal on all ranks, and ascends by rank. Returns a node for each.
// Hosts that can lose their output together count as one machine: those that share a directory which may be local, and
// those that run on one kernel, if that leaves `copy_count` machines.
[[nodiscard]] std::vector<StorageNode> find_shared_directories(const CollectiveIo& io,
                                                               const std::shared_ptr<const Directory>& directory,
                                                               std::span<const DirectoryUser> users,
                                                               std::uint32_t copy_count);

}  // namespace rankscan::storage
