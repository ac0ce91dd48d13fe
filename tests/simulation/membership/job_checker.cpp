#include "job_checker.hpp"

namespace rankscan::protocol {

bool has_node_majority_if_needed(const Membership& membership) {
  const int host_count = membership.settings.host_count;
  const auto node_count =
      std::ranges::count_if(membership.hosts, [&](const Peer& peer) { return peer.host_id < host_count; });
  return !membership.settings.needs_node_majority || 2 * node_count > host_count ||
         (2 * node_count == host_count && membership.hosts.front().host_id == 0);
}

void JobChecker::record_agent(Nanoseconds now, std::uint64_t launcher_id, std::uint64_t incarnation,
                              const DurableState& state) {
  launch_times_.try_emplace(launcher_id, now);
  loaded_job_ids_[incarnation] = state.job_id;
}

void JobChecker::record_membership(const Membership& membership) {
  JobRecord& job =
      jobs_.try_emplace(membership.job_id, JobRecord{.first_membership = &membership, .index = jobs_.size()})
          .first->second;
  check_property(job.memberships.try_emplace(membership.version.generation, &membership).second,
                 "each generation has one membership");
  check_property(!job.outcome, "no membership follows the outcome");
  check_property(std::ssize(membership.list_rank_hosts()) == rank_count_, "each rank has one host");
  check_property(has_node_majority_if_needed(membership), "a job that needs a majority of the node ranks has one");
}

void JobChecker::record_store(const DurableState& state) {
  const Peer* const listed = state.membership ? state.membership->find_listed_peer(state.host_id) : nullptr;
  if (listed == nullptr ||
      std::ranges::count(state.incarnations, listed->incarnation, &StoredIncarnation::incarnation) == 0) {
    return;
  }
  check_property(stored_job_ids_.try_emplace(listed->incarnation, state.job_id).first->second == state.job_id,
                 "an incarnation votes in one job only");
}

void JobChecker::record_step(Nanoseconds now, const Membership& epoch) {
  JobRecord& job = jobs_.at(epoch.job_id);
  if (job.stepped_epoch != nullptr && stepped_epoch_ != &epoch) {
    const JobRecord& other_job = jobs_.at(stepped_epoch_->job_id);
    if (has_started_without_state(job, other_job) || has_started_without_state(other_job, job))
      throw StatelessRestart();
    check_property(&job == &other_job && stepped_epoch_->epoch_count < epoch.epoch_count,
                   "two sets of hosts never both continue");
  }
  job.stepped_epoch = stepped_epoch_ = &epoch;
  job.step_time = now;
}

bool JobChecker::has_started_without_state(const JobRecord& later_job, const JobRecord& earlier_job) const {
  const Membership& earlier = *earlier_job.first_membership;
  return later_job.index > earlier_job.index &&
         std::ranges::none_of(later_job.first_membership->hosts, [&](const Peer& peer) {
           return !peer.is_missing() &&
                  (loaded_job_ids_.at(peer.incarnation) == earlier.job_id || earlier.find_member(peer));
         });
}

void JobChecker::record_rank_completion(Nanoseconds now, std::uint64_t job_id, int rank) {
  JobRecord& job = jobs_.at(job_id);
  job.completed_ranks.insert(rank);
  if (std::ssize(job.completed_ranks) == rank_count_) job.completion_time = std::min(job.completion_time, now);
}

bool JobChecker::has_outlived_work(const JobRecord& job, const CopyTable& copies) const {
  return std::ranges::all_of(copies.list_copy_sets(), [&](const CopySet& copy_set) {
    return std::ranges::any_of(copy_set, [&](const StorageHost& host) {
      const auto presence = presence_times_.find({host.launcher_id, host.disk_id});
      return presence != presence_times_.end() && presence->second >= job.completion_time;
    });
  });
}

void JobChecker::record_outcome(Nanoseconds now, std::uint64_t launcher_id, std::uint64_t job_id,
                                const JobOutcome& outcome) {
  JobRecord& job = jobs_.at(job_id);
  check_property(job.outcome.value_or(outcome) == outcome, "a job has one outcome");
  job.outcome = outcome;
  job.outcome_time = std::min(job.outcome_time, now);
  check_property(!outcome.is_complete() || std::ssize(job.completed_ranks) == rank_count_,
                 "the outcome is complete only if the work of every rank is");
  for (const std::uint64_t output_id : job.returned_output_ids) {
    check_property(!outcome.is_complete() ||
                       std::ranges::any_of(job.stored_outputs.at(output_id),
                                           [&](const CopyTable& copies) { return has_outlived_work(job, copies); }),
                   "the outcome is complete only if a copy of all output has outlived the work of every rank");
  }
  check_property(launch_times_.at(launcher_id) <= job.outcome_time, "a later launcher never inherits an outcome");
}

}  // namespace rankscan::protocol
