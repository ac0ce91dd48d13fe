// The start of a job, when hosts know only the rendezvous address: the host at that address collects the responses of
// all others, measures the network and builds the first membership. It has no special part afterwards.
//
// Once a majority of the node ranks has voted for it, the job starts without the missing hosts. Two rendezvous hosts
// may both get that far. So their first memberships list every node rank, missing or not, and begin no epoch. The next
// membership then needs the stored votes of a majority of the node ranks, and each agent votes in one job only.
//
// Two such majorities share no machine if a node rank has two. An address has only one, so the hosts at the rendezvous
// addresses are witnesses: with a start timeout, those votes must include a majority of them.
#pragma once

#include "protocol/bootstrap/calibrator.hpp"
#include "protocol/bootstrap/earlier_jobs.hpp"
#include "protocol/membership/formation_options.hpp"

namespace rankscan::protocol {

class Rendezvous {
 public:
  // Both arguments outlive this object.
  Rendezvous(const FormationOptions& options, Outbox& outbox) : options_(options), outbox_(outbox) {}

  // join.response.peer has the sender's address. This host's own response comes this way too.
  void on_join(Nanoseconds now, const Join& join);
  void on_pong(Nanoseconds now, std::uint32_t round);
  // Returns the first membership once enough hosts are present, and no job that they remember can be running.
  // `witnesses` is JoinClient::list_witnesses().
  std::optional<Membership> on_tick(Nanoseconds now, const std::vector<std::uint64_t>& witnesses);

  [[nodiscard]] Nanoseconds get_next_deadline() const {
    return calibrator_ ? calibrator_->get_next_deadline() : kNever;
  }
  [[nodiscard]] const ResponseSummary& get_summary() const { return summary_; }
  [[nodiscard]] const std::vector<JobInquiry>& get_inquiries() const { return check_result_.inquiries; }

 private:
  struct JoinedHost {
    Join join;
    Nanoseconds arrival_time = 0;
    Peer displaced_peer;  // The first other agent with this identifier, at another address.
    Nanoseconds displacement_time = kNever;
  };

  void detect_duplicate(Nanoseconds now, JoinedHost& host, const Peer& sender);
  [[nodiscard]] JobIdentity make_job_identity() const;
  void update_progress(Nanoseconds now, const ResponseList& responses);
  [[nodiscard]] bool select_witnesses(const std::vector<std::uint64_t>& witnesses);
  void check_earlier_jobs(Nanoseconds now);
  void query_absent_voters(Nanoseconds now);
  void describe_earlier_jobs();
  void send_progress(const Join& join);
  [[nodiscard]] bool should_start_by_vote() const;
  [[nodiscard]] bool has_start_votes() const;
  [[nodiscard]] bool is_placement_first(const ResponseList& responses) const;
  [[nodiscard]] bool is_complete(const ResponseList& responses) const;
  [[nodiscard]] std::vector<Peer> list_peers() const;
  std::optional<Membership> build_membership(const ResponseList& responses);
  void terminate(const TerminationReason& reason);

  const FormationOptions& options_;
  Outbox& outbox_;
  std::map<int, JoinedHost> hosts_;
  std::map<int, Join> spares_;
  std::vector<int> witness_ids_;  // For the first membership.
  EarlierJobs earlier_jobs_;
  EarlierJobs::CheckResult check_result_;
  Nanoseconds retirement_time_ = kNever;  // From then on, the absent voters of earlier jobs count as silent.
  Nanoseconds next_query_time_ = 0;
  std::vector<int> unanswered_host_ids_;
  std::optional<Calibrator> calibrator_;
  ResponseSummary summary_;
  bool is_started_by_vote_ = false;
  bool has_new_response_ = false;
  bool should_notify_all_ = false;
};

}  // namespace rankscan::protocol
