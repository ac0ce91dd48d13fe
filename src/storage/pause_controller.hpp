// Pauses all ranks between two batches, to let a disk catch up or to run a collective task.
#pragma once

#include <chrono>
#include <cstdint>
#include <functional>

#include "storage/collective_io.hpp"
#include "storage/output_appender.hpp"

namespace rankscan::storage {

class PauseController {
 public:
  using Clock = std::chrono::steady_clock;

  PauseController(const CollectiveIo& io, OutputAppender& appender) : io_(io), appender_(appender) {}

  // Discards the task and the signals, of which a restarted rank knows nothing.
  void begin_epoch() {
    schedule_task({}, nullptr);
    is_any_disk_behind_ = false;
  }
  // All ranks call it at the same point. They run `task` once, in the first pause after `delay` has passed on rank 0.
  // It replaces the previous task, and may be null.
  void schedule_task(std::chrono::nanoseconds delay, std::function<void()> task);

  [[nodiscard]] std::uint64_t get_signals();
  // Returns true if all ranks must call run_pause().
  [[nodiscard]] bool on_signals(std::uint64_t total);
  // Collective. Unless the task is the only reason for the pause, it polls with short calls until no disk is behind.
  // A stop ends that wait: the next batch halts the loop, and OutputStore::save handles a disk that stays blocked.
  void run_pause();

 private:
  CollectiveIo io_;
  OutputAppender& appender_;
  std::function<void()> task_;
  Clock::time_point due_time_;
  // Both are equal on all ranks.
  bool is_task_due_ = false;
  bool is_any_disk_behind_ = false;
};

}  // namespace rankscan::storage
