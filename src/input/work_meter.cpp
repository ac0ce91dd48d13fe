#include "input/work_meter.hpp"

#include <algorithm>
#include <cmath>
#include <utility>
#include <vector>

namespace rankscan::input {
namespace {

constexpr Nanoseconds kMinIntervalNs = 250'000'000;
// Hosts send in bursts, at the end of each chunk.
constexpr double kRateTimeConstantNs = 1e9;

double compute_rate(std::uint64_t byte_count, Nanoseconds duration_ns) {
  return static_cast<double>(byte_count) / 1024 * 1e9 / std::max(static_cast<double>(duration_ns), 1.0);
}

std::uint32_t round_rate(double rate) { return static_cast<std::uint32_t>(std::min<double>(rate, UINT32_MAX)); }

}  // namespace

WorkMeter::TransferStart WorkMeter::begin_transfer(Nanoseconds now) const {
  const std::scoped_lock lock(mutex_);
  return {now, finished_bytes_};
}

// Concurrent transfers share the link, so the rate counts all that have finished meanwhile.
void WorkMeter::finish_transfer(Nanoseconds now, const TransferStart& start, const protocol::Key& server,
                                std::size_t byte_count) {
  const std::scoped_lock lock(mutex_);
  finished_bytes_ += byte_count;
  rates_[server] = compute_rate(finished_bytes_ - start.finished_bytes, now - start.time);
}

void WorkMeter::begin_stage() {
  const std::scoped_lock lock(mutex_);
  rates_.clear();
}

StageWork WorkMeter::measure_work(const WorkCounters& counters) {
  const std::scoped_lock lock(mutex_);
  const Nanoseconds duration_ns = counters.time - counters_.time;
  if (duration_ns < kMinIntervalNs) return work_;
  const WorkCounters previous = std::exchange(counters_, counters);
  const auto update_rate = [&](double& rate, std::uint64_t transport::StreamTraffic::*byte_count) {
    rate = std::lerp(rate, compute_rate(counters.traffic.*byte_count - previous.traffic.*byte_count, duration_ns),
                     -std::expm1(-static_cast<double>(duration_ns) / kRateTimeConstantNs));
  };
  update_rate(send_rate_, &transport::StreamTraffic::sent_bytes);
  update_rate(receive_rate_, &transport::StreamTraffic::received_bytes);
  // The median leaves out the slow servers.
  std::vector<double> rates;
  rates.reserve(rates_.size());
  for (const auto& [server, rate] : rates_) rates.push_back(rate);
  std::ranges::sort(rates);
  const Nanoseconds cpu_percent = 100 * (counters.cpu_time - previous.cpu_time) / duration_ns;
  work_ = {static_cast<std::uint8_t>(std::clamp<Nanoseconds>(cpu_percent, 0, 100)),
           round_rate(std::max(send_rate_, receive_rate_)), rates.empty() ? 0 : round_rate(rates[rates.size() / 2])};
  return work_;
}

}  // namespace rankscan::input
