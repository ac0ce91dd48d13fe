// Runs a rank's file operations in order, so that the stepping thread never waits for a disk inside a call's timeout.
#pragma once

#include <atomic>
#include <condition_variable>
#include <cstdint>
#include <deque>
#include <exception>
#include <functional>
#include <mutex>
#include <thread>

namespace rankscan::replay {

// After a task throws, no later task runs. The destructor discards the tasks that have not started.
class IoThread {
 public:
  using Ticket = std::uint64_t;  // The number of tasks submitted so far.

  IoThread();

  Ticket submit(std::function<void()> task);
  // Both rethrow the exception of a failed task.
  [[nodiscard]] bool is_complete(Ticket ticket) const;
  [[nodiscard]] std::uint64_t get_pending_count() const { return submitted_count_ - get_completed_count(); }

 private:
  [[nodiscard]] std::uint64_t get_completed_count() const;
  void run_tasks(const std::stop_token& stop_token);

  std::uint64_t submitted_count_ = 0;
  std::atomic<std::uint64_t> completed_count_ = 0;  // Its release publishes the effects of a task.
  std::atomic<bool> has_failed_ = false;            // Its release publishes error_.
  std::exception_ptr error_;
  std::mutex mutex_;
  std::condition_variable_any condition_;
  std::deque<std::function<void()>> tasks_;
  std::jthread thread_;  // Last, so that it is joined before the other members are destroyed.
};

}  // namespace rankscan::replay
