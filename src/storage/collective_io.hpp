// Lets all ranks wait for file operations of any length, with calls that each end well within the timeout.
#pragma once

#include <algorithm>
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

  // Collective: once every rank's task `ticket` is complete, returns the concatenation of the ranks' get_values(), and
  // replaces each of `maxima` with its maximum. That takes one call unless a task is slow.
  template <typename T>
  std::vector<T> gather_after_task(IoThread::Ticket ticket, const std::function<std::span<const T>()>& get_values,
                                   std::span<std::uint64_t> maxima = {}) const {
    std::vector<std::uint64_t> words(maxima.begin(), maxima.end());
    while (true) {
      const bool is_complete = io_thread.wait_for_task(ticket, max_blocking_time);
      words.push_back(is_complete ? 0 : 1);
      std::vector<T> values = group.all_gather<T>(is_complete ? get_values() : std::span<const T>(), 1, words);
      const bool is_any_incomplete = words.back() != 0;
      words.pop_back();
      if (is_any_incomplete) continue;
      std::ranges::copy(words, maxima.begin());
      return values;
    }
  }
};

}  // namespace rankscan::storage
