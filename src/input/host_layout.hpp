// The hosts of one epoch, and which copies of a data set they have.
#pragma once

#include <cstdint>
#include <memory>
#include <stop_token>
#include <string>
#include <tuple>
#include <vector>

#include "base/time.hpp"
#include "context/host_description.hpp"
#include "input/partition_set.hpp"
#include "protocol/epoch_config.hpp"

namespace rankscan::input {

struct ServerAddress {
  protocol::Address address{};  // Its port is 0 if the host has no server.
  protocol::Key key{};

  static auto get_fields(auto& self) { return std::tie(self.address, self.key); }
};

// The one process of a host that runs its tasks, and stores and serves its copies. It keeps that role while it lives.
struct HostLeader {
  std::uint64_t process_id = 0;  // Random.
  int rank = 0;
  int host_id = 0;  // As in messages.
  bool is_draining = false;
  ServerAddress server{};
  std::uint64_t boot_hash = 0;   // Equal for the launchers of one machine.
  bool has_failed_disk = false;  // See HostResources.
};

struct RankRun {
  int first_rank = 0;
  std::size_t host_index = 0;
};

struct HostLayout {
  std::vector<HostLeader> leaders;  // By host index.
  std::vector<RankRun> rank_runs;   // Ascending from rank 0. Each lasts until the next one.
  int rank_count = 1;
  std::uint64_t recovery_count = 0;
  bool is_subgroup = false;
  // The members before these are equal on all ranks.
  std::size_t own_index = 0;
  bool is_leader = false;
  bool is_deputy = false;      // It has a backup of the leader's state, and succeeds it.
  bool has_followers = false;  // This host has ranks besides its leader, and thus a deputy.
  detail::HostDescription own_host{};

  [[nodiscard]] bool has_failed_disk() const { return leaders[own_index].has_failed_disk; }
  [[nodiscard]] std::size_t count_storing_hosts() const {
    return static_cast<std::size_t>(std::ranges::count(leaders, false, &HostLeader::has_failed_disk));
  }
  // Returns leaders.size() if the process has left the job.
  [[nodiscard]] std::size_t find_host(std::uint64_t process_id) const {
    return static_cast<std::size_t>(std::ranges::find(leaders, process_id, &HostLeader::process_id) - leaders.begin());
  }
};

struct HostCopies {
  ServerAddress server{};
  PartitionSet held{};                // The partitions of which the host has any piece.
  PartitionSet complete{};            // Those of which it has all.
  PartitionSet damaged{};             // Those that only its damaged pieces would complete.
  std::uint64_t directory_inode = 0;  // 0 if the directory is absent.
  std::string directory{};            // Empty if the host's leader does not know it.
  bool has_read_all_files = false;    // Otherwise the host may have further partitions.
};

struct SetPlacement {
  std::shared_ptr<const HostLayout> layout;
  std::vector<HostCopies> copies;  // By host index.
  bool is_complete = false;        // Some host has each partition.
  Nanoseconds creation_time = 0;
  std::stop_token replacement_token{};  // Requested once a later placement is being agreed.
};

// By host index.
[[nodiscard]] std::vector<PartitionSet> list_running_partitions(const HostLayout& layout,
                                                                std::uint64_t partition_count);

// Returns for each host the partitions that it should store: each partition is on `copy_count` hosts that are not
// draining, or on all of those. Existing copies stay where they are. Further ones go to the host that runs the
// partition, and then to those that would take it over. With `needs_running_host`, that host has one in any case.
// Two hosts of one machine are chosen only if the machines are too few, and two with one directory last.
[[nodiscard]] std::vector<PartitionSet> plan_copies(const HostLayout& layout, std::span<const HostCopies> copies,
                                                    std::uint64_t partition_count, std::size_t copy_count,
                                                    bool needs_running_host);

}  // namespace rankscan::input
