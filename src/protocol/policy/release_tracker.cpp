#include "protocol/policy/release_tracker.hpp"

namespace rankscan::protocol {

void ReleaseTracker::observe_subgroup(const EpochDriver& epoch, bool is_draining) {
  const bool has_data_sets = epoch.has_loop_signal(LoopSignal::kHasDataSets);
  if (has_data_sets && subgroup_set_flag_ != nullptr) *subgroup_set_flag_ = true;
  has_subgroup_input_ |= has_data_sets || (is_draining && epoch.has_loop_signal(LoopSignal::kInStage));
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
  condition.release = epoch != nullptr && is_epoch_current ? epoch->get_release() : HostRelease();
  if (!condition.is_draining) return;

  const bool is_named = std::ranges::binary_search(directive.draining_host_ids, formation.get_self().host_id);
  is_refused_ |= is_named && directive.action == JobAction::kStop && directive.needs_draining_hosts;
  if (formation.is_spare()) {
    has_idle_wait_expired_ |= is_named && directive.may_need_idle_hosts && has_timed_out;
    is_unreleased_ |= has_idle_wait_expired_ || has_subgroup_input_;
    return;
  }
  has_had_ranks_ |= formation.is_member();
  ReleaseState& state = condition.release.state;
  is_awaited_ |= is_named && directive.is_release_pending;
  should_repeat_request_ |= is_awaited_ && !condition.is_epoch_running && condition.is_in_loop;
  if (state != ReleaseState::kUnknown) was_needed_ = state != ReleaseState::kGranted;
  if (state == ReleaseState::kGranted)
    are_data_sets_ignored_ = condition.has_data_sets && condition.release.ignores_data_sets;
  if (state == ReleaseState::kRefused || (was_needed_ && has_timed_out)) {
    is_refused_ |= !std::exchange(condition.is_stop_requested, true);
  } else if (has_timed_out && is_awaited_ && (directive.is_release_pending || is_unreleased_)) {
    state = ReleaseState::kWaived;
  }
  // The value of the last tick with ranks counts, whether the host loses them to the drain, an eviction or a takeover.
  const bool is_moving = is_named && directive.action == JobAction::kDrain && !directive.is_release_pending;
  const bool needs_release = is_awaited_ || condition.has_data_sets || condition.is_in_stage;
  is_unreleased_ = has_subgroup_input_ || are_data_sets_ignored_ || state == ReleaseState::kWaived ||
                   (needs_release && !is_moving && (state != ReleaseState::kGranted || directive.is_release_pending));
}

}  // namespace rankscan::protocol
