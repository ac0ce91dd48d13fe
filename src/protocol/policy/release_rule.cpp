#include "protocol/policy/release_rule.hpp"

namespace rankscan::protocol {
namespace {

bool is_true_on_any_host(const PollResult& poll_result, bool HostCondition::*flag) {
  return std::ranges::any_of(poll_result.hosts,
                             [flag](const HostResponse* response) { return response->state.condition.*flag; });
}

// Each count covers all hosts, so a host whose leader has restarted need not have one. Returns 0 if no host has one.
int find_min_copy_count(const PollResult& poll_result) {
  std::optional<int> copy_count;
  for (const HostResponse* response : poll_result.hosts) {
    const HostRelease& release = response->state.condition.release;
    if (!release.has_counted_copies && release.min_copy_count == 0) continue;
    copy_count = std::min<int>(copy_count.value_or(UINT16_MAX), release.min_copy_count);
  }
  return poll_result.silent_hosts.empty() ? copy_count.value_or(0) : 0;
}

}  // namespace

ReleaseVerdict evaluate_release(const Membership& placement, const PollResult& poll_result, bool has_replaced_host) {
  ResponseList draining_hosts = poll_result.hosts;
  std::erase_if(draining_hosts, [](const HostResponse* response) { return !response->state.condition.is_draining; });
  for (const HostResponse* response : draining_hosts) {
    const HostRelease& release = response->state.condition.release;
    if (release.is_held_by_subgroup && release.state != ReleaseState::kWaived) return ReleaseVerdict::kPending;
  }
  // A program that has made only relocatable calls may be about to open its input. So may one that has not
  // had an epoch, in which it could have made another call.
  const bool may_gain_input = poll_result.get_relocation() == Relocation::kAllowed || placement.epoch_count == 0 ||
                              is_true_on_any_host(poll_result, &HostCondition::is_in_stage);
  if (!may_gain_input && !is_true_on_any_host(poll_result, &HostCondition::has_data_sets)) {
    return ReleaseVerdict::kGranted;
  }
  // Ranks outside stages and loops cannot be asked, so the copies that the latest stage has counted decide.
  if (!may_gain_input && !has_replaced_host && !is_true_on_any_host(poll_result, &HostCondition::is_in_loop) &&
      find_min_copy_count(poll_result) > std::ssize(draining_hosts)) {
    return ReleaseVerdict::kGranted;
  }
  const bool is_statement_valid = poll_result.silent_hosts.empty() && !has_replaced_host;
  ReleaseVerdict verdict = ReleaseVerdict::kGranted;
  for (const HostResponse* response : draining_hosts) {
    const HostRelease& release = response->state.condition.release;
    if (release.state == ReleaseState::kWaived) continue;
    if (release.state != ReleaseState::kGranted || !is_statement_valid) return ReleaseVerdict::kPending;
    if (release.machine_count > placement.hosts.size()) verdict = ReleaseVerdict::kTooFewHosts;
  }
  return verdict;
}

ResponseList list_idle_hosts_with_only_copies(const PolicyState& state, const PollResult& poll_result) {
  const auto has_counted_copies = [](const HostResponse* response) {
    return response->state.condition.release.has_counted_copies;
  };
  if (!poll_result.silent_hosts.empty() || std::ranges::none_of(poll_result.hosts, has_counted_copies) ||
      find_min_copy_count(poll_result) > 0) {
    return {};
  }
  ResponseList spares = poll_result.spares;
  std::erase_if(spares, [&](const HostResponse* spare) {
    const HostPenalty penalty = state.get_penalty(spare->peer.host_id);
    return !spare->state.condition.may_hand_over_sets || spare->state.condition.is_stop_requested ||
           spare->capacity.max_rank_count == 0 || (penalty.quarantine_ns > 0 && !penalty.is_recallable());
  });
  return spares;
}

bool can_release_idle_hosts(const PollResult& poll_result) {
  const bool has_data_sets = is_true_on_any_host(poll_result, &HostCondition::has_data_sets) ||
                             std::ranges::any_of(poll_result.spares, [](const HostResponse* spare) {
                               return spare->state.condition.has_data_sets;
                             });
  return !is_true_on_any_host(poll_result, &HostCondition::needs_idle_hosts) &&
         (!has_data_sets || find_min_copy_count(poll_result) > 0);
}

}  // namespace rankscan::protocol
