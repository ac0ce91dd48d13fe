#include "common/process_metrics.hpp"

#include <chrono>
#include <cstdlib>
#include <fstream>
#include <string>

namespace rankscan::apps {

namespace {

constexpr const char* kLaunchTimeVariable = "RANKSCAN_LAUNCH_TIME";

}  // namespace

// The monotonic clock has one origin for all processes of a machine.
double get_monotonic_seconds() {
  return std::chrono::duration<double>(std::chrono::steady_clock::now().time_since_epoch()).count();
}

void record_launch_time() {
  setenv(kLaunchTimeVariable, std::to_string(get_monotonic_seconds()).c_str(), 1);  // NOLINT(concurrency-mt-unsafe)
}

double get_seconds_since_launch() {
  const char* launch_time = std::getenv(kLaunchTimeVariable);  // NOLINT(concurrency-mt-unsafe)
  return launch_time == nullptr ? 0 : get_monotonic_seconds() - std::strtod(launch_time, nullptr);
}

std::uint64_t get_private_memory_bytes() {
  std::ifstream status("/proc/self/status");
  std::uint64_t kibibytes = 0;
  for (std::string word; status >> word;) {
    if (word == "RssAnon:") {
      status >> kibibytes;
      break;
    }
  }
  return kibibytes * 1024;
}

}  // namespace rankscan::apps
