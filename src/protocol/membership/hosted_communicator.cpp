#include "protocol/membership/hosted_communicator.hpp"

#include <fmt/format.h>
#include <xxhash.h>

#include "base/assert.hpp"
#include "base/duration.hpp"
#include "base/index_ranges.hpp"
#include "protocol/membership/rank_assignment.hpp"

namespace rankscan::protocol {
namespace {

// A host whose contact only ever rejects its datagrams waits this long, instead of the recover timeout.
constexpr Nanoseconds kRejectionTimeoutNs = 5'000'000'000;
// After this much contact with a quorum, a wait does not expire only because of an earlier partition.
constexpr Nanoseconds kMinQuorumDurationNs = 10'000'000'000;

// A silent voter may be paused, or restarted without this host's knowledge. A call that waits for it blocks the job's
// recovery, so it may use only a part of `recover_timeout_ns`, even if its own timeout is longer.
Nanoseconds compute_quorum_deadline(Nanoseconds now, Nanoseconds recover_timeout_ns) {
  constexpr Nanoseconds kUnlimitedRecoveryWaitNs = 75'000'000'000;  // As with the default of a cluster.
  return now + (recover_timeout_ns == kNever ? kUnlimitedRecoveryWaitNs : recover_timeout_ns / 4);
}

void record_removed_voters(EpochDriver& epoch, const Membership& job) {
  std::set<std::uint64_t> incarnations;
  for (const Peer& voter : job.list_voters()) incarnations.insert(voter.incarnation);
  epoch.record_lost_voters([&incarnations](const Peer& peer) { return !incarnations.contains(peer.incarnation); });
}

}  // namespace

HostedCommunicator::HostedCommunicator(HostContext& context, FormationOptions options, int member_count,
                                       std::vector<int> job_ranks)
    : context_(context),
      is_rendezvous_host_(options.is_rendezvous_host),
      member_count_(member_count),
      job_ranks_(std::move(job_ranks)),
      driver_(context.platform.create_epoch_driver(options.communicator_id, options.rank_count)),
      formation_(std::move(options)) {}

void HostedCommunicator::follow_job(Nanoseconds now, const Membership& job) {
  if (std::exchange(followed_job_version_, job.version) == job.version) return;
  const auto is_lost = [&job](const Peer& peer) { return !job.find_member(peer); };
  on_hosts_lost(now, is_lost);
  if (epoch_membership_) record_removed_voters(*driver_, job);
  if (epoch_membership_ && std::ranges::any_of(epoch_membership_->hosts, is_lost)) stop_awaiting_release(now);
  if (epoch_membership_) {
    const std::vector<int> job_hosts = job.list_rank_hosts();
    const std::vector<int> epoch_hosts = epoch_membership_->list_rank_hosts();
    for (std::size_t rank = 0; rank < job_ranks_.size() && !termination_; ++rank) {
      if (job_hosts[job_ranks_[rank]] == epoch_hosts[rank]) continue;
      record_lost_member(fmt::format("rank {} of the job has moved", job_ranks_[rank]));
    }
  }
  formation_.follow_job(now, job, job_ranks_);
  adopt_membership(now);
}

void HostedCommunicator::stop_awaiting_release(Nanoseconds now) {
  if (std::exchange(awaits_release_, false) && linger_start_time_ != kNever) linger_start_time_ = now;
}

void HostedCommunicator::add_member(int job_rank, int rank) {
  members_.try_emplace(job_rank, Member{.rank = rank});
  has_changed_ = true;
}

void HostedCommunicator::on_attach(Nanoseconds now, int job_rank, std::uint64_t request_id) {
  Member& member = members_.at(job_rank);
  if (member.state == MemberState::kAttached && epoch_membership_ && !driver_->is_frozen()) {
    start_view_change(now, {.code = StatusCode::kRankFailed,
                            .message = fmt::format("rank {} called recover()", member.rank),
                            .ranks = {member.rank},
                            .failure_cause = FailureCause::kRecoverCalled});
  }
  member.state = MemberState::kWaiting;
  member.request_id = request_id;
  member.has_left_running_epoch = false;
  if (std::exchange(is_finished_, false)) linger_start_time_ = kNever;
  has_changed_ = true;
}

void HostedCommunicator::on_close(Nanoseconds now, int job_rank) {
  const bool was_attached = is_attached(job_rank);
  record_departure(members_.at(job_rank), MemberState::kClosed);
  if (was_attached && epoch_membership_) driver_->on_rank_closed(now, members_.at(job_rank).rank);
}

void HostedCommunicator::record_departure(Member& member, MemberState state) {
  member.has_left_running_epoch |= member.state == MemberState::kAttached && epoch_membership_ && !driver_->is_frozen();
  member.state = state;
  has_changed_ = true;
}

void HostedCommunicator::on_member_lost(Nanoseconds now, int job_rank, StatusCode code,
                                        const std::string& description) {
  if (!has_member(job_rank) || has_closed(job_rank)) return;
  Member& member = members_.at(job_rank);
  record_departure(member, MemberState::kAbsent);
  start_view_change(now, {code, fmt::format("rank {} {}", member.rank, description), {member.rank}});
}

void HostedCommunicator::record_lost_member(const std::string& description) {
  record_termination(
      {.message = "the subgroup has lost a process: " + description, .failure_cause = FailureCause::kMemberLost});
}

void HostedCommunicator::record_termination(const TerminationReason& reason) {
  TerminationReason explained = reason;
  if (reason.message.find(wait_error_) == std::string::npos) explained.message += fmt::format(" ({})", wait_error_);
  has_changed_ |= merge_termination(termination_, explained);
}

// The waiting ranks report it. An exception would end the agent, and with it the host's other communicators.
void HostedCommunicator::record_local_error(const Error& error) {
  record_termination({fmt::format("host {}: {}", formation_.get_self().host_id, error.what()), EXIT_FAILURE});
}

void HostedCommunicator::start_view_change(Nanoseconds now, const Cause& cause) {
  if (epoch_membership_) driver_->start_view_change(now, cause);
}

void HostedCommunicator::on_hosts_lost(Nanoseconds now, const std::function<bool(const Peer&)>& is_lost) {
  if (!epoch_membership_) return;
  Cause cause{.code = StatusCode::kRankFailed};
  std::set<int> host_ids;
  for (const plan::EndpointLayout& endpoint : epoch_membership_->endpoints) {
    const Peer& peer = epoch_membership_->hosts[endpoint.host];
    if (!is_lost(peer)) continue;
    host_ids.insert(peer.host_id);
    append_range(cause.ranks, {endpoint.first_rank, endpoint.rank_count});
  }
  if (host_ids.empty()) return;
  // The new processes of those ranks join only the job's communicator, so no recovery of a subgroup can complete.
  if (!is_job_communicator()) record_lost_member(fmt::format("host {} was lost", *host_ids.begin()));
  // A restarted agent has no vote in this epoch, so a quorum may never form.
  driver_->enable_view_change_timeout(compute_quorum_deadline(now, context_.recover_timeout_ns));
  if (driver_->is_frozen()) return;
  cause.message = fmt::format("{} {} lost, with {}", format_index_list("host", {host_ids.begin(), host_ids.end()}),
                              host_ids.size() == 1 ? "was" : "were", format_index_list("rank", cause.ranks));
  start_view_change(now, cause);
}

void HostedCommunicator::abort_first_formation(Nanoseconds now, const Status& failure) {
  if (epoch_membership_ || !has_open_members()) return;
  fail_waiting_members(failure);
  finish(now);
}

void HostedCommunicator::finish(Nanoseconds now) {
  has_changed_ |= !std::exchange(is_finished_, true);
  driver_->on_finish();
  linger_start_time_ = std::min(linger_start_time_, now);
}

void HostedCommunicator::finish(Nanoseconds now, const JobOutcome& local_result) {
  RANKSCAN_ASSERT(is_job_communicator());
  finish(now);
  if (local_result_) return;
  local_result_ = normalize_outcome(local_result);
  merge_termination(termination_, TerminationReason{local_result_->message, local_result_->exit_status,
                                                    local_result_->kind == OutcomeKind::kStopped});
  has_changed_ = true;
}

void HostedCommunicator::declare_outcome(const JobOutcome& outcome) {
  RANKSCAN_ASSERT(is_job_communicator());
  has_changed_ |= merge_declaration(declared_outcome_, normalize_outcome(outcome));
}

void HostedCommunicator::report_output(const OutputReport& report) {
  RANKSCAN_ASSERT(is_job_communicator());
  if (std::ranges::count(output_reports_, report) > 0) return;
  has_changed_ |= std::erase_if(output_reports_,
                                [&](const OutputReport& other) { return other.output_id == report.output_id; }) > 0;
  if (!formation_.is_output_pending(report)) return;
  output_reports_.push_back(report);
  has_changed_ = true;
}

void HostedCommunicator::fail_final_wait(Nanoseconds now) {
  was_cut_off_at_timeout_ = is_cut_off(now);
  record_termination(
      {fmt::format("waited {} (--recover-timeout) at the end of the job for {}",
                   rankscan::format_duration(context_.recover_timeout_ns), formation_.describe_missing_hosts()),
       EXIT_FAILURE});
}

void HostedCommunicator::on_tick(Nanoseconds now) {
  formation_.resume_job(now);
  adopt_membership(now);
  // The majority may be healthy, so this failure must not reach it when the partition heals.
  if (termination_ && termination_->exit_status != 0 && was_cut_off_at_timeout_ && formation_.is_member() &&
      formation_.get_conclusion_time() == kNever && !formation_.is_excluded()) {
    formation_.exclude_host(termination_->message);
  }
  if (const std::optional<std::string>& disagreement = formation_.get_disagreement()) {
    record_termination({.message = *disagreement, .exit_status = EXIT_FAILURE, .is_root_cause = true});
    if (epoch_membership_ && !driver_->is_frozen())
      start_view_change(now, {.code = StatusCode::kRankFailed, .message = *disagreement});
  }
  update_host_state(now);
  report_silent_neighbors(now);
  formation_.on_tick(now);
  adopt_membership(now);
  if (epoch_membership_) {
    // Other hosts have left the epoch, and this one is not cut off. It may not have heard from a restarted agent.
    if (!is_waiting() && formation_.is_any_host_waiting() && driver_->is_frozen() &&
        formation_.has_had_quorum(now, 0)) {
      driver_->enable_view_change_timeout(compute_quorum_deadline(now, context_.recover_timeout_ns));
    }
    driver_->on_tick(now);
    if (driver_->is_frozen()) formation_.start_epoch(now);
    if (const std::optional<Decision>& decision = driver_->get_decision()) prepare_takeover(*decision);
  }
  for (const AddressedMessage& message : formation_.take_messages()) context_.platform.send_message(message);
  if (formation_.is_started()) attach_assigned_members();
  if (formation_.get_termination()) linger_start_time_ = std::min(linger_start_time_, now);
  check_wait(now);
}

void HostedCommunicator::report_silent_neighbors(Nanoseconds now) {
  if (!is_job_communicator() || !epoch_membership_ || !driver_->is_frozen()) return;
  std::map<int, Nanoseconds> heartbeat_times;
  const FailureDetector& detector = driver_->get_detector();
  for (const int host : detector.list_silent_hosts(now)) {
    const Peer& peer = epoch_membership_->hosts[host];
    if (formation_.get_membership()->find_member(peer)) heartbeat_times[peer.host_id] = detector.get_receive_time(host);
  }
  formation_.set_heartbeat_times(std::move(heartbeat_times));
}

// A takeover shifts the host indexes, so most hosts get new peers. Their paths open while the takeover still waits.
void HostedCommunicator::prepare_takeover(const Decision& decision) {
  const Membership& epoch = *epoch_membership_;
  if (std::exchange(is_takeover_prepared_, true) || decision.code != StatusCode::kTimeout ||
      epoch.initial_rank_counts.empty() || epoch.settings.get_takeover_delay(condition_.relocation) == kNever) {
    return;
  }
  const std::set<int> failed_ranks(decision.failed_ranks.begin(), decision.failed_ranks.end());
  const std::vector<int> rank_hosts = epoch.list_rank_hosts();
  std::set<int> lost_ids(rank_hosts.begin(), rank_hosts.end());
  for (int rank = 0; rank < std::ssize(rank_hosts); ++rank) {
    if (!failed_ranks.contains(rank)) lost_ids.erase(rank_hosts[rank]);
  }
  const std::optional<Membership> placement = reassign_ranks(epoch, {.for_survivors = std::move(lost_ids)}, {});
  const std::optional<int> own_host = placement ? placement->find_member(formation_.get_self()) : std::nullopt;
  if (!placement || !own_host) return;
  std::vector<Peer> peers;
  for (const int host : driver_->predict_peers(*placement, *own_host)) {
    if (host != *own_host) peers.push_back(placement->hosts[host]);
  }
  formation_.prepare_paths(peers);
}

void HostedCommunicator::update_host_state(Nanoseconds now) {
  if (!std::exchange(has_changed_, false)) return;
  std::vector<int> missing_ranks = list_job_ranks();
  std::erase_if(missing_ranks, [this](int job_rank) { return has_state(job_rank, MemberState::kWaiting); });
  const auto unknown_count = member_count_ - std::ssize(members_);
  HostState state{.settings = context_.settings,
                  .is_waiting = missing_ranks.size() < members_.size() || is_awaiting_ranks(),
                  .termination = termination_,
                  .is_finished = is_finished_,
                  .result = local_result_,
                  .declared_outcome = declared_outcome_,
                  .condition = condition_,
                  .output_reports = output_reports_};
  if (unknown_count > 0) {
    state.missing_ranks = fmt::format("{} of {} ranks", unknown_count + std::ssize(missing_ranks), member_count_);
  } else if (!missing_ranks.empty()) {
    state.missing_ranks = format_index_list("rank", missing_ranks);
  } else if (!termination_ && !members_.empty()) {
    try {
      state.offer = make_offer();
    } catch (const Error& error) {
      record_local_error(error);
    }
  }
  wait_start_time_ = state.is_waiting ? std::min(wait_start_time_, now) : kNever;
  formation_.set_state(now, std::move(state));
}

HostOffer HostedCommunicator::make_offer() {
  std::vector<int> ranks;
  ranks.reserve(members_.size());
  for (const auto& [job_rank, member] : members_) ranks.push_back(member.rank);
  std::ranges::sort(ranks);
  HostOffer offer = driver_->make_offer(ranks);
  if (!is_job_communicator()) {
    offer.member_hash = XXH3_64bits(job_ranks_.data(), std::span(job_ranks_).size_bytes());
    return offer;
  }
  offer.has_new_process = std::ranges::any_of(members_, [](const auto& entry) { return entry.second.is_new; });
  offer.program = context_.programs[ranks.front()];
  for (const int rank : ranks) {
    if (context_.programs[rank] == offer.program) continue;
    throw Error(StatusCode::kInvalidArgument,
                describe_program_conflict(offer.program, fmt::format("rank {}", ranks.front()), context_.programs[rank],
                                          fmt::format("rank {}", rank)));
  }
  return offer;
}

void HostedCommunicator::adopt_membership(Nanoseconds now) {
  if (formation_.is_excluded()) {
    // The host continues in the job as a spare, without these ranks.
    if (!is_job_communicator()) members_.clear();
    return;
  }
  const MembershipVersion previous_version = std::exchange(adopted_version_, formation_.get_version());
  if (previous_version == adopted_version_) return;
  has_changed_ |=
      std::erase_if(output_reports_, [this](const auto& report) { return !formation_.is_output_pending(report); }) > 0;
  if (is_job_communicator() && previous_version.generation != 0 && previous_version.id == adopted_version_.id)
    return;  // An amendment.
  // The time that a host needed to find the job must not shorten the recovery that it joins.
  if (previous_version == MembershipVersion{} && wait_start_time_ != kNever) wait_start_time_ = now;
  const Membership& membership = *formation_.get_membership();
  if (membership.has_missing_hosts()) report_missing_hosts(membership);
  update_members(membership);
  // To the previous epoch, if it had not started. A rank that has moved away must not get it.
  attach_assigned_members();
  has_changed_ = true;
  if (is_job_communicator() && membership.has_overlay()) {
    const std::vector<Peer> voters = membership.list_voters();
    // An earlier agent of this host may have voted there, so the incarnation must match.
    const auto self = std::ranges::find(voters, formation_.get_self().incarnation, &Peer::incarnation);
    if (self != voters.end()) driver_->begin_overlay(now, membership, static_cast<int>(self - voters.begin()));
  }
  const bool was_idle_voter = std::exchange(is_idle_voter_, formation_.is_spare() && formation_.is_voter());
  if (formation_.is_spare()) {
    epoch_membership_.reset();
    failed_epoch_count_ = 0;
    driver_->end_epoch();
    if (!is_job_communicator()) finish(now);
    if (formation_.is_voter() && !was_idle_voter) {
      const Peer& self = formation_.get_self();
      context_.platform.report_event(membership.version.id - self.incarnation,
                                     fmt::format("host {} is a voter without ranks", self.host_id));
    }
  } else if (formation_.is_member() && membership.has_epoch()) {
    begin_epoch(now);
  } else {
    on_hosts_lost(now, [&membership](const Peer& peer) { return !membership.find_member(peer); });
    if (epoch_membership_ && is_job_communicator()) record_removed_voters(*driver_, membership);
  }
}

void HostedCommunicator::report_missing_hosts(const Membership& membership) const {
  std::vector<int> host_ids;
  for (const Peer& peer : membership.hosts) {
    if (peer.is_missing()) host_ids.push_back(peer.host_id);
  }
  context_.platform.report_event(
      membership.version.id, "--start-timeout has expired; starting without " + format_index_list("host", host_ids));
}

void HostedCommunicator::update_members(const Membership& membership) {
  std::map<int, Member> members;
  for (const int rank : membership.list_ranks(formation_.get_self().host_id)) {
    const int job_rank = is_job_communicator() ? rank : job_ranks_.at(rank);
    // The result does not cover this rank.
    if (!has_member(job_rank) && local_result_ && local_result_->is_complete()) {
      local_result_.reset();
      is_finished_ = false;
    }
    members[job_rank] = has_member(job_rank) ? members_[job_rank] : Member{.rank = rank};
  }
  members_ = std::move(members);
  member_count_ = static_cast<int>(members_.size());
}

// A new epoch proves that every rank has left the previous one, so no host needs its memory or its decision.
void HostedCommunicator::begin_epoch(Nanoseconds now) {
  std::map<int, int> job_ranks;
  for (const auto& [job_rank, member] : members_) job_ranks[member.rank] = job_rank;
  epoch_membership_.reset();
  try {
    formation_.warm_paths(now, driver_->begin_epoch(now, *formation_.get_membership(), std::move(job_ranks)));
  } catch (const Error& error) {
    if (!request_eviction(error)) record_local_error(error);
    return;
  }
  failed_epoch_count_ = 0;
  epoch_membership_ = formation_.get_membership();
  for (auto& [job_rank, member] : members_) {
    if (member.state == MemberState::kWaiting) {
      member.state = MemberState::kAssigned;
    } else {
      start_view_change(now, {StatusCode::kRankFailed,
                              fmt::format("rank {} left while the communicator was being formed", member.rank),
                              {member.rank}});
    }
  }
  awaits_release_ = !is_job_communicator();
  has_assigned_members_ = true;
  is_takeover_prepared_ = false;
  wait_error_.clear();
  was_cut_off_at_timeout_ = false;
  wait_start_time_ = kNever;
  if (!is_finished_) linger_start_time_ = kNever;
}

// The members keep waiting. A recovery evicts one host. If this one keeps its ranks, the error ends the job.
bool HostedCommunicator::request_eviction(const Error& error) {
  constexpr int kMaxFailedEpochCount = 2;
  const Membership& membership = *formation_.get_membership();
  const bool may_move =
      !membership.idle_hosts.empty() || membership.settings.get_takeover_delay(condition_.relocation) != kNever;
  if (!is_job_communicator() || error.status().code() != StatusCode::kResourceExhausted || !may_move ||
      membership.hosts.size() == 1 || ++failed_epoch_count_ > kMaxFailedEpochCount) {
    return false;
  }
  context_.platform.report_event(
      membership.version.id + formation_.get_self().incarnation,
      fmt::format("warning: host {} cannot run its ranks: {}", formation_.get_self().host_id, error.what()));
  return true;
}

void HostedCommunicator::attach_assigned_members() {
  if (!std::exchange(has_assigned_members_, false)) return;
  for (auto& [job_rank, member] : members_) {
    if (member.state != MemberState::kAssigned) continue;
    member.state = MemberState::kAttached;
    member.is_new = false;
    driver_->attach_rank(member.rank, member.request_id);
  }
}

Nanoseconds HostedCommunicator::get_wait_timeout() const {
  return is_job_communicator() || formation_.has_had_epoch() ? context_.recover_timeout_ns
                                                             : context_.get_split_timeout();
}

// A spare waits for as long as the job answers.
Nanoseconds HostedCommunicator::get_wait_deadline() const {
  const Nanoseconds contact_time = formation_.is_spare() ? formation_.get_contact_time().value_or(0) : 0;
  return add_duration(std::max(wait_start_time_, contact_time), get_wait_timeout());
}

void HostedCommunicator::check_wait(Nanoseconds now) {
  if (wait_start_time_ == kNever) return;
  const std::optional<NetworkProblem> problem = context_.platform.find_network_problem();
  const bool is_rejected = problem && problem->is_rejection && !is_rendezvous_host_ && is_job_communicator() &&
                           !formation_.get_contact_time();
  if (const std::optional<TerminationReason>& reason = formation_.get_termination()) {
    std::optional<JobOutcome> outcome = formation_.get_outcome();
    if (!outcome) outcome = formation_.get_declared_outcome();
    const FailureCause cause = outcome && outcome->is_complete() ? FailureCause::kJobComplete : reason->failure_cause;
    fail_waiting_members({StatusCode::kUnavailable, cause, reason->message});
  } else if (is_rejected && now - wait_start_time_ >= kRejectionTimeoutNs) {
    is_rejected_ = true;
    fail_wait(now, problem->description);
  } else if (now >= get_wait_deadline()) {
    fail_wait(now, fmt::format("waited {} (--recover-timeout) for {}{}", rankscan::format_duration(get_wait_timeout()),
                               formation_.describe_missing_hosts(), problem ? "; " + problem->description : ""));
  }
}

// Under a foreign launcher no host can continue without this one.
bool HostedCommunicator::is_cut_off(Nanoseconds now) const {
  const Membership* const membership = formation_.get_membership().get();
  return is_job_communicator() && membership != nullptr && membership->settings.host_count > 0 &&
         !formation_.has_had_quorum(now, std::min(kMinQuorumDurationNs, context_.recover_timeout_ns / 2));
}

void HostedCommunicator::fail_wait(Nanoseconds now, const std::string& message) {
  was_cut_off_at_timeout_ = is_cut_off(now);
  if (members_.empty()) record_termination({message, EXIT_FAILURE});
  formation_.on_wait_expired(message);
  wait_error_ = message;
  wait_start_time_ = kNever;  // A rank may call recover() again before the next tick.
  fail_waiting_members({StatusCode::kUnavailable, message});
}

void HostedCommunicator::fail_waiting_members(const Status& failure) {
  for (auto& [job_rank, member] : members_) {
    if (member.state != MemberState::kWaiting) continue;
    member.state = MemberState::kAbsent;
    // The subgroup may be disposed of before the rank closes it.
    if (!is_job_communicator()) context_.failed_subgroup_ranks.insert(job_rank);
    context_.platform.refuse_attachment(
        job_rank, member.request_id,
        {failure.code(), failure.cause(), "cannot assemble all ranks: " + failure.message()});
  }
  has_changed_ = true;
}

std::vector<int> HostedCommunicator::list_job_ranks() const {
  std::vector<int> job_ranks;
  job_ranks.reserve(members_.size());
  for (const auto& [job_rank, member] : members_) job_ranks.push_back(job_rank);
  return job_ranks;
}

bool HostedCommunicator::has_state(int job_rank, MemberState state) const {
  return has_member(job_rank) && members_.at(job_rank).state == state;
}

bool HostedCommunicator::is_open(int job_rank) const {
  return has_member(job_rank) && !has_state(job_rank, MemberState::kAbsent) && !has_closed(job_rank);
}

bool HostedCommunicator::has_open_members() const {
  return std::ranges::any_of(members_, [this](const auto& entry) { return is_open(entry.first); });
}

bool HostedCommunicator::has_late_members() const {
  return std::ranges::any_of(members_, [](const auto& entry) { return entry.second.request_id == 0; });
}

bool HostedCommunicator::is_awaiting_ranks() const {
  return is_job_communicator() && member_count_ == 0 && !get_termination();
}

std::optional<TerminationReason> HostedCommunicator::get_termination() const {
  std::optional<TerminationReason> reason = formation_.get_termination();
  merge_termination(reason, termination_);
  return reason;
}

std::optional<JobOutcome> HostedCommunicator::get_outcome() const { return formation_.get_outcome(); }

Nanoseconds HostedCommunicator::get_linger_time() const {
  const Membership* const membership = formation_.get_membership().get();
  return protocol::get_linger_time(membership != nullptr ? membership->settings
                                                         : context_.settings.value_or(JobSettings{}));
}

Nanoseconds HostedCommunicator::get_linger_deadline() const {
  if (!is_finished_ || formation_.has_job_ended() || awaits_release_) return kNever;
  if (is_rejected_) return linger_start_time_;
  // A missed release must not keep the sockets forever in a job without a recover timeout.
  constexpr Nanoseconds kMaxLateHostWaitNs = 600'000'000'000;
  const Nanoseconds late_wait_ns = awaits_late_hosts_ ? std::min(context_.get_split_timeout(), kMaxLateHostWaitNs) : 0;
  return local_result_ ? kNever : add_duration(linger_start_time_, std::max(get_linger_time(), late_wait_ns));
}

bool HostedCommunicator::is_disposable(Nanoseconds now) const {
  return is_finished_ && !has_changed_ && (formation_.is_released() || now >= get_linger_deadline());
}

Nanoseconds HostedCommunicator::get_next_deadline() const {
  return std::min({has_changed_ ? 0 : kNever, formation_.get_next_deadline(),
                   epoch_membership_ ? driver_->get_next_deadline() : kNever, get_wait_deadline(),
                   get_linger_deadline()});
}

}  // namespace rankscan::protocol
