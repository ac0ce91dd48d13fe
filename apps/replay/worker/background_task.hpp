// Work that may block, on a thread that nobody has to wait for.
#pragma once

#include <chrono>
#include <functional>
#include <future>
#include <thread>
#include <utility>

namespace rankscan::replay {

inline constexpr std::chrono::nanoseconds kMaxPollInterval = std::chrono::milliseconds(50);

// The thread is detached, because the process must be able to exit before the task ends.
inline std::shared_future<void> start_task(std::function<void()> function) {
  std::packaged_task<void()> task(std::move(function));
  std::shared_future<void> future = task.get_future().share();
  std::thread(std::move(task)).detach();
  return future;
}

// Returns false if the task is still running after `timeout`. Throws the exception of the task.
inline bool wait_for_task(const std::shared_future<void>& task, std::chrono::nanoseconds timeout) {
  if (task.wait_for(timeout) != std::future_status::ready) return false;
  task.get();
  return true;
}

}  // namespace rankscan::replay
