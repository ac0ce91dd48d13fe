// Lets all ranks wait for file operations of any length, with calls that each end well within the timeout.
#pragma once

#include <functional>
#include <memory>
#include <type_traits>

#include "storage/io/io_thread.hpp"
#include "storage/rank_group.hpp"

namespace rankscan::storage {

struct CollectiveIo {
  RankGroup& group;
  IoThread& io_thread;
  std::chrono::nanoseconds max_blocking_time;
  std::function<bool()> is_job_stopping;  // Ranks learn of a stop at different times.

  // Collective: runs `task` on the I/O thread after all earlier tasks, and returns its result once every rank has one.
  template <typename Task>
  auto run_task(Task task) const {
    using Result = std::invoke_result_t<Task>;
    if constexpr (std::is_void_v<Result>) {
      const IoThread::Ticket ticket = io_thread.submit_task(std::move(task));
      while (group.reduce_max(io_thread.wait_for_task(ticket, max_blocking_time) ? 0 : 1) != 0) {
      }
    } else {
      const auto result = std::make_shared<Result>();
      run_task([result, task = std::move(task)] { *result = task(); });
      return Result(std::move(*result));
    }
  }
};

}  // namespace rankscan::storage
