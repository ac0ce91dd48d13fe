#include "transport/request_server.hpp"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/socket.h>

#include <algorithm>
#include <chrono>
#include <string_view>
#include <system_error>

#include "system/clock.hpp"
#include "system/polling.hpp"
#include "system/timespec.hpp"

namespace rankscan::transport {
namespace {

constexpr Nanoseconds kIdleTimeoutNs = 60'000'000'000;
constexpr Nanoseconds kIdleCheckIntervalNs = 10'000'000'000;
constexpr int kWorkerTimeoutMs = 2000;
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

FileDescriptor check_descriptor(int descriptor) {
  if (descriptor < 0) throw std::system_error(errno, std::generic_category(), "cannot start a request server");
  return FileDescriptor(descriptor);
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
      max_request_bytes_(max_request_bytes),
      poller_(check_descriptor(::epoll_create1(EPOLL_CLOEXEC))),
      stop_event_(check_descriptor(::eventfd(0, EFD_CLOEXEC))),
      max_connection_count_(max_connection_count) {
  watch_descriptor(poller_.get(), stop_event_.get());
  acceptor_ = std::jthread([this](const std::stop_token& stop_token) { accept_connections(stop_token); });
}

RequestServer::~RequestServer() {
  acceptor_.request_stop();
  ::shutdown(listener_.get(), SHUT_RDWR);
  acceptor_.join();
  std::unique_lock lock(mutex_);
  is_stopping_ = true;
  ::eventfd_write(stop_event_.get(), 1);
  for (const auto& [descriptor, connection] : connections_) ::shutdown(descriptor, SHUT_RDWR);
  changed_.wait(lock, [this] { return workers_.empty(); });
}

void RequestServer::set_max_connection_count(std::size_t count) {
  const std::scoped_lock lock(mutex_);
  max_connection_count_ = count;
}

void RequestServer::accept_connections(const std::stop_token& stop_token) {
  // The kernel keeps a silent connection for a second, so a client's greeting usually arrives before its acceptance.
  set_socket_option(listener_.get(), IPPROTO_TCP, TCP_DEFER_ACCEPT, 1);
  while (!stop_token.stop_requested()) {
    try {
      poll_connections(stop_token);
    } catch (const std::bad_alloc&) {
      // The affected connection is closed, and its client retries.
      std::erase_if(pending_connections_, [](const PendingConnection& pending) { return !pending.socket.is_open(); });
      std::this_thread::sleep_for(kRetryInterval);
    }
  }
}

void RequestServer::poll_connections(const std::stop_token& stop_token) {
  for (Nanoseconds check_time = 0; !stop_token.stop_requested();) {
    std::vector<pollfd> entries;
    entries.reserve(pending_connections_.size() + 1);
    for (const PendingConnection& pending : pending_connections_) entries.push_back({pending.socket.get(), POLLIN});
    entries.push_back({listener_.get(), POLLIN});
    const Nanoseconds now = get_monotonic_time();
    if (now >= check_time) {
      close_idle_connections(now);
      check_time = now + kIdleCheckIntervalNs;
    }
    const Nanoseconds deadline = pending_connections_.empty() ? check_time : pending_connections_[0].deadline;
    const timespec timeout = to_timespec(deadline - now);
    if (::ppoll(entries.data(), entries.size(), &timeout, nullptr) < 0) continue;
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
    if (connections_.size() < max_connection_count_) return;
    const auto oldest =
        std::ranges::min_element(connections_, {}, [](const auto& entry) { return entry.second.eviction_time; });
    if (oldest->second.eviction_time <= get_monotonic_time()) ::shutdown(oldest->first, SHUT_RDWR);
    keep_worker_waiting();
    changed_.wait_for(lock, kRetryInterval);
  }
}

// The handshake does not wait, because the client's greeting has arrived and the send buffer is empty.
void RequestServer::start_connection(FileDescriptor socket) try {
  const int descriptor = socket.get();
  Connection connection{SecureStream::accept(std::move(socket), key_, {.idle_timeout_ns = 0}),
                        get_monotonic_time() + kEvictionDelayNs};
  const std::scoped_lock lock(mutex_);
  watch_connection(connections_.emplace(descriptor, std::move(connection)).first->second, EPOLL_CTL_ADD);
  keep_worker_waiting();
} catch (const StreamError&) {
  return;
}

void RequestServer::close_idle_connections(Nanoseconds now) {
  const std::scoped_lock lock(mutex_);
  for (const auto& [descriptor, connection] : connections_) {
    if (connection.is_idle && now - connection.eviction_time > kIdleTimeoutNs) ::shutdown(descriptor, SHUT_RDWR);
  }
}

void RequestServer::watch_connection(Connection& connection, int operation) {
  const int descriptor = connection.stream.get_descriptor();
  connection.is_idle = true;
  epoll_event event{.events = EPOLLIN | EPOLLONESHOT, .data = {.fd = descriptor}};
  if (::epoll_ctl(poller_.get(), operation, descriptor, &event) != 0) connections_.erase(descriptor);
}

// A handler may wait for the request of another connection.
void RequestServer::keep_worker_waiting() {
  if (waiting_worker_count_ > 0) return;
  try {
    std::list<std::jthread> worker(1);
    worker.front() = std::jthread(&RequestServer::run_worker, this, worker.begin());
    workers_.splice(workers_.end(), worker);
    ++waiting_worker_count_;
  } catch (const std::exception&) {
    return;  // There is no thread or no memory. The next request or connection tries again.
  }
}

void RequestServer::run_worker(std::list<std::jthread>::iterator worker) {
  std::jthread previous_worker;
  while (true) {
    epoll_event event{};
    const int event_count = ::epoll_wait(poller_.get(), &event, 1, kWorkerTimeoutMs);
    std::unique_lock lock(mutex_);
    if (is_stopping_ || (event_count == 0 && waiting_worker_count_ > 1)) {
      --waiting_worker_count_;
      previous_worker = std::exchange(exited_worker_, std::move(*worker));
      workers_.erase(worker);
      changed_.notify_one();
      return;
    }
    if (event_count <= 0) continue;
    const int descriptor = event.data.fd;
    --waiting_worker_count_;
    keep_worker_waiting();
    Connection& connection = connections_.at(descriptor);
    connection.is_idle = false;
    lock.unlock();
    const bool is_usable = serve_request(connection);
    lock.lock();
    ++waiting_worker_count_;
    if (is_usable) {
      connection.eviction_time = get_monotonic_time();
      watch_connection(connection, EPOLL_CTL_MOD);
    } else {
      // A forked child may have a copy of the descriptor.
      ::shutdown(descriptor, SHUT_RDWR);
      connections_.erase(descriptor);
    }
    changed_.notify_one();
  }
}

bool RequestServer::serve_request(Connection& connection) try {
  const WaitLimit limit{kIdleTimeoutNs};
  const std::size_t length = connection.stream.receive_length(max_request_bytes_, limit);
  std::vector<std::byte> buffer = request_buffers_.take_buffer();
  const Bytes request = connection.stream.receive_body(length, buffer, limit);
  set_eviction_delay(connection, kNever);
  const std::vector<std::byte> reply = make_reply(handle_request_, request);
  request_buffers_.return_buffer(std::move(buffer));
  set_eviction_delay(connection, kEvictionDelayNs);
  connection.stream.send_message(reply, limit);
  return true;
} catch (const std::exception&) {
  // Every connection ends this way. A client that still needs a reply asks again, or asks another host.
  return false;
}

void RequestServer::set_eviction_delay(Connection& connection, Nanoseconds delay_ns) {
  const std::lock_guard lock(mutex_);
  connection.eviction_time = add_duration(get_monotonic_time(), delay_ns);
}

}  // namespace rankscan::transport
