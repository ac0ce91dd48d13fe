#include "protocol/policy/move_requester.hpp"

#include <utility>

#include "base/index_ranges.hpp"
#include "base/job_scale.hpp"
#include "protocol/policy/move_rules.hpp"

namespace rankscan::protocol {
namespace {

constexpr Nanoseconds kRequestTimeoutNs = 3'000'000'000;
constexpr Nanoseconds kFirstRetryIntervalNs = 6'000'000'000;
constexpr Nanoseconds kMaxRetryIntervalNs = 600'000'000'000;
constexpr int kRetryBackoffFactor = 4;
// A host that is still slow renews its finding four times a second.
constexpr Nanoseconds kMaxFindingAgeNs = 750'000'000;
// The first steps of an epoch are slower than the rest.
constexpr Nanoseconds kWarmUpNs = 1'250'000'000;
// From the beginning of slowness to the first comparison that shows it.
constexpr Nanoseconds kDetectionDelayNs = 1'000'000'000;
// While there is a coordinator, each change of the report is a message to it.
constexpr Nanoseconds kBusyReportIntervalNs = 250'000'000;
constexpr Nanoseconds kMinFinalDiskWaitNs = 5'000'000'000;
// Other tenants make a machine up to three times as slow as its peers, for seconds or tens of seconds.
constexpr double kSevereSlowdown = 4;
// A hypervisor can take 80% of a machine's time, but such bursts end after a few seconds.
constexpr int kMinBurstStolenPercent = 40;
// Without a measured rate, the slowdown assumes that the other hosts could be busy all the time.
constexpr double kSevereEstimatedSlowdown = 6;

EvictionReason get_eviction_reason(SlowCause cause) {
  if (cause == SlowCause::kCompute) return EvictionReason::kSlowCompute;
  return cause == SlowCause::kDisk ? EvictionReason::kSlowDisk : EvictionReason::kSlowNetwork;
}

std::vector<int> list_host_ids(const MoveRequest& request) {
  std::vector<int> host_ids = request.idle_host_ids;
  for (const SlowHostReport& report : request.slow_hosts) host_ids.push_back(report.host_id);
  return normalize_indices(host_ids);
}

}  // namespace

void MoveRequester::observe_membership(Nanoseconds now, const Membership& membership, int own_host_id,
                                       Relocation relocation) {
  const std::map<int, Candidate> earlier_hosts = std::exchange(idle_hosts_, {});
  LossHistory losses = std::move(losses_);
  if (placement_version_ != membership.get_placement_version()) *this = {};
  losses_ = std::move(losses);
  losses_.observe_membership(now, membership);
  placement_version_ = membership.get_placement_version();
  host_count_ = static_cast<int>(membership.hosts.size());
  is_eviction_enabled_ = is_eviction_enabled(membership, relocation);
  has_displaced_block_ = host_count_ < std::ssize(membership.initial_rank_counts) || membership.has_displaced_ranks();
  node_count_ = static_cast<int>(membership.initial_rank_counts.size());
  has_unrequested_placement_ = membership.has_unrequested_placement();
  if (membership.find_host(own_host_id) != 0 || membership.initial_rank_counts.empty()) return;
  for (const auto& [peer, is_voter] : membership.idle_hosts) {
    const HostPenalty penalty = membership.policy.get_penalty(peer.host_id);
    const auto earlier = earlier_hosts.find(peer.host_id);
    const bool is_known = earlier != earlier_hosts.end() && earlier->second.incarnation == peer.incarnation;
    const Nanoseconds delay_ns = std::max(penalty.quarantine_ns, get_probation_time(penalty));
    idle_hosts_[peer.host_id] =
        is_known ? earlier->second : Candidate{peer.incarnation, add_duration(now, delay_ns), penalty};
  }
}

void MoveRequester::observe_performance(Nanoseconds now, const JobPerformance& performance, ProgramPhase phase) {
  const ProgramPhase previous_phase = std::exchange(phase_, phase);
  start_time_ = std::min(start_time_, now);
  report_.suspected_slowness.reset();
  if (performance.suspected_cause) report_.suspected_slowness = get_eviction_reason(*performance.suspected_cause);
  if (now - busy_report_time_ >= kBusyReportIntervalNs) {
    busy_report_time_ = now;
    report_.busy_percent = performance.busy_percent;
  }
  const JobProgress& progress = performance.progress;
  const bool has_remaining_steps = progress.completed_step_count < progress.step_count;
  if (history_ && (!phase.is_recoverable || !has_remaining_steps)) {
    step_duration_ns_ = history_->get_duration();
    history_.reset();
  } else if (history_ && history_->is_continued_by(progress)) {
    history_->add_sample(now, progress);
  } else if (phase.is_recoverable && has_remaining_steps) {
    history_.emplace(now, progress);
  }
  const bool waits_for_disk =
      phase.is_recoverable && !phase.is_in_stage && !has_remaining_steps && !list_slow_hosts(now, performance).empty();
  final_wait_time_ = waits_for_disk ? std::min(final_wait_time_, now) : kNever;
  // Nobody knows when the final fsync will end. At worst an eviction repeats the steps, so the job waits as long first.
  if (!history_ && !phase.is_in_stage && !phase.needs_idle_hosts &&
      now < add_duration(final_wait_time_, std::max(step_duration_ns_, kMinFinalDiskWaitNs))) {
    report_.move_request.reset();
    return;
  }
  // A move that saved no time can end a wait.
  if (phase.needs_idle_hosts != previous_phase.needs_idle_hosts) {
    report_.move_request.reset();
    refused_host_ids_.clear();
  }
  if (report_.move_request) {
    if (now - request_time_ < kRequestTimeoutNs) return;
    retry_interval_ns_ =
        std::clamp(kRetryBackoffFactor * retry_interval_ns_, kFirstRetryIntervalNs, kMaxRetryIntervalNs);
    std::ranges::copy(list_host_ids(*std::exchange(report_.move_request, std::nullopt)),
                      std::back_inserter(refused_host_ids_));
    refused_host_ids_ = normalize_indices(refused_host_ids_);
  }
  std::optional<MoveRequest> request =
      phase.needs_idle_hosts ? request_machines(now) : request_eviction(now, performance);
  if (!request && !phase.needs_idle_hosts) request = request_rebalancing(now, progress);
  if (!request) return;
  const bool is_repeated = std::ranges::includes(refused_host_ids_, list_host_ids(*request));
  if (is_repeated && now - request_time_ < retry_interval_ns_) return;
  report_.move_request = std::move(request);
  request_time_ = now;
}

SlowHostReport MoveRequester::make_report(Nanoseconds now, const SlowHost& host) const {
  double slowdown = host.slowdown_percent / 100.0;
  bool is_severe = slowdown >= kSevereEstimatedSlowdown;
  if (phase_.is_in_stage) {
    // A stage's hosts send to each other at full speed, so a long round trip does not measure the delay of the stage.
    is_severe = host.cause == SlowCause::kCompute && slowdown >= kSevereSlowdown;
  } else if (const std::optional<double> measured_slowdown =
                 history_ ? history_->measure_slowdown(now - host.age_ns - host.duration_ns - kDetectionDelayNs)
                          : std::nullopt) {
    slowdown = std::min(slowdown, *measured_slowdown);
    is_severe = slowdown >= kSevereSlowdown;
  }
  if (host.cause != SlowCause::kDisk && host.activity.stolen_percent >= kMinBurstStolenPercent) is_severe = false;
  // Moderate slowness is expected to last as long again. An eviction then never costs more than the wait for it has.
  return {host.activity.host_id, get_eviction_reason(host.cause), static_cast<std::uint16_t>(100 * slowdown),
          is_severe ? kNever : host.duration_ns};
}

// After a loop's last step only a disk delays the job.
std::vector<SlowHostReport> MoveRequester::list_slow_hosts(Nanoseconds now, const JobPerformance& performance) const {
  std::vector<SlowHostReport> reports;
  for (const SlowHost& host : performance.slow_hosts) {
    if (!is_eviction_enabled_ || !host.is_recurring || host.age_ns > kMaxFindingAgeNs) continue;
    if (!history_ && !phase_.is_in_stage && host.cause != SlowCause::kDisk) continue;
    if (host.duration_ns < compute_extra_delay(host_count_)) continue;
    reports.push_back(make_report(now, host));
  }
  return reports;
}

std::vector<int> MoveRequester::list_eligible_hosts(Nanoseconds now) const {
  std::vector<int> host_ids;
  for (const auto& [host_id, candidate] : idle_hosts_) {
    if (now >= candidate.eligibility_time) host_ids.push_back(host_id);
  }
  return host_ids;
}

std::optional<MoveRequest> MoveRequester::request_machines(Nanoseconds now) const {
  MoveRequest request;
  request.idle_host_ids = list_eligible_hosts(now);
  if (request.idle_host_ids.empty()) {
    for (const auto& [host_id, candidate] : idle_hosts_) {
      const HostPenalty& penalty = candidate.penalty;
      if (phase_.needs_task_input ? penalty.is_recallable_for_tasks() : penalty.is_recallable())
        request.idle_host_ids.push_back(host_id);
    }
  }
  request.is_required = true;
  return request.idle_host_ids.empty() ? std::nullopt : std::optional(request);
}

MoveRequest MoveRequester::describe_remaining_steps(const JobProgress& progress) const {
  if (!history_) return {};
  return {.remaining_ns = history_->estimate_remaining_time(),
          .completed_step_count = progress.completed_step_count,
          .remaining_step_count = progress.step_count - progress.completed_step_count};
}

// Every host that knows of a slow host asks, because that host's own response may wait for its disk.
std::optional<MoveRequest> MoveRequester::request_eviction(Nanoseconds now, const JobPerformance& performance) const {
  // Further stages follow a stage, whose work nobody knows yet.
  MoveRequest request = phase_.is_in_stage
                            ? MoveRequest{.remaining_ns = ProgressHistory::kMaxRemainingNs, .remaining_step_count = 1}
                            : describe_remaining_steps(performance.progress);
  request.slow_hosts = list_slow_hosts(now, performance);
  // The coordinator knows the other hosts' loads, and can only lower this estimate.
  const auto is_profitable = [&](const SlowHostReport& report) {
    return request.remaining_step_count == 0 ||
           is_eviction_profitable(request, {.host_count = host_count_,
                                            .slowdown = report.slowdown_percent / 100.0,
                                            .slow_duration_ns = report.expected_duration_ns});
  };
  return std::ranges::any_of(request.slow_hosts, is_profitable) ? std::optional(request) : std::nullopt;
}

std::optional<MoveRequest> MoveRequester::request_rebalancing(Nanoseconds now, const JobProgress& progress) const {
  if (idle_hosts_.empty() || losses_.is_loss_expected(now)) return std::nullopt;
  // The stage may be followed by calls that need each rank on its own host.
  if (has_unrequested_placement_ && phase_.is_in_stage) {
    MoveRequest request{.is_in_stage = true};
    request.idle_host_ids = list_eligible_hosts(now);
    std::erase_if(request.idle_host_ids, [this](int host_id) { return host_id >= node_count_; });
    if (!request.idle_host_ids.empty()) return request;
  }
  if (now < add_duration(start_time_, kWarmUpNs)) return std::nullopt;
  MoveRequest request = describe_remaining_steps(progress);
  request.is_in_stage = phase_.is_in_stage;
  const bool has_work = request.remaining_ns > estimate_move_cost(host_count_);
  const bool is_rate_known = history_ && history_->get_duration() >= kWarmUpNs + compute_extra_delay(host_count_);
  request.idle_host_ids = list_eligible_hosts(now);
  std::erase_if(request.idle_host_ids, [&](int host_id) {
    return host_id >= kFirstAddedHostId ? !has_work && !phase_.is_in_stage
                                        : !has_displaced_block_ || !has_work || !is_rate_known;
  });
  return request.idle_host_ids.empty() ? std::nullopt : std::optional(request);
}

}  // namespace rankscan::protocol
