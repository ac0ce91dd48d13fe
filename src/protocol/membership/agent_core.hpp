// The membership logic of one host's agent, for all its communicators: which ranks the host runs, when they get an
// epoch, and when an epoch fails. A state machine without I/O or clocks.
//
// After any number of inputs the caller calls on_tick, and then starts and kills ranks as take_rank_change() says. It
// calls on_tick again no later than get_next_deadline().
#pragma once

#include "protocol/membership/hosted_communicator.hpp"
#include "protocol/policy/condition_tracker.hpp"

namespace rankscan::protocol {

struct AgentCoreOptions {
  FormationOptions formation;  // Of the job's communicator.
  int local_rank_count = 0;    // At the start. 0 if the host waits to be given ranks.
  Nanoseconds recover_timeout_ns = kNever;
  // Unless it is kNever, it becomes FormationOptions::missing_host_timeout_ns with Relocation::kAllowed.
  Nanoseconds relocatable_start_timeout_ns = kNever;
};

class AgentCore {
 public:
  // `platform` outlives this object.
  AgentCore(AgentCoreOptions options, AgentPlatform& platform);
  AgentCore(const AgentCore&) = delete;
  AgentCore& operator=(const AgentCore&) = delete;

  // Names one of the host's initial ranks.
  void add_rank(int job_rank);
  // The job has an epoch only if `program` is equal on all ranks.
  void on_rank_connected(int job_rank, const JobSettings& settings, std::string program = {});
  // `job_ranks` are the members of a sub-communicator, in order. They are empty in a recovery.
  void on_attach(Nanoseconds now, int job_rank, std::uint64_t request_id, std::uint64_t communicator_id,
                 const std::vector<int>& job_ranks);
  // The rank will not use the epoch that it has requested. `description` follows "rank N ".
  void on_cancel(Nanoseconds now, int job_rank, std::uint64_t communicator_id, StatusCode code,
                 const std::string& description);
  void on_close(Nanoseconds now, int job_rank, std::uint64_t communicator_id);
  void on_rank_lost(Nanoseconds now, int job_rank, const std::string& description);
  // The rank has failed, and is about to be restarted. A host on which that keeps happening is quarantined.
  void record_crash(Nanoseconds now, int job_rank);
  // While set, the host counts as having a failed disk, which its ranks cannot report, and is evicted if possible.
  void set_disk_blocked(Nanoseconds now, bool is_blocked) { tracker_.set_disk_blocked(now, is_blocked); }
  // That of a rank of this host, or of an earlier agent. get_condition() has the greatest.
  void record_relocation(Nanoseconds now, Relocation relocation);
  // This host is terminating. It keeps running and restarting its ranks until is_drained() or the action is kStop.
  void request_drain(Nanoseconds now) { tracker_.request_drain(now); }
  void set_may_complete(Nanoseconds now, bool may_complete) { tracker_.set_may_complete(now, may_complete); }
  // Makes the action kStop on all hosts.
  void request_stop(Nanoseconds now) { tracker_.request_stop(now); }
  // After on_tick, at least once a second. Without it, no rank moves only to save time.
  void observe_performance(Nanoseconds now, const JobPerformance& performance) {
    tracker_.observe_performance(now, performance, get_job());
  }
  void on_message(Nanoseconds now, const Address& source, const FormationMessage& message);
  void on_tick(Nanoseconds now);

  // The ranks that this host must run, if they have changed since the last call.
  std::optional<std::vector<int>> take_rank_change();
  // On kStop the caller terminates its ranks, and starts no more.
  [[nodiscard]] JobAction get_job_action() const { return tracker_.get_action(); }
  // The action is kStop only because this host's drain reached no job with a quorum. The caller then records neither
  // a termination nor a result, so that the host is lost to the others and does not end their job.
  [[nodiscard]] bool is_stopping_alone() const { return tracker_.is_stopping_alone(); }
  // After request_drain: the host has no ranks, and may exit.
  [[nodiscard]] bool is_drained() const { return tracker_.is_drained(); }
  [[nodiscard]] const ReleaseTracker& get_release() const { return tracker_.get_release(); }
  // Another member of one of its subgroups waits in recover(), which this rank has not called.
  [[nodiscard]] bool is_blocking_subgroup(int job_rank) const;
  // Since it last asked for an epoch, the rank has closed a subgroup whose epoch had failed, was lost to one, or was
  // refused an epoch of a subgroup.
  [[nodiscard]] bool has_left_failed_subgroup(int job_rank) const {
    return context_.failed_subgroup_ranks.contains(job_rank);
  }
  [[nodiscard]] const HostCondition& get_condition() const { return tracker_.get_condition(); }
  [[nodiscard]] Nanoseconds get_split_timeout() const { return context_.get_split_timeout(); }
  [[nodiscard]] Nanoseconds get_next_deadline() const;
  [[nodiscard]] HostedCommunicator& get_job() const { return *communicators_.at(0); }
  // Null if no communicator's current epoch has this identifier.
  [[nodiscard]] EpochDriver* find_epoch(std::uint64_t epoch_id) const;

 private:
  HostedCommunicator* create_sub_communicator(Nanoseconds now, std::uint64_t communicator_id,
                                              const std::vector<int>& job_ranks);
  void update_sub_communicator(Nanoseconds now, HostedCommunicator& communicator) const;
  void record_subgroup_departure(int job_rank, const HostedCommunicator& subgroup);
  void dispose_sub_communicators(Nanoseconds now);
  void on_departure_query(Nanoseconds now, std::uint64_t communicator_id, const Peer& sender,
                          const DepartureQuery& query);
  void detect_loss_during_split(Nanoseconds now);
  [[nodiscard]] AddressedMessage make_message(std::uint64_t communicator_id, const Peer& receiver,
                                              FormationBody body) const;
  void apply_policy(Nanoseconds now);
  void observe_job_membership();
  [[nodiscard]] HostedCommunicator* find_communicator(std::uint64_t communicator_id) const;

  FormationOptions job_options_;
  Nanoseconds relocatable_start_timeout_ns_;
  HostContext context_;
  ConditionTracker tracker_{job_options_};
  std::map<std::uint64_t, std::unique_ptr<HostedCommunicator>> communicators_;
  // The sub-communicators that were disposed of after an epoch, with their Formation::get_job_generation. Until the job
  // has a later placement, a new one with the same identifier would accept the messages that formed that epoch.
  std::map<std::uint64_t, std::uint64_t> disposed_generations_;
  // By sub-communicator: the job rank whose departure has failed its formation under the job's current membership.
  std::map<std::uint64_t, int> departed_ranks_;
  std::shared_ptr<const Membership> observed_membership_;
  std::vector<int> local_ranks_;
  bool has_rank_change_ = false;
  Nanoseconds split_check_time_ = kNever;
  // By the incarnation of a host for which a split waits: the checks since its latest message.
  std::map<std::uint64_t, int> silent_check_counts_;
};

}  // namespace rankscan::protocol
