#include "agent/core_balancer.hpp"

#include <unistd.h>

#include <algorithm>
#include <ctime>
#include <fstream>
#include <sstream>
#include <string>
#include <utility>

#include "system/timespec.hpp"

namespace rankscan::agent {
namespace {

constexpr double kSampleWeight = 0.2;
constexpr double kVacateFraction = 0.55;  // Four late samples in a row reach it.
// A lane that is late for longer than this in one execution has a busy or stopped rank, which migration does not help.
constexpr int kMaxSamplesOfOneExecution = 3;
// A busy process holds a core for milliseconds at a time, so faster executions show that there is none.
constexpr protocol::ExecutionIndex kMaxExecutionsPerSample = 20;
// A late lane is never idle, so it has at least this share of its core unless another process takes the rest.
constexpr double kMinCoreShare = 0.7;
constexpr Nanoseconds kMinHoldNs = 200'000'000;
constexpr Nanoseconds kMaxHoldNs = 5'000'000'000;

}  // namespace

CoreBalancer::CoreBalancer(int lane_count, LaneClock get_idle_time, LaneClock get_cpu_time)
    : get_idle_time_(std::move(get_idle_time)), get_cpu_time_(std::move(get_cpu_time)), lanes_(lane_count) {}

bool CoreBalancer::record_sample(Nanoseconds now, protocol::ExecutionIndex execution, const std::set<int>& late_lanes) {
  const protocol::ExecutionIndex execution_count = execution - std::exchange(latest_execution_, execution);
  unchanged_execution_count_ = execution_count == 0 ? unchanged_execution_count_ + 1 : 0;
  const bool is_informative = unchanged_execution_count_ < kMaxSamplesOfOneExecution;
  // While most lanes are late, the execution is simply in progress.
  const bool is_tail = late_lanes.size() * kLanesPerVacatedLane <= lanes_.size();
  bool has_changed = false;
  for (int index = 0; index < std::ssize(lanes_); ++index) {
    const double sample = is_tail && execution_count <= kMaxExecutionsPerSample && late_lanes.contains(index) ? 1 : 0;
    if (is_informative) lanes_[index].late_fraction += kSampleWeight * (sample - lanes_[index].late_fraction);
    has_changed |= update_lane(index, now);
  }
  return has_changed;
}

bool CoreBalancer::update_lane(int index, Nanoseconds now) {
  Lane& lane = lanes_[index];
  if (!lane.is_vacated) {
    if (!has_lost_core(index, now) || (vacated_count_ + 1) * kLanesPerVacatedLane > std::ssize(lanes_)) return false;
    // A lane that is vacated again soon after its return stays away longer.
    const bool is_repeated = lane.hold_ns != 0 && now - lane.check_time < kMaxHoldNs;
    lane = {.is_vacated = true,
            .check_time = now,
            .idle_time = get_idle_time_(index),
            .hold_ns = is_repeated ? std::min(2 * lane.hold_ns, kMaxHoldNs) : kMinHoldNs};
    ++vacated_count_;
    return true;
  }
  if (now - lane.check_time < lane.hold_ns) return false;
  const Nanoseconds previous_idle_time = std::exchange(lane.idle_time, get_idle_time_(index));
  const Nanoseconds elapsed = now - std::exchange(lane.check_time, now);
  if (2 * (lane.idle_time - previous_idle_time) < elapsed) return false;
  lane.is_vacated = false;
  lane.late_fraction = 0;
  --vacated_count_;
  return true;
}

bool CoreBalancer::has_lost_core(int index, Nanoseconds now) {
  Lane& lane = lanes_[index];
  if (lane.cpu_read_time == 0) {
    if (lane.late_fraction < kVacateFraction || now < lane.next_cpu_read_time) return false;
    lane.cpu_read_time = now;
    lane.cpu_time = get_cpu_time_(index);
    return false;
  }
  lane.next_cpu_read_time = now + kMinHoldNs;
  const auto elapsed = static_cast<double>(now - std::exchange(lane.cpu_read_time, 0));
  return static_cast<double>(get_cpu_time_(index) - lane.cpu_time) < kMinCoreShare * elapsed;
}

int CoreBalancer::find_host_lane(int lane, int rank) const {
  if (!lanes_[lane].is_vacated) return lane;
  int remaining = rank % (static_cast<int>(lanes_.size()) - vacated_count_);
  const auto host =
      std::ranges::find_if(lanes_, [&](const Lane& other) { return !other.is_vacated && remaining-- == 0; });
  return static_cast<int>(host - lanes_.begin());
}

Nanoseconds read_process_cpu_time(pid_t process) {
  clockid_t clock{};
  timespec time{};
  if (::clock_getcpuclockid(process, &clock) != 0 || ::clock_gettime(clock, &time) != 0) return 0;
  return to_nanoseconds(time);
}

Nanoseconds read_core_idle_time(int core) {
  const std::string label = "cpu" + std::to_string(core) + " ";
  std::ifstream file("/proc/stat");
  for (std::string line; std::getline(file, line);) {
    if (!line.starts_with(label)) continue;
    std::istringstream fields(line.substr(label.size()));
    Nanoseconds ticks = 0;
    for (int field = 0; field < 4; ++field) fields >> ticks;  // user, nice, system, idle
    return ticks * (1'000'000'000 / sysconf(_SC_CLK_TCK));
  }
  return 0;
}

}  // namespace rankscan::agent
