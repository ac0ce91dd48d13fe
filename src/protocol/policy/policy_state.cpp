#include "protocol/policy/policy_state.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>

namespace rankscan::protocol {
namespace {

constexpr std::size_t kMaxDescribedLinkCount = 4;
constexpr int kMaxCount = 1'000'000;

HostPenalty& find_or_add_penalty(std::vector<HostPenalty>& penalties, int host_id) {
  const auto penalty = std::ranges::lower_bound(penalties, host_id, {}, &HostPenalty::host_id);
  return penalty != penalties.end() && penalty->host_id == host_id ? *penalty : *penalties.insert(penalty, {host_id});
}

Nanoseconds subtract_duration(Nanoseconds duration_ns, Nanoseconds elapsed_ns) {
  return duration_ns > elapsed_ns ? duration_ns - elapsed_ns : 0;
}

}  // namespace

PolicyState PolicyState::make_successor(Nanoseconds elapsed_ns) const {
  PolicyState next;
  for (HostPenalty penalty : penalties) {
    penalty.crash_expiry_ns = subtract_duration(penalty.crash_expiry_ns, elapsed_ns);
    penalty.quarantine_ns = subtract_duration(penalty.quarantine_ns, elapsed_ns);
    // The counts come from a peer, and must not overflow.
    penalty.crash_count = std::clamp(penalty.crash_count, 0, penalty.crash_expiry_ns > 0 ? kMaxCount : 0);
    penalty.quarantine_count = std::clamp(penalty.quarantine_count, 0, kMaxCount);
    if (penalty.crash_count > 0 || penalty.quarantine_count > 0) next.penalties.push_back(penalty);
  }
  return next;
}

void PolicyState::add_crashes(int host_id, int crash_count) {
  HostPenalty& penalty = find_or_add_penalty(penalties, host_id);
  penalty.crash_count += crash_count;
  penalty.crash_expiry_ns = kCrashExpiryNs;
}

void PolicyState::add_eviction(const Eviction& eviction) {
  evictions.push_back(eviction);
  if (eviction.reason == EvictionReason::kDrain) return;
  HostPenalty& penalty = find_or_add_penalty(penalties, eviction.host_id);
  penalty.crash_count = 0;
  penalty.quarantine_reason = eviction.reason;
  penalty.quarantine_ns = eviction.reason == EvictionReason::kFailedDisk ? kMaxQuarantineNs : kFirstQuarantineNs;
  for (int count = 0; count < penalty.quarantine_count && penalty.quarantine_ns < kMaxQuarantineNs; ++count) {
    penalty.quarantine_ns = std::min(2 * penalty.quarantine_ns, kMaxQuarantineNs);
  }
  ++penalty.quarantine_count;
}

HostPenalty PolicyState::get_penalty(int host_id) const {
  const auto penalty = std::ranges::lower_bound(penalties, host_id, {}, &HostPenalty::host_id);
  return penalty != penalties.end() && penalty->host_id == host_id ? *penalty : HostPenalty{host_id};
}

std::uint64_t PolicyState::count_evictions() const {
  std::uint64_t count = 0;
  for (const HostPenalty& penalty : penalties) count += std::max(penalty.quarantine_count, 0);
  return count;
}

std::string_view get_reason_name(EvictionReason reason) {
  constexpr std::array<std::string_view, 7> kNames = {
      "drain", "broken link", "crash loop", "failed disk", "slow compute or input", "slow network", "slow disk"};
  const auto index = static_cast<std::size_t>(reason);
  return index < kNames.size() ? kNames[index] : "unknown";
}

std::string describe_links(const std::vector<BrokenLink>& links) {
  std::vector<std::string> parts;
  for (const BrokenLink& link : links) {
    if (parts.size() == kMaxDescribedLinkCount) break;
    parts.push_back(link.is_one_way ? fmt::format("from host {} to host {}", link.source_id, link.destination_id)
                                    : fmt::format("between host {} and host {}", link.source_id, link.destination_id));
  }
  const std::size_t omitted_count = links.size() - parts.size();
  return fmt::format("the link{} {}{}", links.size() == 1 ? "" : "s", fmt::join(parts, ", "),
                     omitted_count == 0 ? "" : fmt::format(" and {} more", omitted_count));
}

}  // namespace rankscan::protocol
