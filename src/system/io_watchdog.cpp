#include "system/io_watchdog.hpp"

#include <fmt/core.h>
#include <sys/utsname.h>

#include <algorithm>
#include <cstdio>

#include "system/detached_task.hpp"
#include "system/diagnostic.hpp"

namespace rankscan {
namespace {

constexpr int kWarningTimeDivisor = 6;

}  // namespace

void print_io_diagnostic(const std::string& message) try {
  constexpr std::chrono::seconds kLogTimeout{2};
  start_detached_task([message] { print_diagnostic(message); }).wait_for(kLogTimeout);
} catch (const std::system_error&) {
  print_diagnostic(message);  // No thread can be created.
}

void IoWatchdog::begin_operation(const char* verb, const std::string& path) {
  const std::scoped_lock lock(mutex_);
  verb_ = verb;
  path_ = &path;
  check_time_ = Clock::now();
  blocked_time_ = {};
  warning_.clear();
}

void IoWatchdog::end_operation() {
  const std::scoped_lock lock(mutex_);
  verb_ = nullptr;
}

void IoWatchdog::skip_time() {
  const std::scoped_lock lock(mutex_);
  check_time_ = Clock::now();
}

bool IoWatchdog::check_operation() {
  const std::scoped_lock lock(mutex_);
  if (!timeout_message_.empty()) return false;
  if (verb_ == nullptr) return true;
  // One check counts for at most the warning time, so that a process that was stopped does not blame its disk.
  const std::chrono::nanoseconds warning_time = timeout_ / kWarningTimeDivisor;
  const Clock::time_point now = Clock::now();
  const bool was_slow = blocked_time_ >= warning_time;
  blocked_time_ += std::min<std::chrono::nanoseconds>(now - check_time_, warning_time);
  check_time_ = now;
  if (!was_slow || (!warning_.empty() && blocked_time_ < timeout_)) return true;

  utsname system{};
  ::uname(&system);
  const std::string message = fmt::format("host {} has waited {:.1f} s to {} {}", system.nodename,
                                          std::chrono::duration<double>(blocked_time_).count(), verb_, *path_);
  if (blocked_time_ >= timeout_) {
    timeout_message_ = message + ", which exceeds the I/O timeout";
    return false;
  }
  warning_ = message;
  print_io_diagnostic(message);
  return true;
}

}  // namespace rankscan
