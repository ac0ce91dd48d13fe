// One host's part in choosing the membership that follows its current one: it is a Paxos acceptor, relays polls and
// statuses, and becomes the coordinator if no host that precedes it answers. It is idle while the epoch runs.
#pragma once

#include <set>

#include "protocol/membership/formation_coordinator.hpp"
#include "protocol/membership/neighbor_table.hpp"
#include "protocol/membership/status_relay.hpp"

namespace rankscan::protocol {

class Reconfiguration {
 public:
  // The references outlive this object. Each call of `make_status` returns a greater sequence.
  Reconfiguration(Nanoseconds now, const FormationOptions& options, const Membership& membership, Outbox& outbox,
                  std::function<HostStatus()> make_status);

  void on_state_changed(Nanoseconds now, const HostState& state);
  // `sender` has the same membership. The caller puts get_ballot() on the outbox's messages before the next call.
  void on_message(Nanoseconds now, const Peer& sender, const FormationBallot& ballot, const FormationBody& body);
  // Returns the next membership, if this host is the coordinator and a quorum has accepted it.
  std::optional<MembershipUpdate> on_tick(Nanoseconds now);

  [[nodiscard]] Nanoseconds get_next_deadline() const;
  [[nodiscard]] const FormationBallot& get_ballot() const { return ballot_; }
  // The latest of the promised ballot.
  [[nodiscard]] const std::optional<Poll>& get_poll() const { return poll_; }
  [[nodiscard]] const NeighborTable& get_neighbors() const { return neighbors_; }

 private:
  void promise_ballot(const FormationBallot& ballot);
  void on_query(Nanoseconds now, const Peer& sender, const Query& query);
  void on_query_ack(Nanoseconds now, const Peer& sender, const QueryAck& ack);
  void on_poll(Nanoseconds now, const Peer& sender, const Poll& poll);
  void on_status_batch(Nanoseconds now, const Peer& sender, const StatusBatch& batch);
  void postpone_election(Nanoseconds time);
  void run_election(Nanoseconds now);
  void report_status(Nanoseconds now);
  void forward_status(Nanoseconds now, const HostStatus& status);
  void forward_poll(Nanoseconds now);
  void poll_silent_hosts(Nanoseconds now);
  [[nodiscard]] bool is_electing() const { return demand_time_ != kNever && host_index_ && !coordinator_; }
  [[nodiscard]] Nanoseconds get_election_timeout() const;

  const FormationOptions& options_;
  const Membership& membership_;
  Outbox& outbox_;
  std::function<HostStatus()> make_status_;
  Nanoseconds adoption_time_;
  std::optional<int> host_index_;  // Absent on a spare.
  bool is_member_;
  // A replacement stays silent until a rank has connected, whose settings may yet exclude it.
  bool is_participating_;
  std::optional<Address> own_address_;  // As other hosts see it.
  NeighborTable neighbors_;
  StatusRelay relay_;

  FormationBallot ballot_;
  std::optional<Poll> poll_;  // A proposal in it is accepted.
  // Of the greatest ballot below ballot_ that this host, or one whose status it relays, has accepted.
  std::optional<AcceptedMembership> earlier_proposal_;
  std::set<std::uint64_t> poll_senders_;  // Incarnations that have poll_.
  bool should_forward_poll_ = false;
  bool should_report_ = false;

  Nanoseconds demand_time_ = kNever;  // When this host, or one that queried it, first needed a coordinator.
  bool has_followed_coordinator_ = false;
  BackoffTimer query_timer_;
  bool is_first_query_ = true;
  Nanoseconds candidacy_time_ = kNever;
  Nanoseconds direct_poll_time_ = kNever;
  std::size_t next_direct_host_ = 0;
  std::optional<FormationCoordinator> coordinator_;
};

}  // namespace rankscan::protocol
