// The communication among the hosts' leaders during one run, over TCP. The leader of host 0 is the coordinator: it
// answers requests, and orders the messages that all leaders receive. Those travel down a tree, so that no host sends
// a message more than kFanOut times. In a large job, requests and the values of a gather pass through relays. The group
// detects no failure. The ranks' rounds do that, and then cancel it.
#pragma once

#include <chrono>
#include <condition_variable>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <thread>

#include "base/field_codec.hpp"
#include "input/call_relay.hpp"
#include "input/copy_client.hpp"

namespace rankscan::input {

// The longest wait of a leader's thread without a check of the cancellation, or of its disk's timeout.
inline constexpr std::chrono::milliseconds kLeaderPollInterval{20};

// The run has ended, because the epoch or the stage has failed.
class RunCancellation : public std::exception {
 public:
  [[nodiscard]] const char* what() const noexcept override { return "the stage's attempt was cancelled"; }
};

template <typename Value>
Value decode_message(Bytes bytes) {
  std::optional<Value> value = decode_fields<Value>(bytes);
  if (!value) throw std::runtime_error("the ranks run different versions of the library");
  return std::move(*value);
}

// One thread makes the collective calls, in the same order on all leaders. Each can throw RunCancellation, and
// Error(kUnavailable) if a leader stays unreachable for the recover timeout.
class LeaderGroup {
 public:
  // Returns the reply. Calls for different hosts are concurrent, and no request is passed twice. In a large job it must
  // not wait, because the other requests of a relay's batch follow on the same thread.
  using Service = std::function<std::vector<std::byte>(std::size_t host_index, Bytes request)>;

  static constexpr std::size_t kFanOut = 8;

  // `run_id` is equal on all leaders, and differs from that of any other run.
  LeaderGroup(std::shared_ptr<const HostLayout> layout, std::shared_ptr<CopyClient> client, std::uint64_t run_id);
  LeaderGroup(const LeaderGroup&) = delete;
  LeaderGroup& operator=(const LeaderGroup&) = delete;
  ~LeaderGroup() { cancel(); }

  [[nodiscard]] bool is_coordinator() const noexcept { return layout_->own_index == 0; }
  [[nodiscard]] WorkMeter& get_work_meter() const noexcept { return client_->get_work_meter(); }

  // Collective. Returns all leaders' values, by host index. It calls `on_wait` periodically while it waits for them.
  template <typename Value>
  std::vector<Value> gather_values(const Value& own, const std::function<void()>& on_wait = {}) {
    std::vector<Value> values;
    for (const std::vector<std::byte>& bytes : gather_bytes(encode_fields(own), on_wait)) {
      values.push_back(decode_message<Value>(bytes));
    }
    return values;
  }
  // The same, once `poll` has returned a value. It waits for up to kLeaderPollInterval.
  template <typename Value>
  std::vector<Value> gather_reports(const std::function<std::optional<Value>()>& poll,
                                    const std::function<void()>& on_wait = {}) {
    for (;; throw_if_cancelled()) {
      if (const std::optional<Value> own = poll()) return gather_values(*own, on_wait);
    }
  }
  // Collective.
  bool is_true_anywhere(bool own) { return std::ranges::count(gather_values<std::uint8_t>(own ? 1 : 0), 1) != 0; }
  // Collective. Returns the value of the host `root_index`.
  template <typename Value>
  Value broadcast_value(const Value& value, std::size_t root_index) {
    const bool is_root = root_index == layout_->own_index;
    return decode_message<Value>(gather_bytes(is_root ? encode_fields(value) : std::vector<std::byte>())[root_index]);
  }

  // Collective, without a wait. Only the coordinator's `service` counts. Each leader must receive all messages of the
  // service before its next collective call.
  void begin_service(Service service);
  // Returns nullopt if the coordinator has begun a later service.
  std::optional<std::vector<std::byte>> call_service(std::vector<std::byte> request);
  // On the coordinator, from any thread. A message that is not urgent waits for others, at each level of the tree.
  void post_message(std::vector<std::byte> bytes, bool is_urgent);
  std::vector<std::byte> receive_message(const std::function<void()>& on_wait = {});
  std::optional<std::vector<std::byte>> try_receive_message();
  // Returns at `deadline`, or once an urgent message can be received.
  void wait_for_urgent_message(std::chrono::steady_clock::time_point deadline);

  void sleep_for(std::chrono::nanoseconds duration);
  void throw_if_cancelled() const;
  [[nodiscard]] std::stop_token get_stop_token() const noexcept { return stop_source_.get_token(); }
  // After this leader's last collective call.
  void finish_run();
  // From any thread.
  void cancel();

  // For the server's threads. An empty reply asks for a repetition.
  std::vector<std::byte> handle_request(Bytes bytes);

 private:
  struct Request;

  struct HostValue {
    std::uint64_t host_index = 0;
    std::vector<std::byte> bytes{};

    static auto get_fields(auto& self) { return std::tie(self.host_index, self.bytes); }
  };
  struct Message {
    std::vector<std::byte> bytes{};
    bool is_urgent = false;
    bool is_last = false;

    static auto get_fields(auto& self) { return std::tie(self.bytes, self.is_urgent, self.is_last); }
  };
  // A request is repeated if its connection breaks.
  struct ServiceClient {
    std::mutex mutex;
    std::uint64_t sequence = 0;
    std::vector<std::byte> reply;
  };

  std::vector<std::vector<std::byte>> gather_bytes(std::vector<std::byte> own,
                                                   const std::function<void()>& on_wait = {});
  std::vector<std::byte> send_request(const Request& request);
  // Waits until `is_ready` or the fetcher has failed, and calls `on_wait` periodically. Returns the lock of the mutex.
  std::unique_lock<std::mutex> wait_until(const std::function<bool()>& is_ready, const std::function<void()>& on_wait);
  void fetch_messages();
  std::vector<std::byte> answer_request(const Request& request);
  std::vector<std::byte> answer_fetch(const Request& request);
  std::vector<std::byte> answer_gather(const Request& request);
  std::vector<std::byte> answer_batch(const Request& request);
  // It waits for the request's service until `deadline`.
  std::vector<std::byte> answer_call(const Request& request, std::chrono::steady_clock::time_point deadline);
  std::vector<std::byte> forward_call(const Request& request);
  CallRelay::Messages send_batch(const CallRelay::Messages& calls);

  // These need the mutex.
  [[nodiscard]] std::uint64_t get_end_index() const noexcept { return first_index_ + messages_.size(); }
  [[nodiscard]] bool has_all_child_values() const noexcept { return child_values_.size() == gather_child_count_; }
  void append_message(Message message);
  std::vector<std::byte> take_message();
  void drop_delivered_messages();

  std::shared_ptr<const HostLayout> layout_;
  std::shared_ptr<CopyClient> client_;
  std::uint64_t run_id_;
  std::stop_source stop_source_;
  std::uint64_t call_count_ = 0;
  std::deque<ServiceClient> service_clients_;  // By host index, on the coordinator.
  std::size_t gather_child_count_ = 0;
  CallRelay relay_;

  std::mutex mutex_;  // Guards the rest.
  // An urgent message or a gather's last value has arrived, or a service has begun.
  std::condition_variable_any changed_;
  // A message has arrived that is urgent, or the first that some child lacks.
  std::condition_variable_any message_added_;
  std::deque<Message> messages_;
  std::uint64_t first_index_ = 0;
  std::uint64_t urgent_end_index_ = 0;
  std::uint64_t next_index_ = 0;                        // For receive_message.
  std::map<std::size_t, std::uint64_t> child_indices_;  // By host index: the first message that it may ask for.
  std::exception_ptr fetch_error_;
  std::uint64_t gather_count_ = 0;                              // Those whose values this leader has passed on.
  std::map<std::size_t, std::vector<std::byte>> child_values_;  // By host index: the HostValues of its subtree.
  std::uint64_t service_count_ = 0;
  Service service_;
  std::jthread fetcher_;
};

}  // namespace rankscan::input
