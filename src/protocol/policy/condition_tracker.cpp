#include "protocol/policy/condition_tracker.hpp"

#include "protocol/membership/supervision.hpp"
#include "protocol/view_change/overlay.hpp"
#include "protocol/view_change/timing.hpp"

namespace rankscan::protocol {
namespace {

// If no coordinator with a quorum acknowledges a request for this long, the host stops its own ranks. To the other
// hosts it is then lost.
constexpr Nanoseconds kAcknowledgementTimeoutNs = 5'000'000'000;
// For ranks that poll the directive: the time to reach a batch boundary and to save a checkpoint.
constexpr Nanoseconds kDrainGraceNs = 10'000'000'000;
// A drained host may be the only one that has the new membership. It stays at most this long to pass it on.
constexpr Nanoseconds kDepartureTimeoutNs = 2'000'000'000;
// What a host reports if it cannot create an epoch, so that it is quarantined at once.
constexpr int kExhaustedHostCrashCount = 100;

bool has_signal(const HostedCommunicator& job, LoopSignal signal) {
  return job.get_epoch() != nullptr && job.get_epoch()->has_loop_signal(signal);
}

}  // namespace

void ConditionTracker::request_drain(Nanoseconds now) {
  condition_.is_draining = true;
  request_time_ = std::min(request_time_, now);
  acknowledgement_time_ = std::min(acknowledgement_time_, now);
  deadline_ = now;
}

void ConditionTracker::set_may_complete(Nanoseconds now, bool may_complete) {
  if (std::exchange(condition_.may_complete, may_complete) != may_complete) deadline_ = now;
}

void ConditionTracker::request_stop(Nanoseconds now) {
  condition_.is_stop_requested = true;
  acknowledgement_time_ = std::min(acknowledgement_time_, now);
  deadline_ = now;
}

// One cause, such as a lack of memory, may kill many ranks at once. That counts as one crash.
void ConditionTracker::record_crash(Nanoseconds now, int job_rank) {
  if (crashed_ranks_.contains(job_rank)) crashed_ranks_.clear();
  if (crashed_ranks_.empty()) ++condition_.crash_count;
  crashed_ranks_.insert(job_rank);
  crash_time_ = now;
  deadline_ = now;
}

void ConditionTracker::set_disk_blocked(Nanoseconds now, bool is_blocked) {
  if (std::exchange(is_disk_blocked_, is_blocked) != is_blocked) deadline_ = now;
}

void ConditionTracker::record_relocation(Nanoseconds now, Relocation relocation, const Formation& job) {
  if (relocation <= condition_.relocation) return;
  condition_.relocation = relocation;
  if (job.get_membership())
    requester_.observe_membership(now, *job.get_membership(), job.get_self().host_id, relocation);
  deadline_ = now;
}

void ConditionTracker::record_message(const FormationMessage& message, const Formation& job) {
  if (condition_.is_draining && job.get_membership() && message.get_version() == job.get_version() &&
      !job.get_membership()->list_ranks(message.sender_host_id).empty()) {
    confirmed_version_ = message.get_version();
  }
}

void ConditionTracker::observe_performance(Nanoseconds now, const JobPerformance& performance,
                                           const HostedCommunicator& job) {
  // A pending release may wait for a stage that needs an idle host, and that request is also withdrawn meanwhile. In
  // any other move the request must stay, because the ranks end their wait before they leave the epoch.
  const bool may_need_hosts = has_signal(job, LoopSignal::kNeedsIdleHosts) ||
                              (condition_.speed.move_request && condition_.speed.move_request->is_required);
  const bool is_release_pending =
      action_ == JobAction::kDrain && job.get_formation().get_directive().is_release_pending;
  const bool may_request = action_ == JobAction::kNone || (is_release_pending && may_need_hosts);
  if (!condition_.is_epoch_running || !may_request) return;
  requester_.observe_performance(
      now, performance,
      {has_signal(job, LoopSignal::kRecoverable), has_signal(job, LoopSignal::kInStage),
       has_signal(job, LoopSignal::kNeedsIdleHosts), has_signal(job, LoopSignal::kNeedsTaskInput)});
  if (requester_.get_report() != condition_.speed) deadline_ = now;
}

// After a timeout in one communicator, the broken link may be one that only another one needs, even for its formation.
void ConditionTracker::observe_communicator(std::uint64_t communicator_id, const HostedCommunicator& communicator) {
  EpochDriver* const epoch = communicator.get_epoch();
  has_had_subgroup_ |= condition_.is_draining && communicator_id != 0 && epoch != nullptr && !epoch->get_decision();
  if (communicator_id != 0 && epoch != nullptr && condition_.is_draining) release_.observe_subgroup(*epoch);
  const Membership* const membership =
      epoch != nullptr ? communicator.get_epoch_membership() : communicator.get_formation().get_membership().get();
  if (membership == nullptr || membership->get_job_epoch_id() != epoch_id_) return;
  if (epoch != nullptr && epoch->get_decision()) {
    const StatusCode code = epoch->get_decision()->code;
    has_timed_out_ |= code == StatusCode::kTimeout || code == StatusCode::kNoQuorum;
  }
  if (!has_timed_out_ || !observed_communicator_ids_.insert(communicator_id).second) return;
  const std::optional<int> own_host = membership->find_host(communicator.get_formation().get_self().host_id);
  if (!own_host) return;
  std::set<int> hosts = epoch != nullptr ? epoch->list_data_peers() : std::set<int>();
  for (const int host : list_neighbors(*own_host, static_cast<int>(membership->hosts.size()))) hosts.insert(host);
  for (const int host : hosts) peer_ids_.insert(membership->hosts[host].host_id);
}

void ConditionTracker::on_tick(Nanoseconds now, HostedCommunicator& job) {
  now_ = now;
  deadline_ = kNever;
  observe_membership(job);
  supervise_job(job);
  observe_communicator(0, job);
  condition_.is_epoch_running = is_epoch_current_ && !job.get_epoch()->is_frozen();
  condition_.has_timed_out = is_epoch_current_ && has_timed_out_;
  if (job.lacks_resources()) {
    condition_.crash_count = std::max(condition_.crash_count, kExhaustedHostCrashCount);
    crash_time_ = now;
  }
  if (job.get_formation().is_spare() || has_reached(add_duration(crash_time_, kCrashExpiryNs))) {
    condition_.crash_count = 0;
    crash_time_ = kNever;
  }
  condition_.has_failed_disk = is_disk_blocked_ || has_signal(job, LoopSignal::kDiskFailure);
  condition_.has_io_timeout = !job.get_formation().is_spare() && has_signal(job, LoopSignal::kIoTimeout);
  condition_.speed = requester_.get_report();
  release_.update_condition(job, is_epoch_current_,
                            has_reached(add_duration(request_time_, options_.release_timeout_ns)), condition_);
  update_action(job);
  update_departure(job);
  probe_links(job);
  job.set_condition(condition_);
  if (action_ == JobAction::kStop && job.is_waiting() && job.has_open_members() && !may_recover_during_stop(job)) {
    job.fail_waiting_members({StatusCode::kUnavailable, "the job is stopping"});
  }
}

void ConditionTracker::supervise_job(const HostedCommunicator& job) {
  condition_.overdue_hosts.clear();
  if (job.get_epoch() == nullptr) return;
  std::vector<OverdueHost> hosts =
      supervise_epoch(now_, *job.get_epoch(), *job.get_epoch_membership(), condition_.relocation);
  // Other hosts would have other neighbors, and a replacement sends no heartbeats on the epoch's overlay.
  if (is_epoch_current_) condition_.overdue_hosts = std::move(hosts);
}

bool ConditionTracker::may_recover_during_stop(const HostedCommunicator& job) {
  const Formation& formation = job.get_formation();
  return condition_.is_stop_requested && formation.get_membership() && !job.get_termination() &&
         !formation.get_directive().is_recovery_abandoned &&
         !has_reached(add_duration(acknowledgement_time_, kAcknowledgementTimeoutNs));
}

bool ConditionTracker::has_reached(Nanoseconds time) {
  if (time > now_) deadline_ = std::min(deadline_, time);
  return time <= now_;
}

void ConditionTracker::observe_membership(const HostedCommunicator& job) {
  const Formation& formation = job.get_formation();
  const Membership* const epoch = job.get_epoch_membership();
  const std::uint64_t epoch_id = epoch == nullptr ? 0 : epoch->version.id;
  if (version_ == formation.get_version() && epoch_id_ == epoch_id) return;
  version_ = formation.get_version();
  is_epoch_current_ = epoch != nullptr && epoch->hosts == formation.get_membership()->hosts;
  prober_.reset();
  requester_.observe_membership(now_, *formation.get_membership(), formation.get_self().host_id, condition_.relocation);
  if (acknowledgement_time_ != kNever) acknowledgement_time_ = now_;  // A quorum has chosen the membership.
  if (std::exchange(epoch_id_, epoch_id) == epoch_id) return;
  if (!std::exchange(has_timed_out_, false)) peer_ids_.clear();
  observed_communicator_ids_.clear();
  crashed_ranks_.clear();
}

void ConditionTracker::update_action(const HostedCommunicator& job) {
  const Formation& formation = job.get_formation();
  const JobDirective& directive = formation.get_directive();
  // The coordinator may be lost before the directive has reached all hosts.
  condition_.is_stop_requested |= directive.announces_stop();
  condition_.has_stop_preceded_failure |= condition_.is_stop_requested && !is_failure(job.get_termination());
  // The directive may name this host for the drain of the agent that it replaces.
  if (condition_.is_draining && std::ranges::binary_search(directive.draining_host_ids, formation.get_self().host_id))
    acknowledgement_time_ = now_;
  if (condition_.is_stop_requested && (acknowledgement_time_ == kNever || formation.has_had_quorum(now_, 0))) {
    acknowledgement_time_ = now_;
  }
  if (action_ != JobAction::kStop) {
    const bool needs_epoch = condition_.is_stop_requested || (condition_.is_draining && !condition_.may_complete);
    action_ = needs_epoch && job.get_termination() ? JobAction::kStop : directive.action;
  }
  if (action_ != JobAction::kStop && condition_.is_terminating() &&
      (!formation.get_membership() || has_reached(add_duration(acknowledgement_time_, kAcknowledgementTimeoutNs)))) {
    action_ = JobAction::kStop;
    is_stopping_alone_ = !condition_.is_stop_requested;
  }

  drain_time_ = action_ == JobAction::kDrain ? std::min(drain_time_, now_) : kNever;
  EpochDriver* const epoch = job.get_epoch();
  if (epoch != nullptr && condition_.is_draining) epoch->publish_drain();
  // Through a running epoch, the ranks of a host that stops alone would pass that stop to all others.
  if (epoch != nullptr && action_ != JobAction::kNone && (!is_stopping_alone_ || epoch->is_frozen())) {
    epoch->publish_action(action_);
  } else if (epoch != nullptr && !is_stopping_alone_ && release_.should_repeat_request()) {
    epoch->publish_action(JobAction::kDrain);
  }
  if (is_stopping_alone_) {
    should_fail_epochs_ = true;
  } else if (drain_time_ == kNever || epoch == nullptr) {
    should_fail_epochs_ = false;
  } else if (directive.is_move_required) {
    // The ranks take the directive for the drain, and continue the stage that needs the draining host.
    should_fail_epochs_ = has_signal(job, LoopSignal::kRecoverable);
  } else if (directive.is_release_pending && directive.evicted_host_ids.empty()) {
    // A stage or a loop that has not begun to answer does so at the start of the next epoch.
    should_fail_epochs_ = condition_.is_draining && condition_.is_in_loop && !release_.should_repeat_request() &&
                          condition_.release.state == ReleaseState::kUnknown &&
                          !condition_.release.is_held_by_subgroup &&
                          (!epoch->is_action_polled() || has_reached(drain_time_ + kDrainGraceNs));
  } else if (!directive.draining_host_ids.empty()) {
    should_fail_epochs_ = !epoch->is_action_polled() || has_reached(drain_time_ + kDrainGraceNs);
  } else {
    // A faulty host would take seconds to save its state, while a failed epoch only repeats the steps in flight. These
    // moves are optional, so they never fail a call outside a step loop, and a rebalancing fails none. The calls that
    // wait for a blocked rank would only time out.
    should_fail_epochs_ =
        !directive.evicted_host_ids.empty() && (has_signal(job, LoopSignal::kRecoverable) || condition_.has_io_timeout);
  }
}

// A host that left while a coordinator counted on it would still hold a vote, and could be given ranks. Its
// departure fails its subgroups, whose view changes may need its vote on the earlier overlay.
void ConditionTracker::update_departure(const HostedCommunicator& job) {
  const Formation& formation = job.get_formation();
  vacancy_time_ = condition_.is_draining && formation.is_spare() ? std::min(vacancy_time_, now_) : kNever;
  if (vacancy_time_ == kNever || is_drained_) return;
  has_had_quorum_ |= formation.has_had_quorum(now_, 0);
  // The job needs this host's output, so the host stays for the stop, or it may need its input. A new membership clears
  // the directive, so the timeout restarts.
  if (!release_.has_idle_wait_expired() &&
      std::ranges::binary_search(formation.get_directive().draining_host_ids, formation.get_self().host_id)) {
    vacancy_time_ = kNever;
    return;
  }
  const Membership& membership = *formation.get_membership();
  const bool is_unlisted = membership.find_listed_peer(formation.get_self().host_id) == nullptr;
  const Nanoseconds vote_duration_ns =
      !has_had_subgroup_ ? 0
                         : compute_view_change_timeout(membership.settings.timeout_ns,
                                                       static_cast<Nanoseconds>(membership.costs.latency_ns));
  is_drained_ =
      (is_unlisted && confirmed_version_ == version_ && has_reached(request_time_ + options_.get_max_poll_interval()) &&
       has_reached(vacancy_time_ + vote_duration_ns)) ||
      has_reached(vacancy_time_ + kDepartureTimeoutNs);
  if (is_drained_) release_.record_departure(has_had_quorum_ || (is_unlisted && confirmed_version_ == version_));
}

void ConditionTracker::probe_links(const HostedCommunicator& job) {
  const Membership* const membership = job.get_epoch_membership();
  condition_.unreachable_peers.reset();
  if (!job.get_formation().get_directive().should_probe_links || !is_epoch_current_) {
    prober_.reset();
    return;
  }
  EpochDriver& epoch = *job.get_epoch();
  if (!prober_) {
    std::set<int> peers = epoch.list_data_peers();
    for (const int host_id : peer_ids_) {
      if (const std::optional<int> host = membership->find_host(host_id)) peers.insert(*host);
    }
    prober_.emplace(membership->find_host(job.get_formation().get_self().host_id).value(),
                    static_cast<int>(membership->hosts.size()), peers, options_.retransmission_interval_ns);
  }
  for (const LinkProbe& probe : epoch.receive_probes()) prober_->on_probe(probe);
  for (const LinkProbe& probe : prober_->on_tick(now_)) epoch.send_probe(probe);
  deadline_ = std::min(deadline_, prober_->get_next_deadline());
  if (const auto failures = prober_->list_failures()) {
    std::vector<UnreachablePeer>& peers = condition_.unreachable_peers.emplace();
    for (const auto& [host, is_received] : *failures) peers.push_back({membership->hosts[host].host_id, is_received});
  }
}

}  // namespace rankscan::protocol
