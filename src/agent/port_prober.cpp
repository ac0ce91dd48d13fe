#include "agent/port_prober.hpp"

#include <sys/socket.h>

#include <algorithm>
#include <cerrno>

#include "transport/address.hpp"

namespace rankscan::agent {
namespace {

// Any failure leaves the host to the suspicion timeout.
FileDescriptor send_empty_datagram(const protocol::Address& destination) {
  transport::SocketAddress address(destination);
  FileDescriptor socket(::socket(address.get_family(), SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  const bool is_sent =
      ::connect(socket.get(), address.get_pointer(), address.get_length()) == 0 && ::send(socket.get(), "", 0, 0) == 0;
  return is_sent ? std::move(socket) : FileDescriptor();
}

}  // namespace

std::vector<int> PortProber::find_closed_ports(const std::vector<int>& silent_hosts,
                                               std::span<const protocol::Peer> peers) {
  std::erase_if(sockets_, [&](const auto& entry) { return std::ranges::count(silent_hosts, entry.first) == 0; });
  std::vector<int> closed_hosts;
  for (const int host : silent_hosts) {
    if (!sockets_.contains(host)) sockets_[host] = send_empty_datagram(peers[host].address);
    if (::recv(sockets_[host].get(), nullptr, 0, 0) < 0 && errno == ECONNREFUSED) closed_hosts.push_back(host);
  }
  return closed_hosts;
}

}  // namespace rankscan::agent
