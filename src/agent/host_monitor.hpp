// Samples the progress of the job's ranks on one host, to report stragglers and to move ranks off contended cores.
#pragma once

#include <map>
#include <optional>

#include "agent/core_balancer.hpp"
#include "agent/host_epoch.hpp"
#include "agent/monitoring/straggler_log.hpp"
#include "agent/placement.hpp"
#include "agent/rank_server.hpp"
#include "agent/steal_meter.hpp"
#include "protocol/status/status_messages.hpp"

namespace rankscan::agent {

class HostMonitor {
 public:
  // `config` is of the job's communicator. `cores` and `server` outlive the monitor.
  HostMonitor(const protocol::EpochConfig& config, int local_rank_count, const HostCores& cores,
              const RankServer& server);

  void on_tick(Nanoseconds now, const HostEpoch& epoch);
  // Restarted ranks have bound themselves to their lane's core, and the new shared memory has no flags.
  void on_new_epoch() {
    is_placement_stale_ = true;
    sample_time_ = 0;
    load_sample_time_ = 0;
    load_ = {};
  }

  [[nodiscard]] Nanoseconds get_next_deadline() const { return load_sample_time_ + load_interval_ns_; }
  [[nodiscard]] std::string format_summary() const { return stragglers_.format_summary(); }
  // Sets the load and the late rank.
  [[nodiscard]] protocol::HostActivity describe_activity() const;

 private:
  void sample_load(Nanoseconds now, const HostEpoch& epoch);
  [[nodiscard]] Nanoseconds read_lane_cpu_time(int lane) const;
  void apply_placement(const protocol::HostControl& control);

  const HostCores& cores_;
  const RankServer& server_;
  StragglerLog stragglers_;
  plan::EndpointLayout endpoint_;
  std::optional<CoreBalancer> balancer_;  // Only if the host is one endpoint, whose lanes are bound to their own cores.
  std::map<int, int> migrated_ranks_;     // The lane on whose core each runs.
  bool is_placement_stale_ = false;
  Nanoseconds interval_ns_;
  Nanoseconds sample_time_ = 0;   // 0 before the first sample of an epoch.
  Nanoseconds load_interval_ns_;  // It divides interval_ns_.
  Nanoseconds load_sample_time_ = 0;
  protocol::LoadMeter load_;
  bool is_in_stage_ = false;
  StageWork stage_work_;
  StealMeter steal_;
};

}  // namespace rankscan::agent
