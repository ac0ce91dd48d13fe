#include "replay/export/idle_task.hpp"

#include <sched.h>

#include <condition_variable>
#include <future>
#include <mutex>
#include <thread>
#include <utility>

#include "system/system_error.hpp"

namespace rankscan::replay {

void run_idle_task(const std::function<void(const IoRunner&)>& task) {
  std::mutex mutex;
  std::condition_variable has_changed;
  std::packaged_task<void()> operation;
  bool has_ended = false;
  const IoRunner run_io = [&](const std::function<void()>& function) {
    std::unique_lock lock(mutex);
    operation = std::packaged_task<void()>(function);
    std::future<void> result = operation.get_future();
    lock.unlock();
    has_changed.notify_one();
    result.get();
  };
  std::packaged_task<void()> idle_task([&] {
    const sched_param parameters{};
    check_system_call(::sched_setscheduler(0, SCHED_IDLE, &parameters), "select the policy SCHED_IDLE");
    task(run_io);
  });
  std::future<void> result = idle_task.get_future();
  const std::jthread thread([&] {
    idle_task();
    const std::scoped_lock lock(mutex);
    has_ended = true;
    has_changed.notify_one();
  });
  while (true) {
    std::unique_lock lock(mutex);
    has_changed.wait(lock, [&] { return has_ended || operation.valid(); });
    if (has_ended) return result.get();
    std::packaged_task<void()> next_operation = std::exchange(operation, {});
    lock.unlock();
    next_operation();
  }
}

}  // namespace rankscan::replay
