// The agent's state for one communicator: its local members, the formation of its next epoch, and its current epoch.
#pragma once

#include <map>
#include <memory>
#include <set>

#include "runtime/agent/agent_socket.hpp"
#include "runtime/agent/closure_monitor.hpp"
#include "runtime/agent/host_epoch.hpp"
#include "runtime/agent/host_monitor.hpp"
#include "runtime/agent/placement.hpp"
#include "runtime/agent/rank_server.hpp"

namespace rankscan::runtime {

// What the communicators of an agent share.
struct HostContext {
  const AgentOptions& options;
  RankServer& server;
  AgentSocket& socket;
  std::optional<protocol::JobSettings> settings;  // Known once a rank has connected.
  HostCores cores;                                // Known before a communicator has all its members.
};

class HostedCommunicator {
 public:
  // `member_count` counts this host's members. `host_ids` is empty for the job's communicator.
  HostedCommunicator(HostContext& context, protocol::FormationOptions options, int member_count,
                     std::set<int> host_ids = {});

  // A sub-communicator finds its hosts through the job's latest roster.
  void update_directory(const protocol::Roster& job_roster);
  void add_member(int job_rank, int rank);
  void on_attach(protocol::Nanoseconds now, int job_rank, std::uint64_t request_id);
  void on_close(protocol::Nanoseconds now, int job_rank);
  // Withdraws a member's pending request and, unless it has closed the communicator, fails the epoch.
  void on_member_lost(protocol::Nanoseconds now, int job_rank, StatusCode code, const std::string& description);
  // No further epoch can form. Waiting members, here and on other hosts, get an error.
  void record_departure(const protocol::Departure& departure);
  void start_view_change(protocol::Nanoseconds now, const protocol::Cause& cause);
  void on_host_replaced(protocol::Nanoseconds now, int host_id);
  // Fails the members that wait for the first epoch. It has no effect once there is one.
  void abort_first_formation(protocol::Nanoseconds now, StatusCode code, const std::string& message);
  // No member will use the communicator again.
  void finish(protocol::Nanoseconds now);
  void on_tick(protocol::Nanoseconds now);

  [[nodiscard]] protocol::Nanoseconds get_next_deadline() const;
  [[nodiscard]] bool has_member(int job_rank) const { return members_.contains(job_rank); }
  [[nodiscard]] bool is_open(int job_rank) const;
  [[nodiscard]] bool has_closed(int job_rank) const;
  [[nodiscard]] bool has_open_members() const;
  // The member has not called recover() since it got the current epoch.
  [[nodiscard]] bool is_attached(int job_rank) const { return members_.at(job_rank).state == MemberState::kAttached; }
  // A rank waits for the next epoch.
  [[nodiscard]] bool is_recovery_waiting() const { return wait_start_time_ != protocol::kNever; }
  [[nodiscard]] std::optional<protocol::Departure> get_departure() const;
  // Finished, and either no host needs this one or the linger time has passed.
  [[nodiscard]] bool is_disposable(protocol::Nanoseconds now) const;
  [[nodiscard]] HostEpoch* get_epoch() const { return epoch_.get(); }
  [[nodiscard]] protocol::Formation& get_formation() { return formation_; }
  [[nodiscard]] const protocol::Formation& get_formation() const { return formation_; }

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
  };

  void on_decision(protocol::Nanoseconds now, const protocol::Decision& decision);
  void update_host_state(protocol::Nanoseconds now);
  protocol::HostOffer make_offer();
  void adopt_new_epoch(protocol::Nanoseconds now);
  void create_epoch(const protocol::Roster& roster);
  void reply_to_assigned_members();
  void fail_waiting_members(const std::string& message, StatusCode code = StatusCode::kUnavailable);
  [[nodiscard]] bool is_monitored() const { return monitor_ && epoch_ && !epoch_->is_frozen(); }
  void check_wait(protocol::Nanoseconds now);
  [[nodiscard]] std::vector<int> list_job_ranks(MemberState state, bool is_equal) const;
  [[nodiscard]] protocol::Nanoseconds get_linger_deadline() const;

  HostContext& context_;
  int rank_count_;
  int member_count_;
  bool is_job_communicator_;
  std::set<int> host_ids_;
  std::uint64_t directory_generation_ = 0;
  std::uint64_t adopted_generation_ = 0;
  protocol::Formation formation_;
  std::map<int, Member> members_;  // By job rank.
  bool has_changed_ = true;        // Since the last update_host_state.
  std::optional<protocol::Departure> departure_;
  std::string wait_error_;  // Why the latest wait for an epoch timed out. Other hosts get it with the departure.
  bool is_finished_ = false;
  protocol::Nanoseconds announce_time_ = 0;  // No change of the host's state is announced earlier.
  protocol::Nanoseconds wait_start_time_ = protocol::kNever;
  protocol::Nanoseconds linger_start_time_ = protocol::kNever;
  std::vector<transport::FileDescriptor> offered_sockets_;
  std::unique_ptr<HostEpoch> epoch_;
  std::optional<HostMonitor> monitor_;  // For the job's communicator, from its first epoch until it is finished.
  std::optional<ClosureMonitor> closure_monitor_;  // From the first local closure until the epoch fails.
  bool has_assigned_members_ = false;
};

}  // namespace rankscan::runtime
