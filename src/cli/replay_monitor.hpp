// The progress and the result of a replay, in memory that the launcher shares with its reporting rank. It outlives a
// restart of that rank, and leaves no file behind.
#pragma once

#include <atomic>
#include <cstdint>
#include <string>

#include "replay/observer.hpp"
#include "transport/shared_memory.hpp"

namespace rankscan::cli {

// Zero bytes are its initial value. Times are seconds since the launch.
struct ReplayProgress {
  std::atomic<std::uint64_t> first_step;
  std::atomic<std::uint64_t> step_count;
  std::atomic<std::uint64_t> saved_step_count;
  std::atomic<double> start_seconds;
  // From the last step before each failure to the first step after it that had not been computed before.
  std::atomic<double> recovery_seconds;
  std::atomic<std::uint64_t> furthest_step_count;
  std::atomic<double> furthest_seconds;
  std::atomic<bool> is_recovering;
  std::atomic<std::uint64_t> result_bytes;
};

class ReplayMonitor final : public replay::Observer {
 public:
  static ReplayMonitor create();
  // `path` is get_path() of the launcher's monitor.
  static ReplayMonitor open(const std::string& path);

  [[nodiscard]] std::string get_path() const;
  [[nodiscard]] const ReplayProgress& get_progress() const noexcept { return progress_; }
  [[nodiscard]] double get_elapsed_seconds() const noexcept;

  // Includes a recovery that no new step has followed, such as one after the last step.
  [[nodiscard]] double get_recovery_seconds() const noexcept;

  void write_result(const std::string& text);
  // Empty until write_result has returned.
  [[nodiscard]] std::string read_result() const;

  void on_start(std::uint64_t step) override;
  void on_step(std::uint64_t step_count) override;
  void on_saved(std::uint64_t step_count) override;

 private:
  explicit ReplayMonitor(transport::FileDescriptor memory);

  transport::FileDescriptor memory_;
  transport::SharedMapping mapping_;
  ReplayProgress& progress_;
  double launch_seconds_;  // On the monotonic clock.
};

}  // namespace rankscan::cli
