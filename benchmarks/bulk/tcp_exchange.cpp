#include "tcp_exchange.hpp"

#include <netinet/tcp.h>
#include <poll.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>

#include "system/polling.hpp"
#include "system/system_error.hpp"
#include "transport/address.hpp"
#include "transport/secure_stream.hpp"
#include "transport/udp_socket.hpp"

namespace rankscan::benchmarks {

TcpExchange::TcpExchange(Communicator& job, const std::string& host_and_port)
    : rank_(job.rank()), connections_(job.size()) {
  const protocol::Address first = transport::resolve_host_and_port(host_and_port);
  const std::array own = {
      protocol::Address{transport::find_route(first).local.ip, static_cast<std::uint16_t>(first.port + rank_)}};
  const FileDescriptor listener = transport::listen_for_streams(own[0]);
  std::vector<protocol::Address> addresses(job.size());
  job.all_gather(own, addresses).throw_if_failed();
  for (int peer = 0; peer < rank_; ++peer) {
    transport::SocketAddress address(addresses[peer]);
    connections_[peer] = FileDescriptor(::socket(address.get_family(), SOCK_STREAM, 0));
    check_system_call(::connect(connections_[peer].get(), address.get_pointer(), address.get_length()), "connect");
    check_system_call(static_cast<int>(::send(connections_[peer].get(), &rank_, sizeof rank_, 0)), "send the rank");
  }
  for (int count = rank_ + 1; count < job.size(); ++count) {
    wait_until_readable(listener.get(), kNever);
    FileDescriptor connection(check_system_call(::accept(listener.get(), nullptr, nullptr), "accept a connection"));
    int peer = 0;
    check_system_call(static_cast<int>(::recv(connection.get(), &peer, sizeof peer, MSG_WAITALL)), "receive a rank");
    connections_.at(peer) = std::move(connection);
  }
  const int is_enabled = 1;
  for (const FileDescriptor& connection : connections_) {
    if (connection.is_open()) ::setsockopt(connection.get(), IPPROTO_TCP, TCP_NODELAY, &is_enabled, sizeof is_enabled);
  }
}

void TcpExchange::exchange_blocks(std::span<const std::byte> input, std::span<std::byte> output) {
  struct Transfer {
    std::span<const std::byte> unsent;
    std::span<std::byte> missing;
  };
  const std::size_t block_bytes = input.size() / connections_.size();
  std::ranges::copy(input.subspan(rank_ * block_bytes, block_bytes), output.data() + rank_ * block_bytes);
  std::vector<Transfer> transfers;
  std::vector<pollfd> events;
  for (std::size_t distance = 1; distance < connections_.size(); ++distance) {
    const std::size_t peer = (rank_ + distance) % connections_.size();
    transfers.push_back({input.subspan(peer * block_bytes, block_bytes), output.subspan(peer * block_bytes, block_bytes)});
    events.push_back({.fd = connections_[peer].get(), .events = POLLIN | POLLOUT});
  }
  const auto count_bytes = [](ssize_t result) -> std::size_t {
    if (result > 0 || (result < 0 && errno == EAGAIN)) return std::max<ssize_t>(result, 0);
    throw Error(StatusCode::kUnavailable, "a TCP connection of the all-to-all has ended");
  };
  for (std::size_t open_count = events.size(); open_count != 0;) {
    check_system_call(::poll(events.data(), events.size(), -1), "poll the connections");
    for (std::size_t index = 0; index < events.size(); ++index) {
      pollfd& event = events[index];
      if (event.revents == 0) continue;
      auto& [unsent, missing] = transfers[index];
      if (!unsent.empty())
        unsent = unsent.subspan(count_bytes(::send(event.fd, unsent.data(), unsent.size(), MSG_DONTWAIT | MSG_NOSIGNAL)));
      if (!missing.empty())
        missing = missing.subspan(count_bytes(::recv(event.fd, missing.data(), missing.size(), MSG_DONTWAIT)));
      event.events = static_cast<short>((unsent.empty() ? 0 : POLLOUT) | (missing.empty() ? 0 : POLLIN));
      if (event.events != 0) continue;
      event.fd = -1;
      --open_count;
    }
  }
}

}  // namespace rankscan::benchmarks
