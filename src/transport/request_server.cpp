#include "transport/request_server.hpp"

#include <fcntl.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/socket.h>

#include <algorithm>
#include <chrono>
#include <string_view>
#include <system_error>

#include "system/clock.hpp"
#include "system/timespec.hpp"

namespace rankscan::transport {
namespace {

constexpr Nanoseconds kIdleTimeoutNs = 60'000'000'000;
// A client has this long to send its first request, or to take a reply, before another may replace it.
constexpr Nanoseconds kEvictionDelayNs = 1'000'000'000;
constexpr Nanoseconds kGreetingTimeoutNs = 2'000'000'000;
constexpr std::size_t kMaxPendingConnectionCount = 256;
constexpr std::chrono::milliseconds kRetryInterval{10};
constexpr std::size_t kMaxRefusalBytes = 1024;

// The last byte of a reply.
constexpr std::byte kResult{0};
constexpr std::byte kRefusal{1};

void set_socket_option(int socket, int level, int name, int value) {
  ::setsockopt(socket, level, name, &value, sizeof value);
}

std::vector<std::byte> make_reply(const RequestHandler& handle_request, Bytes request) {
  std::vector<std::byte> reply;
  try {
    reply = handle_request(request);
    reply.push_back(kResult);
  } catch (const RequestRefusal& refusal) {
    const Bytes text = std::as_bytes(std::span(std::string_view(refusal.what()).substr(0, kMaxRefusalBytes)));
    reply.assign(text.begin(), text.end());
    reply.push_back(kRefusal);
  }
  return reply;
}

}  // namespace

std::vector<std::byte> send_request(SecureStream& stream, Bytes request, std::size_t max_reply_bytes,
                                    const WaitLimit& limit) {
  return send_request_parts(stream, {&request, 1}, max_reply_bytes, limit);
}

std::vector<std::byte> send_request_parts(SecureStream& stream, std::span<const Bytes> parts,
                                          std::size_t max_reply_bytes, const WaitLimit& limit) {
  stream.send_parts(parts, limit);
  std::vector<std::byte> reply = stream.receive_message(std::max(max_reply_bytes, kMaxRefusalBytes) + 1, limit);
  if (reply.empty()) throw StreamError("a reply has no status byte");
  const bool is_refusal = reply.back() != kResult;
  reply.pop_back();
  if (is_refusal) throw RequestRefusal(std::string(reinterpret_cast<const char*>(reply.data()), reply.size()));
  return reply;
}

RequestServer::RequestServer(FileDescriptor listener, const protocol::Key& key, RequestHandler handle_request,
                             std::size_t max_connection_count, std::size_t max_request_bytes)
    : listener_(std::move(listener)),
      key_(key),
      handle_request_(std::move(handle_request)),
      max_connection_count_(max_connection_count),
      max_request_bytes_(max_request_bytes),
      acceptor_([this](const std::stop_token& stop_token) { accept_connections(stop_token); }) {}

RequestServer::~RequestServer() {
  acceptor_.request_stop();
  ::shutdown(listener_.get(), SHUT_RDWR);
  acceptor_.join();
  for (const Connection& connection : connections_) ::shutdown(connection.socket.get(), SHUT_RDWR);
}

void RequestServer::accept_connections(const std::stop_token& stop_token) {
  // The kernel keeps a silent connection for a second, so a client's greeting usually arrives before its acceptance.
  set_socket_option(listener_.get(), IPPROTO_TCP, TCP_DEFER_ACCEPT, 1);
  while (!stop_token.stop_requested()) {
    std::vector<pollfd> entries;
    entries.reserve(pending_connections_.size() + 1);
    for (const PendingConnection& pending : pending_connections_) entries.push_back({pending.socket.get(), POLLIN});
    entries.push_back({listener_.get(), POLLIN});
    const Nanoseconds now = get_monotonic_time();
    const timespec timeout = to_timespec(pending_connections_.empty() ? 0 : pending_connections_[0].deadline - now);
    if (::ppoll(entries.data(), entries.size(), pending_connections_.empty() ? nullptr : &timeout, nullptr) < 0)
      continue;
    for (std::size_t index = 0; index < pending_connections_.size(); ++index) {
      if (entries[index].revents != 0) check_greeting(std::move(pending_connections_[index].socket), stop_token);
    }
    std::erase_if(pending_connections_, [now](const PendingConnection& pending) {
      return !pending.socket.is_open() || pending.deadline <= now;
    });
    if (entries.back().revents != 0 && !stop_token.stop_requested()) accept_connection();
  }
}

void RequestServer::accept_connection() {
  FileDescriptor socket(::accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC));
  if (!socket.is_open()) {
    // The listener stays readable while there is no free descriptor.
    std::this_thread::sleep_for(kRetryInterval);
    return;
  }
  set_socket_option(socket.get(), SOL_SOCKET, SO_RCVLOWAT, kStreamGreetingBytes);
  if (pending_connections_.size() == kMaxPendingConnectionCount) pending_connections_.pop_front();
  pending_connections_.push_back({std::move(socket), get_monotonic_time() + kGreetingTimeoutNs});
}

void RequestServer::check_greeting(FileDescriptor socket, const std::stop_token& stop_token) {
  set_socket_option(socket.get(), SOL_SOCKET, SO_RCVLOWAT, 1);
  if (has_authentic_greeting(socket.get(), key_)) {
    wait_for_free_connection(stop_token);
    return start_connection(std::move(socket));
  }
  try {
    // The server's half of the handshake tells the client that the keys or the versions differ.
    SecureStream::accept(std::move(socket), key_, {.idle_timeout_ns = 0});
  } catch (const StreamError&) {
    return;
  }
}

void RequestServer::wait_for_free_connection(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  while (!stop_token.stop_requested()) {
    connections_.remove_if([](const Connection& connection) { return connection.is_closed; });
    if (connections_.size() < max_connection_count_) return;
    const Connection& oldest = *std::ranges::min_element(connections_, {}, &Connection::eviction_time);
    if (oldest.eviction_time <= get_monotonic_time()) ::shutdown(oldest.socket.get(), SHUT_RDWR);
    changed_.wait_for(lock, kRetryInterval);
  }
}

void RequestServer::start_connection(FileDescriptor socket) {
  Connection& connection = connections_.emplace_back();
  connection.socket = std::move(socket);
  set_eviction_delay(connection, kEvictionDelayNs);
  try {
    connection.thread = std::jthread([this, &connection] { serve_connection(connection); });
  } catch (const std::system_error&) {
    connections_.pop_back();
  }
}

void RequestServer::serve_connection(Connection& connection) {
  try {
    const WaitLimit limit{kIdleTimeoutNs};
    SecureStream stream =
        SecureStream::accept(FileDescriptor(::fcntl(connection.socket.get(), F_DUPFD_CLOEXEC, 0)), key_, limit);
    while (true) {
      const std::size_t length = stream.receive_length(max_request_bytes_, limit);
      std::vector<std::byte> buffer = request_buffers_.take_buffer();
      const Bytes request = stream.receive_body(length, buffer, limit);
      set_eviction_delay(connection, kNever);
      const std::vector<std::byte> reply = make_reply(handle_request_, request);
      request_buffers_.return_buffer(std::move(buffer));
      set_eviction_delay(connection, kEvictionDelayNs);
      stream.send_message(reply, limit);
      set_eviction_delay(connection, 0);
    }
  } catch (const std::exception&) {
    // Every connection ends this way. A client that still needs a reply asks again, or asks another host.
    ::shutdown(connection.socket.get(), SHUT_RDWR);
  }
  const std::lock_guard lock(mutex_);
  connection.is_closed = true;
  changed_.notify_one();
}

void RequestServer::set_eviction_delay(Connection& connection, Nanoseconds delay_ns) {
  const std::lock_guard lock(mutex_);
  connection.eviction_time = add_duration(get_monotonic_time(), delay_ns);
  changed_.notify_one();
}

}  // namespace rankscan::transport
