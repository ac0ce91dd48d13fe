// One host's part in choosing the membership that follows its current one: it is a Paxos acceptor, relays polls and
// responses, and becomes the coordinator if no host that precedes it answers. It is idle while the epoch runs.
#pragma once

#include <set>

#include "protocol/membership/durable_store.hpp"
#include "protocol/membership/formation_coordinator.hpp"
#include "protocol/membership/idle_host_monitor.hpp"
#include "protocol/membership/neighbor_table.hpp"
#include "protocol/membership/response_relay.hpp"

namespace rankscan::protocol {

class Reconfiguration {
 public:
  // The references outlive this object. `store` has `membership`. Each call of `make_response` returns a greater
  // sequence.
  Reconfiguration(Nanoseconds now, const FormationOptions& options, const Membership& membership, DurableStore& store,
                  Outbox& outbox, std::function<HostResponse()> make_response);

  void on_state_changed(Nanoseconds now, const HostState& state);
  // For an amendment, under which the results of its predecessor still hold.
  void inherit_completed_hosts(HostBitmap hosts) { completed_hosts_ = std::move(hosts); }
  // By host identifier: when the latest heartbeat of each silent overlay neighbor arrived.
  void set_heartbeat_times(std::map<int, Nanoseconds> times) { heartbeat_times_ = std::move(times); }
  // `sender` has the same membership. The caller puts the store's promise on the outbox's messages before the next
  // call.
  void on_message(Nanoseconds now, const Peer& sender, const Ballot& ballot, const FormationBody& body);
  // This agent has received a message that it had itself sent to the address of `receiver_incarnation`.
  void on_own_message(std::uint64_t receiver_incarnation);
  // Returns the next membership, if this host is the coordinator and a quorum has accepted it.
  std::optional<MembershipUpdate> on_tick(Nanoseconds now, const CoordinatorContext& context);

  [[nodiscard]] Nanoseconds get_next_deadline() const;
  // The latest of the promised ballot.
  [[nodiscard]] const std::optional<Poll>& get_poll() const { return poll_; }
  // When a poll last showed that all hosts with ranks, and a quorum, respond.
  [[nodiscard]] Nanoseconds get_response_time() const { return response_time_; }
  // When a poll last showed that a quorum responds, and this host too if it has ranks.
  [[nodiscard]] const std::optional<Nanoseconds>& get_quorum_time() const { return quorum_time_; }
  // A poll has shown that the ranks of the agent which this one replaces have all exited with status 0.
  [[nodiscard]] bool has_complete_predecessor() const {
    return !is_member_ && host_index_ && has_host_bit(completed_hosts_, *host_index_);
  }
  [[nodiscard]] const HostBitmap& get_completed_hosts() const { return completed_hosts_; }
  [[nodiscard]] const NeighborTable& get_neighbors() const { return neighbors_; }

 private:
  void promise_ballot(const Ballot& ballot);
  void on_query(Nanoseconds now, const Peer& sender, const Query& query);
  void on_query_ack(Nanoseconds now, const Peer& sender, const QueryAck& ack);
  void on_poll(Nanoseconds now, const Peer& sender, const Poll& poll);
  void on_response_batch(Nanoseconds now, const Peer& sender, const ResponseBatch& batch);
  void postpone_election(Nanoseconds time);
  void run_election(Nanoseconds now);
  void report_response(Nanoseconds now);
  void forward_response(Nanoseconds now, const HostResponse& response);
  void forward_poll(Nanoseconds now);
  void poll_silent_hosts(Nanoseconds now);
  void query_idle_voters();
  [[nodiscard]] const Ballot& get_promise() const { return store_.get_state().promise; }
  [[nodiscard]] bool is_electing() const { return demand_time_ != kNever && host_index_ && !coordinator_; }
  [[nodiscard]] bool is_first_running_member() const;
  [[nodiscard]] bool is_poll_withheld() const;
  [[nodiscard]] Nanoseconds get_election_timeout() const;

  const FormationOptions& options_;
  const Membership& membership_;
  DurableStore& store_;
  Outbox& outbox_;
  std::function<HostResponse()> make_response_;
  Nanoseconds adoption_time_;
  std::optional<int> host_index_;  // Absent on a spare.
  bool is_member_;
  // A replacement stays silent until a rank has connected, whose settings may yet exclude it.
  bool is_participating_;
  std::optional<Address> own_address_;  // As other hosts see it.
  NeighborTable neighbors_;
  IdleHostMonitor idle_hosts_;
  ResponseRelay relay_;
  DiskAudit disk_audit_{options_, membership_};
  std::map<int, Nanoseconds> heartbeat_times_;
  bool has_idle_request_ = false;  // To enter or leave the idle hosts, or to stop the job.

  Nanoseconds response_time_ = 0;
  std::optional<Nanoseconds> quorum_time_;
  std::optional<Poll> poll_;  // A proposal in it is accepted.
  // Of the greatest ballot that this host, or one whose response it relays, accepted before poll_.
  std::optional<AcceptedMembership> earlier_proposal_;
  std::set<std::uint64_t> poll_senders_;  // Incarnations that have poll_.
  HostBitmap completed_hosts_;            // The union over the polls of all ballots.
  bool should_forward_poll_ = false;
  bool should_report_ = false;
  bool has_reported_acceptance_ = false;
  Votes reported_votes_;            // The stored ones, at the latest response.
  Nanoseconds vote_time_ = kNever;  // Since when a vote of this host has awaited its store.

  Nanoseconds demand_time_ = kNever;  // When this host, or one that queried it, first needed a coordinator.
  bool has_followed_coordinator_ = false;
  BackoffTimer query_timer_;
  bool is_first_query_ = true;
  Nanoseconds candidacy_time_ = kNever;
  Nanoseconds direct_poll_time_ = kNever;
  std::size_t next_direct_host_ = 0;
  std::size_t next_idle_host_ = 0;
  std::optional<FormationCoordinator> coordinator_;
};

}  // namespace rankscan::protocol
