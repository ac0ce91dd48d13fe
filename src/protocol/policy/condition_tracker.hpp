// One host's side of the placement policy: it derives the host's condition from local events, and carries out the
// coordinator's directive. A state machine without I/O or clocks.
#pragma once

#include "protocol/membership/hosted_communicator.hpp"
#include "protocol/policy/move_requester.hpp"
#include "protocol/policy/release_tracker.hpp"

namespace rankscan::protocol {

class ConditionTracker {
 public:
  // `options` are those of the job's communicator, and outlive this object.
  explicit ConditionTracker(const FormationOptions& options) : options_(options), release_(options.set_registry) {}

  void request_drain(Nanoseconds now);
  void set_may_complete(Nanoseconds now, bool may_complete);  // See HostCondition.
  void request_stop(Nanoseconds now);
  void record_crash(Nanoseconds now, int job_rank);
  void set_disk_blocked(Nanoseconds now, bool is_blocked);
  void record_relocation(Nanoseconds now, Relocation relocation, const Formation& job);
  // For a failure of the epoch that stands for a timeout.
  void record_timeout() { has_timed_out_ = true; }
  void record_message(const FormationMessage& message, const Formation& job);
  // After on_tick.
  void observe_performance(Nanoseconds now, const JobPerformance& performance, const HostedCommunicator& job);
  void forget_subgroups() { release_.forget_subgroups(); }
  // For each subgroup, after forget_subgroups and before on_tick.
  void observe_communicator(std::uint64_t communicator_id, const HostedCommunicator& communicator);
  // Before and after each tick of `job`, so that no response has the condition of an earlier membership.
  void on_tick(Nanoseconds now, HostedCommunicator& job);

  [[nodiscard]] Nanoseconds get_next_deadline() const { return deadline_; }
  [[nodiscard]] const HostCondition& get_condition() const { return condition_; }
  [[nodiscard]] JobAction get_action() const { return action_; }
  [[nodiscard]] bool is_stopping_alone() const { return is_stopping_alone_; }
  // True once the ranks' time to leave the epoch by themselves has passed.
  [[nodiscard]] bool should_fail_epochs() const { return should_fail_epochs_; }
  [[nodiscard]] bool is_drained() const { return is_drained_; }
  [[nodiscard]] const ReleaseTracker& get_release() const { return release_; }

 private:
  void observe_membership(const HostedCommunicator& job);
  void supervise_job(const HostedCommunicator& job);
  bool may_recover_during_stop(const HostedCommunicator& job);
  void update_action(const HostedCommunicator& job);
  void update_departure(const HostedCommunicator& job);
  void probe_links(const HostedCommunicator& job);
  // Also makes a later `time` a deadline.
  bool has_reached(Nanoseconds time);

  const FormationOptions& options_;
  HostCondition condition_;
  MembershipVersion version_;
  bool is_epoch_current_ = false;  // The job's epoch has the hosts of the latest membership.
  Nanoseconds now_ = 0;
  Nanoseconds deadline_ = kNever;

  JobAction action_ = JobAction::kNone;
  Nanoseconds request_time_ = kNever;          // Of the drain.
  Nanoseconds acknowledgement_time_ = kNever;  // Of this host's request, or the time of the request itself.
  Nanoseconds drain_time_ = kNever;            // Since when the directive is kDrain.
  bool should_fail_epochs_ = false;
  bool is_stopping_alone_ = false;
  Nanoseconds vacancy_time_ = kNever;    // Since when this host is draining and has no ranks.
  MembershipVersion confirmed_version_;  // The newest that another host with ranks is known to have.
  bool is_drained_ = false;
  bool has_had_quorum_ = false;    // Since the drain began.
  bool has_had_subgroup_ = false;  // An undecided one, since the drain began.

  ReleaseTracker release_;
  MoveRequester requester_;
  bool is_disk_blocked_ = false;

  std::set<int> crashed_ranks_;  // Of the crash that was counted last.
  Nanoseconds crash_time_ = kNever;

  std::uint64_t epoch_id_ = 0;                         // Of the job's current epoch.
  bool has_timed_out_ = false;                         // In the job's current epoch, or in one of its subgroups.
  std::set<int> peer_ids_;                             // This host's peers in the calls that timed out.
  std::set<std::uint64_t> observed_communicator_ids_;  // Those whose peers are in peer_ids_.
  std::optional<LinkProber> prober_;
};

}  // namespace rankscan::protocol
