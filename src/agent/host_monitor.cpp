#include "agent/host_monitor.hpp"

#include <sched.h>

#include <algorithm>
#include <cmath>
#include <utility>

#include "system/process_info.hpp"

namespace rankscan::agent {
namespace {

constexpr Nanoseconds kBalancingIntervalNs = 10'000'000;
constexpr double kBusyTimeConstantNs = 2e9;
constexpr double kStragglerIntervalNs = 50e6;  // For each agent that shares a core.

}  // namespace

HostMonitor::HostMonitor(const protocol::EpochConfig& config, int local_rank_count, const HostCores& cores,
                         const RankServer& server)
    : cores_(cores),
      server_(server),
      stragglers_(local_rank_count),
      endpoint_(*std::ranges::find(config.endpoints, config.settings.host, &plan::EndpointLayout::host)),
      interval_ns_(static_cast<Nanoseconds>(kStragglerIntervalNs * cores.users_per_core)) {
  if (cores.should_pin && config.settings.has_exclusive_cores && endpoint_.rank_count == local_rank_count &&
      endpoint_.lane_count >= CoreBalancer::kLanesPerVacatedLane) {
    balancer_.emplace(
        endpoint_.lane_count, [this](int lane) { return read_core_idle_time(cores_.cores[lane]); },
        [this](int lane) { return read_lane_cpu_time(lane); });
    interval_ns_ = kBalancingIntervalNs;
  }
}

void HostMonitor::on_tick(Nanoseconds now, const HostEpoch& epoch) {
  if (now < get_next_deadline()) return;
  // If this agent did not run in time, the host was paused or overloaded.
  if (sample_time_ != 0 && now - sample_time_ > 2 * interval_ns_) record_busy_time(now - get_next_deadline(), true);
  record_busy_time(interval_ns_, !epoch.is_waiting_for_peers());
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

void HostMonitor::record_busy_time(Nanoseconds duration_ns, bool is_busy) {
  const double weight = -std::expm1(-static_cast<double>(duration_ns) / kBusyTimeConstantNs);
  busy_weight_ = std::lerp(busy_weight_, is_busy ? 1.0 : 0.0, weight);
  total_weight_ = std::lerp(total_weight_, 1.0, weight);
}

protocol::HostActivity HostMonitor::describe_activity() const {
  protocol::HostActivity activity;
  if (total_weight_ > 0)
    activity.busy_percent = static_cast<std::uint8_t>(std::lround(100 * busy_weight_ / total_weight_));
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
