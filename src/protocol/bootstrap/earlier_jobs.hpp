// The rendezvous host's proof that no job which a joining host remembers can still be running.
//
// Take the newest membership that any of the hosts has stored, and the proposal with the greatest ballot that any has
// accepted for its successor. Suppose that a majority of each has retired, and has reported its state afterwards. Then
// only that proposal can be chosen, as in Paxos phase 1, and nothing after it. If a host with ranks is among the
// retired hosts of each, no epoch completes a call either.
#pragma once

#include <set>

#include "protocol/membership/formation_messages.hpp"

namespace rankscan::protocol {

class EarlierJobs {
 public:
  struct CheckResult {
    std::vector<JobInquiry> inquiries;  // One for each job that may still be running.
    std::vector<int> missing_host_ids;  // Voters of such jobs that have not joined with their state.
    // Voters of jobs that the joined hosts could retire. If one still runs, it may have the job's progress.
    std::vector<Peer> absent_voters;
    std::vector<std::uint64_t> superseded_job_ids;
  };

  // Retirement is irrevocable, so it is requested only when a new job can start and the earlier one cannot continue.
  enum class RetirementRule : std::uint8_t { kNever, kIfAllVotersHaveJoined, kAlways };

  // `joins` has the latest of each host and spare.
  CheckResult examine_joins(const std::vector<const Join*>& joins, RetirementRule rule);

 private:
  struct NewestState {
    JobPosition position;
    std::vector<Membership> memberships;
  };

  void examine_job(std::uint64_t job_id, const std::vector<const Join*>& joins, RetirementRule rule,
                   CheckResult& check_result);

  std::set<std::uint64_t> ended_job_ids_;               // A host reports one only while it is asked.
  std::map<std::uint64_t, NewestState> newest_states_;  // By job identifier.
};

}  // namespace rankscan::protocol
