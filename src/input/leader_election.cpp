#include "input/leader_election.hpp"

#include <algorithm>

#include "context/lane.hpp"
#include "context/loop_state.hpp"
#include "storage/boot_hash.hpp"

namespace rankscan::input {
namespace {

enum class Priority : std::uint8_t { kNone, kSecondRankOfLane, kFirstRankOfLane, kPreviousDeputy, kPreviousLeader };

struct Candidate {
  std::uint32_t host_index = 0;
  Priority priority = Priority::kNone;
  std::uint64_t process_id = 0;
  int rank = 0;
  int host_id = 0;
  bool is_draining = false;
  bool has_sets = false;
  bool has_failed_disk = false;
  std::optional<ServerAddress> server{};
  std::uint64_t boot_hash = storage::get_boot_hash();

  static auto get_fields(auto& self) {
    return std::tie(self.host_index, self.priority, self.process_id, self.rank, self.host_id, self.is_draining,
                    self.has_sets, self.has_failed_disk, self.server, self.boot_hash);
  }
};

Priority choose_priority(const Candidacy& own, const detail::Lane& lane) {
  if (own.was_leader) return Priority::kPreviousLeader;
  if (own.was_deputy) return Priority::kPreviousDeputy;
  if (lane.is_leader()) return Priority::kFirstRankOfLane;
  return lane.get_geometry().rank_index == 1 ? Priority::kSecondRankOfLane : Priority::kNone;
}

}  // namespace

Election elect_leaders(HostRounds& rounds, const Candidacy& own, const std::function<ServerAddress()>& start_server) {
  Communicator& communicator = rounds.get_communicator();
  const detail::Lane lane(communicator);
  const detail::LoopState& state = detail::get_loop_state(communicator);
  HostLayout layout{.leaders = std::vector<HostLeader>(communicator.get_host_count()),
                    .rank_count = communicator.size(),
                    .recovery_count = communicator.get_recovery_count(),
                    .is_subgroup = state.is_subgroup,
                    .own_index = static_cast<std::size_t>(communicator.get_host_index()),
                    .own_host = lane.describe_host()};
  const bool needs_servers = layout.leaders.size() > 1;
  Candidate own_candidate{static_cast<std::uint32_t>(layout.own_index),
                          choose_priority(own, lane),
                          own.process_id,
                          communicator.rank(),
                          state.storage_host.host_id,
                          layout.own_host.is_draining,
                          own.has_sets,
                          layout.own_host.resources.has_failed_disk};
  if (own.was_leader && needs_servers) own_candidate.server = start_server();
  std::vector<Candidate> candidates =
      rounds.gather_values(own_candidate.priority != Priority::kNone ? std::optional(own_candidate) : std::nullopt);
  for (const Candidate& candidate : candidates) {
    if (layout.rank_runs.empty() || layout.rank_runs.back().host_index != candidate.host_index) {
      layout.rank_runs.push_back({candidate.rank, candidate.host_index});
    }
  }

  std::ranges::stable_sort(candidates, std::greater(), &Candidate::priority);
  std::vector<int> candidate_counts(layout.leaders.size());
  for (const Candidate& candidate : candidates) {
    const int order = candidate_counts.at(candidate.host_index)++;
    if (order == 0) {
      layout.leaders[candidate.host_index] = {candidate.process_id,
                                              candidate.rank,
                                              candidate.host_id,
                                              candidate.is_draining,
                                              candidate.server.value_or(ServerAddress()),
                                              candidate.boot_hash,
                                              candidate.has_failed_disk};
    }
    if (candidate.rank != communicator.rank()) continue;
    layout.is_leader = order == 0;
    layout.is_deputy = order == 1;
  }
  // If no other host is left, they must try to store the data.
  if (layout.count_storing_hosts() == 0) {
    for (HostLeader& leader : layout.leaders) leader.has_failed_disk = false;
  }
  layout.has_followers = candidate_counts[layout.own_index] > 1;

  const auto lacks_server = [](const HostLeader& leader) { return leader.server.address.port == 0; };
  if (needs_servers && std::ranges::any_of(layout.leaders, lacks_server)) {
    const bool is_new_leader = layout.is_leader && !own_candidate.server;
    if (is_new_leader) own_candidate.server = start_server();
    for (const Candidate& leader : rounds.gather_values(is_new_leader ? std::optional(own_candidate) : std::nullopt)) {
      layout.leaders.at(leader.host_index).server = leader.server.value_or(ServerAddress());
    }
  }
  return {std::make_shared<const HostLayout>(std::move(layout)), std::ranges::any_of(candidates, &Candidate::has_sets)};
}

}  // namespace rankscan::input
