// Shows a replay's progress on standard error: a bar on a terminal, and otherwise a line every few seconds and
// one for each saved checkpoint.
#pragma once

#include <cstdint>
#include <thread>

#include "replay/worker/replay_monitor.hpp"

namespace rankscan::replay {

// Returns, for example, "step 1200/20000  950 steps/s  ETA 0:19  saved 1000". `elapsed_seconds` counts from the launch.
[[nodiscard]] std::string format_progress(const ReplayProgress& progress, double elapsed_seconds,
                                          std::uint64_t step_count, std::uint64_t partition_count);
// For any other stage, for example "parse 40%  ETA 0:12".
[[nodiscard]] std::string format_stage_progress(const ReplayProgress& progress, double elapsed_seconds);

// It prints from its own thread, so a terminal that blocks does not delay the steps.
class ReplayProgressBar {
 public:
  explicit ReplayProgressBar(const ReplayMonitor& monitor);

  [[nodiscard]] std::string describe_progress() const;

 private:
  void print_until_stopped(const std::stop_token& stop_token) const;
  void print_bar() const;

  const ReplayMonitor& monitor_;
  std::jthread thread_;
};

}  // namespace rankscan::replay
