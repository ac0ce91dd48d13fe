// Deadlines for the file operations of threads that no IoThread's owner watches. One thread of the process monitors
// them all. It warns of a slow operation, and reports one that exceeds its timeout, so that the job can evict the host.
//
// A blocked thread uses data of its callers, so they cannot continue without it. If the host keeps its ranks, the
// monitor therefore ends the process with status 1.
#pragma once

#include <chrono>
#include <filesystem>
#include <functional>
#include <optional>
#include <string>

#include "system/io_watchdog.hpp"

namespace rankscan {

// For all operations without a timeout of their own. They are not watched before the first call.
void set_io_timeout(std::chrono::nanoseconds timeout) noexcept;

enum class BlockedThreadPolicy : std::uint8_t {
  kEndProcess,
  kAbandon,  // The thread owns all that it uses, and whoever waits for it polls find_io_timeout().
  kIgnore,   // Likewise, but whoever waits for it has a timeout of its own.
};
// For the calling thread.
void set_blocked_thread_policy(BlockedThreadPolicy policy) noexcept;

// One wait for a disk or a child process. `verb` is a string literal. If scopes nest, the innermost one is watched.
class WatchedOperation {
 public:
  WatchedOperation(const char* verb, const std::string& path) noexcept;
  WatchedOperation(const char* verb, const std::string& path, std::chrono::nanoseconds timeout) noexcept;
  WatchedOperation(const char* verb, const std::filesystem::path& path) noexcept
      : WatchedOperation(verb, path.native()) {}
  WatchedOperation(const char* verb, std::string&& path) = delete;
  WatchedOperation(const char* verb, std::filesystem::path&& path) = delete;
  WatchedOperation(const WatchedOperation&) = delete;
  WatchedOperation& operator=(const WatchedOperation&) = delete;
  // It preserves errno.
  ~WatchedOperation();

 private:
  std::optional<IoWatchdog> watchdog_;
  IoWatchdog* outer_watchdog_ = nullptr;
};

template <typename Function>
decltype(auto) run_file_operation(const char* verb, const std::string& path, Function&& function) {
  const WatchedOperation operation(verb, path);
  return std::forward<Function>(function)();
}

struct IoTimeout {
  std::string message;
  bool is_final = false;  // The job has had the time to evict this host.
};

// Of an operation that is still blocked. Both are cheap unless they find one.
[[nodiscard]] std::optional<IoTimeout> find_io_timeout();
// The warning about an operation that has been blocked for a sixth of its timeout.
[[nodiscard]] std::optional<std::string> find_slow_operation();

// For a host error in a subgroup, which cannot move ranks itself: reports the calling thread as timed out. The eviction
// ends the process, so it returns only if the host still has its ranks after some seconds.
void wait_for_eviction();

// While it exists, other threads call its functions, one at a time.
class IoTimeoutHandler {
 public:
  // `report_timeout` is called when find_io_timeout() begins or ceases to find one. It returns true if the job may
  // evict this host. `prepare_exit` precedes the end of the process.
  IoTimeoutHandler(std::function<bool(bool has_timeout)> report_timeout, std::function<void()> prepare_exit);
  IoTimeoutHandler(const IoTimeoutHandler&) = delete;
  IoTimeoutHandler& operator=(const IoTimeoutHandler&) = delete;
  ~IoTimeoutHandler();

 private:
  friend class IoMonitor;

  std::function<bool(bool)> report_timeout_;
  std::function<void()> prepare_exit_;
};

}  // namespace rankscan
