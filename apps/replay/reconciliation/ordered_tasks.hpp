// Runs tasks in parallel, and consumes their results in the order of submission on the submitting thread.
#pragma once

#include <atomic>
#include <cstddef>
#include <deque>
#include <functional>
#include <future>
#include <utility>
#include <vector>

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

// Calls visit(index) for each index below `count`, in any order, and rethrows an exception of those calls.
template <typename Visitor>
void visit_in_parallel(std::size_t count, std::size_t thread_count, const Visitor& visit) {
  std::atomic<std::size_t> next_index = 0;
  const auto visit_next_indices = [&] {
    for (std::size_t index = next_index++; index < count; index = next_index++) visit(index);
  };
  std::vector<std::future<void>> futures;
  while (futures.size() + 1 < std::min(count, thread_count)) {
    futures.push_back(std::async(std::launch::async, visit_next_indices));
  }
  visit_next_indices();
  for (std::future<void>& future : futures) future.get();
}

}  // namespace rankscan::replay
