// One agent process: the production AgentCore, HostTermination and view change, with a model of its rank processes.
#pragma once

#include "control_network.hpp"
#include "protocol/membership/agent_core.hpp"
#include "protocol/termination/completion_requests.hpp"
#include "protocol/termination/host_termination.hpp"
#include "protocol/termination/launcher_result.hpp"
#include "protocol/view_change/view_change.hpp"

namespace rankscan::protocol {

class SimulatedJob;

inline constexpr int kTerminatedStatus = 143;

// What a launcher keeps across restarts of its agent.
struct LauncherMemory {
  LauncherResult result;
  std::vector<int> assigned_ranks;
  std::set<int> succeeded_ranks;
  bool were_ranks_signalled = false;
  std::optional<std::string> declaration;
  std::uint64_t disk_id = 1;  // Of the disk for output.
};

struct HostCommand {
  int host_id = 0;
  std::uint16_t port = 0;
  std::uint16_t contact_port = 1;
  HostCapacity capacity;
  std::shared_ptr<DurableState> disk;  // If null, the host gets an empty one.
  std::uint64_t launcher_id = 0;       // If 0, a new launcher starts the agent.
  bool force_new_job = false;
  std::function<bool()> can_store;                   // If it returns false, a store fails and leaves the old state.
  Nanoseconds timeout_ns = 0;                        // If nonzero, it replaces that of the job's settings.
  std::function<Nanoseconds()> draw_store_duration;  // If empty, stores take no time.
  std::function<bool()> can_finish_store;            // Like can_store, but the store fails only after its duration.
  std::shared_ptr<LauncherMemory> memory;            // A new launcher gets an empty one.
};

class SimulatedHost final : public NetworkAgent, private AgentPlatform, private SupervisorPlatform {
 public:
  SimulatedHost(SimulatedJob& job, const HostCommand& command);

  void on_message(const Address& source, Bytes message) override;
  Nanoseconds on_tick() override;
  // The rank is restarted, and counts as a crash.
  void kill_rank();
  // For `duration_ns`, the overlay's datagrams from `port` are lost, although that host runs and answers all others.
  // With `is_port_closed`, the port of each overdue host appears to be closed meanwhile.
  void mislead_detector(std::uint16_t port, Nanoseconds duration_ns, bool is_port_closed);
  // The launcher gets SIGTERM.
  void request_drain();
  void request_stop();
  // A rank raises LoopSignal::kDiskFailure, and calls recover().
  void fail_disk();
  // The launcher keeps running, and gets an empty disk for output.
  void replace_disk() { ++memory_.disk_id; }
  void set_disk_check_duration(Nanoseconds duration_ns) { disk_check_duration_ns_ = duration_ns; }
  [[nodiscard]] StorageHost get_storage_host() const {
    return {get_peer().host_id, command_.launcher_id, memory_.disk_id};
  }
  [[nodiscard]] AgentCore& get_core() { return core_; }
  // The ranks compute without a call until end_ranks.
  void pause_ranks();
  // All ranks of this host exit with the status of `result`.
  void end_ranks(const JobOutcome& result);
  void declare_job_complete();
  // A rank repeats the report until the job has it, or refuses it. It replaces any report that is still pending.
  void report_output(OutputReport report);
  [[nodiscard]] bool has_pending_report() const { return pending_report_.has_value(); }
  // All ranks of the job have completed a call. After the last one they exit.
  // `action` is the greatest that the ranks of a step loop have polled on any host.
  void on_step(bool is_last, JobAction action);

  // The epoch in which all ranks of this host wait for their call to complete, or null.
  [[nodiscard]] const Membership* find_stepping_epoch() const;
  [[nodiscard]] HostedCommunicator& get_job_communicator() const { return core_.get_job(); }
  // Null until the agent has joined a job.
  [[nodiscard]] const Membership* get_membership() const {
    return core_.get_job().get_formation().get_membership().get();
  }
  // With its disk and launcher, so that it restarts this agent.
  [[nodiscard]] const HostCommand& get_command() const { return command_; }
  [[nodiscard]] const Peer& get_peer() const { return core_.get_job().get_formation().get_self(); }
  [[nodiscard]] JobAction get_published_action() const { return published_action_; }
  [[nodiscard]] bool is_terminating() const {
    return command_.memory->result.termination_signal != 0 || termination_.are_ranks_terminating();
  }
  [[nodiscard]] int get_rank_count() const { return static_cast<int>(ranks_.size()); }

 private:
  class Driver;
  // Each rank connects, forms a subgroup if the job has one, and makes calls. After any failure it recovers.
  enum class RankPhase : std::uint8_t {
    kStarting,
    kAttaching,
    kSplitting,
    kStepping,
    kRecovering,
    kComputing,
    kExiting,
    kKilled
  };
  struct Rank {
    RankPhase phase = RankPhase::kStarting;
    Nanoseconds wake_time = kNever;
    std::uint64_t subgroup_id = 0;
    bool has_made_last_call = false;
    bool was_refused = false;  // An epoch.
    int signal = 0;            // In kKilled.
  };

  struct Overlay {
    Overlay(Nanoseconds now, const Membership& epoch, const EpochSettings& settings)
        : membership(epoch), node(now, settings) {}

    const Membership& membership;
    OverlayNode node;
  };

  Overlay& add_overlay(Nanoseconds now, const Membership& membership, const EpochSettings& settings);
  Overlay& get_overlay(std::uint64_t epoch_id);
  // Returns their next deadline.
  Nanoseconds run_overlays(Nanoseconds now);
  [[nodiscard]] AgentCoreOptions make_core_options();
  std::optional<bool> begin_store(const DurableState& state);
  std::optional<bool> finish_store(bool should_wait);
  [[nodiscard]] JobSettings get_settings() const;
  void set_phase(int rank, RankPhase phase);
  void run_rank(int rank);
  void exit_rank(int rank, int exit_status);
  void end_process(const RankExit& rank_exit);
  void kill_process(int rank, int signal);
  void assign_ranks(const std::vector<int>& ranks);
  void begin_disk_check(Nanoseconds now, std::vector<std::uint64_t> disk_ids);
  std::optional<std::vector<std::uint64_t>> finish_disk_check();
  void follow_requests();
  void report_to_checker();
  void exit_launcher(const HostExit& exit);
  [[nodiscard]] TerminationOptions make_termination_options() const;

  std::unique_ptr<EpochDriver> create_epoch_driver(std::uint64_t communicator_id, int rank_count) override;
  void send_message(const AddressedMessage& message) override;
  void refuse_attachment(int job_rank, std::uint64_t request_id, const Status& failure) override;
  void report_event(std::uint64_t identifier, const std::string& message) override;
  [[nodiscard]] std::optional<NetworkProblem> find_network_problem() const override { return std::nullopt; }

  [[nodiscard]] bool has_live_ranks() const override { return !ranks_.empty(); }
  [[nodiscard]] bool has_assigned_ranks() const override { return !memory_.assigned_ranks.empty(); }
  [[nodiscard]] std::optional<int> find_incomplete_rank() const override;
  [[nodiscard]] bool would_sigterm_kill_a_rank() const override;
  void restart_rank(int rank, bool is_counted) override;
  void disable_rank_starts() override { may_start_ranks_ = false; }
  void signal_ranks(int signal) override;
  void continue_stopped_ranks() override {}
  bool kill_ranks() override;
  void record_rank_success(int rank) override { memory_.succeeded_ranks.insert(rank); }
  void record_signalled_ranks() override { memory_.were_ranks_signalled = true; }
  [[nodiscard]] bool is_launcher_terminating() const override { return memory_.result.termination_signal != 0; }
  [[nodiscard]] bool has_launcher_outcome() const override { return memory_.result.outcome.has_value(); }
  void record_failure(const TerminationReason& reason) override;
  void record_outcome(const JobOutcome& outcome) override { memory_.result.outcome = outcome; }
  void print_warning(const std::string& message) override;

  SimulatedJob& job_;
  HostCommand command_;
  LauncherMemory& memory_ = *command_.memory;
  JobAction published_action_ = JobAction::kNone;
  bool may_start_ranks_ = true;
  std::optional<OutputReport> pending_report_;
  bool has_failed_disk_ = false;
  Nanoseconds disk_check_duration_ns_ = 1'000'000;
  Nanoseconds disk_check_end_time_ = kNever;
  std::vector<std::uint64_t> missing_disk_ids_;  // When that check began.
  DurableState pending_state_;                   // It is lost if the agent ends before store_end_time_.
  Nanoseconds store_end_time_ = 0;
  std::map<std::uint16_t, Nanoseconds> heartbeat_loss_end_times_;  // By the sender's port.
  Nanoseconds closed_port_end_time_ = 0;
  std::vector<LinkProbe> received_probes_;
  std::vector<int> completed_ranks_;  // Until the host has a job to report them for.
  std::vector<int> initial_ranks_;
  std::map<int, Rank> ranks_;
  std::map<std::uint64_t, Overlay> overlays_;  // By the identifier of the job's epoch.
  AgentCore core_;
  CompletionRequests requests_;
  HostTermination termination_{make_termination_options(), core_, *this};
};

}  // namespace rankscan::protocol
