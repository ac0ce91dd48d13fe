#include "transport/stream_mesh.hpp"

#include <netinet/tcp.h>
#include <sys/epoll.h>

#include <cstdlib>
#include <cstring>

#include "transport/system_error.hpp"
#include "transport/udp_socket.hpp"

namespace rankscan::transport {

StreamMesh::StreamMesh(int udp_socket) : poller_(::epoll_create1(EPOLL_CLOEXEC)) {
  SocketAddress address(get_bound_address(udp_socket));
  listener_ = FileDescriptor(::socket(address.get_family(), SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  const int is_enabled = 1;
  ::setsockopt(listener_.get(), SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof is_enabled);
  check_system_call(::bind(listener_.get(), address.get_pointer(), address.get_length()), "bind a TCP socket");
  check_system_call(::listen(listener_.get(), SOMAXCONN), "listen");
  watch(listener_.get(), EPOLLIN);
  watch(udp_socket, EPOLLIN);
}

void StreamMesh::watch(int descriptor, std::uint32_t events) const {
  epoll_event event{.events = events, .data = {.fd = descriptor}};
  check_system_call(::epoll_ctl(poller_.get(), EPOLL_CTL_ADD, descriptor, &event), "watch a TCP socket");
}

bool StreamMesh::connect(const protocol::Address& destination) {
  current_ = &outbound_[{destination.ip, destination.port}];
  if (current_->socket.is_open()) return true;
  SocketAddress address(destination);
  FileDescriptor socket(::socket(address.get_family(), SOCK_STREAM | SOCK_CLOEXEC, 0));
  const int is_enabled = 1;
  const int buffer_bytes = kDefaultSocketBufferBytes;
  ::setsockopt(socket.get(), IPPROTO_TCP, TCP_NODELAY, &is_enabled, sizeof is_enabled);
  ::setsockopt(socket.get(), SOL_SOCKET, SO_SNDBUF, &buffer_bytes, sizeof buffer_bytes);
  const char* const algorithm = std::getenv("RANKSCAN_TCP");
  check_system_call(::setsockopt(socket.get(), IPPROTO_TCP, TCP_CONGESTION, algorithm,
                                 static_cast<socklen_t>(std::strlen(algorithm))),
                    "select the congestion control of RANKSCAN_TCP");
  if (::connect(socket.get(), address.get_pointer(), address.get_length()) != 0) return false;
  watch(socket.get(), EPOLLOUT | EPOLLET);
  current_->socket = std::move(socket);
  return true;
}

std::span<std::byte> StreamMesh::append(std::size_t byte_count) {
  const auto length = static_cast<std::uint32_t>(byte_count);
  const std::size_t offset = std::exchange(current_->end, current_->end + sizeof length + byte_count);
  if (current_->buffer.size() < current_->end) current_->buffer.resize(current_->end);
  std::memcpy(&current_->buffer[offset], &length, sizeof length);
  return {&current_->buffer[offset + sizeof length], byte_count};
}

void StreamMesh::flush() {
  for (auto& [address, connection] : outbound_) {
    if (connection.begin == connection.end) continue;
    const ssize_t sent_bytes = ::send(connection.socket.get(), &connection.buffer[connection.begin],
                                      connection.end - connection.begin, MSG_DONTWAIT | MSG_NOSIGNAL);
    if (sent_bytes > 0) connection.begin += sent_bytes;
    if (connection.begin == connection.end || (sent_bytes < 0 && errno != EAGAIN))
      connection.begin = connection.end = 0;
  }
}

std::optional<std::span<std::byte>> StreamMesh::read_frame(Connection& connection) {
  auto& [socket, buffer, begin, end] = connection;
  while (true) {
    std::uint32_t length = 0;
    if (end - begin >= sizeof length) {
      std::memcpy(&length, &buffer[begin], sizeof length);
      if (end - begin >= sizeof length + length) {
        begin += sizeof length + length;
        return std::span(buffer).subspan(begin - length, length);
      }
    }
    std::memmove(buffer.data(), buffer.data() + begin, end - begin);
    end -= std::exchange(begin, 0);
    const ssize_t byte_count = ::recv(socket.get(), buffer.data() + end, buffer.size() - end, MSG_DONTWAIT);
    if (byte_count == 0 || (byte_count < 0 && errno != EAGAIN)) socket = {};
    if (byte_count <= 0) return std::nullopt;
    end += byte_count;
  }
}

std::optional<std::span<std::byte>> StreamMesh::receive() {
  if (ready_sockets_.empty()) {
    flush();
    std::array<epoll_event, 64> events;
    const int count = ::epoll_wait(poller_.get(), events.data(), events.size(), 0);
    for (int index = 0; index < count; ++index) {
      int socket = events[index].data.fd;
      if (socket == listener_.get() && (socket = ::accept4(socket, nullptr, nullptr, SOCK_CLOEXEC)) >= 0) {
        inbound_[socket] = {FileDescriptor(socket), std::vector<std::byte>(std::size_t{256} << 10)};
        watch(socket, EPOLLIN);
      }
      if (inbound_.contains(socket)) ready_sockets_.push_back(socket);
    }
  }
  for (; !ready_sockets_.empty(); ready_sockets_.pop_back()) {
    if (const auto frame = read_frame(inbound_[ready_sockets_.back()])) return frame;
  }
  return std::nullopt;
}

}  // namespace rankscan::transport
