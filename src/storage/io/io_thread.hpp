// Runs a rank's file operations in order, so that the stepping thread never waits for a disk beyond a call's timeout.
#pragma once

#include <chrono>
#include <exception>
#include <functional>
#include <memory>
#include <thread>

#include "context/host_description.hpp"
#include "context/loop_reporter.hpp"
#include "system/io_watchdog.hpp"

namespace rankscan::storage {

// For a thread of the library. The program's handlers then run on its own threads, and SIGXFSZ becomes the error EFBIG.
void block_signals();
// The same for a thread that works for the whole host. It may then use all the host's cores, not only its rank's.
void enter_host_thread(const detail::HostResources& resources);

// After a task throws, no later task runs: a file whose write or fsync has failed is never used again. The destructor
// discards the tasks that have not started and abandons one that is blocked, so a task must own all that it uses.
// Any thread may submit tasks and wait for them.
class IoThread {
 public:
  using Ticket = std::uint64_t;  // The number of tasks submitted so far.

  // `reporter` is told when a task runs, and when the constructing thread waits for one. It may be null.
  explicit IoThread(std::shared_ptr<IoWatchdog> watchdog, std::shared_ptr<LoopReporter> reporter = {});
  IoThread(const IoThread&) = delete;
  IoThread& operator=(const IoThread&) = delete;
  ~IoThread();

  Ticket submit_task(std::function<void()> task);
  // Returns false if the task is incomplete after `timeout`. Throws the exception of a failed task or of the watchdog.
  bool wait_for_task(Ticket ticket, std::chrono::nanoseconds timeout);
  [[nodiscard]] bool is_complete(Ticket ticket) { return wait_for_task(ticket, {}); }
  // Like wait_for_task, but returns false at once instead of throwing.
  bool try_wait_for_task(Ticket ticket, std::chrono::nanoseconds timeout);

  // True once a task has thrown, or a file operation has exceeded the watchdog's timeout.
  [[nodiscard]] bool has_failed() const { return find_failure() != nullptr; }
  void throw_if_failed() const;

 private:
  struct TaskQueue;
  static void run_tasks(TaskQueue& queue);
  [[nodiscard]] std::exception_ptr find_failure() const;

  std::shared_ptr<IoWatchdog> watchdog_;
  std::shared_ptr<TaskQueue> queue_;
  std::thread::id owner_id_ = std::this_thread::get_id();
  std::thread thread_;
};

}  // namespace rankscan::storage
