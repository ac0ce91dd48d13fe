#include "protocol/policy/eviction.hpp"

#include "protocol/quorum.hpp"

namespace rankscan::protocol {
namespace {

bool keeps_majority(const Membership& current, const Membership& next, const PollResult& poll_result,
                    EvictionReason reason) {
  const std::vector<int> rank_hosts = next.list_rank_hosts();
  std::set<int> remaining_ids(rank_hosts.begin(), rank_hosts.end());
  std::erase_if(remaining_ids, [&](int host_id) { return poll_result.silent_hosts.contains(host_id); });
  if (reason != EvictionReason::kBrokenLink && reason != EvictionReason::kCrashLoop) {
    const auto vacated_silent_count =
        std::ranges::count_if(poll_result.silent_hosts, [&](const auto& host) { return !next.find_host(host.first); });
    return std::ssize(remaining_ids) >= std::ssize(poll_result.hosts) + vacated_silent_count ||
           is_majority(std::ssize(remaining_ids), std::ssize(current.initial_rank_counts), false);
  }
  return is_majority(std::ssize(remaining_ids), std::ssize(poll_result.hosts) + std::ssize(poll_result.silent_hosts),
                     remaining_ids.contains(current.hosts[current.tie_breaker].host_id));
}

// Silent hosts keep their votes in `next`, while the evicted hosts and the idle hosts that are leaving lose theirs.
bool keeps_quorum(Membership next, const PollResult& poll_result) {
  std::set<int> responding_ids;
  std::set<int> leaving_ids;
  for (const ResponseList* responses : {&poll_result.hosts, &poll_result.spares}) {
    for (const HostResponse* response : *responses) {
      responding_ids.insert(response->peer.host_id);
      if (response->state.is_leaving()) leaving_ids.insert(response->peer.host_id);
    }
  }
  std::erase_if(next.idle_hosts, [&](const IdleHost& host) {
    return next.find_host(host.peer.host_id) || leaving_ids.contains(host.peer.host_id);
  });
  return next.is_quorum([&](const Peer& voter) { return responding_ids.contains(voter.host_id); });
}

std::set<int> list_unavailable_hosts(const PollResult& poll_result) {
  std::set<int> host_ids;
  for (const auto& [host_id, response_time] : poll_result.silent_hosts) host_ids.insert(host_id);
  for (const HostResponse* response : poll_result.hosts) {
    const HostCondition& condition = response->state.condition;
    if (condition.is_draining || condition.has_failed_disk) host_ids.insert(response->peer.host_id);
  }
  return host_ids;
}

}  // namespace

Relocation PollResult::get_relocation() const {
  Relocation relocation = Relocation::kUnknown;
  for (const HostResponse* response : hosts) relocation = std::max(relocation, response->state.condition.relocation);
  return relocation;
}

RankLimits PollResult::list_rank_limits() const {
  RankLimits limits;
  for (const ResponseList* responses : {&hosts, &spares}) {
    for (const HostResponse* response : *responses) {
      if (const std::optional<int> count = response->capacity.max_rank_count) limits[response->peer.host_id] = *count;
    }
  }
  return limits;
}

bool keeps_all_output(const Membership& current, const PollResult& poll_result) {
  std::set<std::uint64_t> draining_ids;
  std::set<std::uint64_t> remaining_ids;
  for (const ResponseList* responses : {&poll_result.hosts, &poll_result.spares}) {
    for (const HostResponse* response : *responses) {
      if (response->storage.launcher_id == StorageHost::kNoLauncher) continue;
      (response->state.condition.is_draining ? draining_ids : remaining_ids).insert(response->storage.launcher_id);
    }
  }
  return draining_ids.empty() || !current.outputs.find_irreplaceable_output([&](const CopySet& copy_set) {
    return std::ranges::any_of(copy_set, [&](const auto& host) { return draining_ids.contains(host.launcher_id); }) &&
           std::ranges::none_of(copy_set, [&](const auto& host) { return remaining_ids.contains(host.launcher_id); });
  });
}

std::set<int> list_required_spares(const Membership& current, const PollResult& poll_result) {
  std::set<int> host_ids;
  for (const HostResponse* spare : poll_result.spares) {
    if (spare->state.condition.is_draining && current.outputs.has_launcher(spare->storage.launcher_id)) {
      host_ids.insert(spare->peer.host_id);
    }
  }
  return host_ids.empty() || keeps_all_output(current, poll_result) ? std::set<int>() : host_ids;
}

ResponseList list_usable_spares(const PolicyState& state, const PollResult& poll_result, bool is_required) {
  ResponseList spares = poll_result.spares;
  std::erase_if(spares, [&](const HostResponse* spare) {
    const HostPenalty penalty = state.get_penalty(spare->peer.host_id);
    return spare->state.is_leaving() || spare->capacity.max_rank_count == 0 ||
           (penalty.quarantine_ns > 0 && !(is_required && penalty.is_recallable_for_tasks()));
  });
  return spares;
}

std::optional<Membership> move_inherited_ranks(const Membership& current, const PolicyState& state,
                                               const PollResult& poll_result) {
  std::set<int> replaced_ids;
  for (const HostResponse* response : poll_result.hosts) {
    if (response->capacity.max_rank_count && !current.find_member(response->peer))
      replaced_ids.insert(response->peer.host_id);
  }
  if (replaced_ids.empty() || current.initial_rank_counts.empty()) return std::nullopt;
  std::optional<Membership> next =
      limit_inherited_ranks(current, replaced_ids, list_usable_spares(state, poll_result),
                            list_unavailable_hosts(poll_result), poll_result.list_rank_limits());
  if (next) next->policy = state;
  return next;
}

std::optional<Membership> move_ranks(const Membership& current, const PolicyState& state, const PollResult& poll_result,
                                     LostHosts lost_hosts) {
  if (current.initial_rank_counts.empty()) return std::nullopt;
  lost_hosts.unavailable_ids.merge(list_unavailable_hosts(poll_result));
  std::optional<Membership> next =
      reassign_ranks(current, lost_hosts, list_usable_spares(state, poll_result), poll_result.list_rank_limits());
  if (!next || !next->has_required_node_ranks()) return std::nullopt;
  next->policy = state;
  std::erase_if(next->policy.silent_hosts, [&](const SilentHost& host) { return !next->find_host(host.host_id); });
  return next;
}

std::optional<Membership> vacate_hosts(const Membership& current, const PolicyState& state,
                                       const PollResult& poll_result, const std::set<int>& host_ids) {
  LostHosts lost_hosts{.for_spares = host_ids};
  if (current.settings.get_takeover_delay(poll_result.get_relocation()) != kNever) lost_hosts.for_survivors = host_ids;
  std::optional<Membership> next = move_ranks(current, state, poll_result, std::move(lost_hosts));
  const auto is_vacated = [&](int host_id) { return host_ids.contains(host_id); };
  if (!next || std::ranges::any_of(next->list_rank_hosts(), is_vacated)) return std::nullopt;
  return next;
}

std::optional<Membership> evict_hosts(const Membership& current, const PolicyState& state,
                                      const PollResult& poll_result, const std::vector<Eviction>& evictions) {
  std::set<int> host_ids;
  for (const Eviction& eviction : evictions) host_ids.insert(eviction.host_id);
  std::optional<Membership> next = vacate_hosts(current, state, poll_result, host_ids);
  if (!next || !keeps_majority(current, *next, poll_result, evictions.at(0).reason) ||
      !keeps_quorum(*next, poll_result)) {
    return std::nullopt;
  }
  for (const Eviction& eviction : evictions) next->policy.add_eviction(eviction);
  return next;
}

std::optional<Membership> evict_hosts(const Membership& current, const PolicyState& state,
                                      const PollResult& poll_result, const std::set<int>& host_ids,
                                      EvictionReason reason) {
  std::vector<Eviction> evictions;
  evictions.reserve(host_ids.size());
  for (const int host_id : host_ids) evictions.push_back({host_id, reason});
  return evict_hosts(current, state, poll_result, evictions);
}

}  // namespace rankscan::protocol
