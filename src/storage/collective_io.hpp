// Lets all ranks wait for file operations of any length, with calls that each end well within the timeout.
#pragma once

#include <algorithm>
#include <functional>
#include <memory>
#include <thread>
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

  // Collective: the same for a task that keeps the processor or the disk busy for long, by design. Ranks sleep alike
  // whether or not their own task has ended, so that the hosts that end last are not taken for slow ones.
  void run_long_task(std::function<void()> task) const {
    constexpr int kSleepGrowthDivisor = 4;
    const IoThread::Ticket ticket = io_thread.submit_task([task = std::move(task)] { run_at_low_priority(task); });
    std::chrono::nanoseconds sleep_time = std::chrono::milliseconds(5);
    do {
      sleep_time = std::min(sleep_time + sleep_time / kSleepGrowthDivisor, max_blocking_time);
      std::this_thread::sleep_for(sleep_time);
    } while (group.reduce_max(io_thread.is_complete(ticket) ? 0 : 1) != 0);
  }
};

}  // namespace rankscan::storage
