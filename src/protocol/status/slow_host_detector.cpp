#include "protocol/status/slow_host_detector.hpp"

#include "protocol/view_change/overlay.hpp"

namespace rankscan::protocol {
namespace {

constexpr Nanoseconds kProbeIntervalNs = 1'000'000'000;
constexpr Nanoseconds kSpreadingIntervalNs = 250'000'000;  // While a slow host is known.
constexpr Nanoseconds kConfirmationNs = 2'500'000'000;     // A shorter slowness is a pause or sampling noise.
constexpr Nanoseconds kFindingLifetimeNs = 6'000'000'000;
constexpr std::size_t kAnswerCount = 3;

// A host that often waits itself does not limit the job.
constexpr int kLeastBusyPercent = 70;
constexpr int kLeastBusyExcessPercent = 35;
constexpr std::int64_t kRoundTripFactor = 4;
constexpr std::int64_t kLeastRoundTripExcessUs = 10'000;

}  // namespace

SlowHostDetector::SlowHostDetector(Nanoseconds now, int host, int host_count)
    : neighbors_(list_neighbors(host, host_count)), probe_count_(host), probe_time_(now), normal_time_(now) {}

void SlowHostDetector::on_probe(Nanoseconds now, const ActivityProbe& probe) {
  for (const SlowHost& host : probe.slow_hosts) {
    if (host.age_ns >= 0 && host.age_ns < kFindingLifetimeNs) add_finding(host, now - host.age_ns);
  }
  if (!probe.is_answer || probe.send_time > now || probe.send_time < now - kFindingLifetimeNs) return;
  answers_.push_back({probe.activity, static_cast<std::uint32_t>((now - probe.send_time) / 1000)});
  if (answers_.size() > kAnswerCount) answers_.pop_front();
}

std::optional<int> SlowHostDetector::on_tick(Nanoseconds now, const HostActivity& own_activity) {
  if (now < get_next_deadline()) return std::nullopt;
  probe_time_ = now;
  std::erase_if(findings_, [now](const Finding& finding) { return now - finding.time >= kFindingLifetimeNs; });
  compare_with_neighbors(now, own_activity);
  // Neighbors come in pairs at one distance, and a finding spreads fastest if consecutive distances differ.
  return neighbors_[probe_count_++ * 2 % (neighbors_.size() | 1U) % neighbors_.size()];
}

void SlowHostDetector::compare_with_neighbors(Nanoseconds now, const HostActivity& own_activity) {
  const auto find_median = [this](auto field) {
    std::vector<std::int64_t> values;
    for (const Answer& answer : answers_) values.push_back(answer.activity.*field);
    std::ranges::sort(values);
    return values[values.size() / 2];
  };
  const bool can_compare = own_activity.phase == HostPhase::kRunning && !answers_.empty();
  const bool is_busy = can_compare && own_activity.busy_percent >= kLeastBusyPercent &&
                       own_activity.busy_percent >= find_median(&HostActivity::busy_percent) + kLeastBusyExcessPercent;
  const bool has_slow_link = can_compare && answers_.size() == kAnswerCount &&
                             own_activity.round_trip_us >
                                 kRoundTripFactor * find_median(&HostActivity::round_trip_us) + kLeastRoundTripExcessUs;
  if (!is_busy && !has_slow_link) normal_time_ = now;
  if (now - normal_time_ >= kConfirmationNs) add_finding({own_activity, !is_busy}, now);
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
    const HostActivity& activity = finding.host.activity;
    return std::tuple(activity.busy_percent, activity.round_trip_us, activity.host_id);
  });
  findings_.resize(std::min(findings_.size(), kMaxSlowHostCount));
}

Nanoseconds SlowHostDetector::get_next_deadline() const {
  if (neighbors_.empty()) return kNever;
  return probe_time_ + (findings_.empty() ? kProbeIntervalNs : kSpreadingIntervalNs);
}

std::vector<SlowHost> SlowHostDetector::list_slow_hosts(Nanoseconds now) const {
  std::vector<SlowHost> hosts;
  for (const Finding& finding : findings_) hosts.emplace_back(finding.host).age_ns = now - finding.time;
  return hosts;
}

std::uint32_t SlowHostDetector::get_round_trip_us() const {
  return answers_.empty() ? 0 : std::ranges::min(answers_, {}, &Answer::round_trip_us).round_trip_us;
}

}  // namespace rankscan::protocol
