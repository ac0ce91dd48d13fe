#include "loop/storage/io_thread.hpp"

#include <condition_variable>
#include <csignal>
#include <deque>
#include <exception>
#include <mutex>
#include <utility>

#include "base/assert.hpp"

namespace rankscan::storage {
namespace {

constexpr std::chrono::seconds kJoinTimeout{1};

// The program's handlers run on its own threads, and SIGXFSZ becomes the error EFBIG.
void block_signals() {
  sigset_t signals;
  ::sigfillset(&signals);
  ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

}  // namespace

struct IoThread::TaskQueue {
  std::mutex mutex;
  std::condition_variable submission;
  std::condition_variable completion;
  std::deque<std::function<void()>> tasks;
  Ticket completed_count = 0;
  bool is_running_task = false;
  bool is_closed = false;
  std::exception_ptr error;
};

IoThread::IoThread(std::shared_ptr<IoWatchdog> watchdog)
    : watchdog_(std::move(watchdog)),
      queue_(std::make_shared<TaskQueue>()),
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
  {
    const std::scoped_lock lock(queue_->mutex);
    queue_->tasks.push_back(std::move(task));
  }
  queue_->submission.notify_one();
  return ++submitted_count_;
}

bool IoThread::wait_for_task(Ticket ticket, std::chrono::nanoseconds timeout) {
  RANKSCAN_ASSERT(ticket <= submitted_count_);
  watchdog_->check_operation();
  std::unique_lock lock(queue_->mutex);
  const auto has_ended = [&] { return queue_->completed_count >= ticket || queue_->error; };
  if (timeout.count() > 0) queue_->completion.wait_for(lock, timeout, has_ended);
  if (queue_->error) std::rethrow_exception(queue_->error);
  return has_ended();
}

void IoThread::run_tasks(TaskQueue& queue) {
  block_signals();
  std::unique_lock lock(queue.mutex);
  while (!queue.error) {
    queue.submission.wait(lock, [&] { return queue.is_closed || !queue.tasks.empty(); });
    if (queue.is_closed) return;
    std::function<void()> task = std::move(queue.tasks.front());
    queue.tasks.pop_front();
    queue.is_running_task = true;
    lock.unlock();
    try {
      std::exchange(task, {})();
      lock.lock();
      ++queue.completed_count;
    } catch (const std::exception&) {
      lock.lock();
      queue.error = std::current_exception();
    }
    queue.is_running_task = false;
    queue.completion.notify_one();
  }
}

}  // namespace rankscan::storage
