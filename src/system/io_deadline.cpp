#include "system/io_deadline.hpp"

#include <pthread.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <condition_variable>
#include <cstdlib>
#include <mutex>
#include <thread>
#include <utility>
#include <vector>

#include "system/process_info.hpp"
#include "system/small_thread.hpp"

namespace rankscan {
namespace {

using std::chrono::nanoseconds;

constexpr nanoseconds kNoIoTimeout = nanoseconds::max();
constexpr int kChecksPerTimeout = 24;
constexpr std::chrono::milliseconds kMinCheckInterval{5};
constexpr std::chrono::milliseconds kBlockedCheckInterval{100};
constexpr std::chrono::milliseconds kMaxCheckInterval{60'000};
// From the timeout until it is final. An eviction may have to wait for a quorum.
constexpr std::chrono::seconds kEvictionTime{40};
// The same if no eviction is possible. The owner of an IoThread on the same disk can report an error meanwhile.
constexpr std::chrono::seconds kReportTime{1};
// The time for an eviction after an error, while other ranks wait for this one.
constexpr std::chrono::seconds kEvictionWaitTime{10};

std::atomic<nanoseconds> default_timeout = kNoIoTimeout;
thread_local BlockedThreadPolicy thread_policy = BlockedThreadPolicy::kEndProcess;

// Only its thread and the monitor take the mutex, so a preempted thread of low priority delays no other.
struct WatchedThread {
  WatchedThread();
  WatchedThread(const WatchedThread&) = delete;
  WatchedThread& operator=(const WatchedThread&) = delete;
  ~WatchedThread();

  IoWatchdog* exchange_watchdog(IoWatchdog* new_watchdog) {
    const std::scoped_lock lock(mutex);
    was_checked = false;
    return std::exchange(watchdog, new_watchdog);
  }

  pid_t id = ::gettid();
  BlockedThreadPolicy policy = thread_policy;
  std::mutex mutex;  // Guards the rest.
  IoWatchdog* watchdog = nullptr;
  bool was_checked = false;  // The monitor has seen the current operation.
};

WatchedThread& get_watched_thread() {
  thread_local WatchedThread thread;
  return thread;
}

}  // namespace

class IoMonitor {
 public:
  static IoMonitor& get_instance() {
    // Never destroyed, because its thread and blocked ones outlive main().
    [[maybe_unused]] static const bool is_created = [] {
      instance = new IoMonitor;
      // The child of a fork has none of the other threads, and the mutexes must be free in it.
      ::pthread_atfork([] { instance->mutex_.lock(); }, [] { instance->mutex_.unlock(); },
                       [] { instance = new IoMonitor(instance); });
      return true;
    }();
    return *instance;
  }

  template <typename Entry>
  void set_registered(Entry* entry, bool is_registered) {
    const std::scoped_lock lock(mutex_);
    auto& entries = std::get<std::vector<Entry*>>(entries_);
    is_registered ? entries.push_back(entry) : void(std::erase(entries, entry));
  }

  // If no thread can be created, the next operation tries again.
  void watch_timeout(nanoseconds timeout) {
    if (timeout >= min_timeout_.load(std::memory_order_relaxed)) return;
    const std::scoped_lock lock(mutex_);
    if (timeout >= min_timeout_.load() || (min_timeout_.load() == kNoIoTimeout && !start_thread())) return;
    min_timeout_ = timeout;
    timeout_shortened_.notify_one();
  }

  // Returns true if the job may evict this host.
  bool add_faults(int count) {
    const std::scoped_lock lock(mutex_);
    return report_faults(count);
  }

  std::optional<IoTimeout> find_timeout() {
    if (!has_slow_operation_) return std::nullopt;
    const std::scoped_lock lock(mutex_);
    return timeout_;
  }

  std::optional<std::string> find_slow_operation() {
    if (!has_slow_operation_) return std::nullopt;
    const std::scoped_lock lock(mutex_);
    return warning_;
  }

 private:
  // It keeps the monitor of the parent process reachable for leak checkers.
  explicit IoMonitor(IoMonitor* parent = nullptr) : parent_(parent) {}

  bool start_thread() {
    const auto run_monitor = [](void* monitor) -> void* { static_cast<IoMonitor*>(monitor)->run_checks(); };
    const std::optional<pthread_t> thread = start_small_thread(run_monitor, this);
    return thread && ::pthread_detach(*thread) == 0;
  }

  [[noreturn]] void run_checks() {
    std::unique_lock lock(mutex_);
    for (bool is_any_blocked = false;;) {
      const nanoseconds interval = std::clamp<nanoseconds>(min_timeout_.load() / kChecksPerTimeout, kMinCheckInterval,
                                                           is_any_blocked ? kBlockedCheckInterval : kMaxCheckInterval);
      timeout_shortened_.wait_for(lock, interval);
      try {
        is_any_blocked = check_threads(interval);
      } catch (const std::bad_alloc&) {
        is_any_blocked = true;  // The next check follows soon.
      }
    }
  }

  // Returns true if an operation has lasted since the previous check, `interval` ago.
  bool check_threads(nanoseconds interval) {
    bool is_any_blocked = false;
    bool must_end_process = false;
    std::optional<std::string> timeout_message;
    warning_.reset();
    for (WatchedThread* const thread : std::get<std::vector<WatchedThread*>>(entries_)) {
      const std::unique_lock lock(thread->mutex, std::try_to_lock);
      if (!lock || thread->watchdog == nullptr || !std::exchange(thread->was_checked, true)) continue;
      is_any_blocked = true;
      // It waits for a core, and not for the disk.
      if (is_thread_runnable(thread->id)) thread->watchdog->skip_time();
      if (!thread->watchdog->check_operation() && !must_end_process) {
        timeout_message = thread->watchdog->get_timeout_message();
        must_end_process = thread->policy == BlockedThreadPolicy::kEndProcess;
      }
      if (!thread->watchdog->get_warning().empty()) warning_ = thread->watchdog->get_warning();
    }
    update_timeout(timeout_message, interval);
    has_slow_operation_ = warning_ || timeout_;
    if (must_end_process && timeout_.value().is_final) end_process(timeout_.value().message);
    return is_any_blocked;
  }

  bool report_faults(int added_count) {
    fault_count_ += added_count;
    bool may_evict = false;
    for (const IoTimeoutHandler* const handler : std::get<std::vector<IoTimeoutHandler*>>(entries_)) {
      may_evict = handler->report_timeout_(fault_count_ > 0) || may_evict;
    }
    return may_evict;
  }

  // It counts intervals and not the clock's time, which also passes while the process is stopped.
  void update_timeout(const std::optional<std::string>& message, nanoseconds interval) {
    remaining_time_ -= interval;
    if (message.has_value() != timeout_.has_value()) {
      if (message) print_io_diagnostic("warning: " + *message);
      remaining_time_ = report_faults(message ? 1 : -1) ? kEvictionTime : kReportTime;
    }
    timeout_ = message ? std::optional(IoTimeout{*message, remaining_time_.count() <= 0}) : std::nullopt;
  }

  [[noreturn]] void end_process(const std::string& message) const {
    print_io_diagnostic("error: " + message);
    for (const IoTimeoutHandler* const handler : std::get<std::vector<IoTimeoutHandler*>>(entries_)) {
      handler->prepare_exit_();
    }
    std::_Exit(EXIT_FAILURE);
  }

  static inline IoMonitor* instance = nullptr;

  [[maybe_unused]] IoMonitor* parent_;
  std::atomic<nanoseconds> min_timeout_ = kNoIoTimeout;  // Of all operations so far. With any, the thread runs.
  std::atomic<bool> has_slow_operation_ = false;
  std::mutex mutex_;  // Guards the rest.
  std::condition_variable timeout_shortened_;
  std::tuple<std::vector<WatchedThread*>, std::vector<IoTimeoutHandler*>> entries_;
  std::optional<std::string> warning_;
  std::optional<IoTimeout> timeout_;
  int fault_count_ = 0;           // timeout_, and the threads in wait_for_eviction.
  nanoseconds remaining_time_{};  // Until timeout_ is final.
};

WatchedThread::WatchedThread() { IoMonitor::get_instance().set_registered(this, true); }

WatchedThread::~WatchedThread() {
  IoMonitor::get_instance().set_registered(this, false);
  thread_policy = BlockedThreadPolicy::kIgnore;  // For the operations of later destructors.
}

void set_io_timeout(nanoseconds timeout) noexcept { default_timeout = timeout; }

void set_blocked_thread_policy(BlockedThreadPolicy policy) noexcept { thread_policy = policy; }

WatchedOperation::WatchedOperation(const char* verb, const std::string& path) noexcept
    : WatchedOperation(verb, path, default_timeout.load(std::memory_order_relaxed)) {}

WatchedOperation::WatchedOperation(const char* verb, const std::string& path, nanoseconds timeout) noexcept {
  if (timeout == kNoIoTimeout || thread_policy == BlockedThreadPolicy::kIgnore) return;
  IoMonitor::get_instance().watch_timeout(timeout);
  watchdog_.emplace(timeout).begin_operation(verb, path);
  outer_watchdog_ = get_watched_thread().exchange_watchdog(&*watchdog_);
}

WatchedOperation::~WatchedOperation() {
  if (!watchdog_) return;
  const int error_number = errno;
  if (outer_watchdog_ != nullptr) outer_watchdog_->skip_time();
  get_watched_thread().exchange_watchdog(outer_watchdog_);
  errno = error_number;
}

std::optional<IoTimeout> find_io_timeout() { return IoMonitor::get_instance().find_timeout(); }

std::optional<std::string> find_slow_operation() { return IoMonitor::get_instance().find_slow_operation(); }

void wait_for_eviction() {
  if (IoMonitor::get_instance().add_faults(1)) std::this_thread::sleep_for(kEvictionWaitTime);
  IoMonitor::get_instance().add_faults(-1);
}

IoTimeoutHandler::IoTimeoutHandler(std::function<bool(bool)> report_timeout, std::function<void()> prepare_exit)
    : report_timeout_(std::move(report_timeout)), prepare_exit_(std::move(prepare_exit)) {
  IoMonitor::get_instance().set_registered(this, true);
}

IoTimeoutHandler::~IoTimeoutHandler() { IoMonitor::get_instance().set_registered(this, false); }

}  // namespace rankscan
