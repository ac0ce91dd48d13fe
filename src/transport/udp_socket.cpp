#include "transport/udp_socket.hpp"

#include <fmt/core.h>
#include <linux/pkt_sched.h>
#include <linux/sockios.h>
#include <netinet/ip.h>
#include <netinet/ip6.h>
#include <netinet/udp.h>
#include <poll.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cstring>
#include <utility>

#include "system/clock.hpp"
#include "system/diagnostic.hpp"
#include "system/polling.hpp"
#include "system/system_error.hpp"
#include "system/timespec.hpp"

namespace rankscan::transport {
namespace {

FileDescriptor open_udp_socket(const protocol::Address& address) {
  const int family = SocketAddress(address).get_family();
  FileDescriptor socket(::socket(family, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (socket.is_open()) return socket;
  const int error_number = errno;
  throw_system_error(error_number == EAFNOSUPPORT ? StatusCode::kUnavailable : StatusCode::kResourceExhausted,
                     error_number, "cannot open a UDP socket for " + format_address(address));
}

bool set_option(int socket, int level, int name, int value) {
  return ::setsockopt(socket, level, name, &value, sizeof value) == 0;
}

int get_option(int socket, int level, int name) {
  int value = 0;
  socklen_t length = sizeof value;
  if (::getsockopt(socket, level, name, &value, &length) != 0) {
    const int error_number = errno;
    throw_system_error(StatusCode::kUnavailable, error_number, fmt::format("cannot read socket option {}", name));
  }
  return value;
}

// The kernel caps the sizes at net.core.rmem_max and net.core.wmem_max.
void enlarge_buffers(int socket) {
  set_option(socket, SOL_SOCKET, SO_RCVBUF, kDefaultSocketBufferBytes);
  set_option(socket, SOL_SOCKET, SO_SNDBUF, kDefaultSocketBufferBytes);
}

// The error may be temporary, so it fails nothing. But if it persists, the timeout that follows cannot name it.
void report_send_error(int error_number, const msghdr& message) {
  constexpr std::array kReportedErrors = {EPERM,    EACCES,        ENETUNREACH, EHOSTUNREACH,
                                          ENETDOWN, EADDRNOTAVAIL, EAFNOSUPPORT};
  static std::array<std::atomic<bool>, kReportedErrors.size()> is_reported{};
  const auto* const error = std::ranges::find(kReportedErrors, error_number);
  if (error == kReportedErrors.end() || is_reported[error - kReportedErrors.begin()].exchange(true)) return;
  SocketAddress destination;
  std::memcpy(destination.get_pointer(), message.msg_name, message.msg_namelen);
  print_diagnostic(fmt::format("warning: cannot send a UDP datagram to {}: {}; check this host's firewall and routes",
                               format_address(destination.to_address()),
                               std::generic_category().message(error_number)));
}

}  // namespace

FileDescriptor bind_udp_socket(const protocol::Address& local) {
  return bind_udp_socket(local, {local.port, local.port});
}

FileDescriptor bind_udp_socket(const protocol::Address& local, PortRange ports) {
  if (ports.first > ports.last) {
    throw Error(StatusCode::kInvalidArgument, fmt::format("port range {}-{} is empty", ports.first, ports.last));
  }
  FileDescriptor socket = open_udp_socket(local);
  enlarge_buffers(socket.get());
  if (!is_ipv4(local)) {
    set_option(socket.get(), IPPROTO_IPV6, IPV6_V6ONLY, 1);
    // The ranks, which get the socket from their agent, do not know the interface.
    const in6_pktinfo packet_info{.ipi6_ifindex = get_link_local_interface()};
    ::setsockopt(socket.get(), IPPROTO_IPV6, IPV6_PKTINFO, &packet_info, sizeof packet_info);
  }

  int error_number = EADDRINUSE;
  for (int port = ports.first; port <= ports.last && error_number == EADDRINUSE; ++port) {
    if (ports.reserved_interval != 0 && (port - ports.first + 1) % ports.reserved_interval == 0) continue;
    SocketAddress address({local.ip, static_cast<std::uint16_t>(port)});
    if (::bind(socket.get(), address.get_pointer(), address.get_length()) == 0) return socket;
    error_number = errno;
  }
  std::string context = "cannot bind a UDP socket to " + format_address({local.ip, ports.first});
  if (ports.last != ports.first) context += fmt::format("-{}", ports.last);
  throw_system_error(StatusCode::kUnavailable, error_number, context);
}

void prioritize_socket(int socket) {
  // AF21 is the class for low-latency data. Setting it resets the priority, so it comes first.
  set_option(socket, IPPROTO_IP, IP_TOS, IPTOS_DSCP_AF21);
  set_option(socket, IPPROTO_IPV6, IPV6_TCLASS, IPTOS_DSCP_AF21);
  set_option(socket, SOL_SOCKET, SO_PRIORITY, TC_PRIO_INTERACTIVE);
}

protocol::Address get_bound_address(int socket) {
  SocketAddress address;
  socklen_t length = address.get_length();
  if (::getsockname(socket, address.get_pointer(), &length) != 0) {
    const int error_number = errno;
    throw_system_error(StatusCode::kUnavailable, error_number, "cannot read the address of a socket");
  }
  return address.to_address();
}

std::size_t get_receive_buffer_bytes(int socket) { return get_option(socket, SOL_SOCKET, SO_RCVBUF); }

std::uint32_t get_send_queue_bytes(int socket) {
  int byte_count = 0;
  ::ioctl(socket, SIOCOUTQ, &byte_count);
  return static_cast<std::uint32_t>(byte_count);
}

Route find_route(const protocol::Address& peer) {
  const FileDescriptor socket = open_udp_socket(peer);
  SocketAddress address(peer);
  if (::connect(socket.get(), address.get_pointer(), address.get_length()) != 0) {
    const int error_number = errno;
    throw_system_error(StatusCode::kUnavailable, error_number, "no route to " + format_address(peer));
  }
  const std::size_t ip_payload_bytes = is_ipv4(peer)
                                           ? get_option(socket.get(), IPPROTO_IP, IP_MTU) - sizeof(iphdr)
                                           : get_option(socket.get(), IPPROTO_IPV6, IPV6_MTU) - sizeof(ip6_hdr);
  const auto payload_bytes = static_cast<std::uint32_t>(ip_payload_bytes - sizeof(udphdr));
  return {{get_bound_address(socket.get()).ip, 0}, std::min(payload_bytes, kMaxUdpPayloadBytes)};
}

std::optional<RawDatagram> receive_datagram(int socket, std::span<std::byte> buffer) {
  while (true) {
    SocketAddress source;
    socklen_t length = source.get_length();
    // MSG_TRUNC returns the full length of a datagram that does not fit.
    const ssize_t byte_count =
        ::recvfrom(socket, buffer.data(), buffer.size(), MSG_DONTWAIT | MSG_TRUNC, source.get_pointer(), &length);
    if (byte_count < 0) return std::nullopt;
    if (std::cmp_less_equal(byte_count, buffer.size()))
      return RawDatagram{buffer.first(byte_count), source.to_address()};
  }
}

void send_datagram(int socket, const protocol::Address& destination, Bytes bytes) {
  SocketAddress address(destination);
  iovec vector{const_cast<std::byte*>(bytes.data()), bytes.size()};
  mmsghdr message{
      {.msg_name = address.get_pointer(), .msg_namelen = address.get_length(), .msg_iov = &vector, .msg_iovlen = 1}};
  send_datagrams(socket, {&message, 1});
}

std::size_t send_datagrams(int socket, std::span<mmsghdr> messages, Nanoseconds timeout_ns) {
  const std::size_t message_count = messages.size();
  std::optional<Nanoseconds> deadline;
  while (!messages.empty()) {
    const int sent_count = ::sendmmsg(socket, messages.data(), static_cast<unsigned>(messages.size()), MSG_DONTWAIT);
    if (sent_count > 0) {
      messages = messages.subspan(sent_count);
    } else if (errno != EAGAIN) {
      report_send_error(errno, messages.front().msg_hdr);
      messages = messages.subspan(1);  // The error concerns one destination, so the others are still served.
    } else {
      const Nanoseconds now = get_monotonic_time();
      if (!deadline) deadline = now + timeout_ns;
      if (now >= *deadline) break;
      wait_for_event(socket, POLLOUT, *deadline);
    }
  }
  return message_count - messages.size();
}

}  // namespace rankscan::transport
