#include "replay/worker/replay_progress_bar.hpp"

#include <fmt/core.h>
#include <unistd.h>

#include <chrono>
#include <condition_variable>
#include <cstdio>
#include <mutex>

#include "system/diagnostic.hpp"

namespace rankscan::replay {
namespace {

constexpr std::chrono::milliseconds kRefreshInterval(100);
constexpr std::uint64_t kRefreshesPerLine = 50;
constexpr std::uint64_t kBarWidth = 24;
constexpr const char* kEraseLine = "\r\x1b[K";

std::string format_clock_time(double seconds) {
  const auto whole_seconds = static_cast<std::uint64_t>(seconds);
  return fmt::format("{}:{:02}", whole_seconds / 60, whole_seconds % 60);
}

}  // namespace

ReplayProgressBar::ReplayProgressBar(const ReplayMonitor& monitor)
    : monitor_(monitor), thread_([this](const std::stop_token& stop_token) { print_until_stopped(stop_token); }) {}

void ReplayProgressBar::print_until_stopped(const std::stop_token& stop_token) const {
  const bool is_terminal = isatty(STDERR_FILENO) != 0;
  std::uint64_t printed_step_count = monitor_.get_progress().saved_step_count;
  std::uint64_t refresh_count = 0;
  std::mutex mutex;
  std::condition_variable_any condition;
  std::unique_lock lock(mutex);
  while (!stop_token.stop_requested()) {
    condition.wait_for(lock, stop_token, kRefreshInterval, [] { return false; });
    const std::uint64_t saved_step_count = monitor_.get_progress().saved_step_count;
    if (is_terminal) {
      print_bar();
    } else if (saved_step_count != printed_step_count) {
      print_diagnostic(
          fmt::format("saved {} of {} steps", saved_step_count, monitor_.get_progress().total_step_count.load()));
      printed_step_count = saved_step_count;
    }
    if (!is_terminal && ++refresh_count % kRefreshesPerLine == 0) print_diagnostic(describe_progress());
  }
  if (is_terminal) {
    std::fputs(kEraseLine, stderr);
  }
}

void ReplayProgressBar::print_bar() const {
  const ReplayProgress& progress = monitor_.get_progress();
  const std::string bar(get_stage_name(progress) == kStepsStage
                            ? progress.step_count * kBarWidth / progress.total_step_count
                            : static_cast<std::uint64_t>(progress.stage_fraction * kBarWidth),
                        '#');
  std::fputs(fmt::format("{}[{:<{}}] {}", kEraseLine, bar, kBarWidth, describe_progress()).c_str(), stderr);
}

std::string ReplayProgressBar::describe_progress() const {
  const ReplayProgress& progress = monitor_.get_progress();
  const double seconds = monitor_.get_elapsed_seconds();
  return get_stage_name(progress) == kStepsStage
             ? format_progress(progress, seconds, progress.total_step_count, progress.partition_count)
             : format_stage_progress(progress, seconds);
}

std::string format_stage_progress(const ReplayProgress& progress, double elapsed_seconds) {
  const double fraction = progress.stage_fraction;
  const double advance = fraction - progress.initial_stage_fraction;
  std::string line(get_stage_name(progress));
  if (fraction > 0) line += fmt::format(" {}%", static_cast<int>(100 * fraction));
  if (advance > 0) {
    line += "  ETA " + format_clock_time((elapsed_seconds - progress.stage_start_seconds) * (1 - fraction) / advance);
  }
  return line;
}

std::string format_progress(const ReplayProgress& progress, double elapsed_seconds, std::uint64_t step_count,
                            std::uint64_t partition_count) {
  const std::uint64_t done_count = progress.step_count;
  const std::uint64_t missing_count = progress.missing_output_count;
  const std::uint64_t repair_start_count = progress.repair_start_count;
  // The output of one partition in partition_count steps is as much work as one step.
  const std::uint64_t missing_step_count = (missing_count + partition_count - 1) / partition_count;
  std::string line = fmt::format("step {}/{}", done_count, step_count);
  if (missing_count > 0) line += fmt::format("  {} to recompute", missing_step_count);
  if (done_count == step_count && missing_count > 0) {
    if (missing_count < repair_start_count) {
      line += "  ETA " +
              format_clock_time((elapsed_seconds - progress.repair_start_seconds) * static_cast<double>(missing_count) /
                                static_cast<double>(repair_start_count - missing_count));
    }
  } else if (done_count > progress.first_step) {
    const double step_seconds = (elapsed_seconds - progress.start_seconds - progress.recovery_seconds) /
                                static_cast<double>(done_count - progress.first_step);
    line += fmt::format("  {:.0f} steps/s  ETA ", 1 / step_seconds) +
            format_clock_time(step_seconds * static_cast<double>(step_count - done_count + missing_step_count));
  }
  if (progress.saved_step_count > 0) {
    line += fmt::format("  saved {}", progress.saved_step_count.load());
  }
  return line;
}

}  // namespace rankscan::replay
