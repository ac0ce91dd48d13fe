// Ends a task's wait for a cell, also if the program has created its reader outside that task.
#pragma once

#include <stop_token>

namespace rankscan::input {

// Of the latest task of this thread, if it has run any.
[[nodiscard]] inline std::stop_token& get_task_stop_token() noexcept {
  thread_local std::stop_token stop_token;
  return stop_token;
}

}  // namespace rankscan::input
