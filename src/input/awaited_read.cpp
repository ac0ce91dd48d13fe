#include "input/awaited_read.hpp"

#include <utility>

#include "rankscan/options.hpp"

namespace rankscan::input {
namespace {

thread_local AwaitedRead* current_read = nullptr;

}  // namespace

AwaitedRead::Scope::Scope(AwaitedRead& read) noexcept : outer_read_(std::exchange(current_read, &read)) {}

AwaitedRead::Scope::~Scope() { current_read = outer_read_; }

AwaitedRead* AwaitedRead::find_current() noexcept { return current_read; }

void AwaitedRead::start_read(std::function<void(const std::stop_token&)> read_cell) {
  cancel_read();
  const auto task =
      std::make_shared<std::packaged_task<void()>>(std::bind_front(std::move(read_cell), stop_source_.get_token()));
  result_ = task->get_future();
  thread_.emplace(std::make_shared<IoWatchdog>(kNoTimeout)).submit_task([task] { (*task)(); });
}

bool AwaitedRead::wait_for_read(std::chrono::nanoseconds timeout) {
  if (!result_.valid()) return true;
  if (result_.wait_for(timeout) != std::future_status::ready) return false;
  std::future<void> result = std::move(result_);
  cancel_read();
  result.get();
  return true;
}

void AwaitedRead::cancel_read() {
  std::exchange(stop_source_, {}).request_stop();
  thread_.reset();
  result_ = {};
}

}  // namespace rankscan::input
