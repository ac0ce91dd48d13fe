#include "agent/closure_monitor.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace rankscan::agent {
namespace {

constexpr Nanoseconds kSampleIntervalNs = 10'000'000;
constexpr Nanoseconds kFailureDelayNs = 1'000'000'000;  // Well below the least time for which an agent lingers.

}  // namespace

ClosureMonitor::ClosureMonitor(Nanoseconds now, int closed_rank, Agreement agreement)
    : closed_rank_(closed_rank),
      next_sample_time_(now + kSampleIntervalNs),
      failure_time_(agreement == Agreement::kNone ? kNever : now + kFailureDelayNs) {}

std::optional<protocol::Cause> ClosureMonitor::find_cause(Nanoseconds now, const protocol::HostControl& control) {
  if (now < next_sample_time_) return std::nullopt;
  next_sample_time_ = now + kSampleIntervalNs;
  const protocol::ProgressSample sample = control.sample_progress();
  if (now < failure_time_ && !std::ranges::binary_search(sample.late_ranks, closed_rank_) &&
      !std::ranges::binary_search(sample.turn_owners, closed_rank_)) {
    return std::nullopt;
  }
  return protocol::Cause{.code = StatusCode::kRankFailed,
                         .message = fmt::format("rank {} closed its communicator before this call", closed_rank_),
                         .ranks = {closed_rank_},
                         .failure_cause = FailureCause::kCommunicatorClosed};
}

bool is_caused_by_closure(const protocol::Decision& decision) {
  // A host that waits for a lost acknowledgement of the outcome finds no quorum, because the others have exited.
  return (decision.code == StatusCode::kRankFailed || decision.code == StatusCode::kNoQuorum) &&
         decision.failure_cause == FailureCause::kCommunicatorClosed;
}

}  // namespace rankscan::agent
