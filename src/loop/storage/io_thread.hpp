// Runs a rank's file operations in order, so that the stepping thread never waits for a disk beyond a call's timeout.
#pragma once

#include <chrono>
#include <functional>
#include <memory>
#include <thread>

#include "loop/storage/io_watchdog.hpp"

namespace rankscan::storage {

// After a task throws, no later task runs: a file whose write or fsync has failed is never used again. The destructor
// discards the tasks that have not started and abandons one that is blocked, so a task must own all that it uses.
class IoThread {
 public:
  using Ticket = std::uint64_t;  // The number of tasks submitted so far.

  explicit IoThread(std::shared_ptr<IoWatchdog> watchdog);
  IoThread(const IoThread&) = delete;
  IoThread& operator=(const IoThread&) = delete;
  ~IoThread();

  Ticket submit_task(std::function<void()> task);
  // Returns false if the task is incomplete after `timeout`. Throws the exception of a failed task or of the watchdog.
  bool wait_for_task(Ticket ticket, std::chrono::nanoseconds timeout);
  [[nodiscard]] bool is_complete(Ticket ticket) { return wait_for_task(ticket, {}); }

 private:
  struct TaskQueue;
  static void run_tasks(TaskQueue& queue);

  std::shared_ptr<IoWatchdog> watchdog_;
  std::shared_ptr<TaskQueue> queue_;
  Ticket submitted_count_ = 0;
  std::thread thread_;
};

}  // namespace rankscan::storage
