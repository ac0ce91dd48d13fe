#include "protocol/policy/release_tracker.hpp"

namespace rankscan::protocol {

void ReleaseTracker::observe_subgroup(EpochDriver& epoch) {
  epoch.request_release();
  if (!epoch.has_loop_signal(LoopSignal::kInStage)) return;
  const ReleaseState state = epoch.get_release().state;
  if (state == ReleaseState::kGranted) {
    if (subgroup_need_ == SubgroupNeed::kPossible) subgroup_need_ = SubgroupNeed::kNone;
  } else if (epoch.get_decision()) {
    subgroup_need_ = SubgroupNeed::kFinal;
  } else {
    subgroup_need_ =
        std::max(subgroup_need_, state == ReleaseState::kPending ? SubgroupNeed::kCertain : SubgroupNeed::kPossible);
    if (subgroup_state_ != ReleaseState::kPending) subgroup_state_ = state;
  }
}

// Returns true if the host must keep its ranks.
bool ReleaseTracker::update_subgroup_need(const HostCondition& condition, std::uint64_t epoch_id) {
  const bool is_needed = subgroup_need_ != SubgroupNeed::kNone;
  if (is_needed && need_epoch_id_.value_or(epoch_id) != epoch_id) subgroup_need_ = SubgroupNeed::kFinal;
  need_epoch_id_ = is_needed ? std::optional(epoch_id) : std::nullopt;
  if (subgroup_state_ != ReleaseState::kGranted) return true;
  if (!is_needed || subgroup_need_ == SubgroupNeed::kFinal) return false;
  // Another host's ranks can end the epoch for the drain before those of this host have published its statement.
  if (condition.release.state != ReleaseState::kGranted) return condition.is_epoch_running;
  subgroup_need_ = SubgroupNeed::kNone;
  need_epoch_id_.reset();
  return false;
}

// The ranks that refuse a release do not see the copies of the hosts that have lost their ranks, so those should get
// some first. Returns false if there are none, or a later membership still has the same hosts.
bool ReleaseTracker::request_former_hosts(const Formation& formation, HostCondition& condition) {
  const auto& membership = formation.get_membership();
  if (!membership || membership->settings.get_takeover_delay(condition.relocation) == kNever) return false;
  MoveRequest request;
  request.is_required = true;
  for (const IdleHost& host : membership->idle_hosts) {
    if (host.is_voter) request.idle_host_ids.push_back(host.peer.host_id);
  }
  const auto refusal = refusal_versions_.try_emplace(membership->compute_host_set_id(), formation.get_version()).first;
  if (request.idle_host_ids.empty() || refusal->second != formation.get_version()) return false;
  condition.speed.move_request = std::move(request);
  return true;
}

RegistrySummary ReleaseTracker::summarize_sets(const Formation& formation) {
  if (set_registry_ == nullptr || !formation.get_membership()) return {};
  if (std::exchange(registry_version_, formation.get_version()) != formation.get_version()) {
    set_registry_->select_job(formation.get_membership()->job_id, formation.get_membership()->compute_host_set_id());
    const Membership& membership = *formation.get_membership();
    if (formation.is_spare() || membership.has_displaced_ranks() || !membership.former_hosts.empty()) {
      set_registry_->record_moved_ranks();
    }
  }
  return set_registry_->summarize_sets();
}

void ReleaseTracker::update_condition(const HostedCommunicator& job, bool is_epoch_current, bool has_timed_out,
                                      HostCondition& condition) {
  const Formation& formation = job.get_formation();
  const JobDirective& directive = formation.get_directive();
  const EpochDriver* const epoch = job.get_epoch();
  if (epoch != nullptr) {
    condition.has_data_sets |= epoch->has_loop_signal(LoopSignal::kHasDataSets);
    condition.is_in_stage = epoch->has_loop_signal(LoopSignal::kInStage);
    condition.is_in_loop = epoch->has_loop_signal(LoopSignal::kSupervised);
    condition.needs_idle_hosts = epoch->has_loop_signal(LoopSignal::kNeedsIdleHosts);
  }
  const RegistrySummary sets = summarize_sets(formation);
  condition.has_data_sets |= sets.has_sets;
  HostRelease& release = condition.release;
  release = epoch != nullptr && is_epoch_current ? epoch->get_release() : HostRelease();
  // The count of the job's leader covers only the sets that it knows.
  if (sets.has_sets && is_epoch_current) {
    release.min_copy_count =
        release.has_counted_copies ? std::min(release.min_copy_count, sets.min_copy_count) : sets.min_copy_count;
    release.has_counted_copies = true;
  }
  condition.may_hand_over_sets = condition.is_draining && condition.has_data_sets && formation.is_spare() &&
                                 !has_had_ranks_ && !has_idle_wait_expired_;
  if (!condition.is_draining) return;

  const bool is_named = std::ranges::binary_search(directive.draining_host_ids, formation.get_self().host_id);
  is_refused_ |= is_named && directive.announces_stop() && directive.needs_draining_hosts;
  if (formation.is_spare()) {
    has_idle_wait_expired_ |= is_named && directive.may_need_idle_hosts && has_timed_out;
    // The counts of the hosts with ranks need not cover an unshared set.
    is_unreleased_ |=
        has_idle_wait_expired_ || subgroup_need_ != SubgroupNeed::kNone || (sets.has_unshared_sets && !has_had_ranks_);
    return;
  }
  has_had_ranks_ |= formation.is_member();
  const Membership* const epoch_membership = job.get_epoch_membership();
  release.is_held_by_subgroup =
      update_subgroup_need(condition, epoch_membership != nullptr ? epoch_membership->version.id : 0);
  ReleaseState& state = release.state;
  is_awaited_ |= is_named && directive.is_release_pending;
  should_repeat_request_ |= is_awaited_ && !condition.is_epoch_running && condition.is_in_loop;
  if (state != ReleaseState::kUnknown) was_needed_ = state != ReleaseState::kGranted;
  const bool is_needed = was_needed_ || subgroup_state_ == ReleaseState::kPending;
  if ((state == ReleaseState::kRefused && !request_former_hosts(formation, condition)) ||
      (is_needed && has_timed_out)) {
    is_refused_ |= !std::exchange(condition.is_stop_requested, true);
  } else if (has_timed_out && is_awaited_ && (directive.is_release_pending || is_unreleased_)) {
    state = ReleaseState::kWaived;
  }
  // The value of the last tick with ranks counts, whether the host loses them to the drain, an eviction or a takeover.
  const bool is_moving = is_named && directive.action == JobAction::kDrain && !directive.is_release_pending;
  const bool needs_release = is_awaited_ || condition.has_data_sets || condition.is_in_stage;
  is_unreleased_ = release.is_held_by_subgroup || state == ReleaseState::kWaived ||
                   (needs_release && !is_moving && (state != ReleaseState::kGranted || directive.is_release_pending));
}

}  // namespace rankscan::protocol
