#include "agent/absent_holders.hpp"

namespace rankscan::agent {
namespace {

// The job rank that has used `directory`. A record has only the first rank of a subgroup.
std::optional<std::size_t> find_job_rank(const LoopOutput& loop, const OutputDirectory& directory) {
  if (!loop.owner_rank) return directory.first_rank;
  return directory.first_rank == 0 ? std::optional<std::size_t>(*loop.owner_rank) : std::nullopt;
}

}  // namespace

bool is_of_latest_epoch(const LoopOutput& loop, const protocol::Membership& membership) {
  return loop.recovery_count + 1 >= membership.epoch_count;
}

std::set<int> list_removed_hosts(const protocol::Membership& epoch, const protocol::Membership& current) {
  std::set<int> host_ids;
  for (const protocol::Peer& peer : epoch.hosts) {
    if (!current.find_member(peer)) host_ids.insert(peer.host_id);
  }
  return host_ids;
}

std::optional<OutputDirectory> find_directory_of_hosts(const HolderState& state, const protocol::Membership& epoch,
                                                       const std::set<int>& host_ids) {
  if (host_ids.empty()) return std::nullopt;
  const std::vector<int> rank_hosts = epoch.list_rank_hosts();
  for (const auto& [loop_id, loop] : state.loops) {
    for (const OutputDirectory& directory : loop.directories) {
      if (state.held_directories.contains(directory.token)) continue;
      // The ranks of an earlier epoch may have had other hosts.
      const std::optional<std::size_t> rank =
          is_of_latest_epoch(loop, epoch) ? find_job_rank(loop, directory) : std::nullopt;
      if (!rank || *rank >= rank_hosts.size() || host_ids.contains(rank_hosts[*rank])) return directory;
    }
  }
  return std::nullopt;
}

}  // namespace rankscan::agent
