// A deadline for the file operations that a launcher makes before its agents start and after they have exited. Those
// are many and short, so it watches the process instead of each operation: no thread may sleep for the whole timeout
// while all others do too. A wait with its own timeout wakes periodically, and is not affected.
#pragma once

#include <pthread.h>

#include <condition_variable>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "base/time.hpp"

namespace rankscan::launcher {

class StallWatchdog {
 public:
  // `option` names the source of `timeout_ns`, which counts as at least 5 s, because a busy disk can take that long.
  StallWatchdog(Nanoseconds timeout_ns, std::string option);
  StallWatchdog(const StallWatchdog&) = delete;
  StallWatchdog& operator=(const StallWatchdog&) = delete;
  ~StallWatchdog() { stop_watching(); }

  // From now on a stall ends the process with status 1, and an error that begins with `activity`. A termination signal
  // that the process blocks shortens the timeout to a second.
  void start_watching(std::string activity);
  // Afterwards the process has no further thread, and may wait for a pipe.
  void stop_watching();
  // Stops if one of `paths` is a pipe or a device, or a directory with one, because its peer may take any time.
  void stop_watching_for_streams(const std::vector<std::string>& paths);

  // `function` runs a job, or follows one, and returns its exit status. The watch resumes afterwards, also after an
  // exception.
  template <typename Function>
  int run_unwatched(const Function& function) {
    stop_watching();
    try {
      const int exit_status = function();
      watch_end_of_job(exit_status);
      return exit_status;
    } catch (...) {
      watch_end_of_job(EXIT_FAILURE);
      throw;
    }
  }

 private:
  // A stall keeps `exit_status` unless that is 0.
  void watch_end_of_job(int exit_status);
  void start_thread(std::string message_prefix, int exit_status);
  void exit_after_stall();
  // Returns the duration of a stall, or nullopt once the watch has been stopped.
  std::optional<std::string> wait_for_stall();

  Nanoseconds timeout_ns_;
  std::string option_;
  std::string message_prefix_;
  int exit_status_ = 0;
  std::mutex mutex_;
  std::condition_variable state_changed_;
  bool has_thread_started_ = false;
  bool is_stop_requested_ = false;
  std::optional<pthread_t> thread_;  // Also absent if a limit has prevented its start.
};

}  // namespace rankscan::launcher
