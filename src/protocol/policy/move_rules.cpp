#include "protocol/policy/move_rules.hpp"

#include <numeric>
#include <span>

#include "base/job_scale.hpp"

namespace rankscan::protocol {
namespace {

constexpr Nanoseconds kMoveCostNs = 750'000'000;
constexpr Nanoseconds kMoveCostPerHostNs = 2'000'000;
// If a quarantined host is still faulty, the job pays for the detection and for a second move.
constexpr int kQuarantinedHostCostFactor = 6;
constexpr int kSlowHostDivisor = 4;
// The estimate assumes that all waiting is due to the slow host, so a smaller gain may not exist.
constexpr double kMaxEvictionTimeFactor = 0.7;
// An eviction also moves the host's input, and replaces its copies of input and output. On 64 machines each took about
// a fifth of a loop of 25 s. In a much longer loop the network has time to spare for that.
constexpr double kRestorationShare = 0.2;
constexpr double kMaxRestorationNs = 10e9;
// A chunk of ranks away from its block is one more endpoint, which costs messages even if no load changes.
constexpr double kFewerEndpointsTimeFactor = 0.97;
constexpr Nanoseconds kFirstProbationNs = 250'000'000;
constexpr Nanoseconds kRepeatedProbationNs = 5'000'000'000;
constexpr int kMaxProbationDoublingCount = 4;

double find_max_rank_load(const Membership& membership) {
  double max_load = 0;
  for (const auto& [host_id, load] : compute_rank_loads(membership)) max_load = std::max(max_load, load);
  return max_load;
}

double estimate_load_factor(const Membership& current, const Membership& next) {
  return find_max_rank_load(next) / find_max_rank_load(current);
}

// True if the host runs a rank that has been moved off a slowly computing host. The rank is then the likelier cause.
bool has_inherited_slow_rank(const Membership& current, const PolicyState& state, int host_id) {
  const std::vector<int> rank_hosts = current.list_rank_hosts();
  std::size_t first_rank = 0;
  for (int home = 0; home < std::ssize(current.initial_rank_counts); ++home) {
    const auto block = std::span(rank_hosts).subspan(first_rank, current.initial_rank_counts[home]);
    first_rank += block.size();
    if (home != host_id && state.get_penalty(home).quarantine_reason == EvictionReason::kSlowCompute &&
        std::ranges::count(block, host_id) > 0) {
      return true;
    }
  }
  return false;
}

// A host that is occupied all the time, although a slow host already delays the job, is about as slow. So the suspected
// hosts leave with the confirmed ones.
std::map<int, SlowHostReport> collect_slow_hosts(const PollResult& poll_result) {
  std::map<int, SlowHostReport> reports;
  for (const HostResponse* response : poll_result.hosts) {
    const SpeedReport& speed = response->state.condition.speed;
    const int host_id = response->peer.host_id;
    if (speed.suspected_slowness) reports.try_emplace(host_id, SlowHostReport{host_id, *speed.suspected_slowness});
    if (!speed.move_request) continue;
    for (const SlowHostReport& report : speed.move_request->slow_hosts) {
      SlowHostReport& known = reports[report.host_id];
      if (report.expected_duration_ns >= known.expected_duration_ns) known = report;
    }
  }
  return reports;
}

bool exceeds_eviction_limit(const Membership& current, const PolicyState& state, std::set<int> slow_ids) {
  for (const HostPenalty& penalty : state.penalties) {
    if (is_slowness(penalty.quarantine_reason) && !current.find_host(penalty.host_id)) slow_ids.insert(penalty.host_id);
  }
  return slow_ids.size() > std::max<std::size_t>(current.initial_rank_counts.size() / kSlowHostDivisor, 1);
}

}  // namespace

bool is_eviction_enabled(const Membership& membership, Relocation relocation) {
  return membership.settings.should_evict_slow_hosts && membership.settings.get_takeover_delay(relocation) != kNever &&
         !membership.initial_rank_counts.empty();
}

// In a large job, each of the calls of a checkpoint and a recovery waits for some late host.
Nanoseconds estimate_move_cost(int host_count) {
  return kMoveCostNs + host_count * kMoveCostPerHostNs + compute_extra_delay(host_count);
}

bool is_move_profitable(Nanoseconds remaining_ns, double time_factor, Nanoseconds cost_ns) {
  return time_factor < 1 && static_cast<double>(remaining_ns) * (1 - time_factor) > static_cast<double>(cost_ns);
}

bool is_eviction_profitable(const MoveRequest& request, const EvictionEstimate& estimate) {
  const double completed_ratio =
      static_cast<double>(request.completed_step_count) / static_cast<double>(request.remaining_step_count);
  // The others also compute the evicted hosts' share of the completed steps again, or copy its output.
  const double step_factor = 1 + completed_ratio * estimate.slow_host_count / estimate.host_count;
  const double time_factor = step_factor * estimate.load_factor / estimate.slowdown;
  const double healthy_loop_ns = static_cast<double>(request.remaining_ns) / estimate.slowdown * (1 + completed_ratio);
  const Nanoseconds cost_ns =
      estimate_move_cost(estimate.host_count) +
      static_cast<Nanoseconds>(std::min(kRestorationShare * healthy_loop_ns, kMaxRestorationNs));
  return time_factor <= kMaxEvictionTimeFactor &&
         is_move_profitable(std::min(request.remaining_ns, estimate.slow_duration_ns), time_factor, cost_ns);
}

Nanoseconds get_probation_time(const HostPenalty& penalty) {
  if (penalty.crash_count <= 0) return kFirstProbationNs;
  return kRepeatedProbationNs << std::min(penalty.crash_count - 1, kMaxProbationDoublingCount);
}

bool should_count_crash(const Membership& membership, int host_id, int job_rank) {
  const auto& rank_counts = membership.initial_rank_counts;
  if (host_id < 0 || host_id >= std::ssize(rank_counts)) return true;
  const int first_rank = std::accumulate(rank_counts.begin(), rank_counts.begin() + host_id, 0);
  const auto is_own_rank = [&](int rank) { return rank >= first_rank && rank < first_rank + rank_counts[host_id]; };
  if (is_own_rank(job_rank) || std::ranges::none_of(membership.list_ranks(host_id), is_own_rank)) return true;
  return std::ranges::none_of(membership.policy.penalties, [&](const HostPenalty& penalty) {
    return penalty.quarantine_count > 0 && penalty.quarantine_reason == EvictionReason::kCrashLoop &&
           !membership.find_host(penalty.host_id);
  });
}

std::optional<Membership> evict_slow_hosts(const Membership& current, const PolicyState& state,
                                           const PollResult& poll_result) {
  const MoveRequest* least_urgent = nullptr;
  for (const HostResponse* response : poll_result.hosts) {
    const std::optional<MoveRequest>& request = response->state.condition.speed.move_request;
    if (!request || request->slow_hosts.empty()) continue;
    if (least_urgent == nullptr || request->remaining_ns < least_urgent->remaining_ns) least_urgent = &*request;
  }
  if (least_urgent == nullptr) return std::nullopt;
  const bool has_remaining_steps = least_urgent->remaining_step_count > 0;
  std::set<int> slow_ids;
  std::vector<Eviction> evictions;
  double slowdown = 1;
  Nanoseconds slow_duration_ns = 0;
  for (const auto& [host_id, report] : collect_slow_hosts(poll_result)) {
    if (!current.find_host(host_id) || !is_slowness(report.reason)) continue;
    if (state.get_penalty(host_id).quarantine_ns > 0) continue;  // The job has recalled it.
    if (report.reason == EvictionReason::kSlowCompute && has_inherited_slow_rank(current, state, host_id)) continue;
    if (!has_remaining_steps && report.reason != EvictionReason::kSlowDisk) continue;
    slow_ids.insert(host_id);
    evictions.push_back({host_id, report.reason});
    slowdown = std::max(slowdown, report.slowdown_percent / 100.0);
    slow_duration_ns = std::max(slow_duration_ns, report.expected_duration_ns);
  }
  // A host compares itself with its median peer, but the busiest remaining host will limit the job next.
  for (const HostResponse* response : poll_result.hosts) {
    if (slow_ids.contains(response->peer.host_id)) continue;
    slowdown = std::min(slowdown, 100.0 / std::max<int>(response->state.condition.speed.busy_percent, 1));
  }
  // A slow host may be silent, because it stores its vote on the slow disk before it responds.
  const auto is_slow = [&](const auto& silent_host) { return slow_ids.contains(silent_host.first); };
  if (slow_ids.empty() || !std::ranges::all_of(poll_result.silent_hosts, is_slow) ||
      exceeds_eviction_limit(current, state, slow_ids)) {
    return std::nullopt;
  }
  std::optional<Membership> next = evict_hosts(current, state, poll_result, evictions);
  // After the last step, the requester has already waited for as long as the move can take.
  if (!next || !has_remaining_steps) return next;
  const EvictionEstimate estimate{static_cast<int>(current.hosts.size()), static_cast<int>(slow_ids.size()), slowdown,
                                  slow_duration_ns, estimate_load_factor(current, *next)};
  if (!is_eviction_profitable(*least_urgent, estimate)) return std::nullopt;
  return next;
}

std::optional<Membership> evict_failed_disks(const Membership& current, const PolicyState& state,
                                             const PollResult& poll_result) {
  std::set<int> host_ids;
  for (const HostResponse* response : poll_result.hosts) {
    if (response->state.condition.has_failed_disk) host_ids.insert(response->peer.host_id);
  }
  if (host_ids.empty() || !is_eviction_enabled(current, poll_result.get_relocation())) return std::nullopt;
  if (auto next = evict_hosts(current, state, poll_result, host_ids, EvictionReason::kFailedDisk)) return next;
  // The policy evicts beside a draining host only in a stop, for which that host stays. So it can take ranks.
  std::vector<HostResponse> responses;
  responses.reserve(poll_result.hosts.size());
  PollResult stop_poll_result = poll_result;
  for (const HostResponse*& response : stop_poll_result.hosts) {
    responses.emplace_back(*response).state.condition.is_draining = false;
    response = &responses.back();
  }
  return evict_hosts(current, state, stop_poll_result, host_ids, EvictionReason::kFailedDisk);
}

std::optional<MoveRequest> find_rebalancing_request(const PollResult& poll_result) {
  std::optional<MoveRequest> request;
  bool has_slow_host = false;
  for (const HostResponse* response : poll_result.hosts) {
    const SpeedReport& speed = response->state.condition.speed;
    has_slow_host |= speed.suspected_slowness.has_value();
    if (speed.move_request && !speed.move_request->idle_host_ids.empty()) request = speed.move_request;
  }
  return request && (request->is_required || !has_slow_host) ? request : std::nullopt;
}

std::optional<Membership> rebalance_ranks(const Membership& current, const PolicyState& state,
                                          const PollResult& poll_result, const std::optional<MoveRequest>& request) {
  if (!request || !poll_result.silent_hosts.empty()) return std::nullopt;
  ResponseList idle_hosts = list_usable_spares(state, poll_result, request->is_required);
  std::erase_if(idle_hosts, [&](const HostResponse* host) {
    return std::ranges::count(request->idle_host_ids, host->peer.host_id) == 0;
  });
  if (idle_hosts.empty()) return std::nullopt;
  const RankLimits limits = poll_result.list_rank_limits();
  std::optional<Membership> next =
      request->is_required ? spread_ranks(current, idle_hosts, limits) : restore_ranks(current, idle_hosts, limits);
  if (!next) return std::nullopt;
  next->policy = state;
  int cost_factor = 1;
  bool is_required = request->is_required || (request->is_in_stage && current.has_unrequested_placement());
  for (const HostResponse* host : idle_hosts) {
    if (!next->find_host(host->peer.host_id)) continue;
    next->policy.add_crashes(host->peer.host_id, 1);
    if (state.get_penalty(host->peer.host_id).quarantine_count > 0) {
      cost_factor = kQuarantinedHostCostFactor;
    } else if (host->peer.host_id >= kFirstAddedHostId) {
      is_required = true;  // The operator has asked for the move.
    }
  }
  const double host_factor = static_cast<double>(current.hosts.size()) / static_cast<double>(next->hosts.size());
  const double time_factor =
      request->is_in_stage ? host_factor
                           : estimate_load_factor(current, *next) * (host_factor < 1 ? kFewerEndpointsTimeFactor : 1);
  const Nanoseconds cost_ns = cost_factor * estimate_move_cost(static_cast<int>(current.hosts.size()));
  if (!is_required && !is_move_profitable(request->remaining_ns, time_factor, cost_ns)) return std::nullopt;
  return next;
}

}  // namespace rankscan::protocol
