// Detects a file operation that does not return. No system call has a timeout, so another thread has to watch it.
#pragma once

#include <chrono>
#include <mutex>
#include <string>

namespace rankscan {

// As print_diagnostic, but it returns soon if the log is on the blocked disk too. The line then follows later, or
// never.
void print_io_diagnostic(const std::string& message);

class IoWatchdog {
 public:
  explicit IoWatchdog(std::chrono::nanoseconds timeout) : timeout_(timeout) {}

  // For the thread that does the I/O. `verb` is a string literal, and `path` stays valid until end_operation().
  void begin_operation(const char* verb, const std::string& path);
  void end_operation();
  // The time since the latest check does not count as blocked.
  void skip_time();

  // For the watching thread. Reports a slow operation on standard error, and returns false once one has exceeded
  // the timeout.
  [[nodiscard]] bool check_operation();
  // Requires that check_operation() has returned false.
  [[nodiscard]] const std::string& get_timeout_message() const noexcept { return timeout_message_; }
  // Of the current operation, if check_operation() has printed one.
  [[nodiscard]] const std::string& get_warning() const noexcept { return warning_; }

 private:
  using Clock = std::chrono::steady_clock;

  std::chrono::nanoseconds timeout_;
  std::mutex mutex_;
  const char* verb_ = nullptr;  // Null between operations.
  const std::string* path_ = nullptr;
  Clock::time_point check_time_;
  std::chrono::nanoseconds blocked_time_{};
  std::string warning_;
  std::string timeout_message_;
};

}  // namespace rankscan
