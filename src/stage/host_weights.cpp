#include "stage/host_weights.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace rankscan::stage {
namespace {

// For each thread of the median host.
constexpr double kMinBusySeconds = 2;
constexpr double kMinTaskCount = 4;

// Speeds change within seconds, so smaller differences predict little.
constexpr double kMaxSlowSpeed = 0.7;

template <typename Function>
double find_median(std::span<const HostTimes> hosts, const Function& get_value) {
  std::vector<double> values(hosts.size());
  std::ranges::transform(hosts, values.begin(), get_value);
  std::ranges::sort(values);
  return values[values.size() / 2];
}

double divide_by_threads(double value, const HostTimes& host) {
  return value / static_cast<double>(std::max<std::uint64_t>(host.thread_count, 1));
}

// busy_ns includes earlier attempts, unlike the other members.
double get_busy_seconds(const HostTimes& host) {
  return std::min(divide_by_threads(static_cast<double>(host.busy_ns), host), static_cast<double>(host.finish_ns)) /
         1e9;
}

double get_cost_rate(const HostTimes& host) {
  return get_busy_seconds(host) > 0 ? static_cast<double>(host.finished_cost) / get_busy_seconds(host) : 0;
}

int get_end_rank(const input::HostLayout& layout, std::size_t run_index) {
  return run_index + 1 < layout.rank_runs.size() ? layout.rank_runs[run_index + 1].first_rank : layout.rank_count;
}

}  // namespace

std::optional<double> estimate_host_speed(std::span<const HostTimes> hosts, std::size_t host) {
  const auto get_task_count = [](const HostTimes& times) {
    return divide_by_threads(static_cast<double>(times.task_count), times);
  };
  const double rate = get_cost_rate(hosts[host]);
  const double median_rate = find_median(hosts, get_cost_rate);
  if (rate == 0 || median_rate == 0 || find_median(hosts, get_busy_seconds) < kMinBusySeconds ||
      find_median(hosts, get_task_count) < kMinTaskCount) {
    return std::nullopt;
  }
  return rate / median_rate;
}

RankWeights choose_rank_weights(const input::HostLayout& layout, std::span<const double> speeds) {
  std::vector<std::size_t> hosts(speeds.size());  // Slowest first.
  std::iota(hosts.begin(), hosts.end(), 0);
  std::ranges::stable_sort(hosts, {}, [&](std::size_t host) { return speeds[host]; });
  std::vector<std::uint32_t> weights(speeds.size(), RankWeights::kDefaultWeight);
  auto target = hosts.rbegin();
  for (const std::size_t host : hosts) {
    if (speeds[host] > kMaxSlowSpeed) break;
    const double weight = std::max(std::floor(speeds[host] * RankWeights::kDefaultWeight), 1.0);
    for (; weights[host] > weight && speeds[*target] > kMaxSlowSpeed; ++target) {
      --weights[host];
      ++weights[*target];
    }
  }
  RankWeights result{.rank_count = static_cast<std::uint32_t>(layout.rank_count)};
  for (std::size_t index = 0; index < layout.rank_runs.size(); ++index) {
    const input::RankRun& run = layout.rank_runs[index];
    if (weights[run.host_index] == RankWeights::kDefaultWeight) continue;
    result.ranges.push_back({static_cast<std::uint32_t>(run.first_rank),
                             static_cast<std::uint32_t>(get_end_rank(layout, index)), weights[run.host_index]});
  }
  return result;
}

}  // namespace rankscan::stage
