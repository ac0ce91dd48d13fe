#include "protocol/policy/eviction.hpp"

#include "base/copy_placement.hpp"
#include "protocol/quorum.hpp"

namespace rankscan::protocol {
namespace {

// `copy_counts` has the --copies of each share that remains, by its node rank.
bool has_all_shards(const ShareLayout& layout, const std::map<int, int>& copy_counts) {
  const int max_copy_count =
      std::ranges::max_element(copy_counts, {}, [](const auto& entry) { return entry.second; })->second;
  for (int shard = 0; shard < layout.shard_count; ++shard) {
    const std::vector<int> hosts =
        list_default_copy_hosts(layout.shard_count, layout.host_count, shard, max_copy_count);
    // The list for fewer copies is a prefix of this one.
    bool is_stored = false;
    for (int copy = 0; copy < std::ssize(hosts); ++copy) {
      is_stored |= copy_counts.contains(hosts[copy]) && copy < copy_counts.at(hosts[copy]);
    }
    if (!is_stored) return false;
  }
  return true;
}

// A rank reads its input from any running host that stores it. A drain, whose alternative is a stop, counts only the
// hosts that can read their shards now. The alternative to an eviction is a failure, so it counts all.
bool keeps_all_input(const Membership& current, const HostSurvey& survey, const std::set<int>& vacated_ids) {
  const ShareLayout job_layout{static_cast<int>(current.list_rank_hosts().size()),
                               static_cast<int>(current.initial_rank_counts.size())};
  std::map<ShareLayout, std::map<int, int>> shares;  // See has_all_shards.
  bool has_any_share = false;
  const auto is_leaving = [&](const HostResponse* response) {
    return response->state.condition.is_draining && vacated_ids.contains(response->peer.host_id);
  };
  const bool is_any_host_leaving =
      std::ranges::any_of(survey.hosts, is_leaving) || std::ranges::any_of(survey.spares, is_leaving);
  bool needs_remote_shards = false;
  for (const ResponseList* responses : {&survey.hosts, &survey.spares}) {
    for (const HostResponse* response : *responses) {
      const HostCapacity& capacity = response->capacity;
      const int host_id = response->peer.host_id;
      has_any_share |= capacity.input_copy_count > 0;
      if (response->state.condition.is_draining || vacated_ids.contains(host_id)) continue;
      const bool is_unusable = is_any_host_leaving && response->state.condition.has_unreadable_input;
      const int share_id = is_unusable ? kNoShare : capacity.input_share_host_id.value_or(host_id);
      if (share_id == kAllShares) return true;
      needs_remote_shards |= share_id < 0 || capacity.input_copy_count > 0;
      if (share_id < 0 || capacity.input_copy_count == 0) continue;
      int& copy_count = shares[capacity.input_layout.value_or(job_layout)][share_id];
      copy_count = std::max<int>(copy_count, capacity.input_copy_count);
    }
  }
  if (!needs_remote_shards || (!has_any_share && !is_any_host_leaving)) return true;
  return std::ranges::any_of(shares, [](const auto& entry) { return has_all_shards(entry.first, entry.second); });
}

bool keeps_majority(const Membership& current, const Membership& next, const HostSurvey& survey,
                    EvictionReason reason) {
  const std::vector<int> rank_hosts = next.list_rank_hosts();
  std::set<int> remaining_ids(rank_hosts.begin(), rank_hosts.end());
  std::erase_if(remaining_ids, [&](int host_id) { return survey.silent_hosts.contains(host_id); });
  if (reason != EvictionReason::kBrokenLink && reason != EvictionReason::kCrashLoop) {
    const auto vacated_silent_count =
        std::ranges::count_if(survey.silent_hosts, [&](const auto& host) { return !next.find_host(host.first); });
    return std::ssize(remaining_ids) >= std::ssize(survey.hosts) + vacated_silent_count ||
           is_majority(std::ssize(remaining_ids), std::ssize(current.initial_rank_counts), false);
  }
  return is_majority(std::ssize(remaining_ids), std::ssize(survey.hosts) + std::ssize(survey.silent_hosts),
                     remaining_ids.contains(current.hosts[current.tie_breaker].host_id));
}

// Silent hosts keep their votes in `next`, while the evicted hosts and the idle hosts that are leaving lose theirs.
bool keeps_quorum(Membership next, const HostSurvey& survey) {
  std::set<int> responding_ids;
  std::set<int> leaving_ids;
  for (const ResponseList* responses : {&survey.hosts, &survey.spares}) {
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

}  // namespace

Relocation HostSurvey::get_relocation() const {
  Relocation relocation = Relocation::kUnknown;
  for (const HostResponse* response : hosts) relocation = std::max(relocation, response->state.condition.relocation);
  return relocation;
}

bool keeps_all_output(const Membership& current, const HostSurvey& survey) {
  std::set<std::uint64_t> draining_ids;
  std::set<std::uint64_t> remaining_ids;
  for (const ResponseList* responses : {&survey.hosts, &survey.spares}) {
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

std::set<int> list_required_spares(const Membership& current, const HostSurvey& survey) {
  std::set<int> input_host_ids;
  std::set<int> output_host_ids;
  for (const HostResponse* spare : survey.spares) {
    if (!spare->state.condition.is_draining) continue;
    if (spare->capacity.input_share_host_id.value_or(kNoShare) != kNoShare) input_host_ids.insert(spare->peer.host_id);
    if (current.outputs.has_launcher(spare->storage.launcher_id)) output_host_ids.insert(spare->peer.host_id);
  }
  std::set<int> host_ids;
  if (!input_host_ids.empty() && !survey.is_terminated && !keeps_all_input(current, survey, input_host_ids)) {
    host_ids = std::move(input_host_ids);
  }
  if (!output_host_ids.empty() && !keeps_all_output(current, survey)) host_ids.merge(output_host_ids);
  return host_ids;
}

ResponseList list_usable_spares(const PolicyState& state, const HostSurvey& survey) {
  ResponseList spares = survey.spares;
  std::erase_if(spares, [&](const HostResponse* spare) {
    return spare->state.is_leaving() || state.get_record(spare->peer.host_id).quarantine_ns > 0;
  });
  return spares;
}

std::optional<Membership> move_ranks(const Membership& current, const PolicyState& state, const HostSurvey& survey,
                                     LostHosts lost_hosts) {
  if (current.initial_rank_counts.empty()) return std::nullopt;
  for (const auto& [host_id, response_time] : survey.silent_hosts) lost_hosts.unavailable_ids.insert(host_id);
  for (const HostResponse* response : survey.hosts) {
    const HostCondition& condition = response->state.condition;
    if (condition.is_draining || condition.has_failed_disk) lost_hosts.unavailable_ids.insert(response->peer.host_id);
  }
  std::optional<Membership> next = reassign_ranks(current, lost_hosts, list_usable_spares(state, survey));
  if (!next || !next->has_required_node_ranks()) return std::nullopt;
  next->policy = state;
  std::erase_if(next->policy.silent_hosts, [&](const SilentHost& host) { return !next->find_host(host.host_id); });
  return next;
}

std::optional<Membership> vacate_hosts(const Membership& current, const PolicyState& state, const HostSurvey& survey,
                                       const std::set<int>& host_ids) {
  LostHosts lost_hosts{.for_spares = host_ids};
  if (current.settings.get_takeover_delay(survey.get_relocation()) != kNever) lost_hosts.for_survivors = host_ids;
  std::optional<Membership> next = move_ranks(current, state, survey, std::move(lost_hosts));
  const auto is_vacated = [&](int host_id) { return host_ids.contains(host_id); };
  if (!next || std::ranges::any_of(next->list_rank_hosts(), is_vacated) ||
      !keeps_all_input(current, survey, host_ids)) {
    return std::nullopt;
  }
  return next;
}

std::optional<Membership> evict_hosts(const Membership& current, const PolicyState& state, const HostSurvey& survey,
                                      const std::vector<Eviction>& evictions) {
  std::set<int> host_ids;
  for (const Eviction& eviction : evictions) host_ids.insert(eviction.host_id);
  std::optional<Membership> next = vacate_hosts(current, state, survey, host_ids);
  if (!next || !keeps_majority(current, *next, survey, evictions.at(0).reason) || !keeps_quorum(*next, survey)) {
    return std::nullopt;
  }
  for (const Eviction& eviction : evictions) next->policy.add_eviction(eviction);
  return next;
}

std::optional<Membership> evict_hosts(const Membership& current, const PolicyState& state, const HostSurvey& survey,
                                      const std::set<int>& host_ids, EvictionReason reason) {
  std::vector<Eviction> evictions;
  evictions.reserve(host_ids.size());
  for (const int host_id : host_ids) evictions.push_back({host_id, reason});
  return evict_hosts(current, state, survey, evictions);
}

}  // namespace rankscan::protocol
