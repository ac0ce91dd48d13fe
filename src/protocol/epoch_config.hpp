// What the hosts of a communicator agree on when they begin an epoch.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <vector>

#include "context/host_description.hpp"
#include "plan/planner.hpp"
#include "protocol/decision.hpp"

namespace rankscan::protocol {

// A UDP address, opaque to the protocol. IPv4 addresses are IPv4-mapped.
struct Address {
  std::array<std::uint8_t, 16> ip{};
  std::uint16_t port = 0;

  bool operator==(const Address&) const = default;
};

inline bool is_loopback(const Address& address) {
  constexpr std::array<std::uint8_t, 13> kIpv4Prefix = {0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff, 127};
  constexpr std::array<std::uint8_t, 16> kIpv6Address = {0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1};
  return std::equal(kIpv4Prefix.begin(), kIpv4Prefix.end(), address.ip.begin()) || address.ip == kIpv6Address;
}

struct LinkEmulation {
  Nanoseconds delay_ns = 0;
  Nanoseconds jitter_ns = 0;
  double loss_probability = 0;

  bool operator==(const LinkEmulation&) const = default;
};

enum class Cipher : std::uint8_t { kChaCha20Poly1305, kAes256Gcm };
using Key = std::array<std::uint8_t, 32>;

// The plaintext that fits the least MTU of IPv6, 1,280 bytes. Every path must carry it.
inline constexpr std::uint32_t kBaseDatagramBytes = 1184;

// From the start of a wait to its deadline, with the default timeout.
inline constexpr Nanoseconds kDefaultDeadlineNs = 1'440'000'000;
// Replaces the default timeout while the ranks raise LoopSignal::kSupervised.
inline constexpr Nanoseconds kSupervisedTimeoutNs = 30'000'000'000;

// Trivially copyable; the ranks read it from shared memory.
struct EpochSettings {
  std::uint64_t epoch_id = 0;  // Random. It identifies the job and the communicator too.
  std::uint64_t job_id = 0;    // Equal in all epochs of a job.
  std::uint64_t recovery_count = 0;
  std::uint64_t eviction_count = 0;
  std::uint64_t host_set_id = 0;  // It changes if a host that has ranks leaves, joins or restarts.
  Key key{};                      // Derived from the job key and epoch_id.
  Cipher cipher = Cipher::kChaCha20Poly1305;
  int host = 0;  // This host's index among the communicator's hosts.
  int host_count = 1;
  int tie_breaker = 0;   // The membership's, so that the half that may take over is the half that decides.
  int sender_count = 1;  // Ranks and agents. They share the limit on the bytes that one key encrypts.
  Nanoseconds timeout_ns = 2'000'000'000;  // Or kNever.
  bool has_default_timeout = false;
  // The end of the timeout that is reserved for the view change. A rank returns kNoQuorum by itself if its agent
  // publishes nothing within it.
  Nanoseconds view_change_timeout_ns = 500'000'000;
  std::uint32_t max_datagram_bytes = 1400;  // Plaintext bytes that fit the MTU of every host.
  bool has_exclusive_cores = false;         // Each lane of this host has a core of its own.
  bool is_oversubscribed = false;           // This host has more ranks than cores.
  int job_machine_count = 1;                // See detail::HostDescription.
  int initial_machine_count = 1;            // Likewise.
  std::uint32_t link_local_interface = 0;   // See transport::get_link_local_interface.
  detail::HostResources resources{};
  plan::PlanSettings plan;
  plan::CostParameters costs;
  LinkEmulation link;
  // The simulator lowers this, to shrink the shared memory. Production keeps it.
  std::uint64_t max_segment_bytes = kMaxSegmentBytes;
  bool has_mapping_limit = false;          // A host limits address space or file size. Equal on all hosts.
  bool has_new_process = false;            // This is the first epoch of some rank's connection.
  bool has_unrequested_placement = false;  // Ranks may lack their local input, so only relocatable work may run.
  // SharedRegion derives it: how many times a lane entry is larger than an entry of one rank. 0 without lane entries.
  std::uint64_t lane_entry_scale = 0;
};

struct EpochConfig {
  EpochSettings settings;
  std::vector<plan::EndpointLayout> endpoints;
  std::vector<Address> endpoint_addresses;  // One for each endpoint.
  std::vector<Address> agent_addresses;     // One for each host. Retransmission requests go there.
  // Ascending. A host has the same identifier in all communicators of the job.
  std::vector<int> host_ids;
  bool has_node_ranks = true;  // False under a foreign launcher, where messages name each host by its index.
  bool is_subgroup = false;
};

}  // namespace rankscan::protocol
