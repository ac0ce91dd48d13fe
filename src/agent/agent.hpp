// The agent of one host: an event loop that forms epochs, votes in view changes and answers retransmission requests.
// It connects protocol::AgentCore to the clock, the sockets and the rank processes.
#pragma once

#include "agent/agent_socket.hpp"
#include "agent/core_claims.hpp"
#include "agent/disk_monitor.hpp"
#include "agent/epoch_resources.hpp"
#include "agent/monitoring/recovery_timeline.hpp"
#include "agent/monitoring/status_service.hpp"
#include "agent/notice_service.hpp"
#include "agent/rendezvous_resolver.hpp"
#include "protocol/membership/agent_core.hpp"
#include "protocol/termination/completion_requests.hpp"
#include "protocol/termination/restart_rule.hpp"

namespace rankscan::agent {

class Agent final : private protocol::AgentPlatform {
 public:
  explicit Agent(AgentOptions options);
  Agent(const Agent&) = delete;
  Agent& operator=(const Agent&) = delete;
  // The ranks wait for the Unix sockets to close, and may then start another agent on the same port.
  ~Agent() override { options_.network.socket = {}; }

  // Handles events. Returns after the first, at `deadline`, or once `wake_descriptor` (if not negative) is readable.
  void run_once(Nanoseconds deadline, int wake_descriptor = -1);

  // For the process that started the ranks. Under a foreign launcher, the end of a connection implies this call.
  // `description` says how the process ended, such as "was killed by signal 9".
  protocol::ConnectionState on_rank_exit(int job_rank, const std::string& description, bool is_failure);
  [[nodiscard]] protocol::AgentCore& get_core() { return core_; }
  [[nodiscard]] const protocol::Peer& get_self() const { return core_.get_job().get_formation().get_self(); }
  [[nodiscard]] int get_host_id() const { return get_self().host_id; }
  // The ranks that this host must run, if they have changed. The caller kills the others, and calls forget_rank.
  std::optional<std::vector<int>> take_rank_change();
  void forget_rank(int job_rank);
  // The job's latest. Null before the first.
  [[nodiscard]] const protocol::Membership* get_membership() const {
    return core_.get_job().get_formation().get_membership().get();
  }

  [[nodiscard]] protocol::JobReport make_local_report(Nanoseconds now) const { return status_.make_local_report(now); }
  [[nodiscard]] bool is_job_running() const { return core_.get_job().is_running(); }
  // The ranks of the latest epoch are in a step loop or a stage, with the default timeout.
  [[nodiscard]] bool is_supervised() const;
  // Another rank waits in recover(), which this one has not called.
  [[nodiscard]] bool is_blocking_recovery(int job_rank) const;
  [[nodiscard]] bool is_blocking_subgroup(int job_rank) const { return core_.is_blocking_subgroup(job_rank); }
  [[nodiscard]] bool has_rank_closed(int job_rank) const { return core_.get_job().has_closed(job_rank); }
  // The connected process, which may be a descendant of the one that was started as the rank.
  [[nodiscard]] std::optional<pid_t> get_process(int job_rank) const { return server_.get_process(job_rank); }
  [[nodiscard]] bool have_foreign_ranks_exited() const;
  // Under a foreign launcher: the agent may exit.
  [[nodiscard]] bool is_done() const;
  // After the last run_once(): to the processes of the ranks, the agent has exited.
  void close_rank_sockets() { server_.close_sockets(); }

 private:
  // A rank whose connection has ended, and whose exit the supervisor has not reported yet.
  struct DisconnectedRank {
    Nanoseconds report_time = 0;  // When its calls fail with `description`; kNever afterwards.
    std::string description;
    bool was_open = false;
  };

  void on_message(int job_rank, const job::Hello& hello);
  void on_message(int job_rank, const job::AttachRequest& request);
  void on_message(int job_rank, const job::CancelRequest& request);
  void on_message(int job_rank, const job::FailureNotice& notice);
  void on_message(int job_rank, const job::CloseNotice& notice);
  void on_message(int job_rank, const job::CompletionNotice& notice);
  void on_message(int job_rank, const job::OutputNotice& notice);
  void on_message(int job_rank, const job::RelocationNotice& notice);
  void on_message(int job_rank, const job::DiskQuery& query);
  void on_control_message(const protocol::Address& source, const ControlMessage& message);
  void on_disconnect(int job_rank, pid_t process);
  void on_tick();
  void report_long_wait(Nanoseconds now);
  HostCores assign_host_cores(std::vector<int> allowed_cores, int local_rank_count, bool may_pin = true);
  void add_foreign_rank(int job_rank);
  [[nodiscard]] bool needs_rendezvous_address() const;
  [[nodiscard]] EpochReceiver* find_receiver(std::uint64_t epoch_id) const;
  [[nodiscard]] HostEpoch* find_epoch(std::uint64_t epoch_id) const;
  [[nodiscard]] bool is_foreign() const { return options_.host_count == 0; }

  std::unique_ptr<protocol::EpochDriver> create_epoch_driver(std::uint64_t communicator_id, int rank_count) override;
  void send_message(const protocol::AddressedMessage& message) override {
    socket_.send(message.destination, message.message);
  }
  void refuse_attachment(int job_rank, std::uint64_t request_id, const Status& failure) override;
  void report_event(std::uint64_t identifier, const std::string& message) override;
  [[nodiscard]] std::optional<protocol::NetworkProblem> find_network_problem() const override;

  AgentOptions options_;
  RankServer server_;
  AgentSocket socket_;
  CoreClaims core_claims_;
  HostResources resources_;
  RendezvousResolver resolver_{options_.job.rendezvous, options_.network.rendezvous_addresses};
  DiskMonitor disks_;
  protocol::AgentCore core_;
  NoticeService notices_{options_, socket_, core_.get_job().get_formation()};
  StatusService status_{options_, socket_, core_, notices_};
  protocol::CompletionRequests requests_{core_.get_job(),
                                         job::get_recover_timeout(options_.job, options_.network.spans_machines)};
  // Ranks whose connection has ended, with the time until which their exit status may still arrive.
  std::map<int, DisconnectedRank> disconnected_ranks_;
  std::map<int, std::vector<int>> foreign_rank_cores_;
  std::vector<pid_t> foreign_processes_;
  std::optional<Nanoseconds> wait_warning_time_;  // While ranks wait for an epoch.
  std::optional<RecoveryTimeline> timeline_;
  protocol::MembershipVersion reported_version_;  // The latest that on_membership has received.
  bool has_reported_mismatch_ = false;
};

}  // namespace rankscan::agent
