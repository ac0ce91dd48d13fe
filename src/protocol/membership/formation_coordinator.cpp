#include "protocol/membership/formation_coordinator.hpp"

#include <fmt/format.h>

#include "base/assert.hpp"
#include "base/index_ranges.hpp"
#include "protocol/membership/membership_builder.hpp"
#include "protocol/membership/silence_estimate.hpp"
#include "protocol/view_change/overlay.hpp"
#include "protocol/view_change/timing.hpp"

namespace rankscan::protocol {
namespace {

// In silence timeouts. An idle host gets polls only after it has attached itself to a running member.
constexpr int kIdleHostTimeoutFactor = 2;

}  // namespace

FormationCoordinator::FormationCoordinator(Nanoseconds now, Nanoseconds start_time, const FormationOptions& options,
                                           const Membership& membership, Nanoseconds adoption_time)
    : options_(options),
      membership_(membership),
      start_time_(start_time),
      election_time_(now),
      adoption_time_(adoption_time),
      hosts_(membership.hosts.size()),
      poll_timer_(options.get_poll_interval(), options.get_max_poll_interval()),
      policy_(options, membership, adoption_time) {
  poll_timer_.restart(now);
}

void FormationCoordinator::on_response(Nanoseconds now, const HostResponse& response) {
  Entry* entry = nullptr;
  if (const std::optional<int> host = membership_.find_host(response.peer.host_id)) {
    std::optional<Entry>& slot =
        membership_.find_member(response.peer) ? hosts_[*host].member : hosts_[*host].replacement;
    entry = slot ? &*slot : &slot.emplace(Entry{});
    // list_recent_responses omits the replacement of a complete host.
    if (std::optional<Entry>& member = hosts_[*host].member; member && hosts_[*host].is_complete()) {
      member->response.state.condition.is_stop_requested |= response.state.condition.is_stop_requested;
    }
  } else {
    entry = &spares_[response.peer.host_id];
  }
  if (entry->response.peer.incarnation == response.peer.incarnation && response.sequence <= entry->response.sequence)
    return;
  *entry = {response, now};
  has_new_response_ = true;
  outcome_selector_.on_response(response);
  // Idle voters can be a majority while all hosts with ranks continue behind a partition, and a learner proves nothing
  // about the agent that it replaces. A replacement that votes has that agent's state, so the agent is dead.
  if (membership_.find_member(response.peer)) {
    has_epoch_ended_ |=
        response.state.is_waiting || response.state.result || !response.state.condition.is_epoch_running;
  } else if (membership_.find_host(response.peer.host_id)) {
    has_epoch_ended_ |= response.role == HostRole::kVoter;
  }
  if (response.role != HostRole::kVoter) return;
  Vote& vote = votes_[response.peer.host_id];
  vote = {now, vote.has_accepted || response.has_accepted, response.state.declared_outcome.has_value()};
}

// The entry is no vote and is never recent. Its sequence is 0, so any response of the member replaces it.
void FormationCoordinator::inherit_complete_result(int host) {
  const Peer& peer = membership_.hosts.at(host);
  const HostState state{
      .termination = TerminationReason{fmt::format("the ranks of host {} exited with status 0", peer.host_id)},
      .is_finished = true,
      .result = JobOutcome{OutcomeKind::kComplete, "the job is complete", EXIT_SUCCESS}};
  hosts_[host].member =
      Entry{.response = {.peer = peer, .role = HostRole::kVoter, .state = state}, .arrival_time = -kNever / 2};
}

template <typename Predicate>
bool FormationCoordinator::has_quorum(Predicate has_voted) const {
  return membership_.can_choose_successor([&](const Peer& voter) {
    const auto vote = votes_.find(voter.host_id);
    return vote != votes_.end() && has_voted(vote->second);
  });
}

// A majority of the node ranks without this job's state may have started another job. A quorum can be smaller than
// that, and must not continue this job with such hosts as learners. A returned host has no vote, but has that state.
bool FormationCoordinator::has_required_node_states(Nanoseconds now) const {
  if (!membership_.settings.needs_node_majority) return true;
  const auto has_recent_vote = [&](const Peer& peer) {
    const auto vote = votes_.find(peer.host_id);
    return vote != votes_.end() && now - vote->second.arrival_time < options_.get_silence_timeout();
  };
  std::vector<Peer> peers = membership_.list_voters();
  std::erase_if(peers, std::not_fn(has_recent_vote));
  for (const auto& [host_id, entry] : spares_) {
    const HostResponse& response = entry.response;
    if (response.role == HostRole::kReturned && is_recent(now, entry) && !has_recent_vote(response.peer)) {
      peers.push_back(response.peer);
    }
  }
  return membership_.includes_required_node_ranks(peers);
}

bool FormationCoordinator::is_recent(Nanoseconds now, const Entry& entry) const {
  return now - entry.arrival_time < options_.get_silence_timeout();
}

// A replacement takes precedence, because starting it declares its predecessor dead. One that has failed must not end
// a job that still has the member. A member's result is final: the new launcher of a complete host runs its ranks
// again, and they can only fail. Of such a host, only a request to stop the job counts.
FormationCoordinator::RecentResponses FormationCoordinator::list_recent_responses(Nanoseconds now) const {
  RecentResponses responses;
  for (std::size_t index = 0; index < hosts_.size(); ++index) {
    const HostEntries& host = hosts_[index];
    const bool is_member_recent = host.member && is_recent(now, *host.member);
    const bool may_member_run =
        is_member_recent || !has_epoch_ended_ || now - election_time_ < options_.get_silence_timeout();
    if (host.replacement && is_recent(now, *host.replacement) && !host.is_complete() &&
        !(may_member_run && is_failure(host.replacement->response.state.termination))) {
      responses.hosts.push_back(&host.replacement->response);
    } else if (host.member && (is_member_recent || host.member->response.state.result)) {
      responses.hosts.push_back(&host.member->response);
    } else {
      responses.silent_host_ids.push_back(membership_.hosts[index].host_id);
    }
  }
  return responses;
}

std::optional<Poll> FormationCoordinator::on_tick(Nanoseconds now, const std::optional<AcceptedMembership>& accepted,
                                                  const CoordinatorContext& context) {
  if (!std::exchange(has_new_response_, false) && now < get_next_deadline()) return std::nullopt;
  const bool was_running = now - poll_timer_.get_deadline() < options_.get_max_poll_interval();
  const bool is_quorum_recent =
      has_quorum([&](const Vote& vote) { return now - vote.arrival_time < options_.get_silence_timeout(); });
  quorum_time_ = is_quorum_recent && was_running ? std::min(quorum_time_, now) : kNever;

  const RecentResponses responses = list_recent_responses(now);
  const bool had_proposal = proposal_.has_value();
  bool has_summary_changed = update_summary(summary_, responses.hosts, responses.silent_host_ids);
  summary_.has_quorum = is_quorum_recent;
  const bool is_replicated = has_quorum([](const Vote& vote) { return vote.has_declaration; });
  has_summary_changed |= std::exchange(summary_.is_declaration_replicated, is_replicated) != is_replicated;
  PolicyDecision decision = policy_.make_decision(now, make_poll_result(now, responses));
  has_summary_changed |= std::exchange(summary_.directive, decision.directive) != decision.directive;
  if (has_summary_changed) poll_timer_.restart(now);
  if (!proposal_ && has_quorum([](const Vote&) { return true; })) {
    proposal_ = accepted ? accepted->update : build_proposal(now, responses, context, std::move(decision));
    if (proposal_) poll_timer_.restart(now);
  }
  is_chosen_ = proposal_ && has_quorum([](const Vote& vote) { return vote.has_accepted; });
  if (is_chosen_ || !poll_timer_.consume_expiry(now)) return std::nullopt;
  const bool is_repeated = !has_summary_changed && had_proposal == proposal_.has_value();
  if (!is_quorum_recent) {
    describe_missing_quorum(responses);
  } else if (summary_.is_waiting && !has_epoch_ended_) {
    summary_.missing_hosts =
        "a host with ranks that has the job's state directory; if all have lost it, restart all hosts with "
        "--force-new-job";
  } else if (summary_.is_waiting && !summary_.have_all_responded && membership_.settings.needs_node_majority) {
    summary_.missing_hosts +=
        "; with --start-timeout, the job continues only on a majority of the node ranks that have its state directory";
  } else if (summary_.is_waiting && !has_required_node_states(now)) {
    summary_.missing_hosts =
        "a majority of the node ranks with the job's state directory; with --start-timeout, hosts without it may have "
        "started another job";
  } else if (policy_.lacks_room()) {
    summary_.missing_hosts +=
        "; the other hosts' limits leave no room for a takeover, so start that host again, or a spare";
  }
  Poll poll = make_poll(now);
  poll.is_flooded = poll.number > 1 && (is_repeated || !responses.silent_host_ids.empty() || summary_.is_released);
  return poll;
}

void FormationCoordinator::describe_missing_quorum(const RecentResponses& responses) {
  const std::vector<Peer> voters = membership_.list_voters();
  std::vector<int> learner_ids;
  for (const HostResponse* response : responses.hosts) {
    if (response->role <= HostRole::kLearner && !votes_.contains(response->peer.host_id)) {
      learner_ids.push_back(response->peer.host_id);
    }
  }
  if (std::exchange(summary_.have_all_responded, false)) {
    summary_.missing_hosts = fmt::format("a majority of the last {} hosts", voters.size());
  } else if (summary_.is_waiting &&
             membership_.settings.get_takeover_delay(PollResult{.hosts = responses.hosts}.get_relocation()) != kNever) {
    summary_.missing_hosts += fmt::format("; a takeover needs a majority of the last {} hosts", voters.size());
  }
  if (learner_ids.empty()) return;
  summary_.missing_hosts += fmt::format(
      "; {} cannot vote without the job's state directory; if a majority has lost it, restart all hosts with "
      "--force-new-job",
      format_index_list("host", learner_ids));
}

std::optional<MembershipUpdate> FormationCoordinator::build_proposal(Nanoseconds now, const RecentResponses& responses,
                                                                     const CoordinatorContext& context,
                                                                     PolicyDecision decision) {
  if (std::optional<EndedJob> job = build_end(now, responses, context.outcome_time)) {
    return MembershipUpdate{.base_version = membership_.version, .ended_job = std::move(job)};
  }
  OutputRegistry outputs = membership_.outputs;
  for (const HostResponse* response : responses.hosts) {
    for (const OutputReport& report : response->state.output_reports) {
      if (outputs.has_room_for(report, options_.host_count)) outputs.add_report(report);
    }
  }
  std::optional<Membership> next = build_successor(now, responses, context, std::move(decision));
  // An amendment restarts the timers of a drain, so short loops must not keep preceding its decision.
  const bool is_drain_undecided =
      !summary_.directive.draining_host_ids.empty() && summary_.directive.action == JobAction::kNone;
  if (!next && outputs != membership_.outputs && !is_drain_undecided) next = build_amendment(now);
  if (!next) return std::nullopt;
  next->outputs = std::move(outputs);
  for (const Eviction& eviction : next->policy.evictions) {
    if (eviction.reason == EvictionReason::kFailedDisk) next->outputs.revoke_host(eviction.host_id);
  }
  RANKSCAN_ASSERT(next->job_id == membership_.job_id && next->version.generation == membership_.version.generation + 1);
  return make_membership_update(membership_, *next);
}

// A host that has skipped the amended membership begins its epoch and its overlay from the amendment, so silent hosts
// do not delay one.
Membership FormationCoordinator::build_amendment(Nanoseconds now) const {
  Membership next = membership_;
  next.placement_version = membership_.get_placement_version();
  ++next.version.generation;
  next.proposer = membership_.find_host(options_.self.host_id).value_or(0);
  next.witness_ids.clear();
  next.policy.penalties = membership_.policy.make_successor(now - adoption_time_).penalties;
  next.policy.silent_hosts = policy_.get_state().silent_hosts;
  return next;
}

// Learners get their votes without waiting for an epoch, which needs every host. Otherwise hosts that are replaced one
// at a time while another is down would exhaust the majority. The short delay lets an imminent epoch list them instead.
std::optional<Membership> FormationCoordinator::build_admission(Nanoseconds now, const RecentResponses& responses) {
  const auto needs_vote = [&](const HostResponse& response) {
    const Peer* const listed = membership_.find_listed_peer(response.peer.host_id);
    const bool is_learner = response.role == HostRole::kLearner || response.role == HostRole::kReturned;
    return is_learner && !response.state.is_leaving() &&
           (listed == nullptr || listed->incarnation != response.peer.incarnation);
  };
  const bool has_learner =
      std::ranges::any_of(responses.hosts, [&](const HostResponse* response) { return needs_vote(*response); }) ||
      std::ranges::any_of(spares_, [&](const auto& entry) {
        return is_recent(now, entry.second) && needs_vote(entry.second.response);
      });
  learner_time_ = has_learner && has_epoch_ended_ ? std::min(learner_time_, now) : kNever;
  if (options_.host_count == 0 || membership_.has_missing_hosts() || summary_.directive.action != JobAction::kNone ||
      now < add_duration(learner_time_, options_.get_max_poll_interval())) {
    return std::nullopt;
  }
  Membership next = membership_;
  next.ports.clear();
  next.policy = policy_.get_state();
  return next;
}

std::optional<Membership> FormationCoordinator::build_successor(Nanoseconds now, const RecentResponses& responses,
                                                                const CoordinatorContext& context,
                                                                PolicyDecision decision) {
  if (summary_.termination) return std::nullopt;
  std::optional<Membership> next = decision.epoch_state ? build_epoch(responses) : std::move(decision.placement);
  if (next && decision.epoch_state) next->policy = std::move(*decision.epoch_state);
  if (!next) next = build_admission(now, responses);
  if (next) {
    if (!has_epoch_ended_ || !next->has_required_node_ranks() || !has_required_node_states(now)) return std::nullopt;
    next->placement_version.reset();
    // Learners become voters at once, because a placement may remove voters on which the quorum depends.
    for (const HostResponse* response : responses.hosts) {
      if (const std::optional<int> host = next->find_host(response->peer.host_id)) next->hosts[*host] = response->peer;
      // The agent is about to exit, so the end of the job must not wait for it.
      for (Peer& former : next->former_hosts) {
        if (response->state.condition.is_draining && former.host_id == response->peer.host_id) former.incarnation = 0;
      }
    }
  } else if (context.is_started) {
    next = build_idle_host_change(now, responses);
  }
  if (!next) return std::nullopt;
  next->idle_hosts = select_idle_hosts(now, *next);
  advance_version(options_, *next);
  return next;
}

std::optional<EndedJob> FormationCoordinator::build_end(Nanoseconds now, const RecentResponses& responses,
                                                        Nanoseconds outcome_time) {
  EndedJob job{membership_.job_id, outcome_selector_.select_outcome(
                                       now, {summary_, responses.hosts, has_epoch_ended_, quorum_time_, outcome_time})};
  if (outcome_selector_.take_poll_request()) poll_timer_.restart(now);
  if (!job.outcome) return std::nullopt;
  for (const HostEntries& host : hosts_) {
    if (host.replacement) job.unlisted_incarnations.push_back(host.replacement->response.peer.incarnation);
  }
  for (const auto& [host_id, entry] : spares_) {
    const Peer* const listed = membership_.find_listed_peer(host_id);
    const std::uint64_t incarnation = entry.response.peer.incarnation;
    if (listed == nullptr || listed->incarnation != incarnation) job.unlisted_incarnations.push_back(incarnation);
  }
  return job;
}

// Every host with ranks must have the current membership, because one that skipped it would miss its epoch.
std::optional<Membership> FormationCoordinator::build_idle_host_change(Nanoseconds now,
                                                                       const RecentResponses& responses) {
  const auto is_idle = [this](const HostResponse* response) {
    return membership_.find_member(response->peer) && !response->state.needs_coordinator();
  };
  const bool are_all_idle = options_.host_count > 0 && summary_.have_all_responded &&
                            summary_.directive == JobDirective{} && std::ranges::all_of(responses.hosts, is_idle);
  idle_time_ = are_all_idle ? std::min(idle_time_, now) : kNever;
  if (!are_all_idle) return std::nullopt;
  // Without any change, the membership only ends the polls of an election that nobody needs any more.
  if (select_idle_hosts(now, membership_) == membership_.idle_hosts &&
      now < idle_time_ + 2 * kIdleHostTimeoutFactor * options_.get_silence_timeout()) {
    return std::nullopt;
  }
  Membership next = membership_;
  next.placement_version = membership_.get_placement_version();
  next.ports.clear();
  next.policy = membership_.policy.make_successor(now - adoption_time_);
  return next;
}

std::vector<IdleHost> FormationCoordinator::select_idle_hosts(Nanoseconds now, const Membership& next) const {
  const Nanoseconds timeout_ns = kIdleHostTimeoutFactor * options_.get_silence_timeout();
  std::map<int, IdleHost> candidates;
  if (now - election_time_ < timeout_ns) {
    for (const IdleHost& host : membership_.idle_hosts) candidates[host.peer.host_id] = host;
  }
  for (const auto& [host_id, entry] : spares_) {
    // The job needs its output, so the coordinator of the next membership must learn of its drain too.
    const bool is_required = std::ranges::binary_search(summary_.directive.draining_host_ids, host_id);
    if (now - entry.arrival_time >= timeout_ns || (entry.response.state.is_leaving() && !is_required)) {
      candidates.erase(host_id);
    } else {
      candidates[host_id] = {entry.response.peer, entry.response.role != HostRole::kSpare};
    }
    // A host yields to a duplicate only if it has seen itself listed. Otherwise the two would replace each other in
    // turn.
    const IdleHost* const listed = membership_.find_idle_host(host_id);
    if (listed != nullptr && listed->peer.address != entry.response.peer.address &&
        listed->peer.incarnation != entry.response.peer.incarnation &&
        now - adoption_time_ < options_.get_silence_timeout()) {
      candidates[host_id] = *listed;
    }
  }
  std::vector<IdleHost> hosts;
  for (const auto& [host_id, host] : candidates) {
    if (!next.find_host(host_id)) hosts.push_back(host);
  }
  return hosts;
}

std::optional<Membership> FormationCoordinator::build_epoch(const RecentResponses& responses) const {
  const auto has_offer = [](const HostResponse* response) { return response->state.offer.has_value(); };
  if (!std::ranges::all_of(responses.hosts, has_offer)) return std::nullopt;
  Membership next = membership_;
  std::ranges::transform(responses.hosts, next.hosts.begin(), &HostResponse::peer);
  if (!add_epoch(options_, responses.hosts, next)) return std::nullopt;
  return next;
}

Nanoseconds FormationCoordinator::find_silence_start(Nanoseconds now, int host) const {
  const std::vector<int> neighbors = list_neighbors(host, static_cast<int>(hosts_.size()));
  std::vector<std::optional<Nanoseconds>> heartbeat_times;
  for (const int neighbor : neighbors) {
    const std::optional<Entry>& entry = hosts_[neighbor].member;
    if (!entry || !is_recent(now, *entry)) continue;
    std::optional<Nanoseconds>& time = heartbeat_times.emplace_back();
    for (const auto& [host_id, silence_ns] : entry->response.silent_neighbors) {
      if (host_id != membership_.hosts[host].host_id) continue;
      time = entry->arrival_time - std::clamp<Nanoseconds>(silence_ns, 0, entry->arrival_time);
    }
  }
  const EpochSettings settings{.timeout_ns = membership_.settings.timeout_ns};
  return estimate_silence_start(heartbeat_times,
                                compute_heartbeat_period(settings, static_cast<int>(neighbors.size())));
}

PollResult FormationCoordinator::make_poll_result(Nanoseconds now, const RecentResponses& responses) const {
  PollResult poll_result{
      .hosts = responses.hosts, .quorum_time = quorum_time_, .is_terminated = summary_.termination.has_value()};
  for (const int host_id : responses.silent_host_ids) {
    const int index = membership_.find_host(host_id).value();
    const HostEntries& host = hosts_[index];
    const Nanoseconds start_time =
        std::min(start_time_, quorum_time_ == kNever ? kNever : find_silence_start(now, index));
    poll_result.silent_hosts[host_id] = std::max({start_time, host.member ? host.member->arrival_time : 0,
                                                  host.replacement ? host.replacement->arrival_time : 0});
  }
  for (const auto& [host_id, entry] : spares_) {
    if (is_recent(now, entry)) poll_result.spares.push_back(&entry.response);
  }
  return poll_result;
}

Poll FormationCoordinator::make_poll(Nanoseconds now) {
  Poll poll{.number = ++poll_count_,
            .summary = summary_,
            .proposal = proposal_,
            .audit_number = outcome_selector_.get_audit_number()};
  for (int host = 0; host < std::ssize(hosts_); ++host) {
    const auto has_responded = [&](const std::optional<Entry>& entry) { return entry && is_recent(now, *entry); };
    if (has_responded(hosts_[host].member) || has_responded(hosts_[host].replacement)) {
      set_host_bit(poll.responded_hosts, host);
    }
    if (hosts_[host].is_complete()) set_host_bit(poll.completed_hosts, host);
  }
  return poll;
}

}  // namespace rankscan::protocol
