#include "protocol/policy/move_requester.hpp"

#include <utility>

#include "base/index_ranges.hpp"
#include "protocol/policy/move_rules.hpp"

namespace rankscan::protocol {
namespace {

constexpr Nanoseconds kRequestTimeoutNs = 3'000'000'000;
constexpr Nanoseconds kFirstRetryIntervalNs = 6'000'000'000;
constexpr Nanoseconds kMaxRetryIntervalNs = 600'000'000'000;
constexpr int kRetryBackoffFactor = 4;
// A host that is still slow renews its finding four times a second.
constexpr Nanoseconds kMaxFindingAgeNs = 750'000'000;
// No longer than the confirmation of a slow host, so that the rate is that of the slowed job.
constexpr Nanoseconds kRateIntervalNs = 1'250'000'000;
constexpr Nanoseconds kSampleIntervalNs = 100'000'000;
// While there is a coordinator, each change of the report is a message to it.
constexpr Nanoseconds kBusyReportIntervalNs = 250'000'000;
constexpr Nanoseconds kMinFinalDiskWaitNs = 5'000'000'000;
constexpr double kMaxRemainingNs = 1e15;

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
  if (placement_version_ != membership.get_placement_version()) *this = {};
  placement_version_ = membership.get_placement_version();
  host_count_ = static_cast<int>(membership.hosts.size());
  is_eviction_enabled_ = is_eviction_enabled(membership, relocation);
  has_displaced_block_ = host_count_ < std::ssize(membership.initial_rank_counts) || membership.has_displaced_ranks();
  if (membership.find_host(own_host_id) != 0 || membership.initial_rank_counts.empty()) return;
  for (const auto& [peer, is_voter] : membership.idle_hosts) {
    const HostRecord record = membership.policy.get_record(peer.host_id);
    const auto earlier = earlier_hosts.find(peer.host_id);
    const bool is_known = earlier != earlier_hosts.end() && earlier->second.incarnation == peer.incarnation;
    const Nanoseconds delay_ns = std::max(record.quarantine_ns, get_probation_time(record));
    idle_hosts_[peer.host_id] = is_known ? earlier->second : Candidate{peer.incarnation, add_duration(now, delay_ns)};
  }
}

void MoveRequester::observe_performance(Nanoseconds now, const JobPerformance& performance, bool is_recoverable,
                                        bool needs_machines) {
  report_.suspected_slowness.reset();
  if (performance.suspected_cause) report_.suspected_slowness = get_eviction_reason(*performance.suspected_cause);
  if (now - busy_report_time_ >= kBusyReportIntervalNs) {
    busy_report_time_ = now;
    report_.busy_percent = performance.busy_percent;
  }
  const JobProgress& progress = performance.progress;
  const bool has_remaining_steps = progress.completed_step_count < progress.step_count;
  if (!is_recoverable || !has_remaining_steps) {
    if (first_sample_) step_duration_ns_ = now - first_sample_->time;
    first_sample_.reset();
  } else {
    record_progress(now, progress);
  }
  const bool waits_for_disk = is_recoverable && !has_remaining_steps && !list_slow_hosts(performance).empty();
  final_wait_time_ = waits_for_disk ? std::min(final_wait_time_, now) : kNever;
  // Nobody knows when the final fsync will end. At worst an eviction repeats the steps, so the job waits as long first.
  if (!first_sample_ && !needs_machines &&
      now < add_duration(final_wait_time_, std::max(step_duration_ns_, kMinFinalDiskWaitNs))) {
    report_.move_request.reset();
    return;
  }
  // A move that saved no time can end a wait.
  if (std::exchange(needs_machines_, needs_machines) != needs_machines) {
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
  std::optional<MoveRequest> request = needs_machines ? request_machines(now) : make_request(now, performance);
  if (!request) return;
  const bool is_repeated = std::ranges::includes(refused_host_ids_, list_host_ids(*request));
  if (is_repeated && now - request_time_ < retry_interval_ns_) return;
  report_.move_request = std::move(request);
  request_time_ = now;
}

void MoveRequester::record_progress(Nanoseconds now, const JobProgress& progress) {
  const ProgressSample sample{now, progress.completed_step_count};
  if (!first_sample_ || sample.step_count < recent_samples_.back().step_count) {
    first_sample_ = sample;
    recent_samples_ = {sample};
  }
  if (now - recent_samples_.back().time >= kSampleIntervalNs) recent_samples_.push_back(sample);
  while (now - recent_samples_.front().time > kRateIntervalNs) recent_samples_.pop_front();
}

Nanoseconds MoveRequester::estimate_remaining_time(Nanoseconds now, const JobProgress& progress) const {
  const std::uint64_t step_count = progress.completed_step_count;
  const ProgressSample& start =
      recent_samples_.front().step_count < step_count ? recent_samples_.front() : first_sample_.value();
  const double step_ns = static_cast<double>(now - start.time) /
                         static_cast<double>(std::max<std::uint64_t>(step_count - start.step_count, 1));
  return static_cast<Nanoseconds>(
      std::min(step_ns * static_cast<double>(progress.step_count - step_count), kMaxRemainingNs));
}

// After the last step only a disk delays the job.
std::vector<SlowHostReport> MoveRequester::list_slow_hosts(const JobPerformance& performance) const {
  const bool has_remaining_steps = performance.progress.completed_step_count < performance.progress.step_count;
  std::vector<SlowHostReport> reports;
  for (const SlowHost& host : performance.slow_hosts) {
    if (!is_eviction_enabled_ || !host.is_recurring || host.age_ns > kMaxFindingAgeNs) continue;
    if (!has_remaining_steps && host.cause != SlowCause::kDisk) continue;
    reports.push_back({host.activity.host_id, get_eviction_reason(host.cause), host.slowdown_percent});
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
  request.is_required = true;
  return request.idle_host_ids.empty() ? std::nullopt : std::optional(request);
}

// Every host that knows of a slow host asks, because that host's own response may wait for its disk.
std::optional<MoveRequest> MoveRequester::make_request(Nanoseconds now, const JobPerformance& performance) const {
  if (!first_sample_) return MoveRequest{.slow_hosts = list_slow_hosts(performance)};
  const JobProgress& progress = performance.progress;
  MoveRequest request{.slow_hosts = list_slow_hosts(performance),
                      .remaining_ns = estimate_remaining_time(now, progress),
                      .completed_step_count = progress.completed_step_count,
                      .remaining_step_count = progress.step_count - progress.completed_step_count};
  // The first steps of an epoch are slower than the rest.
  if (has_displaced_block_ && now - first_sample_.value().time >= kRateIntervalNs)
    request.idle_host_ids = list_eligible_hosts(now);
  if (request.slow_hosts.empty() && request.idle_host_ids.empty()) return std::nullopt;
  if (request.remaining_ns <= estimate_move_cost(host_count_)) return std::nullopt;
  return request;
}

}  // namespace rankscan::protocol
