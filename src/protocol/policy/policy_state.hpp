// What the placement policy keeps in the membership, so that every later coordinator has it.
//
// Hosts have no common clock. So each duration counts from the adoption of the membership, and a coordinator subtracts
// the time that has passed on its own clock before it proposes the next membership.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/field_codec.hpp"
#include "base/time.hpp"

namespace rankscan::protocol {

// A host's crashes count until it has run for this long without one.
inline constexpr Nanoseconds kCrashExpiryNs = 60'000'000'000;
// It doubles with each further quarantine of a host.
inline constexpr Nanoseconds kFirstQuarantineNs = 30'000'000'000;
inline constexpr Nanoseconds kMaxQuarantineNs = 3'600'000'000'000;

// Why ranks have left a host that was running. State files store these values.
enum class EvictionReason : std::uint8_t {
  kDrain,
  kBrokenLink,
  kCrashLoop,
  kFailedDisk,
  kSlowCompute,
  kSlowNetwork,
  kSlowDisk
};

constexpr bool is_slowness(EvictionReason reason) {
  return reason >= EvictionReason::kSlowCompute && reason <= EvictionReason::kSlowDisk;
}

// For example "crash loop".
std::string_view get_reason_name(EvictionReason reason);

struct Eviction {
  int host_id = 0;
  EvictionReason reason = EvictionReason::kDrain;

  bool operator==(const Eviction&) const = default;
  static auto get_fields(auto& self) { return std::tie(self.host_id, self.reason); }
};

struct BrokenLink {
  int source_id = 0;  // The lower identifier, unless is_one_way.
  int destination_id = 0;
  bool is_one_way = false;

  bool operator==(const BrokenLink&) const = default;
  static auto get_fields(auto& self) { return std::tie(self.source_id, self.destination_id, self.is_one_way); }
};

struct SilentHost {
  int host_id = 0;
  Nanoseconds silence_ns = 0;  // Before the adoption of the membership.

  bool operator==(const SilentHost&) const = default;
  static auto get_fields(auto& self) { return std::tie(self.host_id, self.silence_ns); }
};

struct HostPenalty {
  int host_id = 0;
  int crash_count = 0;  // Restarts of the host's agent, and returns after which it got ranks again.
  Nanoseconds crash_expiry_ns = 0;
  int quarantine_count = 0;
  Nanoseconds quarantine_ns = 0;  // Until then the host gets no ranks, unless the job needs it.
  EvictionReason quarantine_reason = EvictionReason::kCrashLoop;

  // A job that waits for a file, a copy or a machine gives the host ranks despite its quarantine, and the host then
  // keeps them until that ends.
  [[nodiscard]] bool is_recallable() const {
    return quarantine_ns > 0 && (quarantine_reason == EvictionReason::kCrashLoop || is_slowness(quarantine_reason));
  }
  // The same after a failed disk or a broken link, but only for the input of a task, and it can be evicted again. The
  // host then stores nothing, or the other end of the link leaves. That may not help, so it is tried only a few times.
  [[nodiscard]] bool is_recallable_for_tasks() const {
    constexpr int kMaxRecallCount = 3;
    return is_recallable() || (quarantine_ns > 0 && quarantine_count <= kMaxRecallCount);
  }
  bool operator==(const HostPenalty&) const = default;
  static auto get_fields(auto& self) {
    return std::tie(self.host_id, self.crash_count, self.crash_expiry_ns, self.quarantine_count, self.quarantine_ns,
                    self.quarantine_reason);
  }
};

struct PolicyState {
  std::vector<HostPenalty> penalties;  // By ascending identifier, for the hosts with a crash or a quarantine.
  // These three describe the recovery that led to this membership.
  std::vector<Eviction> evictions;
  std::vector<BrokenLink> broken_links;
  std::vector<SilentHost> silent_hosts;  // So that the move of other ranks does not restart --takeover-after.

  // The state for a membership that is proposed `elapsed_ns` after the adoption of this one.
  [[nodiscard]] PolicyState make_successor(Nanoseconds elapsed_ns) const;
  void add_crashes(int host_id, int crash_count);
  // Quarantines the host, unless it was drained.
  void add_eviction(const Eviction& eviction);
  // A penalty of zeros if the host has none.
  [[nodiscard]] HostPenalty get_penalty(int host_id) const;
  // In the whole job, without drains.
  [[nodiscard]] std::uint64_t count_evictions() const;

  bool operator==(const PolicyState&) const = default;
  static auto get_fields(auto& self) {
    return std::tuple(Packed(self.penalties), Packed(self.evictions), Packed(self.broken_links),
                      Packed(self.silent_hosts), mark_added_in<3>(RemovedField<4, bool>()),
                      mark_added_in<3>(RemovedField<4, bool>()));
  }
};

// For example "the link from host 3 to host 4", or "the link between host 0 and host 1".
std::string describe_links(const std::vector<BrokenLink>& links);

}  // namespace rankscan::protocol
