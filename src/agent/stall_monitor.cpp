#include "agent/stall_monitor.hpp"

#include <algorithm>

namespace rankscan::agent {
namespace {

constexpr Nanoseconds kSampleIntervalNs = 100'000'000;
// Reading the state of a process takes about 10 us, so the search uses at most 0.6% of a core.
constexpr std::size_t kMaxRankCountPerSample = 64;
constexpr int kSearchSampleCount = 2;
constexpr int kStallSampleCount = 10;

}  // namespace

void StallMonitor::record_sample(Nanoseconds now, protocol::ExecutionIndex execution) {
  sample_time_ = now + kSampleIntervalNs;
  stalled_sample_count_ = std::exchange(execution_, execution) == execution ? stalled_sample_count_ + 1 : 0;
  if (stopped_rank_ && stalled_sample_count_ != 0 && is_rank_stopped_(stopped_rank_->rank)) {
    stopped_rank_->duration_ns += kSampleIntervalNs;
    return;
  }
  stopped_rank_.reset();
  if (stalled_sample_count_ < kSearchSampleCount) return;
  for (std::size_t count = std::min(ranks_.size(), kMaxRankCountPerSample); count > 0 && !stopped_rank_; --count) {
    const int rank = ranks_[next_rank_index_++ % ranks_.size()];
    if (is_rank_stopped_(rank)) stopped_rank_ = {rank, 0};
  }
}

bool StallMonitor::is_stalled() const { return stalled_sample_count_ >= kStallSampleCount; }

}  // namespace rankscan::agent
