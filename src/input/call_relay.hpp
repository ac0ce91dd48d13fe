// Combines the requests of a large job's leaders, so that the coordinator gets a bounded rate of messages.
#pragma once

#include <chrono>
#include <functional>
#include <future>
#include <memory>
#include <mutex>
#include <vector>

namespace rankscan::input {

// The relays are the hosts with the highest indices, which are leaves of the messages' tree. A small job has none.
[[nodiscard]] std::size_t count_relays(std::size_t host_count);
// The host to which `host_index` sends: its relay, or 0 for a relay, for host 0 and in a small job.
[[nodiscard]] std::size_t find_upstream_host(std::size_t host_index, std::size_t host_count);

// Thread-safe. It has one batch in flight, and the first caller of each batch sends it.
class CallRelay {
 public:
  using Messages = std::vector<std::vector<std::byte>>;
  // Returns one reply for each request.
  using BatchFunction = std::function<Messages(const Messages& requests)>;

  // Two batches begin at least `min_interval` apart.
  CallRelay(BatchFunction send_batch, std::chrono::nanoseconds min_interval)
      : send_batch_(std::move(send_batch)), min_interval_(min_interval) {}

  // Returns the reply, or throws the exception of the request's batch.
  std::vector<std::byte> forward_request(std::vector<std::byte> request);

 private:
  using Clock = std::chrono::steady_clock;

  // Closes the open batch once it may be sent, and returns its replies.
  Messages send_open_batch();

  BatchFunction send_batch_;
  std::chrono::nanoseconds min_interval_;
  std::mutex send_mutex_;  // Guards next_batch_time_.
  Clock::time_point next_batch_time_;
  std::mutex mutex_;  // Guards the open batch.
  Messages requests_;
  std::shared_future<Messages> replies_;
};

}  // namespace rankscan::input
