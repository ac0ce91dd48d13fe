// The agent of one host: an event loop that forms epochs, votes in view changes and answers retransmission requests.
// It receives no event while calls succeed without loss.
#pragma once

#include "runtime/agent/hosted_communicator.hpp"

namespace rankscan::runtime {

class Agent {
 public:
  explicit Agent(AgentOptions options);
  Agent(const Agent&) = delete;
  Agent& operator=(const Agent&) = delete;

  // Handles events. Returns after the first, at `deadline`, or once `wake_descriptor` (if not negative) is readable.
  void run_once(protocol::Nanoseconds deadline, int wake_descriptor = -1);

  // For the process that started the ranks. Under a foreign launcher, the end of a connection implies these calls.
  struct RankState {
    bool is_open = false;  // The rank had called connect(), and had not closed the job's communicator.
    bool has_closed = false;
  };
  // `description` says how the process ended, such as "was killed by signal 9".
  RankState on_rank_exit(int job_rank, const std::string& description, bool is_failure);
  // A rank will not return, so no further epoch can form.
  void record_departure(const protocol::Departure& departure);
  // All ranks of this host have ended.
  void finish();

  // The first departure on any host, or the first that is a failure.
  [[nodiscard]] std::optional<protocol::Departure> get_departure() const;
  [[nodiscard]] bool is_view_change_pending() const;
  // The job has an epoch that has not failed, and no rank has left.
  [[nodiscard]] bool is_job_running() const;
  // Another rank waits in recover(), which this one has not called.
  [[nodiscard]] bool is_blocking_recovery(int job_rank) const;
  // The connected process, which may be a descendant of the one that was started as the rank.
  [[nodiscard]] std::optional<pid_t> get_process(int job_rank) const { return server_.get_process(job_rank); }
  // After finish(): the agent may exit.
  [[nodiscard]] bool is_done() const;

 private:
  // A rank whose connection has ended, and whose exit the supervisor has not reported yet.
  struct DisconnectedRank {
    protocol::Nanoseconds report_time = 0;  // When its calls fail with `description`; kNever afterwards.
    std::string description;
    bool was_open = false;
  };

  void on_message(int job_rank, const Hello& hello);
  void on_message(int job_rank, const AttachRequest& request);
  void on_message(int job_rank, const CancelRequest& request);
  void on_message(int job_rank, const FailureNotice& notice);
  void on_message(int job_rank, const CloseNotice& notice);
  void on_disconnect(int job_rank, pid_t process);
  void on_formation_message(const protocol::Address& source, const protocol::FormationMessage& message);
  void fail_member(int job_rank, const std::string& description);
  void on_tick();
  void update_sub_communicator(protocol::Nanoseconds now, HostedCommunicator& communicator) const;

  void add_foreign_rank(int job_rank);
  HostedCommunicator* create_sub_communicator(const AttachRequest& request);
  [[nodiscard]] protocol::FormationOptions make_formation_options() const;
  [[nodiscard]] HostedCommunicator* find_communicator(std::uint64_t communicator_id) const;
  [[nodiscard]] HostEpoch* find_epoch(std::uint64_t epoch_id) const;
  [[nodiscard]] HostedCommunicator& get_job_communicator() const { return *communicators_.at(0); }
  [[nodiscard]] bool is_foreign() const { return options_.local_ranks.empty(); }

  AgentOptions options_;
  std::uint64_t incarnation_;
  RankServer server_;
  AgentSocket socket_;
  HostContext context_;
  std::map<std::uint64_t, std::unique_ptr<HostedCommunicator>> communicators_;
  // Ranks whose connection has ended, with the time until which their exit status may still arrive.
  std::map<int, DisconnectedRank> disconnected_ranks_;
  std::map<int, std::vector<int>> foreign_rank_cores_;
  bool has_reported_mismatch_ = false;
};

}  // namespace rankscan::runtime
