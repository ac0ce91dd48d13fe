// Polls a task of start_detached_task.
#pragma once

#include <chrono>
#include <functional>
#include <future>

#include "system/clock.hpp"
#include "system/detached_task.hpp"

namespace rankscan::replay {

inline constexpr std::chrono::nanoseconds kMaxPollInterval = std::chrono::milliseconds(50);

// Returns false if the task is still running after `timeout`. Throws the exception of the task.
inline bool wait_for_task(const std::shared_future<void>& task, std::chrono::nanoseconds timeout) {
  if (task.wait_for(timeout) != std::future_status::ready) return false;
  task.get();
  return true;
}

// Returns false if `function` is still running after `timeout_ns`, so it owns its data. Throws its exception.
inline bool run_with_timeout(std::function<void()> function, Nanoseconds timeout_ns) {
  const Nanoseconds deadline = add_duration(get_monotonic_time(), timeout_ns);
  const std::shared_future<void> task = start_detached_task(std::move(function));
  while (!wait_for_task(task, kMaxPollInterval)) {
    if (get_monotonic_time() >= deadline) return false;
  }
  return true;
}

}  // namespace rankscan::replay
