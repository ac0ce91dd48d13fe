// What a host stores about its jobs, so that it survives the agent, the launcher and a reboot.
#pragma once

#include "protocol/membership/formation_messages.hpp"
#include "protocol/termination/job_outcome.hpp"

namespace rankscan::protocol {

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
  std::optional<JobOutcome> declared_outcome;  // Absent once the job has ended.

  // The host has overwritten its votes in a job that may be running, and no membership has listed it since.
  bool has_abandoned_job = false;

  // Each has a bounded length, and the newest entry last.
  std::vector<EndedJob> ended_jobs;
  std::vector<Retirement> retirements;
  std::vector<StoredIncarnation> former_incarnations;  // They have left `incarnations`, and can vote in no other job.

  // For a state that may lack later votes, such as a restored copy. The host is then a learner.
  void revoke_votes() { incarnations.clear(); }
  // Null unless the host knows that the job has ended.
  [[nodiscard]] const EndedJob* find_ended_job(std::uint64_t ended_job_id) const {
    const auto match = std::ranges::find(ended_jobs, ended_job_id, &EndedJob::job_id);
    return match == ended_jobs.end() ? nullptr : &*match;
  }
  static auto get_fields(auto& self) {
    return std::tuple_cat(
        std::tie(self.incarnations, self.job_id, self.host_id, self.launcher_id, self.was_launcher_listed,
                 self.was_voter, self.membership, self.promise, self.accepted, self.ended_jobs, self.retirements),
        std::tuple(mark_added_in<2>(self.has_abandoned_job), mark_added_in<2>(self.former_incarnations),
                   mark_added_in<3>(self.declared_outcome)));
  }
};

}  // namespace rankscan::protocol
