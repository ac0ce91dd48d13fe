#include "agent/steal_meter.hpp"

#include <algorithm>
#include <fstream>
#include <string>
#include <utility>

namespace rankscan::agent {

void StealMeter::on_tick(Nanoseconds now) {
  constexpr Nanoseconds kSampleIntervalNs = 500'000'000;
  if (now < sample_time_) return;
  sample_time_ = now + kSampleIntervalNs;
  std::ifstream stat("/proc/stat");
  add_sample(stat);
}

void StealMeter::add_sample(std::istream& stat) {
  enum : std::uint8_t { kUser, kNice, kSystem, kIdle, kIoWait, kInterrupt, kSoftInterrupt, kStolen, kFieldCount };
  std::string label;
  std::array<std::uint64_t, kFieldCount> fields{};
  stat >> label;
  for (std::uint64_t& field : fields) stat >> field;
  if (!stat) return;
  const Ticks ticks{fields[kStolen], fields[kUser] + fields[kNice] + fields[kSystem] + fields[kInterrupt] +
                                         fields[kSoftInterrupt] + fields[kStolen]};
  const Ticks previous = std::exchange(previous_, ticks).value_or(ticks);
  // The counters can decrease when a core goes offline or the machine migrates.
  const bool has_advanced = ticks.runnable > previous.runnable && ticks.stolen >= previous.stolen;
  const std::uint64_t percent =
      has_advanced ? 100 * (ticks.stolen - previous.stolen) / (ticks.runnable - previous.runnable) : 0;
  std::shift_right(percents_.begin(), percents_.end(), 1);
  percents_.front() = static_cast<std::uint8_t>(std::min<std::uint64_t>(percent, 100));
}

std::uint8_t StealMeter::get_percent() const { return std::ranges::max(percents_); }

}  // namespace rankscan::agent
