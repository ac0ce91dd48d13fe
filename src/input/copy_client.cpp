#include "input/copy_client.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <condition_variable>
#include <functional>

#include "base/duration.hpp"
#include "system/clock.hpp"
#include "transport/request_server.hpp"

namespace rankscan::input {
namespace {

constexpr std::size_t kMaxIdleStreamCount = 192;  // A leader sends each chunk to all hosts.
constexpr Nanoseconds kSuspicionNs = 10'000'000'000;
constexpr std::chrono::milliseconds kMaxPause{250};

}  // namespace

std::optional<transport::SecureStream> CopyClient::take_idle_stream(const protocol::Key& key) {
  const std::scoped_lock lock(mutex_);
  const auto entry = std::ranges::find(idle_streams_, key, &IdleStream::key);
  if (entry == idle_streams_.end()) return std::nullopt;
  transport::SecureStream stream = std::move(entry->stream);
  idle_streams_.erase(entry);
  return stream;
}

std::vector<std::byte> CopyClient::exchange_messages(transport::SecureStream stream, const protocol::Key& key,
                                                     std::span<const Bytes> parts, const transport::WaitLimit& limit) {
  std::vector<std::byte> reply = transport::send_request_parts(stream, parts, kMaxMessageBytes, limit);
  const std::scoped_lock lock(mutex_);
  failure_times_.erase(key);
  if (idle_streams_.size() == kMaxIdleStreamCount) idle_streams_.pop_front();
  idle_streams_.push_back({key, std::move(stream)});
  return reply;
}

std::vector<std::byte> CopyClient::send_request_parts(const ServerAddress& server, std::uint32_t link_local_interface,
                                                      std::span<const Bytes> parts,
                                                      const transport::WaitLimit& limit) try {
  if (server.address.port == 0) throw transport::StreamError("it does not serve the data set");
  if (std::optional<transport::SecureStream> stream = take_idle_stream(server.key)) {
    try {
      return exchange_messages(std::move(*stream), server.key, parts, limit);
    } catch (const transport::StreamTimeout&) {
      throw;
    } catch (const transport::StreamError&) {
      // A healthy server closes idle connections too, so only a new one shows whether it has failed.
      if (limit.stop_token.stop_requested()) throw;
    }
  }
  return exchange_messages(transport::SecureStream::connect(server.address, link_local_interface, server.key, limit),
                           server.key, parts, limit);
} catch (const transport::StreamError&) {
  const std::scoped_lock lock(mutex_);
  if (!limit.stop_token.stop_requested()) failure_times_[server.key] = get_monotonic_time();
  throw;
}

bool CopyClient::is_suspected(const ServerAddress& server) const {
  const std::scoped_lock lock(mutex_);
  const auto entry = failure_times_.find(server.key);
  return entry != failure_times_.end() && get_monotonic_time() < entry->second + kSuspicionNs;
}

std::string CopyClient::describe_blocked_transfer() const {
  const std::scoped_lock lock(mutex_);
  const auto entry = std::ranges::find_if(blocked_transfers_, [](const auto& other) { return !other.second.empty(); });
  return entry == blocked_transfers_.end() ? std::string() : entry->second;
}

std::shared_ptr<storage::IoWatchdog> CopyClient::create_read_watchdog(std::chrono::nanoseconds io_timeout) {
  auto watchdog = std::make_shared<storage::IoWatchdog>(io_timeout);
  const std::scoped_lock lock(mutex_);
  std::erase_if(read_watchdogs_, std::mem_fn(&std::weak_ptr<storage::IoWatchdog>::expired));
  read_watchdogs_.push_back(watchdog);
  return watchdog;
}

std::string CopyClient::find_timed_out_read() const {
  const std::scoped_lock lock(mutex_);
  for (const std::weak_ptr<storage::IoWatchdog>& weak_watchdog : read_watchdogs_) {
    const std::shared_ptr<storage::IoWatchdog> watchdog = weak_watchdog.lock();
    if (watchdog && !watchdog->check_operation()) return watchdog->get_timeout_message();
  }
  return {};
}

BlockedTransfer::~BlockedTransfer() {
  if (!start_time_) return;
  const std::scoped_lock lock(client_.mutex_);
  client_.blocked_transfers_.erase(this);
}

void BlockedTransfer::wait(const std::string& description, Nanoseconds timeout_ns, const std::stop_token& stop_token) {
  const Nanoseconds now = get_monotonic_time();
  if (!start_time_) start_time_ = now;
  if (now >= add_duration(*start_time_, timeout_ns)) throw Error(make_wait_failure(description, timeout_ns));
  std::unique_lock lock(client_.mutex_);
  client_.blocked_transfers_[this] = description;
  std::condition_variable_any().wait_for(lock, stop_token, pause_, [] { return false; });
  pause_ = std::min(2 * pause_, kMaxPause);
}

void append_request_trailer(std::vector<std::byte>& body, std::uint64_t target_id, RequestKind kind) {
  const RequestTrailer trailer{target_id, kind};
  const Bytes bytes = std::as_bytes(std::span(&trailer, 1));
  body.insert(body.end(), bytes.begin(), bytes.end());
}

Status make_wait_failure(const std::string& description, Nanoseconds timeout_ns) {
  return {StatusCode::kUnavailable,
          fmt::format("after waiting {} (--recover-timeout), {}", format_duration(timeout_ns), description)};
}

}  // namespace rankscan::input
