// Keeps a host's DurableState, stores it after each change, and derives from it whether the host may vote.
//
// Stores run in the background. A vote counts once it is stored, and nothing else in a running job waits for the disk:
// a host that loses an unstored membership is like one that never received it.
#pragma once

#include "protocol/membership/formation_options.hpp"

namespace rankscan::protocol {

// A host's votes on the successor of one membership.
struct Votes {
  MembershipVersion version;
  Ballot promise;
  Ballot accepted_ballot;
  std::optional<OutcomeKind> declared_kind;

  bool operator==(const Votes&) const = default;
};

class DurableStore {
 public:
  // `options` outlives this object. The store of a sub-communicator starts empty, and is never stored.
  explicit DurableStore(const FormationOptions& options);

  // Keeps the promise and the accepted proposal only if `membership` is the stored one.
  void set_membership(const Membership& membership);
  void set_promise(const Ballot& ballot);
  // Under the promised ballot.
  void accept_proposal(const MembershipUpdate& proposal);
  // For the job of the membership.
  void add_declaration(const std::optional<JobOutcome>& outcome);
  void add_ended_job(const EndedJob& job);
  // For a host without a membership, at the request of the rendezvous host.
  void add_retirement(const Retirement& retirement);
  // Collects the result of a finished store, and begins the next if the state has changed. Only an agent's first store
  // blocks: no membership may list an incarnation that a crash would lose.
  void store_state(Nanoseconds now);
  // Blocks until every change has been stored, or has failed to be.
  void flush_state();

  [[nodiscard]] const DurableState& get_state() const { return state_; }
  [[nodiscard]] Votes get_votes() const;
  [[nodiscard]] const Votes& get_stored_votes() const { return stored_votes_; }
  // With the declaration, which a response reports to the coordinator together with the promise.
  [[nodiscard]] bool is_promise_stored() const;
  // The latest change has been stored, or has failed to be.
  [[nodiscard]] bool is_flushed() const { return !has_changed_ && !pending_votes_; }
  // When store_state must be called next.
  [[nodiscard]] Nanoseconds get_next_deadline() const { return is_flushed() ? kNever : deadline_; }
  // In the stored membership.
  [[nodiscard]] bool is_voter() const { return has_vote_ && is_stored_; }
  // Whether a membership of the job has listed this host, which has neither lost its state nor joined another job
  // since.
  [[nodiscard]] bool has_kept_state(std::uint64_t job_id) const { return is_stored_ && has_listed_agent(job_id); }
  // Whether `peer` is this agent, or an earlier one of which the state has every vote.
  [[nodiscard]] bool is_own_agent(const Peer& peer) const;
  // Whether it is, and has joined no job other than `job_id`.
  [[nodiscard]] bool can_vote_as(const Peer& peer, std::uint64_t job_id) const;
  // Whether `membership` gives this host's identifier to another host, after one of its job has listed this host.
  [[nodiscard]] bool is_displaced(const Membership& membership) const;
  // Whether `membership` is a first one that lists an agent of this host which went on to run the stored job instead.
  [[nodiscard]] bool is_obsolete_first_membership(const Membership& membership) const;
  // Whether it is a first one that lists an agent of this host whose vote has ended in another job.
  [[nodiscard]] bool has_forfeited_vote(const Membership& membership) const;
  [[nodiscard]] bool has_retired(std::uint64_t job_id, std::uint64_t generation) const;
  // Null unless the host has joined this job last, and does not know that it has ended.
  [[nodiscard]] const Membership* find_membership(std::uint64_t job_id) const;
  // Returns nullopt if the rendezvous host needs to know nothing.
  [[nodiscard]] std::optional<HostHistory> make_history(const std::vector<JobInquiry>& inquiries) const;

 private:
  [[nodiscard]] bool has_listed_agent(std::uint64_t job_id) const;
  void update_incarnations(const Membership& membership);
  void remove_incarnations(const std::function<bool(const StoredIncarnation&)>& should_remove);
  void begin_store();
  void record_result(std::optional<bool> result);

  const FormationOptions& options_;
  DurableState state_;
  bool has_changed_ = true;
  bool is_stored_ = true;  // The latest attempt succeeded.
  Nanoseconds retry_time_ = 0;
  bool has_begun_store_ = false;
  std::optional<Votes> pending_votes_;  // Of the store in the background.
  Votes stored_votes_;
  Nanoseconds change_time_ = kNever;  // Of the first change since the latest store began.
  Nanoseconds deadline_ = 0;
  bool has_vote_ = false;
};

}  // namespace rankscan::protocol
