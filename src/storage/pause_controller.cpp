#include "storage/pause_controller.hpp"

#include <tuple>
#include <utility>

#include "storage/storage_signals.hpp"

namespace rankscan::storage {

void PauseController::schedule_task(std::chrono::nanoseconds delay, std::function<void()> task) {
  task_ = std::move(task);
  due_time_ = Clock::now() + delay;
  is_task_due_ = false;
}

[[gnu::hot]] std::uint64_t PauseController::get_signals() {
  const bool is_due = task_ && io_.group.get_rank() == 0 && Clock::now() >= due_time_;
  return (appender_.poll_congestion() ? kCongestedRank : 0) + (is_due ? kPauseRequest : 0);
}

[[gnu::hot]] bool PauseController::on_signals(std::uint64_t total) {
  const bool is_behind = extract_count(total, kCongestedRank) > 0;
  const bool is_due = (total & kPauseRequest) != 0;
  is_any_disk_behind_ = is_any_disk_behind_ || is_behind;
  is_task_due_ = is_task_due_ || is_due;
  return is_behind || is_due;
}

void PauseController::run_pause() {
  const bool is_behind = std::exchange(is_any_disk_behind_, false);
  if (std::exchange(is_task_due_, false) && task_) {
    std::exchange(task_, nullptr)();
    if (!is_behind) return;
  }
  enum : std::uint8_t { kWritten, kWriting, kStopping } state = kWriting;
  do {
    state = appender_.wait_for_writes(io_.max_blocking_time) ? kWritten : kWriting;
    if (io_.is_job_stopping()) state = kStopping;
    std::ignore = appender_.poll_congestion();
  } while (io_.group.reduce_max(state) == kWriting);
}

}  // namespace rankscan::storage
