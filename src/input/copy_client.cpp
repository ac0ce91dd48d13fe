#include "input/copy_client.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <condition_variable>
#include <functional>

#include "base/duration.hpp"
#include "system/clock.hpp"
#include "system/process_info.hpp"

namespace rankscan::input {
namespace {

constexpr Nanoseconds kSuspicionNs = 10'000'000'000;
constexpr std::chrono::milliseconds kMaxPause{250};

}  // namespace

std::size_t reserve_connections(std::size_t host_count) {
  constexpr std::size_t kOtherDescriptorCount = 512;
  // For chunks, for reads, and for the requests of a stage.
  constexpr std::size_t kConnectionsPerHost = 3;
  // For the readers among the other hosts' ranks, if the limit already allows it.
  constexpr std::size_t kPreferredCount = 4096;
  const std::size_t required_count = kConnectionsPerHost * host_count;
  const std::size_t limit = required_count > transport::RequestServer::kMaxConnectionCount
                                ? try_raise_descriptor_limit(kOtherDescriptorCount + 2 * required_count)
                                : get_descriptor_limit();
  const std::size_t count = (std::max(limit, kOtherDescriptorCount) - kOtherDescriptorCount) / 2;
  return std::clamp(count, transport::RequestServer::kMaxConnectionCount, std::max(required_count, kPreferredCount));
}

void CopyClient::set_max_idle_stream_count(std::size_t count) {
  const std::scoped_lock lock(mutex_);
  max_idle_stream_count_ = count;
}

std::optional<transport::SecureStream> CopyClient::take_idle_stream(const protocol::Key& key) {
  const std::scoped_lock lock(mutex_);
  const auto entry = idle_stream_index_.lower_bound(key);
  if (entry == idle_stream_index_.end() || entry->first != key) return std::nullopt;
  transport::SecureStream stream = std::move(entry->second->stream);
  idle_streams_.erase(entry->second);
  idle_stream_index_.erase(entry);
  return stream;
}

std::vector<std::byte> CopyClient::exchange_messages(transport::SecureStream stream, const protocol::Key& key,
                                                     std::span<const Bytes> body, const RequestTrailer& trailer,
                                                     const transport::WaitLimit& limit) {
  std::vector<Bytes> parts(body.begin(), body.end());
  parts.push_back(std::as_bytes(std::span(&trailer, 1)));
  const WorkMeter::TransferStart start = work_meter_.begin_transfer(get_monotonic_time());
  std::vector<std::byte> reply = transport::send_request_parts(stream, parts, kMaxMessageBytes, limit);
  if (trailer.kind == RequestKind::kStore || trailer.kind == RequestKind::kRead) {
    std::size_t byte_count = reply.size();
    for (const Bytes part : parts) byte_count += part.size();
    work_meter_.finish_transfer(get_monotonic_time(), start, key, byte_count);
  }
  const std::scoped_lock lock(mutex_);
  failure_times_.erase(key);
  for (; idle_streams_.size() >= max_idle_stream_count_; idle_streams_.pop_front()) {
    idle_stream_index_.erase(idle_stream_index_.lower_bound(idle_streams_.front().key));
  }
  idle_stream_index_.emplace(key, idle_streams_.insert(idle_streams_.end(), {key, std::move(stream)}));
  return reply;
}

std::vector<std::byte> CopyClient::send_request(const ServerAddress& server, std::uint32_t link_local_interface,
                                                std::span<const Bytes> body, const RequestTrailer& trailer,
                                                const transport::WaitLimit& limit) try {
  if (server.address.port == 0) throw transport::StreamError("it does not serve the data set");
  if (std::optional<transport::SecureStream> stream = take_idle_stream(server.key)) {
    try {
      return exchange_messages(std::move(*stream), server.key, body, trailer, limit);
    } catch (const transport::StreamTimeout&) {
      throw;
    } catch (const transport::StreamError&) {
      // A healthy server closes idle connections too, so only a new one shows whether it has failed.
      if (limit.stop_token.stop_requested()) throw;
    }
  }
  return exchange_messages(transport::SecureStream::connect(server.address, link_local_interface, server.key, limit),
                           server.key, body, trailer, limit);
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

std::shared_ptr<storage::RestorationProgress> CopyClient::begin_restoration() {
  auto progress = std::make_shared<storage::RestorationProgress>();
  progress->record_progress();
  const std::scoped_lock lock(mutex_);
  std::erase_if(restorations_, std::mem_fn(&std::weak_ptr<storage::RestorationProgress>::expired));
  restorations_.push_back(progress);
  return progress;
}

bool CopyClient::is_any_restoration_advancing() const {
  const std::scoped_lock lock(mutex_);
  return std::ranges::any_of(restorations_, [](const std::weak_ptr<storage::RestorationProgress>& weak_progress) {
    const std::shared_ptr<storage::RestorationProgress> progress = weak_progress.lock();
    return progress && progress->is_advancing();
  });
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

Status make_wait_failure(const std::string& description, Nanoseconds timeout_ns) {
  return {StatusCode::kUnavailable,
          fmt::format("after waiting {} (--recover-timeout), {}", format_duration(timeout_ns), description)};
}

}  // namespace rankscan::input
