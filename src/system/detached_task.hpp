// Runs a call that may block for ever, such as a write to a failed disk or a name lookup.
#pragma once

#include <future>
#include <thread>
#include <type_traits>
#include <utility>

#include "system/io_deadline.hpp"

namespace rankscan {

// Calls `function` on a detached thread, so it must own all that it uses. Unlike that of std::async, the future does
// not wait in its destructor, and the process can exit first. Throws std::system_error if no thread can be created.
// Its file operations are not watched, so the caller needs a timeout.
template <typename Function>
[[nodiscard]] std::future<std::invoke_result_t<Function>> start_detached_task(Function function) {
  std::packaged_task<std::invoke_result_t<Function>()> task(std::move(function));
  auto result = task.get_future();
  std::thread([task = std::move(task)]() mutable {
    set_blocked_thread_policy(BlockedThreadPolicy::kIgnore);
    task();
  }).detach();
  return result;
}

}  // namespace rankscan
