#include "agent/monitoring/straggler_log.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <utility>
#include <vector>

namespace rankscan::agent {
namespace {

// With more late ranks than this, the execution is simply in progress.
constexpr int kMaxLateRankCount = 4;
constexpr std::size_t kMaxNamedRankCount = 5;
constexpr std::uint64_t kMinSampleCount = 10;
constexpr int kMinCostPercent = 5;

}  // namespace

void StragglerLog::record_sample(const protocol::ProgressSample& sample, Nanoseconds interval_ns) {
  elapsed_ns_ += interval_ns;
  const int late_count = static_cast<int>(sample.late_ranks.size());
  if (late_count > std::clamp(local_rank_count_ / 2, 1, kMaxLateRankCount)) return;
  for (const int rank : sample.late_ranks) {
    Record& record = records_[rank];
    ++record.sample_count;
    record.cost_ns += interval_ns / late_count;
    if (std::exchange(record.latest_execution, sample.execution) != sample.execution) ++record.execution_count;
    if (!costliest_rank_ || record.cost_ns > records_.at(*costliest_rank_).cost_ns) costliest_rank_ = rank;
  }
}

bool StragglerLog::is_noticeable(const Record& record) const {
  return record.sample_count >= kMinSampleCount && record.cost_ns >= elapsed_ns_ / 100 * kMinCostPercent;
}

std::optional<StragglerLog::Straggler> StragglerLog::find_costliest_rank() const {
  if (!costliest_rank_ || !is_noticeable(records_.at(*costliest_rank_))) return std::nullopt;
  return Straggler{*costliest_rank_, records_.at(*costliest_rank_).cost_ns * 100 / elapsed_ns_};
}

std::string StragglerLog::format_summary() const {
  std::vector<std::pair<int, Record>> ranked(records_.begin(), records_.end());
  std::erase_if(ranked, [&](const auto& item) { return !is_noticeable(item.second); });
  if (ranked.empty()) return {};
  std::ranges::sort(ranked, std::greater<>(), [](const auto& item) { return item.second.cost_ns; });
  ranked.resize(std::min(ranked.size(), kMaxNamedRankCount));
  std::vector<std::string> parts;
  parts.reserve(ranked.size());
  for (const auto& [rank, record] : ranked) {
    parts.push_back(fmt::format("rank {} (last in {} sampled calls, cost {:.2f} s)", rank, record.execution_count,
                                static_cast<double>(record.cost_ns) / 1e9));
  }
  return fmt::format("ranks that arrived last: {}", fmt::join(parts, ", "));
}

}  // namespace rankscan::agent
