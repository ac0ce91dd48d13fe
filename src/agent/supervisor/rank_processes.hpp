// The processes of the ranks that a host must run: it starts, reaps and kills them. protocol::HostTermination decides
// what an exit means for the job.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "agent/agent.hpp"
#include "agent/supervisor/hang_policy.hpp"
#include "agent/supervisor/host_memory.hpp"
#include "agent/supervisor/rank_spawner.hpp"
#include "system/process_info.hpp"

namespace rankscan::agent {

using protocol::RankExit;

class RankProcesses {
 public:
  // `agent` and `hang_policy` outlive the object. `host_restart_count` counts the host's earlier agents.
  RankProcesses(RankCommand command, Agent& agent, const HangPolicy& hang_policy, HostMemory memory,
                int host_restart_count);

  // `ranks` ascend. New ones become pending, and those that have moved to another host are killed.
  void assign_ranks(const std::vector<int>& ranks, bool is_takeover);
  // The rank has exited, and starts are not disabled.
  void restart_rank(int rank, bool is_counted);
  // Starts one batch of the pending ranks, so that the agent keeps answering. Returns the first failure.
  std::optional<protocol::TerminationReason> spawn_pending_ranks();
  void disable_rank_starts();
  // See agent::AdmissionHandler. Each start of a rank has one connected process: the first process that connects, which
  // is the started one or a descendant. That connected process dies with the agent. A second one is a violation.
  FileDescriptor admit_process(const job::Hello& hello, pid_t process);
  // Why the job must fail, whatever the ranks' exit statuses are.
  std::optional<std::string> take_violation() { return std::exchange(violation_, std::nullopt); }
  // Does not block.
  std::optional<RankExit> reap_rank();
  // Call these two once in each sample interval of the HangPolicy. A rank that waits for lost input is a violation.
  void kill_hung_ranks();
  // Forgets the ranks that cannot be reaped in time, and returns a failure for each.
  std::vector<RankExit> abandon_blocked_ranks(bool is_job_ending);
  // Also kills the orphans.
  void kill_all_ranks() const;
  // Once no rank runs, the orphans are the connected processes of the ranks that have not succeeded, and the other
  // process groups that have got a termination signal.
  [[nodiscard]] bool has_orphans();
  void kill_orphans() const;

  [[nodiscard]] const std::vector<int>& get_assigned_ranks() const { return assigned_ranks_; }
  // The lowest assigned rank that has not succeeded.
  [[nodiscard]] std::optional<int> find_incomplete_rank() const;
  [[nodiscard]] bool has_pending_ranks() const { return !pending_ranks_.empty(); }
  [[nodiscard]] bool has_running_ranks() const { return !ranks_by_process_.empty(); }
  // A rank has ended, and the kernel makes no progress with its exit. abandon_blocked_ranks() updates it.
  [[nodiscard]] bool has_blocked_rank(bool is_job_stopping) const;
  [[nodiscard]] bool would_sigterm_kill_a_rank() const { return has_process_with_sigterm_handler(false); }
  [[nodiscard]] bool has_sigterm_handler() const { return has_process_with_sigterm_handler(true); }
  // Signals the agent's process group and the ranks' connected processes. SIGKILL also reaches all groups of
  // find_signal_targets, and a termination signal all but those of a connected process's own descendants.
  void signal_ranks(int signal);

 private:
  struct ConnectedProcess {
    pid_t process = 0;
    std::uint64_t image_id = 0;  // See job::Hello.
    FileDescriptor hangup_pipe;  // The write end. Closed if PR_SET_PDEATHSIG has the same effect.
  };
  struct Rank {
    pid_t process = 0;
    std::optional<ConnectedProcess> connected_process;  // Of the current start.
    int restart_count = 0;                              // Against --max-restarts.
    int uncounted_restart_count = 0;                    // After a takeover or during a drain.
    int hung_sample_count = 0;
    HangKind hang_kind = HangKind::kStopped;  // In the latest of those samples.
    bool needs_lost_input = false;
    int exiting_sample_count = 0;
    int idle_sample_count = 0;  // The latest of those in which it has neither used nor waited for a core.
    Nanoseconds cpu_time_ns = 0;
  };

  void kill_rank(int rank, pid_t process) const;
  void kill_connected_process(int rank) const;
  void forget_empty_groups();
  // Among the started and the connected processes.
  [[nodiscard]] bool has_process_with_sigterm_handler(bool has_handler) const;

  Agent& agent_;
  const HangPolicy& hang_policy_;
  HostMemory memory_;
  int host_restart_count_;
  RankSpawner spawner_;
  std::vector<int> assigned_ranks_;  // Ascending, and the keys of ranks_.
  std::map<int, Rank> ranks_;
  std::deque<int> pending_ranks_;
  std::map<pid_t, int> ranks_by_process_;
  std::set<pid_t> signalled_groups_;  // Those that have got a termination signal, except the agent's.
  std::optional<std::string> violation_;
  bool may_start_ranks_ = true;
  bool was_job_running_ = true;  // At the previous sample.
};

}  // namespace rankscan::agent
