#include "storage/io/io_thread.hpp"

#include <algorithm>
#include <condition_variable>
#include <csignal>
#include <deque>
#include <exception>
#include <mutex>
#include <utility>
#include <vector>

#include "base/assert.hpp"
#include "system/host_error.hpp"
#include "system/io_deadline.hpp"
#include "system/process_info.hpp"

namespace rankscan::storage {
namespace {

constexpr std::chrono::seconds kJoinTimeout{1};

}  // namespace

void block_signals() {
  sigset_t signals;
  ::sigfillset(&signals);
  ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

void enter_host_thread(const detail::HostResources& resources) {
  block_signals();
  std::vector<int> cores;
  for (std::size_t core = 0; core < resources.cores.size(); ++core) {
    if (resources.cores[core]) cores.push_back(static_cast<int>(core));
  }
  if (!std::ranges::includes(get_allowed_cores(), cores)) set_allowed_cores(cores);
}

struct IoThread::TaskQueue {
  explicit TaskQueue(std::shared_ptr<LoopReporter> loop_reporter) : reporter(std::move(loop_reporter)) {}

  std::shared_ptr<LoopReporter> reporter;
  std::mutex mutex;
  std::condition_variable submission;
  std::condition_variable completion;
  std::deque<std::function<void()>> tasks;
  Ticket submitted_count = 0;
  Ticket completed_count = 0;
  bool is_running_task = false;
  bool is_closed = false;
  std::exception_ptr error;
};

IoThread::IoThread(std::shared_ptr<IoWatchdog> watchdog, std::shared_ptr<LoopReporter> reporter)
    : watchdog_(std::move(watchdog)),
      queue_(std::make_shared<TaskQueue>(std::move(reporter))),
      thread_([queue = queue_] { run_tasks(*queue); }) {}

IoThread::~IoThread() {
  std::unique_lock lock(queue_->mutex);
  queue_->is_closed = true;
  queue_->submission.notify_one();
  const bool is_idle = queue_->completion.wait_for(lock, kJoinTimeout, [&] { return !queue_->is_running_task; });
  lock.unlock();
  is_idle ? thread_.join() : thread_.detach();
}

IoThread::Ticket IoThread::submit_task(std::function<void()> task) {
  std::unique_lock lock(queue_->mutex);
  queue_->tasks.push_back(std::move(task));
  const Ticket ticket = ++queue_->submitted_count;
  lock.unlock();
  queue_->submission.notify_one();
  return ticket;
}

bool IoThread::wait_for_task(Ticket ticket, std::chrono::nanoseconds timeout) {
  if (try_wait_for_task(ticket, timeout)) return true;
  throw_if_failed();
  return false;
}

bool IoThread::try_wait_for_task(Ticket ticket, std::chrono::nanoseconds timeout) {
  if (!watchdog_->check_operation()) return false;
  std::unique_lock lock(queue_->mutex);
  RANKSCAN_ASSERT(ticket <= queue_->submitted_count);
  const auto has_ended = [&] { return queue_->completed_count >= ticket || queue_->error; };
  if (timeout.count() > 0 && !has_ended()) {
    const ScopedLoopSignal signal(std::this_thread::get_id() == owner_id_ ? queue_->reporter : nullptr,
                                  LoopSignal::kDiskWait);
    queue_->completion.wait_for(lock, timeout, has_ended);
  }
  return queue_->completed_count >= ticket && !queue_->error;
}

std::exception_ptr IoThread::find_failure() const {
  if (!watchdog_->check_operation())
    return std::make_exception_ptr(HostError(ETIMEDOUT, watchdog_->get_timeout_message()));
  const std::optional<IoTimeout> timeout = find_io_timeout();
  const std::scoped_lock lock(queue_->mutex);
  // The task may be in a WatchedOperation.
  if (!queue_->error && queue_->is_running_task && timeout && timeout->is_final) {
    queue_->error = std::make_exception_ptr(HostError(ETIMEDOUT, timeout->message));
  }
  return queue_->error;
}

void IoThread::throw_if_failed() const {
  if (const std::exception_ptr failure = find_failure()) std::rethrow_exception(failure);
}

void IoThread::run_tasks(TaskQueue& queue) {
  block_signals();
  set_blocked_thread_policy(BlockedThreadPolicy::kAbandon);
  std::unique_lock lock(queue.mutex);
  while (!queue.error) {
    queue.submission.wait(lock, [&] { return queue.is_closed || !queue.tasks.empty(); });
    if (queue.is_closed) return;
    std::function<void()> task = std::move(queue.tasks.front());
    queue.tasks.pop_front();
    queue.is_running_task = true;
    lock.unlock();
    try {
      const ScopedLoopSignal signal(queue.reporter, LoopSignal::kDiskOperation);
      std::exchange(task, {})();
      lock.lock();
      ++queue.completed_count;
    } catch (const std::exception&) {
      lock.lock();
      queue.error = std::current_exception();
    }
    queue.is_running_task = false;
    queue.completion.notify_all();
  }
}

}  // namespace rankscan::storage
