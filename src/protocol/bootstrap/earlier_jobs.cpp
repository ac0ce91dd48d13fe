#include "protocol/bootstrap/earlier_jobs.hpp"

namespace rankscan::protocol {
namespace {

// A host that was missing at the job's start has no vote in its first membership, so every quorum lacks it anyway.
bool can_block_job(const std::vector<Membership>& memberships, const std::set<std::uint64_t>& incarnations) {
  const auto is_included = [&](const Peer& peer) { return incarnations.contains(peer.incarnation); };
  const auto is_blocking = [&](const Peer& peer) { return peer.is_missing() || is_included(peer); };
  return std::ranges::all_of(memberships, [&](const Membership& membership) {
    return membership.is_quorum(is_blocking) && std::ranges::any_of(membership.hosts, is_included);
  });
}

}  // namespace

EarlierJobs::CheckResult EarlierJobs::examine_joins(const std::vector<const Join*>& joins, RetirementRule rule) {
  std::set<std::uint64_t> job_ids;
  bool is_forced = false;
  for (const Join* join : joins) {
    if (!join->history) continue;
    ended_job_ids_.insert(join->history->ended_job_ids.begin(), join->history->ended_job_ids.end());
    // A spare starts no job, so it neither prevents nor forces one.
    if (join->response.peer.host_id >= kFirstSpareHostId) continue;
    is_forced |= join->history->force_new_job;
    if (join->history->position) job_ids.insert(join->history->position->job_id);
  }
  CheckResult check_result;
  for (const std::uint64_t job_id : job_ids) {
    if (is_forced || ended_job_ids_.contains(job_id)) {
      check_result.superseded_job_ids.push_back(job_id);
    } else {
      examine_job(job_id, joins, rule, check_result);
    }
  }
  return check_result;
}

void EarlierJobs::examine_job(std::uint64_t job_id, const std::vector<const Join*>& joins, RetirementRule rule,
                              CheckResult& check_result) {
  NewestState& newest = newest_states_[job_id];
  JobInquiry inquiry{job_id};
  JobPosition position;
  for (const Join* join : joins) {
    if (!join->history || !join->history->position || join->history->position->job_id != job_id) continue;
    if (position < *join->history->position) {
      position = *join->history->position;
      inquiry.source_host_id = join->response.peer.host_id;
    }
    if (newest.position < *join->history->position && !join->history->memberships.empty() &&
        std::ranges::all_of(join->history->memberships, &Membership::is_well_formed)) {
      newest = {*join->history->position, join->history->memberships};
    }
  }
  if (newest.position < position || newest.memberships.empty()) {
    check_result.inquiries.push_back(inquiry);
    return;
  }

  const std::uint64_t generation = newest.memberships.back().version.generation;
  const auto is_sufficient = [&](const Retirement& entry) {
    return entry.job_id == job_id && entry.generation >= generation;
  };
  std::set<std::uint64_t> joined_incarnations;
  std::set<std::uint64_t> retired_incarnations;
  for (const Join* join : joins) {
    if (!join->history) continue;
    std::vector<std::uint64_t> incarnations = join->history->incarnations;
    // A rendezvous host that was cut off may have listed agents which then joined another job.
    for (const StoredIncarnation& former : join->history->former_incarnations) {
      if (former.job_id != job_id) incarnations.push_back(former.incarnation);
    }
    joined_incarnations.insert(incarnations.begin(), incarnations.end());
    if (std::ranges::any_of(join->history->retirements, is_sufficient)) {
      retired_incarnations.insert(incarnations.begin(), incarnations.end());
    }
  }
  if (can_block_job(newest.memberships, retired_incarnations)) {
    check_result.superseded_job_ids.push_back(job_id);
    return;
  }
  std::vector<Peer> absent_voters;
  for (const Membership& membership : newest.memberships) {
    std::ranges::copy_if(membership.list_voters(), std::back_inserter(absent_voters),
                         [&](const Peer& voter) { return !joined_incarnations.contains(voter.incarnation); });
  }
  if (!can_block_job(newest.memberships, joined_incarnations)) {
    check_result.inquiries.push_back({job_id});
    for (const Peer& voter : absent_voters) check_result.missing_host_ids.push_back(voter.host_id);
    return;
  }
  std::erase_if(absent_voters, [](const Peer& voter) { return voter.is_missing(); });
  const bool may_retire =
      rule == RetirementRule::kAlways || (rule == RetirementRule::kIfAllVotersHaveJoined && absent_voters.empty());
  check_result.inquiries.push_back({job_id, may_retire ? generation : 0});
  std::ranges::copy(absent_voters, std::back_inserter(check_result.absent_voters));
}

}  // namespace rankscan::protocol
