#include "input/call_relay.hpp"

#include <cmath>
#include <thread>
#include <utility>

#include "base/job_scale.hpp"

namespace rankscan::input {

// The coordinator also sends all messages, so it serves half as many hosts as a relay does.
std::size_t count_relays(std::size_t host_count) {
  return is_large_job(host_count) ? static_cast<std::size_t>(std::sqrt(static_cast<double>(host_count) / 2)) : 0;
}

std::size_t find_upstream_host(std::size_t host_index, std::size_t host_count) {
  const std::size_t relay_count = count_relays(host_count);
  const std::size_t first_relay = host_count - relay_count;
  if (relay_count == 0 || host_index == 0 || host_index >= first_relay) return 0;
  return first_relay + host_index % relay_count;
}

std::vector<std::byte> CallRelay::forward_request(std::vector<std::byte> request) {
  std::packaged_task<Messages()> task([this] { return send_open_batch(); });
  std::unique_lock lock(mutex_);
  const std::size_t index = requests_.size();
  requests_.push_back(std::move(request));
  if (index == 0) replies_ = task.get_future().share();
  const std::shared_future<Messages> replies = replies_;
  lock.unlock();
  if (index == 0) task();
  return replies.get().at(index);
}

CallRelay::Messages CallRelay::send_open_batch() {
  const std::scoped_lock send_lock(send_mutex_);
  std::this_thread::sleep_until(next_batch_time_);
  next_batch_time_ = Clock::now() + min_interval_;
  std::unique_lock lock(mutex_);
  const Messages requests = std::exchange(requests_, {});
  lock.unlock();
  return send_batch_(requests);
}

}  // namespace rankscan::input
