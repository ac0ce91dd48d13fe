// A simulated step loop whose speed follows from its hosts and their ranks. The production load meters, detectors and
// placement policy see random samples of it, so the loop of measurement, decision and move is closed.
#pragma once

#include "protocol/status/status_node.hpp"
#include "simulated_job.hpp"

namespace rankscan::protocol {

// The times are for one step with the host's initial ranks.
struct HostSpeed {
  double compute_ms = 0.6;
  double disk_ms = 0.5;
  Nanoseconds send_delay_ns = 0;
  int loss_percent = 0;
  Nanoseconds stall_end_time = 0;  // Until then the host is busy, and the job completes no step.
  // These are for a stage, in which all hosts send to each other.
  double link_mib_s = 100;
  double traffic_share = 1;  // The bytes that it receives, relative to the others.
  std::uint8_t cpu_percent = 20;
  bool is_agent_late = false;  // It runs a tenth of the time.
};

class TimedJob : public SimulatedJob {
 public:
  // The network limits a healthy job to this rate.
  static constexpr double kHealthyStepsPerSecond = 1000;

  TimedJob(int host_count, std::uint64_t step_count, const NetworkModel& model = kCloudNetwork);

  void begin_stage() { set_program({.is_step_loop = true, .is_in_stage = true}); }
  // Returns the seconds since the first step.
  double run_all_steps();

  [[nodiscard]] std::uint64_t count_evictions() const { return get_latest_membership()->policy.count_evictions(); }
  [[nodiscard]] std::uint32_t count_recoveries() const { return get_latest_membership()->epoch_count - 1; }
  [[nodiscard]] double get_completed_step_count() const { return completed_step_count_; }
  HostSpeed& get_speed(int host_id) { return speeds_[host_id]; }
  // A rank's computation, relative to the others', wherever it runs.
  void set_rank_cost(int rank, double cost) { rank_costs_.at(rank) = cost; }

 private:
  struct Monitor {
    StatusNode node;
    LoadMeter meter;
    MembershipVersion version;
  };
  struct StepTime {
    double compute_ms = 0;
    double disk_ms = 0;
  };

  void on_tick();
  [[nodiscard]] StepTime compute_step_time(const SimulatedHost& host);
  // Infinite while the job recovers or stalls.
  [[nodiscard]] double compute_job_step_ms();
  // The share of its link's rate that the host uses in a stage.
  [[nodiscard]] double compute_link_utilization(int host_id);
  [[nodiscard]] StageWork measure_stage_work(int host_id);
  [[nodiscard]] Nanoseconds compute_queueing_delay(int host_id);
  void monitor_host(SimulatedHost& host, double job_step_ms);
  void send_status(int host_id);

  std::uint64_t step_count_;
  double completed_step_count_ = 0;
  Nanoseconds start_time_ = 0;
  std::vector<double> rank_costs_;
  std::map<int, HostSpeed> speeds_;  // By host identifier.
  std::map<int, Monitor> monitors_;
};

}  // namespace rankscan::protocol
