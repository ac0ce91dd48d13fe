// The messages by which agents form the epochs of a communicator.
//
// A host identifier is fixed for the job: the node rank, or under a foreign launcher the host's lowest rank. An
// incarnation is a random, nonzero value that an agent draws when it starts. The root is the communicator's lowest
// host.
#pragma once

#include <optional>
#include <string>
#include <tuple>
#include <variant>
#include <vector>

#include "base/field_codec.hpp"
#include "protocol/epoch_config.hpp"

namespace rankscan::protocol {

// Equal on all hosts.
struct JobSettings {
  int rank_count = 1;
  int host_count = 0;  // 0 under a foreign launcher.
  plan::PlanSettings plan;
  bool is_flat = false;
  Nanoseconds timeout_ns = 0;

  bool operator==(const JobSettings&) const = default;
  static auto get_fields(auto& self) {
    // A copy of the whole PlanSettings would include its uninitialized padding.
    auto& [algorithm, agreement, max_ports, radix, lane_shape, lane_radix, segment_bytes, parenthesisation] = self.plan;
    return std::tie(self.rank_count, self.host_count, algorithm, agreement, max_ports, radix, lane_shape, lane_radix,
                    segment_bytes, parenthesisation, self.is_flat, self.timeout_ns);
  }
};

struct Peer {
  int host_id = -1;
  std::uint64_t incarnation = 0;  // 0 if unknown.
  Address address;

  bool operator==(const Peer&) const = default;
  static auto get_fields(auto& self) { return std::tie(self.host_id, self.incarnation, self.address); }
};

// A host's contribution to the next epoch. It exists once all the host's members have attached.
struct HostOffer {
  std::vector<plan::EndpointLayout> endpoints;  // Their `host` is unset.
  std::vector<std::uint16_t> ports;             // One for each endpoint.
  double lanes_per_core = 1;
  Cipher cipher = Cipher::kChaCha20Poly1305;
  std::uint32_t max_payload_bytes = 0;  // Of a UDP datagram.
  std::uint64_t receive_buffer_bytes = 0;

  static auto get_fields(auto& self) {
    return std::tie(self.endpoints, self.ports, self.lanes_per_core, self.cipher, self.max_payload_bytes,
                    self.receive_buffer_bytes);
  }
};

// Why no further epoch can form.
struct Departure {
  std::string message;
  int exit_status = 0;  // 0 if a member left without failing.

  bool operator==(const Departure&) const = default;
  static auto get_fields(auto& self) { return std::tie(self.message, self.exit_status); }
};

// Keeps the first departure, unless only the later one is a failure. Returns true if `current` changed.
bool merge_departure(std::optional<Departure>& current, const std::optional<Departure>& candidate);

struct HostState {
  std::optional<JobSettings> settings;  // Known once a rank has connected.
  bool is_waiting = false;              // A member waits for the next epoch.
  std::string missing_ranks;            // The members that do not.
  std::optional<HostOffer> offer;
  std::optional<Departure> departure;
  bool is_finished = false;  // No member needs anything from another host again.

  static auto get_fields(auto& self) {
    return std::tie(self.settings, self.is_waiting, self.missing_ranks, self.offer, self.departure, self.is_finished);
  }
};

// The description of an epoch that all its hosts share.
struct Roster {
  std::uint64_t generation = 0;  // 1 for the communicator's first epoch.
  std::uint64_t epoch_id = 0;
  JobSettings settings;
  plan::CostParameters costs;
  Cipher cipher = Cipher::kChaCha20Poly1305;
  std::uint32_t max_payload_bytes = 0;
  std::vector<Peer> hosts;                      // By ascending identifier.
  std::vector<plan::EndpointLayout> endpoints;  // In rank order. `host` is an index into `hosts`.
  std::vector<std::uint16_t> ports;

  // Returns the index into `hosts`, or nullopt.
  [[nodiscard]] std::optional<int> find_host(int host_id) const;
  [[nodiscard]] bool is_well_formed() const;
  static auto get_fields(auto& self) {
    return std::tuple_cat(
        std::tie(self.generation, self.epoch_id, self.settings, self.costs, self.cipher, self.max_payload_bytes),
        std::tuple(Packed(self.hosts), Packed(self.endpoints), Packed(self.ports)));
  }
};

// A roster for a host that has the previous one.
struct RosterUpdate {
  std::uint64_t base_epoch_id = 0;
  Roster changes;  // Without endpoints, and without the hosts whose entries equal those of the base.

  static auto get_fields(auto& self) { return std::tie(self.base_epoch_id, self.changes); }
};

// To the root; from a host that is not in the latest roster, also to its contacts.
struct Announce {
  std::uint64_t sequence = 0;  // Orders the states of one incarnation.
  Address destination;         // The receiver's address as the sender knows it.
  HostState state;

  static auto get_fields(auto& self) { return std::tie(self.sequence, self.destination, self.state); }
};

// Answers an Announce that did not name the receiver's incarnation, or whose receiver is not the root.
struct Challenge {
  Address destination;  // From the Announce.
  std::optional<Address> root_address;

  static auto get_fields(auto& self) { return std::tie(self.destination, self.root_address); }
};

// From the root: the answer to an Announce, and sent to all hosts when `version` changes.
struct Progress {
  std::uint64_t announce_sequence = 0;  // The latest that the root has from the receiver.
  std::uint64_t version = 0;            // Counts the changes of `departure` and `is_released`.
  std::string missing_hosts;
  std::optional<Departure> departure;
  bool is_released = false;  // Every host is finished.

  static auto get_fields(auto& self) {
    return std::tie(self.announce_sequence, self.version, self.missing_hosts, self.departure, self.is_released);
  }
};

struct ProgressAck {
  std::uint64_t version = 0;
};

// From the root, whose address or incarnation the receiver may not know: asks for an Announce.
struct Solicit {
  static auto get_fields(auto& /*self*/) { return std::tie(); }
};

enum class TreePhase : std::uint8_t {
  kUnknown,
  kAdopted,  // The host has the roster.
  kReady,    // All hosts of its subtree have it, and have warmed their paths.
  kStarted,  // The host has passed the epoch to its ranks.
};

struct TreeAck {
  std::uint64_t epoch_id = 0;
  TreePhase phase = TreePhase::kUnknown;

  static auto get_fields(auto& self) { return std::tie(self.epoch_id, self.phase); }
};

struct Start {
  std::uint64_t epoch_id = 0;
};

inline constexpr std::uint32_t kWarmUpRound = UINT32_MAX;

struct Ping {
  std::uint32_t round = 0;  // A calibration round, or kWarmUpRound.
  std::vector<std::array<std::byte, 1024>> padding;

  static auto get_fields(auto& self) { return std::tie(self.round, self.padding); }
};

struct Pong {
  std::uint32_t round = 0;
};

using FormationBody =
    std::variant<Announce, Challenge, Progress, ProgressAck, Solicit, Roster, TreeAck, Start, Ping, Pong, RosterUpdate>;

// Returns the Roster or the RosterUpdate::changes that `body` holds, or null.
const Roster* find_roster(const FormationBody& body);

struct FormationMessage {
  std::uint64_t communicator_id = 0;
  int sender_host_id = 0;
  std::uint64_t sender_incarnation = 0;
  std::uint64_t sender_generation = 0;  // Of the latest roster that the sender knows.
  // A message changes state only if it names its receiver, which excludes messages for earlier agents and other jobs.
  std::uint64_t receiver_incarnation = 0;
  FormationBody body;

  static auto get_fields(auto& self) {
    return std::tie(self.communicator_id, self.sender_host_id, self.sender_incarnation, self.sender_generation,
                    self.receiver_incarnation, self.body);
  }
};

// Messages that await their envelope.
using Outbox = std::vector<std::pair<Peer, FormationBody>>;

// Names the first setting that differs and both values, or returns nullopt.
std::optional<std::string> describe_difference(const JobSettings& first, const std::string& first_owner,
                                               const JobSettings& second, const std::string& second_owner);

}  // namespace rankscan::protocol
