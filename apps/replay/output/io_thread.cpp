#include "replay/output/io_thread.hpp"

#include <utility>

namespace rankscan::replay {

IoThread::IoThread() : thread_([this](const std::stop_token& stop_token) { run_tasks(stop_token); }) {}

IoThread::Ticket IoThread::submit(std::function<void()> task) {
  {
    const std::scoped_lock lock(mutex_);
    tasks_.push_back(std::move(task));
  }
  condition_.notify_one();
  return ++submitted_count_;
}

bool IoThread::is_complete(Ticket ticket) const { return get_completed_count() >= ticket; }

std::uint64_t IoThread::get_completed_count() const {
  if (has_failed_.load(std::memory_order_acquire)) {
    std::rethrow_exception(error_);
  }
  return completed_count_.load(std::memory_order_acquire);
}

void IoThread::run_tasks(const std::stop_token& stop_token) {
  try {
    while (true) {
      std::unique_lock lock(mutex_);
      condition_.wait(lock, stop_token, [&] { return !tasks_.empty(); });
      if (stop_token.stop_requested()) {
        return;
      }
      const std::function<void()> task = std::move(tasks_.front());
      tasks_.pop_front();
      lock.unlock();
      task();
      completed_count_.fetch_add(1, std::memory_order_release);
    }
  } catch (...) {
    error_ = std::current_exception();
    has_failed_.store(true, std::memory_order_release);
  }
}

}  // namespace rankscan::replay
