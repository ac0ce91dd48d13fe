#include "protocol/policy/policy_state.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>

namespace rankscan::protocol {
namespace {

constexpr std::size_t kMaxDescribedLinkCount = 4;
constexpr int kMaxCount = 1'000'000;

HostRecord& find_or_add_record(std::vector<HostRecord>& records, int host_id) {
  const auto record = std::ranges::lower_bound(records, host_id, {}, &HostRecord::host_id);
  return record != records.end() && record->host_id == host_id ? *record : *records.insert(record, {host_id});
}

Nanoseconds subtract_duration(Nanoseconds duration_ns, Nanoseconds elapsed_ns) {
  return duration_ns > elapsed_ns ? duration_ns - elapsed_ns : 0;
}

}  // namespace

PolicyState PolicyState::make_successor(Nanoseconds elapsed_ns) const {
  PolicyState next;
  for (HostRecord record : records) {
    record.crash_expiry_ns = subtract_duration(record.crash_expiry_ns, elapsed_ns);
    record.quarantine_ns = subtract_duration(record.quarantine_ns, elapsed_ns);
    // The counts come from a peer, and must not overflow.
    record.crash_count = std::clamp(record.crash_count, 0, record.crash_expiry_ns > 0 ? kMaxCount : 0);
    record.quarantine_count = std::clamp(record.quarantine_count, 0, kMaxCount);
    if (record.crash_count > 0 || record.quarantine_count > 0) next.records.push_back(record);
  }
  return next;
}

void PolicyState::add_crashes(int host_id, int crash_count) {
  HostRecord& record = find_or_add_record(records, host_id);
  record.crash_count += crash_count;
  record.crash_expiry_ns = kCrashExpiryNs;
}

void PolicyState::add_eviction(const Eviction& eviction) {
  evictions.push_back(eviction);
  if (eviction.reason == EvictionReason::kDrain) return;
  HostRecord& record = find_or_add_record(records, eviction.host_id);
  record.crash_count = 0;
  record.quarantine_reason = eviction.reason;
  record.quarantine_ns = eviction.reason == EvictionReason::kFailedDisk ? kMaxQuarantineNs : kFirstQuarantineNs;
  for (int count = 0; count < record.quarantine_count && record.quarantine_ns < kMaxQuarantineNs; ++count) {
    record.quarantine_ns = std::min(2 * record.quarantine_ns, kMaxQuarantineNs);
  }
  ++record.quarantine_count;
}

HostRecord PolicyState::get_record(int host_id) const {
  const auto record = std::ranges::lower_bound(records, host_id, {}, &HostRecord::host_id);
  return record != records.end() && record->host_id == host_id ? *record : HostRecord{host_id};
}

std::uint64_t PolicyState::count_evictions() const {
  std::uint64_t count = 0;
  for (const HostRecord& record : records) count += std::max(record.quarantine_count, 0);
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
