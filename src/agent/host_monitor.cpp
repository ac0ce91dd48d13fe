#include "agent/host_monitor.hpp"

#include <sched.h>

#include <algorithm>
#include <utility>

#include "system/process_info.hpp"

namespace rankscan::agent {
namespace {

constexpr Nanoseconds kBalancingIntervalNs = 10'000'000;
// Both for each agent that shares a core.
constexpr double kLoadIntervalNs = protocol::LoadMeter::kSampleIntervalNs;
constexpr double kStragglerIntervalNs = 2 * kLoadIntervalNs;

}  // namespace

HostMonitor::HostMonitor(const protocol::EpochConfig& config, int local_rank_count, const HostCores& cores,
                         const RankServer& server)
    : cores_(cores),
      server_(server),
      stragglers_(local_rank_count),
      endpoint_(*std::ranges::find(config.endpoints, config.settings.host, &plan::EndpointLayout::host)),
      interval_ns_(static_cast<Nanoseconds>(kStragglerIntervalNs * cores.users_per_core)),
      load_interval_ns_(interval_ns_ / 2) {
  if (cores.should_pin && config.settings.has_exclusive_cores && endpoint_.rank_count == local_rank_count &&
      endpoint_.lane_count >= CoreBalancer::kLanesPerVacatedLane) {
    balancer_.emplace(
        endpoint_.lane_count, [this](int lane) { return read_core_idle_time(cores_.cores[lane]); },
        [this](int lane) { return read_lane_cpu_time(lane); });
    interval_ns_ = kBalancingIntervalNs;
    load_interval_ns_ = kBalancingIntervalNs;
  }
}

void HostMonitor::on_tick(Nanoseconds now, const HostEpoch& epoch) {
  if (now < get_next_deadline()) return;
  const bool is_in_stage = epoch.get_region().get_loop_signals().get_count(LoopSignal::kInStage) > 0;
  // The samples of a stage would make every host seem idle at the start of a loop.
  if (std::exchange(is_in_stage_, is_in_stage) && !is_in_stage) load_ = {};
  if (is_in_stage) stage_work_ = epoch.get_region().get_stage_work().load_work();
  sample_load(now, epoch);
  steal_.on_tick(now);
  if (is_in_stage) sample_time_ = now;
  if (now < sample_time_ + interval_ns_) return;
  const protocol::HostControl& control = epoch.get_control();
  const protocol::ProgressSample sample = control.sample_progress();
  // A longer interval is a recovery, or a pause of this agent.
  stragglers_.record_sample(sample, std::min(now - std::exchange(sample_time_, now), 2 * interval_ns_));
  if (!balancer_) return;
  // The lane that this agent has just preempted is late because of the sample itself.
  const int own_core = sched_getcpu();
  std::set<int> late_lanes;
  for (auto rank = sample.late_ranks.begin(); rank != sample.late_ranks.end();) {
    const int lane = endpoint_.find_lane(*rank);
    if (cores_.cores[lane] != own_core) late_lanes.insert(lane);
    rank = std::lower_bound(rank, sample.late_ranks.end(), endpoint_.get_first_rank(lane + 1));
  }
  if (balancer_->record_sample(now, sample.execution, late_lanes) || is_placement_stale_) apply_placement(control);
}

// A stage keeps all hosts busy, and balances them by itself. So only a pause counts in it.
void HostMonitor::sample_load(Nanoseconds now, const HostEpoch& epoch) {
  const LoopSignalCounts& signals = epoch.get_region().get_loop_signals();
  protocol::LoadSample sample;
  if (!is_in_stage_) {
    sample = {.is_busy = !epoch.is_waiting_for_peers(),
              .is_disk_active = signals.get_count(LoopSignal::kDiskOperation) > 0,
              .is_waiting_for_disk = signals.get_count(LoopSignal::kDiskWait) > 0};
  }
  const Nanoseconds delay_ns = now - get_next_deadline();
  const bool was_paused = std::exchange(load_sample_time_, now) != 0 && delay_ns > interval_ns_;
  // On average a pause begins in the middle of the interval.
  load_.add_sample(was_paused ? load_interval_ns_ / 2 : load_interval_ns_, sample);
  sample.is_busy = sample.is_paused = true;
  if (was_paused) load_.add_sample(delay_ns + load_interval_ns_ / 2, sample);
}

protocol::HostActivity HostMonitor::describe_activity() const {
  protocol::HostActivity activity{.busy_percent = load_.get_average_busy_percent(), .load = load_.get_load()};
  activity.stolen_percent = steal_.get_percent();
  activity.is_in_stage = is_in_stage_;
  if (is_in_stage_) activity.stage_work = stage_work_;
  if (const auto straggler = stragglers_.find_costliest_rank()) {
    activity.late_rank = straggler->rank;
    activity.late_percent = static_cast<std::uint8_t>(straggler->cost_percent);
  }
  return activity;
}

Nanoseconds HostMonitor::read_lane_cpu_time(int lane) const {
  Nanoseconds cpu_time = 0;
  for (int rank = endpoint_.get_first_rank(lane); rank < endpoint_.get_first_rank(lane + 1); ++rank) {
    if (const auto process = server_.get_process(rank)) cpu_time += read_process_cpu_time(*process);
  }
  return cpu_time;
}

void HostMonitor::apply_placement(const protocol::HostControl& control) {
  if (std::exchange(is_placement_stale_, false)) {
    for (auto& [rank, host_lane] : migrated_ranks_) host_lane = -1;
  }
  control.set_migrated_ranks(balancer_->has_vacated_lanes());
  for (int rank = endpoint_.first_rank; rank < endpoint_.first_rank + endpoint_.rank_count; ++rank) {
    const int lane = endpoint_.find_lane(rank);
    const int host_lane = balancer_->find_host_lane(lane, rank);
    const auto migrated = migrated_ranks_.find(rank);
    if (host_lane == (migrated == migrated_ranks_.end() ? lane : migrated->second)) continue;
    migrated_ranks_[rank] = host_lane;
    if (const auto process = server_.get_process(rank)) set_allowed_cores({cores_.cores[host_lane]}, *process);
  }
}

}  // namespace rankscan::agent
