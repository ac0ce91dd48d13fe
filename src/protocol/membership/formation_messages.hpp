// The messages by which agents agree on the memberships of a communicator.
#pragma once

#include <variant>

#include "protocol/membership/host_response.hpp"
#include "protocol/quorum.hpp"

namespace rankscan::protocol {

struct AcceptedMembership {
  Ballot ballot;
  MembershipUpdate update;

  static auto get_fields(auto& self) { return std::tie(self.ballot, self.update); }
};

// An agent that has run with this state.
struct StoredIncarnation {
  std::uint64_t incarnation = 0;
  std::uint64_t job_id = 0;  // The only job in which it may have voted, or 0.
  bool was_listed = false;   // By a membership of that job.

  static auto get_fields(auto& self) { return std::tie(self.incarnation, self.job_id, self.was_listed); }
};

// A promise to take no part in the memberships of a job up to and including `generation`.
struct Retirement {
  std::uint64_t job_id = 0;
  std::uint64_t generation = 0;
};

// How far a host has followed a job. Of two positions in one job, the greater is the newer.
struct JobPosition {
  std::uint64_t job_id = 0;
  MembershipVersion version;
  Ballot accepted_ballot;  // The least ballot if the host has accepted no successor.

  auto operator<=>(const JobPosition&) const = default;  // NOLINT(modernize-use-nullptr): a false positive.
};

// What the rendezvous host needs to know of a host's durable state; see EarlierJobs.
struct HostHistory {
  bool force_new_job = false;
  std::optional<JobPosition> position;  // In a job that has not ended, as far as the host knows.
  std::vector<std::uint64_t> incarnations;
  std::vector<Retirement> retirements;       // All are stored.
  std::vector<std::uint64_t> ended_job_ids;  // Among those of the inquiries.
  std::vector<Membership> memberships;  // On request: the stored one, and any successor that the host has accepted.
  bool has_abandoned_job = false;
  std::vector<StoredIncarnation> former_incarnations;  // Only while there are inquiries.

  static auto get_fields(auto& self) {
    return std::tie(self.force_new_job, self.position, self.incarnations, self.retirements, self.ended_job_ids,
                    self.memberships, self.has_abandoned_job, self.former_incarnations);
  }
};

// From the rendezvous host, about an earlier job that may still be running.
struct JobInquiry {
  std::uint64_t job_id = 0;
  std::uint64_t retirement_generation = 0;  // If nonzero, the receiver retires up to it.
  int source_host_id = -1;                  // This host sends its memberships.

  bool operator==(const JobInquiry&) const = default;
  static auto get_fields(auto& self) { return std::tie(self.job_id, self.retirement_generation, self.source_host_id); }
};

// From a host that has no membership yet, to its contacts.
struct Join {
  Address destination;  // The receiver's address as the sender knows it.
  HostResponse response;
  std::optional<HostHistory> history;
  bool is_start_vote = false;     // The receiver may start the job without the missing hosts.
  bool is_first_contact = false;  // The receiver has the first address of the sender's --rendezvous.
  JobIdentity identity;

  static auto get_fields(auto& self) {
    return std::tuple_cat(
        std::tie(self.destination, self.response, self.history),
        std::tuple(pack_flags(self.is_start_vote, self.is_first_contact), OmittedIfDefault(self.identity)));
  }
};

// Answers the Join of a host that belongs to another job, or that is too late for this one.
struct Refusal {
  std::string reason;
  bool is_final = false;         // False if the sender may be about to exit, and so to free its address.
  bool is_disagreement = false;  // Both hosts are meant for one job, which fails.
  bool is_too_late = false;      // The receiver has the identity of a job that is complete, or has been declared so.

  static auto get_fields(auto& self) {
    return std::tie(self.reason, self.is_final, self.is_disagreement, self.is_too_late);
  }
};

// Answers a message that did not name the receiver's incarnation. The fields echo a Join, and are otherwise zero.
struct Challenge {
  Address destination;
  std::uint32_t sequence = 0;

  static auto get_fields(auto& self) { return std::tie(self.destination, self.sequence); }
};

// The rendezvous host's answer to a Join, and a released host's answer to any request.
struct Progress {
  std::uint32_t sequence = 0;  // Of the receiver's latest response that the sender has.
  ResponseSummary summary;
  std::vector<JobInquiry> inquiries;

  static auto get_fields(auto& self) {
    return std::tuple_cat(std::tie(self.sequence, self.summary), std::tuple(OmittedIfDefault(self.inquiries)));
  }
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

// A bit for each host index. Trailing zero bytes are omitted.
using HostBitmap = std::vector<std::uint8_t>;

inline void set_host_bit(HostBitmap& bitmap, int host) {
  bitmap.resize(std::max<std::size_t>(bitmap.size(), host / 8 + 1));
  bitmap[host / 8] |= static_cast<std::uint8_t>(1U << (host % 8));
}

inline bool has_host_bit(const HostBitmap& bitmap, int host) {
  return host / 8 < std::ssize(bitmap) && (bitmap[host / 8] & (1U << (host % 8))) != 0;
}

// From the coordinator to all hosts: Paxos phase 1a, or with a proposal phase 2a. Every host answers with its response.
struct Poll {
  std::uint32_t number = 0;  // Counts the polls of a ballot.
  // If false, the poll takes only the binomial tree, which costs one message a host but tolerates no fault.
  bool is_flooded = false;
  Address coordinator_address;
  ResponseSummary summary;
  HostBitmap responded_hosts;  // The coordinator has a recent response.
  HostBitmap completed_hosts;  // The member has reported a complete result under this membership.
  std::optional<MembershipUpdate> proposal;
  std::uint32_t audit_number = 0;  // Counts the ballot's audits. See OutputAudit.

  [[nodiscard]] bool has_responded(int host) const { return has_host_bit(responded_hosts, host); }
  static auto get_fields(auto& self) {
    return std::tuple_cat(
        std::tie(self.number, self.is_flooded, self.coordinator_address, self.summary, self.proposal),
        std::tuple(Packed(self.responded_hosts), Packed(self.completed_hosts), OmittedIfDefault(self.audit_number)));
  }
};

// Responses on their way to the coordinator: Paxos phases 1b and 2b.
struct ResponseBatch {
  std::uint32_t batch_id = 0;
  std::vector<HostResponse> responses;
  std::optional<AcceptedMembership> accepted;  // Of no lower ballot than what any of these hosts accepted earlier.

  static auto get_fields(auto& self) { return std::tie(self.batch_id, self.responses, self.accepted); }
};

struct ResponseAck {
  std::uint32_t batch_id = 0;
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

// Announces the end of a job, or answers any message of a job that has ended. That fact is permanent, so any
// incarnation accepts it.
struct JobEnd {
  EndedJob job;
  bool needs_ack = false;  // The acknowledgement is another JobEnd.

  static auto get_fields(auto& self) { return std::tie(self.job, self.needs_ack); }
};

// While a subgroup forms after the job's epoch has failed: asks which of the receiver's `job_ranks` have no open
// communicator left, and so will never create the subgroup. The reply has the first of those. If there is none, it is
// empty if one of the ranks waits for the job's next epoch, and is otherwise omitted.
struct DepartureQuery {
  std::vector<int> job_ranks;
  bool is_reply = false;

  static auto get_fields(auto& self) { return std::tie(self.job_ranks, self.is_reply); }
};

using FormationBody =
    std::variant<Join, Challenge, Progress, Query, QueryAck, Poll, ResponseBatch, ResponseAck, MembershipRequest,
                 Membership, MembershipUpdate, TreeAck, Start, Ping, Pong, JobEnd, Refusal, DepartureQuery>;

enum class JobPhase : std::uint8_t {
  kRunning,
  kCompleting,  // A rank has exited with status 0, or has declared the job complete.
  kAborting,    // The job is failing or stopping.
};

struct SenderView {
  std::uint64_t job_id = 0;
  MembershipVersion version;  // Of the sender's newest membership.
  Ballot ballot;              // The greatest that the sender has promised.
  JobPhase phase = JobPhase::kRunning;

  static auto get_fields(auto& self) { return std::tie(self.job_id, self.version, self.ballot, self.phase); }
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
