// Polls a task of start_detached_task.
#pragma once

#include <chrono>
#include <future>

namespace rankscan::replay {

inline constexpr std::chrono::nanoseconds kMaxPollInterval = std::chrono::milliseconds(50);

// Returns false if the task is still running after `timeout`. Throws the exception of the task.
inline bool wait_for_task(const std::shared_future<void>& task, std::chrono::nanoseconds timeout) {
  if (task.wait_for(timeout) != std::future_status::ready) return false;
  task.get();
  return true;
}

}  // namespace rankscan::replay
