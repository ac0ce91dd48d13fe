#include "launcher/stall_watchdog.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <ctime>
#include <filesystem>

#include "agent/supervisor/signal_source.hpp"
#include "base/duration.hpp"
#include "system/diagnostic.hpp"
#include "system/error_stream.hpp"
#include "system/small_thread.hpp"

namespace rankscan::launcher {
namespace {

constexpr Nanoseconds kMinTimeoutNs = 5'000'000'000;
constexpr Nanoseconds kSignalTimeoutNs = 1'000'000'000;
constexpr Nanoseconds kSampleIntervalNs = 250'000'000;

Nanoseconds read_clock(clockid_t clock) {
  timespec time{};
  ::clock_gettime(clock, &time);
  return time.tv_sec * Nanoseconds{1'000'000'000} + time.tv_nsec;
}

struct TimeBounds {
  Nanoseconds min_ns = 0;
  Nanoseconds max_ns = 0;
};

// The processor time of all threads but the calling one, which keeps running between the readings.
TimeBounds measure_other_threads() {
  const Nanoseconds earlier_own_ns = read_clock(CLOCK_THREAD_CPUTIME_ID);
  const Nanoseconds total_ns = read_clock(CLOCK_PROCESS_CPUTIME_ID);
  return {total_ns - read_clock(CLOCK_THREAD_CPUTIME_ID), total_ns - earlier_own_ns};
}

bool has_stream(const std::string& path) {
  namespace fs = std::filesystem;
  std::error_code ignored;
  if (fs::is_other(path, ignored)) return true;
  std::error_code error;
  for (fs::recursive_directory_iterator entry(path, fs::directory_options::skip_permission_denied, error);
       !error && entry != fs::end(entry); entry.increment(error)) {
    if (entry->is_other(ignored)) return true;
  }
  return false;
}

}  // namespace

StallWatchdog::StallWatchdog(Nanoseconds timeout_ns, std::string option)
    : timeout_ns_(std::max(timeout_ns, kMinTimeoutNs)), option_(std::move(option)) {}

void StallWatchdog::start_watching(std::string activity) {
  start_thread("error: " + std::move(activity), EXIT_FAILURE);
}

void StallWatchdog::watch_end_of_job(int exit_status) {
  if (exit_status == EXIT_SUCCESS) return start_watching("the job is complete, but a file operation of this host");
  start_thread("warning: the removal of this host's temporary files", exit_status);
}

// A std::thread frees memory in the new thread, for which the allocator reserves 64 MiB that each agent would inherit.
void StallWatchdog::start_thread(std::string message_prefix, int exit_status) {
  stop_watching();
  message_prefix_ = std::move(message_prefix);
  exit_status_ = exit_status;
  is_stop_requested_ = false;
  has_thread_started_ = false;
  thread_ = start_small_thread(
      [](void* watchdog) -> void* {
        static_cast<StallWatchdog*>(watchdog)->exit_after_stall();
        return nullptr;
      },
      this);
  // The caller may fork next. A thread's start-up allocates, and the child would inherit the lock of an allocator
  // without fork handlers, such as AddressSanitizer's. Afterwards the thread allocates only to report a stall.
  std::unique_lock lock(mutex_);
  state_changed_.wait(lock, [this] { return !thread_ || has_thread_started_; });
}

void StallWatchdog::exit_after_stall() {
  const std::optional<std::string> duration = wait_for_stall();
  if (!duration) return;
  print_diagnostic(fmt::format("{} has blocked {}", message_prefix_, *duration));
  flush_log_backlog(kLogFlushTimeoutNs);
  ::_exit(exit_status_);
}

void StallWatchdog::stop_watching_for_streams(const std::vector<std::string>& paths) {
  if (std::ranges::any_of(paths, has_stream)) stop_watching();
}

void StallWatchdog::stop_watching() {
  if (!thread_) return;
  {
    const std::scoped_lock lock(mutex_);
    is_stop_requested_ = true;
  }
  state_changed_.notify_one();
  ::pthread_join(*thread_, nullptr);
  thread_.reset();
}

// It counts samples and not the clock's time, which also passes while the process is stopped.
std::optional<std::string> StallWatchdog::wait_for_stall() {
  std::unique_lock lock(mutex_);
  has_thread_started_ = true;
  state_changed_.notify_one();
  TimeBounds start = measure_other_threads();
  for (Nanoseconds stall_ns = 0; stall_ns < timeout_ns_; stall_ns += kSampleIntervalNs) {
    if (stall_ns > kSignalTimeoutNs && agent::is_termination_signal_pending()) return "until a termination signal";
    const std::chrono::nanoseconds interval(kSampleIntervalNs);
    if (state_changed_.wait_for(lock, interval, [this] { return is_stop_requested_; })) return std::nullopt;
    if (const TimeBounds current = measure_other_threads(); current.min_ns > start.max_ns) {
      start = current;
      stall_ns = -kSampleIntervalNs;
    }
  }
  return fmt::format("for {} ({})", format_duration(timeout_ns_), option_);
}

}  // namespace rankscan::launcher
