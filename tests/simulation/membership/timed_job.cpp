#include "timed_job.hpp"

#include <limits>

namespace rankscan::protocol {
namespace {

constexpr double kInfinity = std::numeric_limits<double>::infinity();
constexpr Nanoseconds kTickNs = LoadMeter::kSampleIntervalNs;
// Batches hide all but this share of a host's delay in each step.
constexpr double kExposedDelayShare = 0.08;

}  // namespace

TimedJob::TimedJob(int host_count, std::uint64_t step_count, const NetworkModel& model)
    : SimulatedJob(make_replay_settings(host_count), model),
      step_count_(step_count),
      rank_costs_(get_settings().rank_count, 1) {
  set_program({.is_step_loop = true});
  start_all_hosts();
  check_property(run_until_step(), "the job starts");
  start_time_ = get_time();
  on_tick();
}

double TimedJob::run_all_steps() {
  check_property(
      run_until([this] { return completed_step_count_ >= static_cast<double>(step_count_); }, 3600 * kSecondNs),
      "the job completes its steps");
  const double seconds = static_cast<double>(get_time() - start_time_) / kSecondNs;
  const auto hosts = get_hosts();
  check_property(run_to_end(), "all launchers exit");
  for (const auto& [port, host] : hosts) check_property(get_exits().at(port).exit_status == 0, "the job is complete");
  return seconds;
}

void TimedJob::on_tick() {
  schedule_event(kTickNs, [this] { on_tick(); });
  const double step_ms = compute_job_step_ms();
  completed_step_count_ += static_cast<double>(kTickNs) / kMillisecondNs / step_ms;
  for (const auto& [port, host] : get_hosts()) {
    if (!is_paused(port)) monitor_host(*host, step_ms);
  }
}

TimedJob::StepTime TimedJob::compute_step_time(const SimulatedHost& host) {
  const HostSpeed& speed = get_speed(host.get_peer().host_id);
  const double share = static_cast<double>(get_settings().host_count) / get_settings().rank_count;
  StepTime time;
  for (const int rank : host.get_job_communicator().list_job_ranks()) {
    time.compute_ms += share * rank_costs_[rank] * speed.compute_ms;
    time.disk_ms += share * speed.disk_ms;
  }
  return time;
}

double TimedJob::compute_job_step_ms() {
  constexpr double kNetworkMs = 1000 / kHealthyStepsPerSecond;
  double step_ms = 0;
  for (const Peer& peer : get_latest_membership()->hosts) {
    const SimulatedHost* const host = find_host(peer);
    const HostSpeed& speed = get_speed(peer.host_id);
    if (host == nullptr || host->find_stepping_epoch() == nullptr || get_time() < speed.stall_end_time)
      return kInfinity;
    const StepTime time = compute_step_time(*host);
    const double delay_ms = static_cast<double>(speed.send_delay_ns) / kMillisecondNs;
    step_ms = std::max({step_ms, time.compute_ms, time.disk_ms, kNetworkMs + kExposedDelayShare * delay_ms});
  }
  return step_ms;
}

double TimedJob::compute_link_utilization(int host_id) {
  const auto compute_byte_time = [this](int id) { return get_speed(id).traffic_share / get_speed(id).link_mib_s; };
  double max_time = compute_byte_time(host_id);
  for (const Peer& peer : get_latest_membership()->hosts)
    max_time = std::max(max_time, compute_byte_time(peer.host_id));
  return compute_byte_time(host_id) / max_time;
}

// Each measurement has an error of up to 30%.
StageWork TimedJob::measure_stage_work(int host_id) {
  const HostSpeed& speed = get_speed(host_id);
  const auto measure_rate = [this](double mib_s) {
    return static_cast<std::uint32_t>(1024 * mib_s * static_cast<double>(70 + draw_below(61)) / 100);
  };
  return {speed.cpu_percent, measure_rate(speed.link_mib_s * compute_link_utilization(host_id)),
          measure_rate(speed.link_mib_s)};
}

// The senders' windows fill the queue of the link that limits the stage.
Nanoseconds TimedJob::compute_queueing_delay(int host_id) {
  return get_program().is_in_stage && compute_link_utilization(host_id) > 0.99 ? 150 * kMillisecondNs : 0;
}

void TimedJob::monitor_host(SimulatedHost& host, double job_step_ms) {
  const Nanoseconds now = get_time();
  const int host_id = host.get_peer().host_id;
  const auto& placement = host.get_job_communicator().get_formation().get_placement();
  Monitor& monitor = monitors_[host_id];
  if (placement && std::exchange(monitor.version, placement->version) != placement->version) monitor.meter = {};
  const StepTime time = compute_step_time(host);
  const double phase_ms = job_step_ms * static_cast<double>(1 + draw_below(999)) / 1000;
  const bool is_waiting_for_disk = time.disk_ms == job_step_ms && phase_ms >= time.compute_ms;
  const bool is_busy = phase_ms < time.compute_ms || is_waiting_for_disk || now < get_speed(host_id).stall_end_time;
  const bool is_in_stage = get_program().is_in_stage;
  const bool is_paused = get_speed(host_id).is_agent_late && draw_below(10) != 0;
  monitor.meter.add_sample(kTickNs, is_in_stage ? LoadSample{.is_busy = is_paused, .is_paused = is_paused}
                                                : LoadSample{is_busy, phase_ms < time.disk_ms, is_waiting_for_disk});

  const HostPhase phase = host.find_stepping_epoch() != nullptr ? HostPhase::kRunning : HostPhase::kRecovering;
  JobPerformance performance{.progress = {.completed_step_count = static_cast<std::uint64_t>(completed_step_count_),
                                          .step_count = step_count_}};
  HostActivity activity{.host_id = host_id, .phase = phase, .load = monitor.meter.get_load()};
  activity.is_in_stage = is_in_stage;
  if (is_in_stage) activity.stage_work = measure_stage_work(host_id);
  monitor.node.observe_host(now, placement, activity, performance.progress);
  send_status(host_id);
  performance.busy_percent = monitor.meter.get_average_busy_percent();
  if (const SlowHostDetector* const detector = monitor.node.get_detector()) {
    performance.slow_hosts = detector->list_known_slow_hosts(now);
    performance.suspected_cause = detector->get_evidence().get_suspected_cause();
  }
  host.get_core().observe_performance(now, performance);
  if (host.get_core().get_next_deadline() <= now) wake_agent(host.get_command().port);
}

void TimedJob::send_status(int host_id) {
  const HostSpeed& speed = get_speed(host_id);
  for (StatusNode::Transmission& transmission : monitors_.at(host_id).node.on_tick(get_time())) {
    if (draw_below(100) < speed.loss_percent) continue;
    schedule_event(
        speed.send_delay_ns + compute_queueing_delay(host_id) + kMillisecondNs + draw_below(4 * kMillisecondNs),
        [this, sent = std::move(transmission)] {
          if (!get_hosts().contains(sent.destination.port) || is_paused(sent.destination.port)) return;
          const int receiver_id = get_hosts().at(sent.destination.port)->get_peer().host_id;
          monitors_[receiver_id].node.on_message(get_time(), sent.message);
          send_status(receiver_id);
        });
  }
}

}  // namespace rankscan::protocol
