#include "protocol/policy/policy_events.hpp"

#include <fmt/format.h>

#include "base/failure_text.hpp"
#include "base/index_ranges.hpp"

namespace rankscan::protocol {
namespace {

std::string describe_broken_links(const std::vector<BrokenLink>& links) {
  return fmt::format("{} {} broken", describe_links(links), links.size() == 1 ? "is" : "are");
}

}  // namespace

std::optional<std::string> describe_membership_change(const Membership& previous, const Membership& current) {
  const PolicyState& policy = current.policy;
  if (current.has_epoch() && !policy.broken_links.empty()) {
    return fmt::format("warning: {}, and no host can be removed: {}", describe_broken_links(policy.broken_links),
                       current.initial_rank_counts.empty() ? "ranks cannot move under this launcher"
                       : current.settings.takeover_after_ns == kNever
                           ? "that needs enough spares, or --takeover-after"
                           : "no majority with the input of all ranks would remain");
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
  const std::string move =
      fmt::format("moving {} from {}{} to {}", format_index_list("rank", ranks),
                  policy.evictions.empty() ? "lost " : "", format_index_list("host", normalize_indices(source_ids)),
                  format_index_list("host", normalize_indices(target_ids)));
  if (policy.evictions.empty()) return "takeover: " + move;
  const Eviction& eviction = policy.evictions.front();
  if (eviction.reason == EvictionReason::kDrain) return "drain: " + move;
  const std::string cause = eviction.reason == EvictionReason::kBrokenLink
                                ? describe_broken_links(policy.broken_links)
                                : fmt::format("host {} keeps crashing", eviction.host_id);
  return fmt::format("quarantine: {}; {}", cause, move);
}

std::string describe_remaining_links(const Membership& membership) {
  const std::vector<BrokenLink>& links = membership.policy.broken_links;
  return links.empty() ? "" : std::string(kRemainingLinksText) + describe_broken_links(links);
}

}  // namespace rankscan::protocol
