// What a host stores about its jobs, so that it survives the agent, the launcher and a reboot.
#pragma once

#include "protocol/membership/formation_messages.hpp"
#include "protocol/membership/job_outcome.hpp"

namespace rankscan::protocol {

// An agent that has run with this state.
struct StoredIncarnation {
  std::uint64_t incarnation = 0;
  std::uint64_t job_id = 0;  // The only job in which it may have voted, or 0.
  bool was_listed = false;   // By a membership of that job.

  static auto get_fields(auto& self) { return std::tie(self.incarnation, self.job_id, self.was_listed); }
};

struct DurableState {
  // The host's identity as a voter: the state has every vote of these agents, so a later agent may vote for them.
  std::vector<StoredIncarnation> incarnations;

  // Of the latest job that the host has joined.
  std::uint64_t job_id = 0;
  int host_id = -1;
  std::uint64_t launcher_id = 0;         // Of the latest launcher that joined it.
  bool was_launcher_listed = false;      // A membership has listed an agent of that launcher.
  bool was_voter = false;                // In any membership.
  std::optional<Membership> membership;  // The newest. Absent once the job has ended.
  Ballot promise;                        // For the successor of `membership`, as is `accepted`.
  std::optional<AcceptedMembership> accepted;

  // Both have a bounded length, and the newest entry last.
  std::vector<EndedJob> ended_jobs;
  std::vector<Retirement> retirements;

  // For a state that may lack later votes, such as a restored copy. The host is then a learner.
  void revoke_votes() { incarnations.clear(); }
  // Null unless the host knows that the job has ended.
  [[nodiscard]] const EndedJob* find_ended_job(std::uint64_t ended_job_id) const {
    const auto match = std::ranges::find(ended_jobs, ended_job_id, &EndedJob::job_id);
    return match == ended_jobs.end() ? nullptr : &*match;
  }
  static auto get_fields(auto& self) {
    return std::tie(self.incarnations, self.job_id, self.host_id, self.launcher_id, self.was_launcher_listed,
                    self.was_voter, self.membership, self.promise, self.accepted, self.ended_jobs, self.retirements);
  }
};

}  // namespace rankscan::protocol
