#include "protocol/policy/progress_history.hpp"

#include <algorithm>

namespace rankscan::protocol {
namespace {

constexpr Nanoseconds kSampleIntervalNs = 100'000'000;
constexpr std::size_t kMaxSampleCount = 150;
// No longer than the confirmation of a slow host, so that the rate is that of the slowed job.
constexpr Nanoseconds kRateIntervalNs = 1'150'000'000;

}  // namespace

ProgressHistory::ProgressHistory(Nanoseconds now, const JobProgress& progress)
    : step_count_(progress.step_count), first_{now, progress.completed_step_count}, latest_(first_), samples_{first_} {}

bool ProgressHistory::is_continued_by(const JobProgress& progress) const {
  return progress.step_count == step_count_ && progress.completed_step_count >= latest_.step_count;
}

void ProgressHistory::add_sample(Nanoseconds now, const JobProgress& progress) {
  latest_ = {now, progress.completed_step_count};
  if (now - samples_.back().time >= kSampleIntervalNs) samples_.push_back(latest_);
  if (samples_.size() > kMaxSampleCount) samples_.pop_front();
}

Nanoseconds ProgressHistory::estimate_remaining_time() const {
  const Sample& recent = find_sample(latest_.time - kRateIntervalNs);
  const double step_ns = compute_step_time(recent.step_count < latest_.step_count ? recent : first_, latest_);
  return static_cast<Nanoseconds>(
      std::min(step_ns * static_cast<double>(step_count_ - latest_.step_count), static_cast<double>(kMaxRemainingNs)));
}

std::optional<double> ProgressHistory::measure_slowdown(Nanoseconds onset_time) const {
  const Sample& onset = find_sample(onset_time);
  if (onset.time > onset_time || onset.time - first_.time < kRateIntervalNs || onset.step_count == first_.step_count)
    return std::nullopt;
  return compute_step_time(find_sample(latest_.time - kRateIntervalNs), latest_) / compute_step_time(first_, onset);
}

const ProgressHistory::Sample& ProgressHistory::find_sample(Nanoseconds time) const {
  const auto later = std::ranges::upper_bound(samples_, time, {}, &Sample::time);
  return later == samples_.begin() ? *later : *std::prev(later);
}

double ProgressHistory::compute_step_time(const Sample& begin, const Sample& end) {
  return static_cast<double>(end.time - begin.time) /
         static_cast<double>(std::max<std::uint64_t>(end.step_count - begin.step_count, 1));
}

}  // namespace rankscan::protocol
