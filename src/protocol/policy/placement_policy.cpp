#include "protocol/policy/placement_policy.hpp"

#include "base/assert.hpp"
#include "base/index_ranges.hpp"
#include "protocol/policy/link_cover.hpp"
#include "protocol/policy/link_prober.hpp"
#include "protocol/policy/move_rules.hpp"
#include "protocol/policy/release_rule.hpp"
#include "protocol/view_change/overlay.hpp"

namespace rankscan::protocol {
namespace {

// A spare replaces a host that has been silent for this long, or for --takeover-after if that is shorter.
constexpr Nanoseconds kSpareDelayNs = 1'000'000'000;
// Drain requests are decided together once none has arrived for this long, and no later than the maximum.
constexpr Nanoseconds kCoalescingIntervalNs = 500'000'000;
constexpr Nanoseconds kMaxCoalescingNs = 3'000'000'000;
// A rank that is still in the epoch may need a draining host's shared memory to finish its committed steps.
constexpr Nanoseconds kEpochExitTimeoutNs = 2'000'000'000;
// In units of the time that the probes of one broken link take. Those of a lossy link take longer.
constexpr int kProbeTimeoutFactor = kLossyLinkProbeCount / kLinkProbeCount + 4;
// Above the median of the hosts, so that a job whose ranks crash everywhere quarantines nobody.
constexpr int kQuarantineCrashCount = 3;

bool is_any_host_waiting(const PollResult& poll_result) {
  return std::ranges::any_of(poll_result.hosts,
                             [](const HostResponse* response) { return response->state.is_waiting; });
}

bool requests_stop(const HostResponse* response) { return response->state.condition.is_stop_requested; }

bool is_epoch_running(const PollResult& poll_result) {
  return std::ranges::all_of(poll_result.hosts,
                             [](const HostResponse* response) { return response->state.condition.is_epoch_running; });
}

bool have_all_offers(const PollResult& poll_result) {
  return std::ranges::all_of(poll_result.hosts,
                             [](const HostResponse* response) { return response->state.offer.has_value(); });
}

// A host with a failed disk that keeps its ranks fails the job, whereas a draining host that keeps them only stops it.
bool would_drain_prevent_eviction(const Membership& current, const PolicyState& state, const PollResult& poll_result,
                                  std::set<int> leaving_ids) {
  const std::optional<Membership> placement = evict_failed_disks(current, state, poll_result);
  if (!placement) return false;
  for (const Eviction& eviction : placement->policy.evictions) leaving_ids.insert(eviction.host_id);
  return !evict_hosts(current, state, poll_result, leaving_ids, EvictionReason::kDrain);
}

// A draining idle host stays while the directive names it.
void retain_idle_hosts(const PollResult& poll_result, JobDirective& directive) {
  if (can_release_idle_hosts(poll_result)) return;
  for (const HostResponse* spare : poll_result.spares) {
    if (!spare->state.condition.is_draining) continue;
    directive.draining_host_ids.push_back(spare->peer.host_id);
    directive.may_need_idle_hosts = true;
  }
  directive.draining_host_ids = normalize_indices(directive.draining_host_ids);
}

// The stage that must end before a release may wait for an idle host. The draining hosts keep ranks.
std::optional<Membership> build_required_move(const Membership& current, const PolicyState& state,
                                              const PollResult& poll_result) {
  const auto requires_move = [](const HostResponse* response) {
    const std::optional<MoveRequest>& request = response->state.condition.speed.move_request;
    return request && request->is_required;
  };
  if (std::ranges::none_of(poll_result.hosts, requires_move)) return std::nullopt;
  std::optional<Membership> placement =
      rebalance_ranks(current, state, poll_result, find_rebalancing_request(poll_result));
  const auto keeps_ranks = [&](const Peer& peer) { return placement->find_host(peer.host_id).has_value(); };
  return placement && std::ranges::all_of(current.hosts, keeps_ranks) ? placement : std::nullopt;
}

std::optional<Membership> recall_draining_hosts(const Membership& current, const PolicyState& state,
                                                const PollResult& poll_result) {
  const ResponseList hosts = list_idle_hosts_with_only_copies(state, poll_result);
  // Only the ranks of a stage or a loop leave their epoch for a move.
  const auto is_in_loop = [](const HostResponse* response) { return response->state.condition.is_in_loop; };
  if (hosts.empty() || !std::ranges::all_of(poll_result.hosts, is_in_loop)) return std::nullopt;
  std::optional<Membership> placement = spread_ranks(current, hosts, poll_result.list_rank_limits());
  if (placement) placement->policy = state;
  return placement;
}

// Without --takeover-after, only a --start-timeout asks for a move, and that option sets needs_node_majority.
bool is_move_unrequested(const Membership& current, const PollResult& poll_result) {
  const JobSettings& settings = current.settings;
  return current.has_missing_hosts() ? settings.has_default_takeover && !settings.needs_node_majority
                                     : settings.moves_ranks_by_default(poll_result.get_relocation());
}

// One neighbor suspects the host, and no responding one receives its heartbeats, as one would beside broken links.
bool is_host_lost(const Membership& current, const PollResult& poll_result, int host_id) {
  bool is_suspected = false;
  for (const int neighbor :
       list_neighbors(current.find_host(host_id).value(), static_cast<int>(current.hosts.size()))) {
    const auto get_host_id = [](const HostResponse* response) { return response->peer.host_id; };
    const int neighbor_id = current.hosts[neighbor].host_id;
    const auto response = std::ranges::lower_bound(poll_result.hosts, neighbor_id, {}, get_host_id);
    if (response == poll_result.hosts.end() || !current.find_member((*response)->peer) ||
        get_host_id(*response) != neighbor_id)
      continue;
    const std::vector<OverdueHost>& overdue_hosts = (*response)->state.condition.overdue_hosts;
    const auto overdue = std::ranges::find(overdue_hosts, host_id, &OverdueHost::host_id);
    if (overdue == overdue_hosts.end()) return false;
    is_suspected |= overdue->is_suspected;
  }
  return is_suspected;
}

// A silence that raises no suspicion in an epoch moves no ranks in a recovery either. After it, the host responds only
// to the next poll, and that response passes through other hosts.
Nanoseconds choose_takeover_delay(const FormationOptions& options, const Membership& current,
                                  const PollResult& poll_result) {
  const Relocation relocation = poll_result.get_relocation();
  const Nanoseconds delay_ns = current.settings.get_takeover_delay(relocation);
  if (!current.settings.has_automatic_takeover(relocation)) return delay_ns;
  return std::max(delay_ns, compute_min_suspicion_timeout(current.hosts.size()) + options.get_max_poll_interval());
}

// Maps the time from which a silent host may lose its ranks to its identifier.
using ExpiryTimes = std::multimap<Nanoseconds, int>;

// Returns the latest time within `interval_ns` of the earliest, or kNever if there is none.
Nanoseconds coalesce_expiry_times(const ExpiryTimes& times, Nanoseconds interval_ns) {
  if (times.empty()) return kNever;
  return std::prev(times.upper_bound(add_duration(times.begin()->first, interval_ns)))->first;
}

}  // namespace

PlacementPolicy::PlacementPolicy(const FormationOptions& options, const Membership& membership,
                                 Nanoseconds adoption_time)
    : options_(options), membership_(membership), adoption_time_(adoption_time) {
  for (const auto& [host_id, silence_ns] : membership.policy.silent_hosts) {
    earlier_silences_[host_id] = std::clamp<Nanoseconds>(silence_ns, 0, kNever / 2);
  }
}

PolicyDecision PlacementPolicy::make_decision(Nanoseconds now, const PollResult& poll_result) {
  now_ = now;
  deadline_ = kNever;
  lacks_room_ = false;
  observe_hosts(poll_result);
  PolicyDecision decision;
  // A minority must not stop the job: its directive would reach the majority when the partition heals.
  const bool has_quorum = poll_result.quorum_time != kNever;
  bool is_epoch_deferred = has_quorum && (decide_drain(poll_result, decision) || decide_move(poll_result, decision));
  const Nanoseconds probe_time = std::exchange(probe_time_, kNever);
  if (stop_time_ != kNever) {
    const bool is_evicting =
        is_epoch_deferred && !has_reached(add_duration(stop_time_, options_.stop_recovery_timeout_ns));
    if (!is_evicting) {
      decision = {.directive = {.draining_host_ids = std::move(decision.directive.draining_host_ids)}};
      is_epoch_deferred = decide_stop(poll_result, decision);
    }
  } else if (has_quorum && !poll_result.is_terminated && !decision.placement && is_any_host_waiting(poll_result)) {
    if (!poll_result.silent_hosts.empty()) {
      decision.placement = build_takeover(poll_result, choose_takeover_delay(options_, membership_, poll_result));
    } else if ((decision.placement = move_inherited_ranks(membership_, state_, poll_result))) {
      is_epoch_deferred = true;
    } else if (!is_epoch_deferred) {
      probe_time_ = probe_time;
      is_epoch_deferred = decide_quarantine(poll_result, decision) || decide_links(poll_result, decision);
    }
  }
  decision.directive.needs_draining_hosts = needs_draining_hosts_;
  if (has_quorum && stop_time_ == kNever && !poll_result.is_terminated)
    retain_idle_hosts(poll_result, decision.directive);
  RANKSCAN_ASSERT(!decision.placement || (has_quorum && !poll_result.is_terminated));
  if (decision.placement) decision.placement->has_unrequested_moves |= is_move_unrequested(membership_, poll_result);
  if (!is_epoch_deferred && !decision.placement && poll_result.silent_hosts.empty()) {
    decision.epoch_state = state_;
  }
  return decision;
}

bool PlacementPolicy::has_reached(Nanoseconds time) {
  if (time > now_) deadline_ = std::min(deadline_, time);
  return time <= now_;
}

void PlacementPolicy::observe_hosts(const PollResult& poll_result) {
  std::set<int> draining_ids = list_required_spares(membership_, poll_result);
  for (const HostResponse* response : poll_result.hosts) {
    const Peer& peer = response->peer;
    earlier_silences_.erase(peer.host_id);
    if (!membership_.find_member(peer)) new_incarnations_[peer.host_id].insert(peer.incarnation);
    if (response->state.condition.is_draining) draining_ids.insert(peer.host_id);
  }
  if (!std::ranges::includes(draining_ids_, draining_ids)) last_request_time_ = now_;
  first_request_time_ = draining_ids.empty() ? kNever : std::min(first_request_time_, now_);
  draining_ids_ = std::move(draining_ids);

  if (std::ranges::any_of(poll_result.hosts, requests_stop) || std::ranges::any_of(poll_result.spares, requests_stop)) {
    stop_time_ = std::min(stop_time_, now_);
  }
  state_ = membership_.policy.make_successor(std::max<Nanoseconds>(now_ - adoption_time_, 0));
  for (const auto& [host_id, incarnations] : new_incarnations_) {
    state_.add_crashes(host_id, static_cast<int>(incarnations.size()));
  }
  for (const auto& [host_id, response_time] : poll_result.silent_hosts) {
    const auto earlier = earlier_silences_.find(host_id);
    const bool has_earlier_silence = earlier != earlier_silences_.end();
    state_.silent_hosts.push_back(
        {host_id, has_earlier_silence ? now_ - adoption_time_ + earlier->second : now_ - response_time});
  }
}

bool PlacementPolicy::decide_drain(const PollResult& poll_result, PolicyDecision& decision) {
  decision.directive.draining_host_ids.assign(draining_ids_.begin(), draining_ids_.end());
  if (draining_ids_.empty() || stop_time_ != kNever) return false;
  // No rank can move once one has exited, but the others may be about to exit too.
  const auto may_complete = [](const HostResponse* response) {
    return response->state.condition.is_draining && response->state.condition.may_complete;
  };
  if (poll_result.is_terminated && std::ranges::count_if(poll_result.hosts, may_complete) == std::ssize(draining_ids_))
    return false;
  const auto is_draining = [this](const Peer& peer) { return draining_ids_.contains(peer.host_id); };
  const bool is_stop_certain = poll_result.is_terminated || membership_.initial_rank_counts.empty() ||
                               std::ranges::all_of(membership_.hosts, is_draining);
  // The wait also lets the responses of spares and of the hosts beyond the first quorum arrive.
  const Nanoseconds decision_time =
      std::max(std::min(last_request_time_ + kCoalescingIntervalNs, first_request_time_ + kMaxCoalescingNs),
               poll_result.quorum_time + kCoalescingIntervalNs);
  if (!is_stop_certain && !has_reached(decision_time)) return true;

  std::optional<Membership> placement;
  const bool is_output_kept = keeps_all_output(membership_, poll_result);
  if (!is_stop_certain && is_output_kept &&
      !would_drain_prevent_eviction(membership_, state_, poll_result, draining_ids_)) {
    placement = evict_hosts(membership_, state_, poll_result, draining_ids_, EvictionReason::kDrain);
  }
  if (!placement) {
    if (!is_stop_certain && (!is_output_kept || may_late_hosts_allow_drain(poll_result)) &&
        !has_reached(first_request_time_ + kMaxCoalescingNs)) {
      return true;
    }
    stop_time_ = now_;
    is_stop_for_drain_ = true;
    needs_draining_hosts_ = !is_stop_certain && !is_output_kept;
    return false;
  }
  const ReleaseVerdict verdict = evaluate_release(*placement, poll_result, !new_incarnations_.empty());
  if (verdict == ReleaseVerdict::kTooFewHosts) {
    stop_time_ = now_;
    is_stop_for_drain_ = true;
  }
  if (verdict == ReleaseVerdict::kPending) {
    decision.directive.is_release_pending = true;
    if (is_epoch_running(poll_result)) decision.directive.action = JobAction::kDrain;
  }
  if (verdict != ReleaseVerdict::kGranted) return false;
  direct_move(poll_result, std::move(*placement), decision);
  return true;
}

bool PlacementPolicy::decide_move(const PollResult& poll_result, PolicyDecision& decision) {
  if (poll_result.is_terminated) return false;
  // A stop or a drain makes no optional move, but cannot save its state while a host with a failed disk has ranks.
  const bool may_choose = stop_time_ == kNever && draining_ids_.empty();
  std::optional<Membership> placement = evict_failed_disks(membership_, state_, poll_result);
  if (!placement && may_choose) placement = recall_draining_hosts(membership_, state_, poll_result);
  if (!placement && may_choose) placement = evict_slow_hosts(membership_, state_, poll_result);
  if (!placement && may_choose) placement = build_rebalancing(poll_result);
  if (!placement && stop_time_ == kNever && decision.directive.is_release_pending) {
    placement = build_required_move(membership_, state_, poll_result);
    decision.directive.is_move_required = placement.has_value();
  }
  if (!placement) return false;
  for (const Eviction& eviction : placement->policy.evictions) {
    decision.directive.evicted_host_ids.push_back(eviction.host_id);
  }
  direct_move(poll_result, std::move(*placement), decision);
  return true;
}

// Ranks that have left their epoch for a move have paid for it. In a large job that takes seconds, in which the request
// expires, or some host becomes suspect.
std::optional<Membership> PlacementPolicy::build_rebalancing(const PollResult& poll_result) {
  std::optional<MoveRequest> request = find_rebalancing_request(poll_result);
  if (!request && !is_epoch_running(poll_result)) request = directed_request_;
  std::optional<Membership> placement = rebalance_ranks(membership_, state_, poll_result, request);
  if (placement && request && !request->is_required) directed_request_ = request;
  return placement;
}

void PlacementPolicy::direct_move(const PollResult& poll_result, Membership placement, PolicyDecision& decision) {
  decision.directive.action = JobAction::kDrain;
  if (!is_epoch_running(poll_result)) drain_wait_time_ = std::min(drain_wait_time_, now_);
  const auto is_ready = [&](const HostResponse* response) {
    return response->state.offer ||
           std::ranges::binary_search(decision.directive.evicted_host_ids, response->peer.host_id);
  };
  if (std::ranges::all_of(poll_result.hosts, is_ready) ||
      has_reached(add_duration(drain_wait_time_, kEpochExitTimeoutNs))) {
    decision.placement = std::move(placement);
  }
}

// A stop is final, so it must not be caused by a host that only answers a moment after the others.
bool PlacementPolicy::may_late_hosts_allow_drain(PollResult poll_result) const {
  if (poll_result.spares.size() < membership_.idle_hosts.size()) return true;
  // After a failed call, a silent host is probably lost, and the checkpoint needs its takeover soon.
  if (!is_epoch_running(poll_result)) return false;
  std::vector<HostResponse> responses;
  for (const auto& [host_id, response_time] : std::exchange(poll_result.silent_hosts, {})) {
    responses.push_back({.peer = {host_id}});
  }
  for (const HostResponse& response : responses) poll_result.hosts.push_back(&response);
  const auto has_ranks = [this](int host_id) { return membership_.find_host(host_id).has_value(); };
  if (std::ranges::none_of(draining_ids_, has_ranks)) return !responses.empty();
  return evict_hosts(membership_, state_, poll_result, draining_ids_, EvictionReason::kDrain).has_value();
}

// A recovery that can complete comes first, even after the directive, and the coordinator of its membership decides
// the stop again.
bool PlacementPolicy::decide_stop(const PollResult& poll_result, PolicyDecision& decision) {
  std::set<int> silent_ids;
  for (const auto& [host_id, response_time] : poll_result.silent_hosts) silent_ids.insert(host_id);
  const bool is_running = silent_ids.empty() && is_epoch_running(poll_result);
  if (is_running || poll_result.is_terminated ||
      has_reached(add_duration(stop_time_, options_.stop_recovery_timeout_ns)) ||
      (!silent_ids.empty() && !vacate_hosts(membership_, state_, poll_result, silent_ids) &&
       has_reached(stop_time_ + options_.get_max_poll_interval()))) {
    decision.directive.action = JobAction::kStop;
    decision.directive.is_recovery_abandoned = !is_running;
    return true;
  }
  decision.directive.is_stop_pending = is_stop_for_drain_;
  if (is_stop_for_drain_ && !std::ranges::all_of(poll_result.hosts, requests_stop)) return true;
  const Nanoseconds takeover_after_ns = membership_.settings.get_takeover_delay(poll_result.get_relocation());
  decision.placement =
      build_takeover(poll_result, takeover_after_ns == kNever ? kNever : std::min(takeover_after_ns, kSpareDelayNs));
  return false;
}

std::optional<Membership> PlacementPolicy::build_takeover(const PollResult& poll_result,
                                                          Nanoseconds takeover_after_ns) {
  // When a partition heals, the first hosts to answer must not take over from those that answer a moment later.
  const Nanoseconds earliest_time = add_duration(poll_result.quorum_time, options_.get_silence_timeout());
  const auto is_missing = [this](const SilentHost& host) {
    return membership_.epoch_count == 0 && membership_.find_listed_peer(host.host_id)->is_missing();
  };
  const bool is_poll_complete = std::ranges::all_of(state_.silent_hosts, is_missing) &&
                                poll_result.spares.size() >= membership_.idle_hosts.size();
  // Every other host with ranks has responded, so only the spares can still be late.
  const bool are_suspected = std::ranges::all_of(
      poll_result.silent_hosts, [&](const auto& host) { return is_host_lost(membership_, poll_result, host.first); });
  const Nanoseconds spare_wait_ns =
      poll_result.spares.size() >= membership_.idle_hosts.size() ? 0 : options_.get_max_poll_interval();
  const auto list_expiry_times = [&](Nanoseconds delay_ns) {
    ExpiryTimes times;
    for (const SilentHost& host : state_.silent_hosts) {
      if (are_suspected && delay_ns != kNever) {
        times.emplace(add_duration(poll_result.quorum_time, spare_wait_ns), host.host_id);
      } else if (is_missing(host)) {
        // --start-timeout has replaced the delay.
        times.emplace(is_poll_complete ? poll_result.quorum_time : earliest_time, host.host_id);
      } else if (delay_ns != kNever) {
        times.emplace(std::max(earliest_time, add_duration(now_, delay_ns - host.silence_ns)), host.host_id);
      }
    }
    return times;
  };
  const ExpiryTimes survivor_times = list_expiry_times(takeover_after_ns);
  const ExpiryTimes spare_times =
      poll_result.spares.empty() ? ExpiryTimes() : list_expiry_times(std::min(kSpareDelayNs, takeover_after_ns));

  // Hosts that are lost together have slightly different expiry times. A second takeover would wait for its own
  // earliest_time, so this one waits for all delays that expire sooner than that.
  const Nanoseconds interval_ns = options_.get_silence_timeout();
  const Nanoseconds survivor_time = coalesce_expiry_times(survivor_times, interval_ns);
  Nanoseconds spare_time = coalesce_expiry_times(spare_times, interval_ns);
  if (poll_result.spares.size() < spare_times.size() && survivor_time <= add_duration(spare_time, interval_ns)) {
    spare_time = survivor_time;
  }
  const auto list_expired_hosts = [this](const ExpiryTimes& times) {
    std::set<int> host_ids;
    for (const auto& [time, host_id] : times) {
      if (has_reached(time)) host_ids.insert(host_id);
    }
    return host_ids;
  };
  LostHosts lost_hosts;
  if (has_reached(std::min(spare_time, survivor_time))) lost_hosts.for_spares = list_expired_hosts(spare_times);
  if (has_reached(survivor_time)) lost_hosts.for_survivors = list_expired_hosts(survivor_times);
  if (lost_hosts.for_spares.empty() && lost_hosts.for_survivors.empty()) return std::nullopt;
  std::optional<Membership> placement = move_ranks(membership_, state_, poll_result, lost_hosts);
  const RankLimits limits = poll_result.list_rank_limits();
  lacks_room_ = !placement && !limits.empty() && !reassign_ranks(membership_, lost_hosts, {}, limits) &&
                reassign_ranks(membership_, lost_hosts, {});
  return placement;
}

bool PlacementPolicy::decide_quarantine(const PollResult& poll_result, PolicyDecision& decision) const {
  std::vector<std::pair<std::int64_t, int>> crash_counts;  // With the host identifier.
  for (const HostResponse* response : poll_result.hosts) {
    const std::int64_t restart_count = state_.get_penalty(response->peer.host_id).crash_count;
    const bool is_recalled = state_.get_penalty(response->peer.host_id).quarantine_ns > 0;
    crash_counts.emplace_back(is_recalled ? 0 : restart_count + response->state.condition.crash_count,
                              response->peer.host_id);
  }
  const auto [greatest_count, host_id] = std::ranges::max(crash_counts);
  const auto median = crash_counts.begin() + (std::ssize(crash_counts) - 1) / 2;
  std::ranges::nth_element(crash_counts, median);
  if (greatest_count < median->first + kQuarantineCrashCount) return false;
  decision.placement = evict_hosts(membership_, state_, poll_result, {host_id}, EvictionReason::kCrashLoop);
  return decision.placement.has_value();
}

bool PlacementPolicy::decide_links(const PollResult& poll_result, PolicyDecision& decision) {
  const bool has_timed_out = std::ranges::any_of(
      poll_result.hosts, [](const HostResponse* response) { return response->state.condition.has_timed_out; });
  // Only the agents of the failed epoch have its sockets.
  if (!has_timed_out || poll_result.hosts.size() < 2 || !new_incarnations_.empty() || !have_all_offers(poll_result)) {
    probe_time_ = kNever;
    return false;
  }
  probe_time_ = std::min(probe_time_, now_);
  decision.directive.should_probe_links = true;
  std::map<int, std::vector<UnreachablePeer>> reports;
  for (const HostResponse* response : poll_result.hosts) {
    if (const auto& peers = response->state.condition.unreachable_peers) reports[response->peer.host_id] = *peers;
  }
  const Nanoseconds duration_ns = kLinkProbeCount * options_.retransmission_interval_ns;
  if (reports.size() < poll_result.hosts.size() && !has_reached(probe_time_ + kProbeTimeoutFactor * duration_ns))
    return true;
  state_.broken_links = collect_broken_links(reports);
  if (state_.broken_links.empty()) return false;
  // An earlier report may be from a probe during which a host was paused.
  if (!has_reached(probe_time_ + duration_ns)) return true;

  // Of two ends of a link, the one that has been quarantined before leaves. The tie-breaker and low node ranks stay.
  const auto get_cost = [this](int host_id) -> std::int64_t {
    // Half of the node ranks are a majority only with node 0.
    if (host_id == 0 && membership_.settings.needs_node_majority) return 3;
    if (state_.get_penalty(host_id).quarantine_ns > 0) return 2;  // The job has recalled it.
    if (host_id == membership_.hosts[membership_.tie_breaker].host_id) return 1;
    return -std::int64_t{state_.get_penalty(host_id).quarantine_count} * INT32_MAX - host_id;
  };
  const std::set<int> cover = find_link_cover(state_.broken_links, get_cost);
  decision.placement = evict_hosts(membership_, state_, poll_result, cover, EvictionReason::kBrokenLink);
  return decision.placement.has_value();
}

}  // namespace rankscan::protocol
