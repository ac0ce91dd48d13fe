#include "protocol/policy/policy_events.hpp"

#include <fmt/format.h>

#include <map>

#include "base/index_ranges.hpp"

namespace rankscan::protocol {
namespace {

std::string describe_broken_links(const std::vector<BrokenLink>& links) {
  return fmt::format("{} {} broken", describe_links(links), links.size() == 1 ? "is" : "are");
}

// A host can miss the membership that lists the evictions, and adopt a later one.
std::vector<Eviction> list_evictions_since(const PolicyState& previous, const PolicyState& current) {
  if (!current.evictions.empty()) return current.evictions;
  std::vector<Eviction> evictions;
  for (const HostPenalty& penalty : current.penalties) {
    if (penalty.quarantine_count > previous.get_penalty(penalty.host_id).quarantine_count) {
      evictions.push_back({penalty.host_id, penalty.quarantine_reason});
    }
  }
  return evictions;
}

std::string describe_evictions(const std::vector<Eviction>& evictions, const std::vector<BrokenLink>& links) {
  std::map<EvictionReason, std::vector<int>> host_ids;
  for (const Eviction& eviction : evictions) host_ids[eviction.reason].push_back(eviction.host_id);
  std::vector<std::string> causes;
  for (const auto& [reason, identifiers] : host_ids) {
    const std::string hosts = format_index_list("host", identifiers);
    if (reason == EvictionReason::kBrokenLink) {
      causes.push_back(links.empty() ? fmt::format("a link of {} is broken", hosts) : describe_broken_links(links));
    } else if (reason == EvictionReason::kCrashLoop) {
      causes.push_back(hosts + " keeps crashing");
    } else if (reason == EvictionReason::kFailedDisk) {
      causes.push_back(hosts + " cannot write the output");
    } else {
      causes.push_back(fmt::format("the job waits for {} ({})", hosts, get_reason_name(reason)));
    }
  }
  return fmt::format("{}", fmt::join(causes, ", and "));
}

}  // namespace

std::optional<std::string> describe_membership_change(const Membership& previous, const Membership& current) {
  const PolicyState& policy = current.policy;
  if (current.has_epoch() && !policy.broken_links.empty()) {
    return fmt::format("warning: {}, and no host can be removed: {}", describe_broken_links(policy.broken_links),
                       current.initial_rank_counts.empty()            ? "ranks cannot move under this launcher"
                       : current.settings.takeover_after_ns == kNever ? "that needs enough spares, or --takeover-after"
                                                                      : "no majority would remain");
  }
  const std::vector<int> previous_hosts = previous.list_rank_hosts();
  const std::vector<int> current_hosts = current.list_rank_hosts();
  std::vector<int> ranks;
  std::vector<int> source_ids;
  std::vector<int> target_ids;
  for (int rank = 0; rank < std::min(std::ssize(previous_hosts), std::ssize(current_hosts)); ++rank) {
    if (previous_hosts[rank] == current_hosts[rank]) continue;
    ranks.push_back(rank);
    source_ids.push_back(previous_hosts[rank]);
    target_ids.push_back(current_hosts[rank]);
  }
  if (ranks.empty()) return std::nullopt;
  const std::vector<Eviction> evictions = list_evictions_since(previous.policy, policy);
  const bool is_takeover =
      evictions.empty() && std::ranges::any_of(source_ids, [&](int host_id) { return !current.find_host(host_id); });
  const std::string move =
      fmt::format("moving {} from {}{} to {}", format_index_list("rank", ranks), is_takeover ? "lost " : "",
                  format_index_list("host", normalize_indices(source_ids)),
                  format_index_list("host", normalize_indices(target_ids)));
  if (evictions.empty()) return (is_takeover ? "takeover: " : "rebalance: ") + move;
  if (evictions.front().reason == EvictionReason::kDrain) return "drain: " + move;
  return fmt::format("quarantine: {}; {}", describe_evictions(evictions, policy.broken_links), move);
}

std::string describe_remaining_links(const Membership& membership) {
  const std::vector<BrokenLink>& links = membership.policy.broken_links;
  return links.empty() ? "" : "the last recovery found that " + describe_broken_links(links);
}

}  // namespace rankscan::protocol
