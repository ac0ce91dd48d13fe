#include "input/leader_group.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "base/job_scale.hpp"
#include "input/host_thread.hpp"
#include "transport/request_server.hpp"

namespace rankscan::input {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::chrono::milliseconds kSmallJobBatchInterval{50};
constexpr std::chrono::milliseconds kMaxBatchInterval{400};
// All relays together send at most one batch in this time.
constexpr std::chrono::milliseconds kRelayInterval{2};
// A call is answered with a request to repeat it if its service has not begun by then.
constexpr std::chrono::milliseconds kServiceTimeout{50};
// A request for messages is answered without any after this time, so that its connection is not idle.
constexpr std::chrono::seconds kMaxFetchTime{2};
constexpr std::size_t kMaxBatchBytes = std::size_t{4} << 20U;
// The rounds notice a paused host. This only replaces a connection that has broken silently.
constexpr Nanoseconds kIdleTimeoutNs = 10'000'000'000;

using ServiceReply = std::optional<std::vector<std::byte>>;

}  // namespace

struct LeaderGroup::Request {
  enum class Kind : std::uint8_t { kFetch, kGather, kCall, kBatch };

  Kind kind = Kind::kFetch;
  std::uint64_t host_index = 0;
  std::uint64_t index = 0;        // Of the first message, of the gather, or of the service.
  std::uint64_t sequence = 0;     // Of a call, from 1.
  std::vector<std::byte> body{};  // A batch has the encoded calls of a relay's hosts.

  static auto get_fields(auto& self) {
    return std::tie(self.kind, self.host_index, self.index, self.sequence, self.body);
  }
  // A relay's own calls join its batches.
  [[nodiscard]] std::size_t get_receiver_index(std::size_t host_count) const {
    if (kind == Kind::kFetch) return (host_index - 1) / kFanOut;
    if (kind == Kind::kCall && host_index >= host_count - count_relays(host_count)) return host_index;
    return find_upstream_host(host_index, host_count);
  }
};

LeaderGroup::LeaderGroup(std::shared_ptr<const HostLayout> layout, std::shared_ptr<CopyClient> client,
                         std::uint64_t run_id)
    : layout_(std::move(layout)),
      client_(std::move(client)),
      run_id_(run_id),
      service_clients_(is_coordinator() ? layout_->leaders.size() : 0),
      relay_(std::bind_front(&LeaderGroup::send_batch, this), count_relays(layout_->leaders.size()) * kRelayInterval) {
  for (std::size_t host = 1; host < layout_->leaders.size(); ++host) {
    if (find_upstream_host(host, layout_->leaders.size()) == layout_->own_index) ++gather_child_count_;
  }
  const std::size_t first_child = layout_->own_index * kFanOut + 1;
  for (std::size_t child = first_child; child < std::min(first_child + kFanOut, layout_->leaders.size()); ++child) {
    child_indices_[child] = 0;
  }
  if (!is_coordinator()) fetcher_ = std::jthread(&LeaderGroup::fetch_messages, this);
}

void LeaderGroup::cancel() { stop_source_.request_stop(); }

void LeaderGroup::throw_if_cancelled() const {
  if (stop_source_.stop_requested()) throw RunCancellation();
}

void LeaderGroup::sleep_for(std::chrono::nanoseconds duration) {
  std::unique_lock lock(mutex_);
  changed_.wait_for(lock, stop_source_.get_token(), duration, [] { return false; });
  throw_if_cancelled();
}

std::vector<std::byte> LeaderGroup::send_request(const Request& request) {
  const std::size_t host_index = request.get_receiver_index(layout_->leaders.size());
  std::vector<std::byte> reply;
  if (host_index == layout_->own_index) {
    while ((reply = answer_request(request)).empty()) throw_if_cancelled();
    return reply;
  }
  const std::vector<std::byte> bytes = encode_fields(request);
  const Bytes body = bytes;
  const HostLeader& leader = layout_->leaders[host_index];
  const detail::HostDescription& own_host = layout_->own_host;
  BlockedTransfer blocked(*client_);
  while (reply.empty()) {
    throw_if_cancelled();
    try {
      reply = client_->send_request(leader.server, own_host.link_local_interface, {&body, 1},
                                    {run_id_, RequestKind::kLeader}, {kIdleTimeoutNs, stop_source_.get_token()});
    } catch (const transport::StreamError& error) {
      throw_if_cancelled();
      blocked.wait(fmt::format("host {} cannot reach host {} for a stage: TCP port {}: {}",
                               layout_->leaders[layout_->own_index].host_id, leader.host_id, leader.server.address.port,
                               error.what()),
                   own_host.resources.recover_timeout_ns, stop_source_.get_token());
    }
  }
  return reply;
}

void LeaderGroup::fetch_messages() try {
  enter_host_thread(layout_->own_host.resources);
  Request request{Request::Kind::kFetch, layout_->own_index};
  for (bool is_finished = false; !is_finished;) {
    auto messages = decode_message<std::vector<Message>>(send_request(request));
    request.index += messages.size();
    is_finished = !messages.empty() && messages.back().is_last;
    const std::scoped_lock lock(mutex_);
    for (Message& message : messages) append_message(std::move(message));
  }
} catch (const std::exception&) {
  const std::scoped_lock lock(mutex_);
  fetch_error_ = std::current_exception();
  changed_.notify_all();
}

void LeaderGroup::append_message(Message message) {
  const auto has_all_messages = [this](const auto& child) { return child.second == get_end_index(); };
  if (message.is_urgent || std::ranges::any_of(child_indices_, has_all_messages)) message_added_.notify_all();
  const bool is_urgent = messages_.emplace_back(std::move(message)).is_urgent;
  if (!is_urgent) return;
  urgent_end_index_ = get_end_index();
  changed_.notify_all();
}

void LeaderGroup::post_message(std::vector<std::byte> bytes, bool is_urgent) {
  const std::scoped_lock lock(mutex_);
  append_message({std::move(bytes), is_urgent});
}

void LeaderGroup::finish_run() {
  const std::scoped_lock lock(mutex_);
  if (is_coordinator()) append_message({.is_urgent = true, .is_last = true});
}

void LeaderGroup::drop_delivered_messages() {
  std::uint64_t index = next_index_;
  for (const auto& [child, child_index] : child_indices_) index = std::min(index, child_index);
  for (; first_index_ < index; ++first_index_) messages_.pop_front();
}

std::vector<std::byte> LeaderGroup::take_message() {
  Message& message = messages_[next_index_++ - first_index_];
  std::vector<std::byte> bytes = child_indices_.empty() ? std::move(message.bytes) : message.bytes;
  drop_delivered_messages();
  return bytes;
}

std::unique_lock<std::mutex> LeaderGroup::wait_until(const std::function<bool()>& is_ready,
                                                     const std::function<void()>& on_wait) {
  const auto has_ended = [&] { return is_ready() || fetch_error_; };
  std::unique_lock lock(mutex_);
  while (on_wait && !changed_.wait_for(lock, stop_source_.get_token(), kLeaderPollInterval, has_ended)) {
    throw_if_cancelled();
    lock.unlock();
    on_wait();
    lock.lock();
  }
  changed_.wait(lock, stop_source_.get_token(), has_ended);
  throw_if_cancelled();
  if (fetch_error_) std::rethrow_exception(fetch_error_);
  return lock;
}

std::vector<std::byte> LeaderGroup::receive_message(const std::function<void()>& on_wait) {
  const std::unique_lock lock = wait_until([this] { return next_index_ < get_end_index(); }, on_wait);
  return take_message();
}

std::optional<std::vector<std::byte>> LeaderGroup::try_receive_message() {
  throw_if_cancelled();
  const std::scoped_lock lock(mutex_);
  if (fetch_error_) std::rethrow_exception(fetch_error_);
  return next_index_ < get_end_index() ? std::optional(take_message()) : std::nullopt;
}

void LeaderGroup::wait_for_urgent_message(Clock::time_point deadline) {
  std::unique_lock lock(mutex_);
  changed_.wait_until(lock, stop_source_.get_token(), deadline,
                      [this] { return next_index_ < urgent_end_index_ || fetch_error_; });
}

std::vector<std::vector<std::byte>> LeaderGroup::gather_bytes(std::vector<std::byte> own,
                                                              const std::function<void()>& on_wait) {
  std::unique_lock lock = wait_until([this] { return has_all_child_values(); }, on_wait);
  const std::map<std::size_t, std::vector<std::byte>> child_values = std::exchange(child_values_, {});
  const std::uint64_t gather_index = gather_count_++;
  lock.unlock();
  std::vector<HostValue> values{{layout_->own_index, std::move(own)}};
  for (const auto& [child, bytes] : child_values) {
    std::ranges::move(decode_message<std::vector<HostValue>>(bytes), std::back_inserter(values));
  }
  if (is_coordinator()) {
    std::vector<std::vector<std::byte>> ordered_values(layout_->leaders.size());
    for (HostValue& value : values) ordered_values.at(value.host_index) = std::move(value.bytes);
    post_message(encode_fields(ordered_values), true);
  } else {
    send_request({Request::Kind::kGather, layout_->own_index, gather_index, 0, encode_fields(values)});
  }
  return decode_message<std::vector<std::vector<std::byte>>>(receive_message(on_wait));
}

void LeaderGroup::begin_service(Service service) {
  const std::scoped_lock lock(mutex_);
  ++service_count_;
  service_ = std::move(service);
  changed_.notify_all();
}

std::optional<std::vector<std::byte>> LeaderGroup::call_service(std::vector<std::byte> request) {
  return decode_message<ServiceReply>(
      send_request({Request::Kind::kCall, layout_->own_index, service_count_, ++call_count_, std::move(request)}));
}

std::vector<std::byte> LeaderGroup::handle_request(Bytes bytes) {
  const std::optional<Request> request = decode_fields<Request>(bytes);
  if (!request || request->host_index == 0 || request->host_index >= layout_->leaders.size() ||
      request->get_receiver_index(layout_->leaders.size()) != layout_->own_index) {
    throw transport::RequestRefusal("the request of a stage is invalid");
  }
  return answer_request(*request);
}

std::vector<std::byte> LeaderGroup::answer_request(const Request& request) {
  if (stop_source_.stop_requested()) return {};
  if (request.kind == Request::Kind::kFetch) return answer_fetch(request);
  if (request.kind == Request::Kind::kGather) return answer_gather(request);
  if (request.kind == Request::Kind::kBatch) return answer_batch(request);
  return is_coordinator() ? answer_call(request, Clock::now() + kServiceTimeout) : forward_call(request);
}

std::vector<std::byte> LeaderGroup::forward_call(const Request& request) try {
  return relay_.forward_request(encode_fields(request));
} catch (const RunCancellation&) {
  return {};
}

CallRelay::Messages LeaderGroup::send_batch(const CallRelay::Messages& calls) {
  return decode_message<CallRelay::Messages>(
      send_request({Request::Kind::kBatch, layout_->own_index, 0, 0, encode_fields(calls)}));
}

// Each call has its own sequence number, so a relay keeps no state, and may repeat a batch.
std::vector<std::byte> LeaderGroup::answer_batch(const Request& request) {
  const Clock::time_point deadline = Clock::now() + kServiceTimeout;
  CallRelay::Messages replies;
  for (const std::vector<std::byte>& call : decode_message<CallRelay::Messages>(request.body)) {
    replies.push_back(answer_call(decode_message<Request>(call), deadline));
  }
  return encode_fields(replies);
}

std::vector<std::byte> LeaderGroup::answer_fetch(const Request& request) {
  std::unique_lock lock(mutex_);
  std::uint64_t& child_index = child_indices_.at(request.host_index);
  child_index = std::clamp(request.index, child_index, get_end_index());
  drop_delivered_messages();
  const std::stop_token stop_token = stop_source_.get_token();
  if (message_added_.wait_for(lock, stop_token, kMaxFetchTime, [&] { return request.index < get_end_index(); })) {
    const auto interval = scale_duration(kSmallJobBatchInterval, kMaxBatchInterval, layout_->leaders.size());
    message_added_.wait_for(lock, stop_token, interval, [&] { return request.index < urgent_end_index_; });
  }
  // The child may have repeated this request on another connection, and gone on.
  if (request.index < first_index_) return {};
  std::vector<Message> batch;
  std::size_t byte_count = 0;
  for (std::uint64_t index = request.index; index < get_end_index() && byte_count < kMaxBatchBytes; ++index) {
    byte_count += batch.emplace_back(messages_[index - first_index_]).bytes.size();
  }
  lock.unlock();
  return encode_fields(batch);
}

// No leader begins a gather before the previous one has finished, so another index belongs to a repeated request.
std::vector<std::byte> LeaderGroup::answer_gather(const Request& request) {
  const std::scoped_lock lock(mutex_);
  if (request.index == gather_count_) child_values_.try_emplace(request.host_index, request.body);
  if (has_all_child_values()) changed_.notify_all();
  return encode_fields(true);
}

std::vector<std::byte> LeaderGroup::answer_call(const Request& request, Clock::time_point deadline) {
  ServiceClient& client = service_clients_.at(request.host_index);
  const std::scoped_lock client_lock(client.mutex);
  if (request.sequence <= client.sequence) return client.reply;
  std::unique_lock lock(mutex_);
  if (!changed_.wait_until(lock, stop_source_.get_token(), deadline, [&] { return request.index <= service_count_; })) {
    return {};
  }
  const Service service = request.index == service_count_ ? service_ : nullptr;
  lock.unlock();
  client.reply = encode_fields(service ? ServiceReply(service(request.host_index, request.body)) : std::nullopt);
  client.sequence = request.sequence;
  return client.reply;
}

}  // namespace rankscan::input
