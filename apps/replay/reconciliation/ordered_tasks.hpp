// Runs tasks in parallel, and consumes their results in the order of submission on the submitting thread.
#pragma once

#include <cstddef>
#include <deque>
#include <functional>
#include <future>
#include <utility>

namespace rankscan::replay {

// The exception of a task is rethrown in place of its result. The destructor waits for all running tasks.
template <typename Result>
class OrderedTasks {
 public:
  OrderedTasks(std::size_t max_running_count, std::function<void(Result)> consume)
      : max_running_count_(max_running_count), consume_(std::move(consume)) {}

  template <typename Task>
  void submit_task(Task task) {
    if (futures_.size() >= max_running_count_) consume_next_result();
    futures_.push_back(std::async(std::launch::async, std::move(task)));
  }

  void consume_all_results() {
    while (!futures_.empty()) consume_next_result();
  }

 private:
  void consume_next_result() {
    std::future<Result> future = std::move(futures_.front());
    futures_.pop_front();
    consume_(future.get());
  }

  std::size_t max_running_count_;
  std::function<void(Result)> consume_;
  std::deque<std::future<Result>> futures_;
};

}  // namespace rankscan::replay
