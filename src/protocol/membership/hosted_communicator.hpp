// The agent's state for one communicator: its local members, the formation of its next epoch, and its current epoch.
#pragma once

#include "protocol/membership/agent_platform.hpp"
#include "protocol/membership/formation.hpp"

namespace rankscan::protocol {

// What the communicators of an agent share.
struct HostContext {
  AgentPlatform& platform;
  Nanoseconds recover_timeout_ns = kNever;
  std::optional<JobSettings> settings;  // Known once a rank has connected.
  std::map<int, std::string> programs;  // By job rank, as of its latest connection. See HostOffer.
  std::set<int> failed_subgroup_ranks;  // See AgentCore::has_left_failed_subgroup.
  bool has_foreign_launcher = false;

  // Of the wait for a subgroup's first epoch. MPI's first call on a communicator includes that wait, so under a foreign
  // launcher a member may be as late as for a call.
  [[nodiscard]] Nanoseconds get_split_timeout() const {
    return has_foreign_launcher && settings ? std::max(recover_timeout_ns, settings->timeout_ns) : recover_timeout_ns;
  }
};

class HostedCommunicator {
 public:
  // `member_count` counts this host's members until a membership lists them. `job_ranks` has the job rank of each rank
  // of a sub-communicator, and is empty for the job's communicator.
  HostedCommunicator(HostContext& context, FormationOptions options, int member_count, std::vector<int> job_ranks = {});

  void add_member(int job_rank, int rank);
  void on_connect(int job_rank) {
    if (has_member(job_rank)) members_.at(job_rank).is_new = true;
  }
  void on_attach(Nanoseconds now, int job_rank, std::uint64_t request_id);
  void on_close(Nanoseconds now, int job_rank);
  // Withdraws a member's pending request and, unless it has closed the communicator, fails the epoch.
  void on_member_lost(Nanoseconds now, int job_rank, StatusCode code, const std::string& description);
  // No further epoch can form. Waiting members, here and on other hosts, get an error.
  // Terminates a subgroup, of which `description` names a lost rank or host.
  void record_lost_member(const std::string& description);
  void record_termination(const TerminationReason& reason);
  void start_view_change(Nanoseconds now, const Cause& cause);
  // Fails the epoch if `is_lost` is true for any of its hosts.
  void on_hosts_lost(Nanoseconds now, const std::function<bool(const Peer&)>& is_lost);
  // For a sub-communicator, whose hosts follow from those of the job.
  void follow_job(Nanoseconds now, const Membership& job);
  // A finished sub-communicator keeps its epoch until all its hosts have finished, because a late or paused one may
  // need its messages. After this call it does so only for the linger time, because one of them will never answer.
  void stop_awaiting_release(Nanoseconds now);
  // Fails the members that wait for the first epoch. It has no effect once there has been one.
  void abort_first_formation(Nanoseconds now, const Status& failure);
  void fail_waiting_members(const Status& failure);
  void set_condition(const HostCondition& condition) {
    has_changed_ |= std::exchange(condition_, condition) != condition;
  }
  // The job's next membership gets it, unless this host loses its ranks first.
  void report_output(const OutputReport& report);
  // No member will use the communicator again.
  void finish(Nanoseconds now);
  // The same for the job's communicator under a launcher, whose hosts then agree on the outcome. `local_result` is
  // complete only if each rank of this host has exited with status 0, which holds for a host without ranks. The first
  // result counts, until a membership gives the host further ranks.
  void finish(Nanoseconds now, const JobOutcome& local_result);
  // A rank states that the work of the whole job is complete or stopped. That overrides the result of every host.
  void declare_outcome(const JobOutcome& outcome);
  // The host has waited for the results of silent hosts until the recover timeout.
  void fail_final_wait(Nanoseconds now);
  // A finished subgroup then waits for its release for as long as a member may be late, and not only the linger time.
  void set_awaits_late_hosts(bool awaits_late_hosts) { awaits_late_hosts_ = awaits_late_hosts; }
  void on_tick(Nanoseconds now);

  [[nodiscard]] Nanoseconds get_next_deadline() const;
  [[nodiscard]] std::vector<int> list_job_ranks() const;
  // Of all ranks of a sub-communicator.
  [[nodiscard]] const std::vector<int>& get_job_ranks() const { return job_ranks_; }
  [[nodiscard]] bool has_member(int job_rank) const { return members_.contains(job_rank); }
  [[nodiscard]] bool is_open(int job_rank) const;
  [[nodiscard]] bool has_closed(int job_rank) const { return has_state(job_rank, MemberState::kClosed); }
  // The member has not called recover() since it got the current epoch.
  [[nodiscard]] bool is_attached(int job_rank) const { return has_state(job_rank, MemberState::kAttached); }
  [[nodiscard]] bool is_member_waiting(int job_rank) const { return has_state(job_rank, MemberState::kWaiting); }
  // The member was lost, or closed the communicator, before its epoch failed.
  [[nodiscard]] bool has_left_running_epoch(int job_rank) const {
    return has_member(job_rank) && members_.at(job_rank).has_left_running_epoch;
  }
  [[nodiscard]] bool has_open_members() const;
  // A member has never asked for an epoch.
  [[nodiscard]] bool has_late_members() const;
  [[nodiscard]] bool is_waiting() const { return wait_start_time_ != kNever; }
  [[nodiscard]] bool is_cut_off(Nanoseconds now) const;
  // It could not create its latest epoch, so its ranks should move.
  [[nodiscard]] bool lacks_resources() const { return failed_epoch_count_ > 0; }
  // The host has no ranks, but may get some.
  [[nodiscard]] bool is_awaiting_ranks() const;
  [[nodiscard]] std::optional<TerminationReason> get_termination() const;
  // The outcome on which the hosts have agreed, once this host has learned it.
  [[nodiscard]] std::optional<JobOutcome> get_outcome() const;
  [[nodiscard]] bool has_result() const { return local_result_.has_value(); }
  // It has an epoch that has not failed, and no rank has left.
  [[nodiscard]] bool is_running() const { return epoch_membership_ && !driver_->is_frozen() && !get_termination(); }
  // Connected hosts finish within this time after a failure or a stop.
  [[nodiscard]] Nanoseconds get_linger_time() const;
  // Finished, and either no host needs this one or the linger time has passed. With a result, HostTermination limits
  // the wait instead.
  [[nodiscard]] bool is_disposable(Nanoseconds now) const;
  // Null without an epoch.
  [[nodiscard]] EpochDriver* get_epoch() const { return epoch_membership_ ? driver_.get() : nullptr; }
  [[nodiscard]] const Membership* get_epoch_membership() const { return epoch_membership_.get(); }
  [[nodiscard]] Formation& get_formation() { return formation_; }
  [[nodiscard]] const Formation& get_formation() const { return formation_; }

 private:
  enum class MemberState : std::uint8_t {
    kAbsent,
    kWaiting,   // For the next epoch.
    kAssigned,  // To the current epoch, which has not started.
    kAttached,
    kClosed,
  };
  struct Member {
    int rank = 0;
    MemberState state = MemberState::kAbsent;
    std::uint64_t request_id = 0;
    bool has_left_running_epoch = false;
    bool is_new = true;  // Its connection has had no epoch.
  };

  void record_departure(Member& member, MemberState state);
  void update_host_state(Nanoseconds now);
  HostOffer make_offer();
  void adopt_membership(Nanoseconds now);
  void report_missing_hosts(const Membership& membership) const;
  void update_members(const Membership& membership);
  void begin_epoch(Nanoseconds now);
  void report_silent_neighbors(Nanoseconds now);
  void prepare_takeover(const Decision& decision);
  void attach_assigned_members();
  void check_wait(Nanoseconds now);
  void fail_wait(Nanoseconds now, const std::string& message);
  void record_local_error(const Error& error);
  bool request_eviction(const Error& error);
  [[nodiscard]] bool has_state(int job_rank, MemberState state) const;
  [[nodiscard]] bool is_job_communicator() const { return job_ranks_.empty(); }
  [[nodiscard]] Nanoseconds get_wait_timeout() const;
  [[nodiscard]] Nanoseconds get_wait_deadline() const;
  [[nodiscard]] Nanoseconds get_linger_deadline() const;

  HostContext& context_;
  bool is_rendezvous_host_;
  int member_count_;
  std::vector<int> job_ranks_;
  std::unique_ptr<EpochDriver> driver_;
  Formation formation_;
  MembershipVersion adopted_version_;
  MembershipVersion followed_job_version_;
  std::shared_ptr<const Membership> epoch_membership_;
  std::map<int, Member> members_;  // By job rank.
  bool has_changed_ = true;        // Since the last update_host_state.
  bool has_assigned_members_ = false;
  bool is_takeover_prepared_ = false;  // For the current epoch.
  bool is_finished_ = false;
  bool awaits_release_ = false;
  bool awaits_late_hosts_ = false;
  bool is_idle_voter_ = false;
  int failed_epoch_count_ = 0;           // Of the consecutive epochs that it could not create.
  bool was_cut_off_at_timeout_ = false;  // When a wait last reached the recover timeout, since the latest epoch.
  std::optional<TerminationReason> termination_;
  std::optional<JobOutcome> local_result_;
  std::optional<JobOutcome> declared_outcome_;
  HostCondition condition_;
  std::vector<OutputReport> output_reports_;  // See Formation::is_output_pending.
  std::string wait_error_;  // Why the latest wait for an epoch timed out. Other hosts get it with the termination.
  Nanoseconds wait_start_time_ = kNever;
  Nanoseconds linger_start_time_ = kNever;
  bool is_rejected_ = false;  // No other host accepts this host's datagrams.
};

}  // namespace rankscan::protocol
