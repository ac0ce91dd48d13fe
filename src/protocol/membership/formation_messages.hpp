// The messages by which agents agree on the memberships of a communicator.
#pragma once

#include <variant>

#include "protocol/membership/host_status.hpp"

namespace rankscan::protocol {

// A Paxos ballot for the membership that follows the current one. Within a round, the lowest host wins.
struct FormationBallot {
  std::uint32_t round = 0;
  int host_id = 0;
  std::uint64_t incarnation = 0;

  bool operator==(const FormationBallot&) const = default;
  bool operator<(const FormationBallot& other) const {
    return std::tie(round, other.host_id, incarnation) < std::tie(other.round, host_id, other.incarnation);
  }
};

struct AcceptedMembership {
  FormationBallot ballot;
  MembershipUpdate update;

  static auto get_fields(auto& self) { return std::tie(self.ballot, self.update); }
};

// From a host that has no membership yet, to its contacts.
struct Join {
  Address destination;  // The receiver's address as the sender knows it.
  HostStatus status;

  static auto get_fields(auto& self) { return std::tie(self.destination, self.status); }
};

// Answers a message that did not name the receiver's incarnation. The fields echo a Join, and are otherwise zero.
struct Challenge {
  Address destination;
  std::uint64_t sequence = 0;

  static auto get_fields(auto& self) { return std::tie(self.destination, self.sequence); }
};

// The rendezvous host's answer to a Join, and a released host's answer to any request.
struct Progress {
  std::uint64_t sequence = 0;  // Of the receiver's latest status that the sender has.
  StatusSummary summary;

  static auto get_fields(auto& self) { return std::tie(self.sequence, self.summary); }
};

// Asks whether the receiver runs. The envelopes of both messages reveal a newer membership or ballot.
struct Query {
  bool needs_coordinator = false;

  static auto get_fields(auto& self) { return std::tie(self.needs_coordinator); }
};

struct QueryAck {
  Address observed_address;  // Of the receiver.

  static auto get_fields(auto& self) { return std::tie(self.observed_address); }
};

// From the coordinator to all hosts: Paxos phase 1a, or with a proposal phase 2a. Every host answers with its status.
struct Poll {
  std::uint32_t number = 0;  // Counts the polls of a ballot.
  // If false, the poll takes only the binomial tree, which costs one message a host but tolerates no fault.
  bool is_flooded = false;
  Address coordinator_address;
  StatusSummary summary;
  std::vector<std::uint8_t> answered_hosts;  // A bit for each host index: the coordinator has a recent status.
  std::optional<MembershipUpdate> proposal;

  void set_answered(int host) {
    answered_hosts.resize(std::max<std::size_t>(answered_hosts.size(), host / 8 + 1));
    answered_hosts[host / 8] |= static_cast<std::uint8_t>(1U << (host % 8));
  }
  [[nodiscard]] bool has_answered(int host) const {
    return host / 8 < std::ssize(answered_hosts) && (answered_hosts[host / 8] & (1U << (host % 8))) != 0;
  }
  static auto get_fields(auto& self) {
    return std::tuple_cat(std::tie(self.number, self.is_flooded, self.coordinator_address, self.summary, self.proposal),
                          std::make_tuple(Packed(self.answered_hosts)));
  }
};

// Statuses on their way to the coordinator: Paxos phases 1b and 2b.
struct StatusBatch {
  std::uint64_t batch_id = 0;
  std::vector<HostStatus> statuses;
  std::optional<AcceptedMembership> accepted;  // Of no lower ballot than what any of these hosts accepted earlier.

  static auto get_fields(auto& self) { return std::tie(self.batch_id, self.statuses, self.accepted); }
};

struct StatusAck {
  std::uint64_t batch_id = 0;
};

struct MembershipRequest {
  static auto get_fields(auto& /*self*/) { return std::tie(); }
};

enum class TreePhase : std::uint8_t {
  kUnknown,
  kAdopted,  // The host has the membership.
  kReady,    // All hosts of its subtree have it, and have warmed their paths.
  kStarted,  // The host has passed the epoch to its ranks.
};

struct TreeAck {
  TreePhase phase = TreePhase::kUnknown;
};

struct Start {
  static auto get_fields(auto& /*self*/) { return std::tie(); }
};

inline constexpr std::uint32_t kWarmUpRound = UINT32_MAX;

struct Ping {
  std::uint32_t round = kWarmUpRound;  // Or a calibration round.
  std::vector<std::array<std::byte, 1024>> padding;

  static auto get_fields(auto& self) { return std::tie(self.round, self.padding); }
};

struct Pong {
  std::uint32_t round = 0;
};

using FormationBody = std::variant<Join, Challenge, Progress, Query, QueryAck, Poll, StatusBatch, StatusAck,
                                   MembershipRequest, Membership, MembershipUpdate, TreeAck, Start, Ping, Pong>;

struct SenderView {
  std::uint64_t job_id = 0;
  MembershipVersion version;  // Of the sender's latest membership.
  FormationBallot ballot;     // The greatest that the sender has promised.
};

struct FormationMessage {
  std::uint64_t communicator_id = 0;
  int sender_host_id = 0;
  std::uint64_t sender_incarnation = 0;
  // A message changes state only if it names its receiver, which excludes messages for earlier agents and other jobs.
  std::uint64_t receiver_incarnation = 0;
  std::optional<SenderView> view;  // Absent if the sender has no membership.
  FormationBody body;

  [[nodiscard]] MembershipVersion get_version() const { return view ? view->version : MembershipVersion{}; }
  static auto get_fields(auto& self) {
    return std::tie(self.communicator_id, self.sender_host_id, self.sender_incarnation, self.receiver_incarnation,
                    self.view, self.body);
  }
};

struct AddressedMessage {
  Address destination;
  FormationMessage message;
};

// Messages that await their envelope.
using Outbox = std::vector<std::pair<Peer, FormationBody>>;

}  // namespace rankscan::protocol
