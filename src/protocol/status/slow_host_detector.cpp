#include "protocol/status/slow_host_detector.hpp"

#include <fmt/format.h>

#include <utility>

#include "protocol/membership/rank_assignment.hpp"
#include "protocol/view_change/overlay.hpp"

namespace rankscan::protocol {
namespace {

constexpr Nanoseconds kProbeIntervalNs = 750'000'000;
// While a slow host is known, this host is saturated, or its latest probe has no answer.
constexpr Nanoseconds kShortIntervalNs = 250'000'000;
constexpr Nanoseconds kConfirmationIntervalNs = 125'000'000;  // While this host may be slow.
constexpr double kLeastSuspiciousRatio = 2;
constexpr Nanoseconds kFindingLifetimeNs = 6'000'000'000;
// With fewer, the round trip to one slow neighbor could be the least.
constexpr std::size_t kLeastAnswerCount = 3;

std::string format_measurement(const HostMeasurement& host) {
  const std::optional<StageWork>& work = host.stage_work;
  return fmt::format("{}/{}/{}/{}/{}/{:.2f}{}", host.load.busy_percent, host.load.disk_percent,
                     host.load.disk_wait_percent, host.load.pause_percent, host.round_trip_us, host.rank_load,
                     work ? fmt::format("/{}/{}/{}", work->cpu_percent, work->throughput, work->active_rate) : "");
}

}  // namespace

SlowHostDetector::SlowHostDetector(Nanoseconds now, int host, const Membership& membership,
                                   const SlownessEvidence& evidence, ComparisonLog log)
    : neighbors_(list_neighbors(host, static_cast<int>(membership.hosts.size()))),
      rank_loads_(compute_rank_loads(membership)),
      log_(std::move(log)),
      probe_count_(host),
      probe_time_(now),
      probe_interval_ns_(kShortIntervalNs),
      evidence_(evidence) {}

void SlowHostDetector::on_probe(Nanoseconds now, const ActivityProbe& probe) {
  for (const SlowHost& host : probe.slow_hosts) {
    if (host.age_ns >= 0 && host.age_ns < kFindingLifetimeNs && host.cause <= SlowCause::kDisk) {
      add_finding(host, now - host.age_ns);
    }
  }
  if (!probe.is_answer || probe.send_time > now || probe.send_time < now - kFindingLifetimeNs) return;
  is_answer_pending_ = false;
  if (probe.activity.phase != HostPhase::kRunning) return;
  answers_.push_back({probe.activity, static_cast<std::uint32_t>((now - probe.send_time) / 1000)});
  if (std::ssize(answers_) > kPeerAnswerCount) answers_.pop_front();
}

std::optional<int> SlowHostDetector::on_tick(Nanoseconds now, const HostActivity& own_activity,
                                             std::uint64_t completed_step_count) {
  if (!own_finding_ && own_activity.phase == HostPhase::kRunning) shorten_probe_interval(own_activity);
  if (now < get_next_deadline()) return std::nullopt;
  std::erase_if(findings_, [now](const Finding& finding) { return now - finding.time >= kFindingLifetimeNs; });
  compare_with_neighbors(now, own_activity, completed_step_count);
  probe_time_ = now;
  is_answer_pending_ = true;
  // Neighbors come in pairs at one distance, and a finding spreads fastest if consecutive distances differ.
  return neighbors_[probe_count_++ * 2 % (neighbors_.size() | 1U) % neighbors_.size()];
}

// The first sign of slowness is this host's own load, or one answer. The median needs several fresh answers.
void SlowHostDetector::shorten_probe_interval(const HostActivity& own_activity) {
  if (is_saturated(own_activity.load)) probe_interval_ns_ = std::min(probe_interval_ns_, kShortIntervalNs);
  if (answers_.empty()) return;
  HostMeasurement own = make_measurement(own_activity);
  own.round_trip_us = answers_.back().round_trip_us;
  if (compare_with_peers(own, std::array{make_measurement(answers_.back().activity)}).ratio >= kLeastSuspiciousRatio) {
    probe_interval_ns_ = kConfirmationIntervalNs;
  }
}

void SlowHostDetector::compare_with_neighbors(Nanoseconds now, const HostActivity& own_activity,
                                              std::uint64_t completed_step_count) {
  std::vector<HostMeasurement> peers;
  if (own_activity.phase == HostPhase::kRunning && answers_.size() >= kLeastAnswerCount) {
    for (const Answer& answer : answers_) peers.push_back(make_measurement(answer.activity));
  }
  const HostMeasurement own = make_measurement(own_activity);
  const Slowness slowness = compare_with_peers(own, peers);
  const bool has_progress = std::exchange(completed_step_count_, completed_step_count) != completed_step_count;
  // One comparison says nothing about a longer time, such as a pause of this agent.
  if (!peers.empty()) evidence_.add_observation(std::min(now - probe_time_, kShortIntervalNs), slowness, has_progress);
  const bool is_suspicious = slowness.ratio >= kLeastSuspiciousRatio;
  if (!evidence_.is_confirmed()) {
    own_finding_.reset();
  } else if (is_suspicious) {
    const auto slowdown_percent = static_cast<std::uint16_t>(std::min<double>(100 * slowness.slowdown, UINT16_MAX));
    own_finding_ = {
        {own_activity, slowness.cause, slowdown_percent, evidence_.is_recurring(), 0, evidence_.get_duration()}, now};
    add_finding(own_finding_->host, now);
  }
  probe_interval_ns_ = is_suspicious && !own_finding_ ? kConfirmationIntervalNs : kProbeIntervalNs;
  if (!log_) return;
  std::vector<std::string> peer_texts(peers.size());
  std::ranges::transform(peers, peer_texts.begin(), format_measurement);
  log_(fmt::format("load of host {}: time_ms={} step={} own={} peers={} cause={} ratio={:.1f} scores_ms={}",
                   own_activity.host_id, now / 1'000'000, completed_step_count, format_measurement(own),
                   fmt::join(peer_texts, ","), get_cause_name(slowness.cause), slowness.ratio,
                   evidence_.format_scores()));
}

HostMeasurement SlowHostDetector::make_measurement(const HostActivity& activity) const {
  const auto rank_load = rank_loads_.find(activity.host_id);
  return {activity.load, activity.round_trip_us, rank_load == rank_loads_.end() ? 1 : rank_load->second,
          activity.is_in_stage ? std::optional(activity.stage_work) : std::nullopt};
}

void SlowHostDetector::add_finding(const SlowHost& host, Nanoseconds time) {
  const auto known = std::ranges::find(findings_, host.activity.host_id,
                                       [](const Finding& finding) { return finding.host.activity.host_id; });
  if (known == findings_.end()) {
    findings_.push_back({host, time});
  } else if (time > known->time) {
    *known = {host, time};
  }
  std::ranges::sort(findings_, std::greater<>(), [](const Finding& finding) {
    return std::pair(finding.host.slowdown_percent, finding.host.activity.host_id);
  });
  findings_.resize(std::min(findings_.size(), kMaxSlowHostCount));
}

Nanoseconds SlowHostDetector::get_next_deadline() const {
  if (neighbors_.empty()) return kNever;
  return probe_time_ +
         std::min(probe_interval_ns_, findings_.empty() && !is_answer_pending_ ? kProbeIntervalNs : kShortIntervalNs);
}

std::vector<SlowHost> SlowHostDetector::list_slow_hosts(Nanoseconds now) const {
  std::vector<SlowHost> hosts;
  for (const Finding& finding : findings_) hosts.emplace_back(finding.host).age_ns = now - finding.time;
  return hosts;
}

std::vector<SlowHost> SlowHostDetector::list_known_slow_hosts(Nanoseconds now) const {
  std::vector<SlowHost> hosts = list_slow_hosts(now);
  const auto is_own = [this](const SlowHost& host) {
    return host.activity.host_id == own_finding_->host.activity.host_id;
  };
  if (own_finding_ && std::ranges::none_of(hosts, is_own)) {
    hosts.emplace_back(own_finding_->host).age_ns = now - own_finding_->time;
  }
  return hosts;
}

std::uint32_t SlowHostDetector::get_round_trip_us() const {
  if (answers_.empty()) return 0;
  const auto first = answers_.end() - static_cast<std::ptrdiff_t>(std::min(answers_.size(), kLeastAnswerCount));
  return std::ranges::min_element(first, answers_.end(), {}, &Answer::round_trip_us)->round_trip_us;
}

}  // namespace rankscan::protocol
