// Conversions between protocol::Address, text and socket addresses.
#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

#include <cstdint>
#include <string>
#include <string_view>

#include "protocol/epoch_config.hpp"

namespace rankscan::transport {

// 127.0.0.1.
protocol::Address get_loopback_address(std::uint16_t port = 0);
// All local addresses of the IP version of `peer`.
protocol::Address get_wildcard_address(const protocol::Address& peer, std::uint16_t port = 0);
bool is_ipv4(const protocol::Address& address);

// The interface of the link-local IPv6 address that this process has resolved last, such as fe80::1%eth0, or 0. An
// interface index has no meaning on another host, so protocol::Address omits it, and a job uses one link.
std::uint32_t get_link_local_interface();

// Resolves a host name or a numeric address, and prefers IPv4. Throws Error(kUnavailable).
protocol::Address resolve_address(const std::string& host, std::uint16_t port);
// Resolves "HOST:PORT" or "[IPV6]:PORT". Throws Error(kInvalidArgument) for other text, or Error(kUnavailable).
protocol::Address resolve_host_and_port(std::string_view text);
// Returns "10.0.0.1:7000" or "[fd00::1]:7000".
std::string format_address(const protocol::Address& address);

// AF_INET for an IPv4-mapped address, so that hosts without IPv6 work; otherwise AF_INET6.
class SocketAddress {
 public:
  SocketAddress() = default;  // With room for either family, for a system call to fill in.
  explicit SocketAddress(const protocol::Address& address);

  [[nodiscard]] protocol::Address to_address() const;
  [[nodiscard]] int get_family() const { return storage_.sin6_family; }
  [[nodiscard]] sockaddr* get_pointer() { return reinterpret_cast<sockaddr*>(&storage_); }
  [[nodiscard]] socklen_t get_length() const { return get_family() == AF_INET ? sizeof(sockaddr_in) : sizeof storage_; }

 private:
  sockaddr_in6 storage_{};
};

}  // namespace rankscan::transport
