#include "protocol/status/slowness.hpp"

#include <fmt/format.h>

namespace rankscan::protocol {
namespace {

// A host that often waits for others does not limit the job.
constexpr int kLeastUtilizationPercent = 80;
// A disk that is always active, but seldom awaited, works in the background.
constexpr int kLeastDiskWaitPercent = 40;
// The samples cannot resolve a smaller share.
constexpr double kUtilizationResolutionPercent = 5;
// A round trip may take this much longer than those of the peers only because an agent waited for its core.
constexpr double kRoundTripToleranceUs = 15'000;
constexpr double kRoundTripResolutionUs = 4000;
// Peers that are occupied anyway hide a long round trip, or a late agent.
constexpr double kLeastSlowdown = 1.5;

constexpr int kScoreDecayFactor = 3;
constexpr int kSuspicionDivisor = 4;  // Of the confirmation time.
// A host that has completed no step is named after this time.
constexpr Nanoseconds kStallConfirmationNs = 2'500'000'000;
constexpr Nanoseconds kMaxExcessScoreNs = 1'000'000'000;
constexpr int kLeastProgressCount = 3;

template <typename Function>
double find_median(std::span<const HostMeasurement> peers, Function get_value) {
  std::vector<double> values(peers.size());
  std::ranges::transform(peers, values.begin(), get_value);
  std::ranges::sort(values);
  return values[values.size() / 2];
}

// Of the host's busiest resource, with its initial share of the ranks.
double get_utilization(const HostMeasurement& host) {
  return std::max(host.load.busy_percent, host.load.disk_percent) / host.rank_load;
}

bool is_disk_bound(const HostLoad& load) {
  return load.disk_percent >= kLeastUtilizationPercent && load.disk_wait_percent >= kLeastDiskWaitPercent;
}

StageWork get_work(const HostMeasurement& host) { return host.stage_work.value_or(StageWork()); }

// An agent that waits behind its host's own tasks does not show that the host has paused.
double get_running_percent(const HostMeasurement& host) {
  return std::max<double>(100 - host.load.pause_percent, get_work(host).cpu_percent);
}

double get_cpu_percent(const HostMeasurement& host) {
  return std::max<double>(get_work(host).cpu_percent, kUtilizationResolutionPercent);
}

// A stage uses all of the network or the cores, and the queue is at whichever host is slightly slower or gets more
// bytes. So its round trips are long by the job's own load. The job gains only what other hosts would deliver in excess
// of this one, and only while the cores have time for that.
double limit_stage_slowdown(const HostMeasurement& host, std::span<const HostMeasurement> peers) {
  const double peer_rate = find_median(peers, [](const HostMeasurement& peer) { return get_work(peer).active_rate; });
  return std::min(peer_rate / std::max<double>(get_work(host).throughput, 1),
                  100 / std::max(find_median(peers, get_cpu_percent), get_cpu_percent(host)));
}

// This needs no recent answers, unlike the peers' utilization, which falls only after this host has become slow. In a
// stage, the kernel or a tunnel can delay the agent with the job's own traffic. So the pauses then cost only what the
// peers compute, or could deliver, in excess of this host.
Slowness compare_pauses(const HostMeasurement& host, std::span<const HostMeasurement> peers) {
  const double ratio =
      find_median(peers, get_running_percent) / std::max(get_running_percent(host), kUtilizationResolutionPercent);
  if (!host.stage_work) return {SlowCause::kCompute, ratio, ratio, true};
  const double slowdown =
      std::max(find_median(peers, get_cpu_percent) / get_cpu_percent(host), limit_stage_slowdown(host, peers));
  if (slowdown < kLeastSlowdown) return {};
  return {SlowCause::kCompute, ratio, std::min(ratio, slowdown), true};
}

}  // namespace

bool is_saturated(const HostLoad& load) { return load.busy_percent >= kLeastUtilizationPercent || is_disk_bound(load); }

Slowness compare_with_peers(const HostMeasurement& host, std::span<const HostMeasurement> peers) {
  if (peers.empty()) return {};
  if (host.load.pause_percent >= kLeastUtilizationPercent) return compare_pauses(host, peers);
  const double peer_utilization = std::max(find_median(peers, get_utilization), kUtilizationResolutionPercent);
  Slowness slowness;
  if (is_saturated(host.load)) {
    const double ratio = get_utilization(host) / peer_utilization;
    slowness = {is_disk_bound(host.load) ? SlowCause::kDisk : SlowCause::kCompute, ratio, ratio};
  }
  const double peer_round_trip_us = find_median(peers, [](const HostMeasurement& peer) { return peer.round_trip_us; });
  if (host.round_trip_us < peer_round_trip_us + kRoundTripToleranceUs) return slowness;
  double ratio = host.round_trip_us / std::max(peer_round_trip_us, kRoundTripResolutionUs);
  if (host.stage_work) ratio = std::min(ratio, limit_stage_slowdown(host, peers));
  const double slowdown = std::min(ratio, 100 / peer_utilization);
  // The agent of an overloaded host answers late too.
  if (slowdown >= kLeastSlowdown * std::max(slowness.slowdown, 1.0)) return {SlowCause::kNetwork, ratio, slowdown};
  return slowness;
}

void SlownessEvidence::add_observation(Nanoseconds duration_ns, const Slowness& slowness, bool has_progress) {
  for (Level& level : levels_) {
    if (slowness.ratio < level.least_ratio) {
      level.score_ns = std::max<Nanoseconds>(level.score_ns - kScoreDecayFactor * duration_ns, 0);
      continue;
    }
    cause_ = slowness.cause;
    if (level.score_ns == 0) {
      level.progress_count = level.later_observation_count = 0;
    } else {
      if (level.progress_count > 0 && level.later_observation_count < kPeerAnswerCount) ++level.later_observation_count;
      if (has_progress && level.progress_count < kLeastProgressCount) ++level.progress_count;
    }
    level.score_ns = std::min(level.score_ns + duration_ns, level.confirmation_ns + kMaxExcessScoreNs);
  }
  pause_count_ = slowness.is_paused ? std::min(pause_count_ + 1, kLeastProgressCount) : 0;
  duration_ns_ = levels_.back().score_ns > 0 ? duration_ns_ + duration_ns : 0;
}

std::optional<SlowCause> SlownessEvidence::get_suspected_cause() const {
  const auto is_suspicious = [](const Level& level) {
    return level.score_ns >= level.confirmation_ns / kSuspicionDivisor;
  };
  return std::ranges::any_of(levels_, is_suspicious) ? std::optional(cause_) : std::nullopt;
}

bool SlownessEvidence::is_confirmed() const {
  return is_recurring() || std::ranges::any_of(levels_, [](const Level& level) {
           return level.score_ns >= std::max(level.confirmation_ns, kStallConfirmationNs);
         });
}

// One batch can take seconds on a slow disk, so only the cause kCompute needs progress. After a stall the peers'
// answers still say that they wait, so the ratio must persist until all answers are newer than the first progress.
// Repeated pauses are no long step either.
bool SlownessEvidence::is_recurring() const {
  return std::ranges::any_of(levels_, [this](const Level& level) {
    const bool spans_steps =
        level.progress_count >= kLeastProgressCount && level.later_observation_count >= kPeerAnswerCount;
    return level.score_ns >= level.confirmation_ns &&
           (cause_ != SlowCause::kCompute || spans_steps || pause_count_ >= kLeastProgressCount);
  });
}

std::string SlownessEvidence::format_scores() const {
  std::vector<Nanoseconds> scores_ms;
  scores_ms.reserve(levels_.size());
  for (const Level& level : levels_) scores_ms.push_back(level.score_ns / 1'000'000);
  return fmt::format("{}", fmt::join(scores_ms, "/"));
}

}  // namespace rankscan::protocol
