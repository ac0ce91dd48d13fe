// Replaces the copies of shards that a job has lost with their hosts, in the background.
//
// Which hosts should store a shard depends only on the job's host list, so each host fetches what it lacks without any
// agreement. Nothing is deleted or overwritten, and a copy gets its name only once all its checksums have been
// verified.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "job/replica_client.hpp"
#include "replay/input/shards/shard_format.hpp"

namespace rankscan::replay {

class ShardRestorer {
 public:
  // `manifest` is that of a share. If `own_share` is set, this host also fetches the shards of that node rank.
  ShardRestorer(std::filesystem::path directory, ShardManifest manifest, std::optional<std::uint32_t> own_share,
                std::string host_table_path);

  // Follows the host list until the process ends. It gives up with a warning if the directory cannot take a copy.
  void restore_continuously();
  // Tries each missing shard once, and returns whether none remains. Throws std::system_error if it cannot store one.
  bool restore_shards(const job::HostList& hosts);

 private:
  [[nodiscard]] std::vector<std::uint32_t> list_missing_shards(const job::HostList& hosts) const;
  // Throws InputError if no intact copy is reachable.
  void restore_shard(job::ReplicaClient& client, std::uint32_t shard);

  std::filesystem::path directory_;
  ShardManifest manifest_;
  std::optional<std::uint32_t> own_share_;
  std::string host_table_path_;
  std::uint64_t restored_bytes_ = 0;
};

}  // namespace rankscan::replay
