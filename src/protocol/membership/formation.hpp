// One host's part in the sequence of memberships of one communicator: at start-up, in split and in recover.
// A state machine without I/O or clocks.
//
// The rendezvous host builds a job's first membership, and the hosts of each membership choose the next. Relative to
// its newest membership, an agent is a member if that lists its incarnation, a replacement if that lists another
// incarnation of its host, and otherwise a spare. Only a member takes part in the epoch. A vote counts only if it names
// the receiver's membership, so an agent that is behind must first fetch that from any other. The last value that the
// hosts choose is the job's outcome. docs/internals/membership.md has the rules.
//
// After any number of inputs the caller calls on_tick and sends take_messages(). It calls on_tick again no later than
// get_next_deadline().
#pragma once

#include "protocol/bootstrap/join_client.hpp"
#include "protocol/bootstrap/rendezvous.hpp"
#include "protocol/membership/reconfiguration.hpp"
#include "protocol/membership/start_tree.hpp"
#include "protocol/termination/end_announcer.hpp"

namespace rankscan::protocol {

class Formation {
 public:
  explicit Formation(FormationOptions options);
  Formation(const Formation&) = delete;
  Formation& operator=(const Formation&) = delete;

  // For a sub-communicator, whose rank r is `job_ranks[r]`: its hosts follow from each membership of the job.
  void follow_job(Nanoseconds now, const Membership& job, const std::vector<int>& job_ranks);
  // Adopts the stored membership or outcome, if this agent's launcher has joined that job. Only the first call has an
  // effect, and on_message and on_tick imply it.
  void resume_job(Nanoseconds now);
  // The timeout counts from the next tick, unless one is already running.
  void set_missing_host_timeout(Nanoseconds timeout_ns) { options_.missing_host_timeout_ns = timeout_ns; }
  void set_contacts(Nanoseconds now, std::vector<Address> contacts,
                    std::vector<std::optional<Address>> rendezvous_addresses);
  // An offer's ports stay bound until an epoch is adopted, even if the offer is withdrawn. Adoption withdraws it.
  void set_state(Nanoseconds now, HostState state);
  // The ranks have waited for --recover-timeout. A learner that replaces a host then leaves, without failing the job.
  void on_wait_expired(std::string reason);
  // This host takes no further part in the job. To the others it is lost.
  void exclude_host(std::string reason);
  void on_message(Nanoseconds now, const Address& source, const FormationMessage& message);
  void on_tick(Nanoseconds now);
  std::vector<AddressedMessage> take_messages();
  [[nodiscard]] Nanoseconds get_next_deadline() const;

  // Null before the first.
  [[nodiscard]] const std::shared_ptr<const Membership>& get_membership() const { return membership_; }
  // The newest membership that changed more than the idle hosts.
  [[nodiscard]] const std::shared_ptr<const Membership>& get_placement() const { return placement_; }
  [[nodiscard]] MembershipVersion get_version() const {
    return membership_ ? membership_->version : MembershipVersion{};
  }
  // For a sub-communicator: the generation of the job's placement that its newest membership descends from.
  [[nodiscard]] std::uint64_t get_job_generation() const;
  // The host identifier changes if the host resumes a job under its stored one, or loses its node rank to a duplicate.
  [[nodiscard]] const Peer& get_self() const { return options_.self; }
  [[nodiscard]] bool has_had_epoch() const { return epoch_count_ > 0; }
  [[nodiscard]] bool is_member() const { return membership_ && membership_->find_member(options_.self); }
  [[nodiscard]] bool is_spare() const { return membership_ && !membership_->find_host(options_.self.host_id); }
  [[nodiscard]] bool is_voter() const { return store_.is_voter(); }
  // This host has another identity or other settings than the job, was not admitted in time, gave up without a quorum,
  // or was replaced and cannot become a spare. It stays silent.
  [[nodiscard]] bool is_excluded() const { return is_excluded_; }

  // For the epoch of the newest membership; see StartTree.
  void warm_paths(Nanoseconds now, std::set<int> hosts) {
    warm_hosts_ = std::move(hosts);
    if (tree_) tree_->warm_paths(now, warm_hosts_);
  }
  // Pings those of `peers` whose paths are not warm, ahead of the epoch that will need them.
  void prepare_paths(const std::vector<Peer>& peers);
  // See Reconfiguration.
  void set_heartbeat_times(std::map<int, Nanoseconds> times) {
    if (reconfiguration_) reconfiguration_->set_heartbeat_times(std::move(times));
  }
  void start_epoch(Nanoseconds now);
  [[nodiscard]] bool is_started() const { return !tree_ || tree_->is_started(); }

  // The identifiers of listed hosts of which another incarnation has appeared since the last call.
  std::vector<int> take_replaced_hosts() { return std::exchange(replaced_hosts_, {}); }
  [[nodiscard]] const std::optional<TerminationReason>& get_termination() const { return summary_.termination; }
  // Set once another host that is meant for this job has turned out to have other input. The caller fails the job.
  [[nodiscard]] const std::optional<std::string>& get_disagreement() const { return disagreement_; }
  [[nodiscard]] const JobDirective& get_directive() const { return summary_.directive; }
  [[nodiscard]] bool is_any_host_waiting() const { return state_.is_waiting || summary_.is_waiting; }
  [[nodiscard]] bool has_offer() const { return state_.offer.has_value(); }
  [[nodiscard]] bool has_stored_promise() const {
    return store_.get_state().promise != Ballot{} && store_.is_promise_stored();
  }
  [[nodiscard]] bool has_proposal() const { return store_.get_state().accepted.has_value(); }
  // The membership lacks `report`, and a later one can get it from this host.
  [[nodiscard]] bool is_output_pending(const OutputReport& report) const;
  [[nodiscard]] std::string describe_missing_hosts() const;
  // When the latest message for this agent arrived.
  [[nodiscard]] const std::optional<Nanoseconds>& get_contact_time() const { return contact_time_; }
  // No host needs anything from this one any more.
  [[nodiscard]] bool is_released() const;

  [[nodiscard]] bool has_job_ended() const { return announcer_.has_value(); }
  // Absent unless the job has ended with an outcome, and this host's launcher started before that was proposed.
  [[nodiscard]] std::optional<JobOutcome> get_outcome() const;
  // Present if this launcher knows an outcome of the job, but has not taken part in it. It states that outcome.
  [[nodiscard]] std::optional<std::string> describe_missed_end() const;
  [[nodiscard]] const std::optional<JobOutcome>& get_declared_outcome() const { return summary_.declared_outcome; }
  // The loss of this host can no longer change the outcome that was declared.
  [[nodiscard]] bool is_declaration_replicated() const { return summary_.is_declaration_replicated; }
  // Whether polls have shown this host in contact with a quorum throughout the last `duration_ns`.
  [[nodiscard]] bool has_had_quorum(Nanoseconds now, Nanoseconds duration_ns) const;
  // When this host first knew of a failure, a declaration or the end of the job.
  [[nodiscard]] Nanoseconds get_conclusion_time() const { return conclusion_time_; }
  // When this host last learned that all the hosts respond which the outcome needs.
  [[nodiscard]] Nanoseconds get_response_time() const { return response_time_; }

 private:
  void on_job_message(Nanoseconds now, const Peer& sender, const FormationMessage& message);
  bool refuse_other_job(const Peer& sender, const Join& join, bool is_addressed);
  [[nodiscard]] std::optional<std::string> describe_disagreement(const JobIdentity& job, const std::string& owner,
                                                                 const Peer& sender, const Join& join) const;
  void on_refusal(Nanoseconds now, const Refusal& refusal);
  void inform_late_host(const Peer& sender, const Join& join);
  void record_missed_end(Nanoseconds now, std::string description);
  void check_next_job_deadline(Nanoseconds now);
  void on_job_end(Nanoseconds now, const Peer& sender, const JobEnd& end);
  void on_progress(Nanoseconds now, const ResponseSummary& summary, const std::vector<JobInquiry>& inquiries);
  void on_misaddressed_message(const Peer& sender, const FormationBody& body);
  bool handle_unversioned_message(Nanoseconds now, const Peer& sender, const FormationMessage& message);
  void on_older_message(Nanoseconds now, const Peer& sender, const FormationMessage& message);
  void on_newer_message(Nanoseconds now, const Peer& sender, const FormationMessage& message);
  void on_current_message(Nanoseconds now, const Peer& sender, const FormationMessage& message);
  [[nodiscard]] bool may_join(const Peer& sender, JobPhase phase, const Membership& membership) const;
  void apply_update(Nanoseconds now, const Peer& sender, const MembershipUpdate& update);
  void adopt_membership(Nanoseconds now, const Peer& sender, Membership membership, const MembershipUpdate* update);
  bool resolve_displacement(const Membership& membership);
  void set_membership(Nanoseconds now, Membership membership);
  void run_rendezvous(Nanoseconds now);
  void adopt_first_membership(Nanoseconds now);
  void run_reconfiguration(Nanoseconds now);
  void end_job(Nanoseconds now, const EndedJob& job);
  void notify_spares();
  void merge_summary(const ResponseSummary& summary);
  void add_declaration(const std::optional<JobOutcome>& outcome);
  [[nodiscard]] std::optional<std::string> find_settings_difference(const Membership& membership) const;
  void check_settings();
  HostResponse make_response();
  [[nodiscard]] JobPhase get_phase() const;
  [[nodiscard]] std::string describe_awaited_hosts() const;
  void stamp_messages();

  FormationOptions options_;
  DurableStore store_{options_};
  Outbox outbox_;
  std::vector<AddressedMessage> messages_;
  HostState state_;
  std::uint32_t sequence_ = 0;
  std::uint32_t epoch_count_ = 0;
  ResponseSummary summary_;

  JoinClient join_client_;
  std::optional<Rendezvous> rendezvous_;
  std::vector<JobInquiry> inquiries_;
  std::string identity_conflict_;  // The latest between this host and another, before the first membership.
  std::optional<std::string> disagreement_;
  std::string missed_end_;  // Set if a job with this host's identity has ended without it since the agent started.
  Nanoseconds next_job_deadline_ =
      kNever;  // This host then leaves, unless another has shown that a job starts or runs.
  std::shared_ptr<const Membership> first_membership_;  // Built by this host, and not stored yet.

  std::shared_ptr<const Membership> membership_;
  std::shared_ptr<const Membership> placement_;
  std::optional<Reconfiguration> reconfiguration_;
  WarmPaths warm_paths_;
  std::set<int> warm_hosts_;  // Of the epoch of placement_.
  std::optional<StartTree> tree_;
  std::optional<EndAnnouncer> announcer_;
  std::map<std::uint64_t, Peer> late_hosts_;  // By incarnation. They have asked to join after the declaration.
  Nanoseconds conclusion_time_ = kNever;
  Nanoseconds response_time_ = 0;
  Nanoseconds quorum_start_time_ = kNever;  // Of the latest interval of contact with a quorum.
  Nanoseconds quorum_end_time_ = 0;         // That interval ends then, unless another poll extends it.

  Peer newer_peer_;  // It has a newer membership, which this host requests at request_time_.
  Nanoseconds request_time_ = kNever;
  Nanoseconds earliest_request_time_ = 0;
  std::vector<int> replaced_hosts_;
  std::map<std::uint64_t, MembershipVersion> replacement_versions_;  // By incarnation: when it first appeared.
  std::optional<Nanoseconds> contact_time_;
  bool has_notified_spares_ = false;
  bool has_resumed_ = options_.communicator_id != 0;
  bool is_excluded_ = false;
};

}  // namespace rankscan::protocol
