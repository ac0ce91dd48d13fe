// Connects protocol::RecordReplicator to the agent's socket, its ranks and the host's HolderFile. A record is a
// LoopOutput. The ranks of the job's next epoch merge their hosts' files; see loop/output_holders.hpp.
#pragma once

#include <deque>

#include "agent/agent_socket.hpp"
#include "agent/final_disk_check.hpp"
#include "agent/holder_store.hpp"
#include "agent/rank_server.hpp"
#include "protocol/membership/hosted_communicator.hpp"
#include "system/holder_file.hpp"

namespace rankscan::agent {

class HolderService {
 public:
  // The arguments outlive the service.
  HolderService(const AgentOptions& options, AgentSocket& socket, RankServer& server,
                protocol::HostedCommunicator& job);
  HolderService(const HolderService&) = delete;
  HolderService& operator=(const HolderService&) = delete;

  void on_request(Nanoseconds now, int job_rank, const job::ReplicationRequest& request);
  void on_message(Nanoseconds now, const protocol::Address& source, const ControlMessage& message);
  void on_tick(Nanoseconds now);
  [[nodiscard]] Nanoseconds get_next_deadline() const;
  [[nodiscard]] bool has_lost_own_directory() { return file_.load_state().has_lost_own_directory(); }
  // When the rank connects, and when it has finished a loop.
  void record_rank_mounts(int job_rank);

  // The rest covers a job that completes without a further epoch, whose merge would have found the loss.

  // Returns the error message if a host that may hold output has lost its ranks since the latest epoch.
  [[nodiscard]] std::optional<std::string> find_removed_output();
  // The same for a host that the latest poll lacks, or for any other host if no poll has arrived after `start_time`.
  [[nodiscard]] std::optional<std::string> find_unconfirmed_output(Nanoseconds start_time);
  // The error message if this launcher has joined a running epoch without the output of its predecessor.
  [[nodiscard]] std::optional<std::string> describe_restored_loss() const;
  // Once all ranks have exited. Returns false while the host's result must wait for a check of its disks.
  [[nodiscard]] bool check_disks_at_exit(Nanoseconds now);

 private:
  struct PendingRequest {
    int job_rank = 0;
    std::optional<pid_t> process;  // A restarted rank reuses request identifiers.
    std::uint64_t request_id = 0;
    Nanoseconds deadline = 0;
    bool is_last_attempt = false;
    std::size_t file_bytes = 0;  // The reply waits until this much of the file is stored.
  };

  struct PendingAcknowledgement {
    protocol::Address destination;
    protocol::RecordMessage message;
    std::size_t file_bytes = 0;  // Likewise.
  };

  void follow_job(Nanoseconds now);
  void send_message(const protocol::Address& destination, const protocol::RecordMessage& message);
  void store_record(Bytes record, protocol::RecordLogKind kind);
  void follow_proposal(Nanoseconds now);
  void hand_over_records(Nanoseconds now);
  void answer_requests(Nanoseconds now);
  void check_disks_after_declaration(Nanoseconds now);
  void check_restored_directories(Nanoseconds now);
  void continue_exit_check(Nanoseconds now);
  void record_disk_loss(const DiskLoss& loss);
  [[nodiscard]] bool have_ranks_same_mounts() const;
  [[nodiscard]] bool have_all_ranks_closed() const;
  [[nodiscard]] std::optional<std::string> describe_output_of_hosts(const std::set<int>& host_ids);

  AgentSocket& socket_;
  RankServer& server_;
  protocol::HostedCommunicator& job_;
  Nanoseconds recover_timeout_ns_;
  HolderFile file_;
  HolderStore store_;
  FinalDiskCheck declaration_check_;
  FinalDiskCheck restore_check_;
  FinalDiskCheck exit_check_;
  std::optional<Nanoseconds> exit_deadline_;        // Of the wait for exit_check_. Absent before that check.
  std::optional<std::uint64_t> restored_epoch_id_;  // The epoch in which the host has returned, until the next one.
  std::optional<DiskLoss> restored_loss_;           // The next epoch's merge supersedes it.
  std::map<int, bool> has_same_mounts_;             // By job rank.
  std::uint64_t job_id_ = 0;
  std::uint64_t epoch_id_ = 0;
  protocol::RecordReplicator replicator_;
  std::vector<PendingRequest> requests_;
  std::deque<PendingAcknowledgement> acknowledgements_;
  std::map<std::uint64_t, std::uint64_t> handed_over_loops_;  // The recovery_count of each loop_id.
  // The versions of the membership and of its accepted successor.
  std::pair<protocol::MembershipVersion, protocol::MembershipVersion> versions_;
  std::size_t handed_over_bytes_ = 0;  // Of file_, at the latest handover under those versions.
};

}  // namespace rankscan::agent
