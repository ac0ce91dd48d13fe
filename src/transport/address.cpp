#include "transport/address.hpp"

#include <arpa/inet.h>
#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <charconv>
#include <cstring>

#include "rankscan/status.hpp"
#include "transport/name_lookup.hpp"

namespace rankscan::transport {
namespace {

constexpr std::array<std::uint8_t, 12> kIpv4Prefix = {0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff};

std::atomic<std::uint32_t> link_local_interface = 0;

protocol::Address make_ipv4_address(in_addr_t network_order_ip, std::uint16_t port) {
  protocol::Address address{.port = port};
  std::copy(kIpv4Prefix.begin(), kIpv4Prefix.end(), address.ip.begin());
  std::memcpy(&address.ip[kIpv4Prefix.size()], &network_order_ip, sizeof network_order_ip);
  return address;
}

[[noreturn]] void throw_malformed_address(std::string_view text) {
  throw Error(StatusCode::kInvalidArgument,
              fmt::format("address '{}' is not HOST:PORT or [IPV6]:PORT with a port from 1 to 65535", text));
}

}  // namespace

protocol::Address get_loopback_address(std::uint16_t port) { return make_ipv4_address(htonl(INADDR_LOOPBACK), port); }

protocol::Address get_wildcard_address(const protocol::Address& peer, std::uint16_t port) {
  return is_ipv4(peer) ? make_ipv4_address(htonl(INADDR_ANY), port) : protocol::Address{.port = port};
}

bool is_ipv4(const protocol::Address& address) {
  return std::equal(kIpv4Prefix.begin(), kIpv4Prefix.end(), address.ip.begin());
}

std::uint32_t get_link_local_interface() { return link_local_interface; }

protocol::Address resolve_address(const std::string& host, std::uint16_t port) {
  std::vector<SocketAddress> addresses = look_up_host(host);

  // The resolver's order depends on the local interfaces, but all hosts of a job must choose the same IP version.
  auto chosen = std::ranges::find(addresses, AF_INET, &SocketAddress::get_family);
  if (chosen == addresses.end()) chosen = addresses.begin();

  if (const auto* ipv6 = reinterpret_cast<const sockaddr_in6*>(chosen->get_pointer());
      chosen->get_family() == AF_INET6 && IN6_IS_ADDR_LINKLOCAL(&ipv6->sin6_addr)) {
    if (ipv6->sin6_scope_id == 0) {
      throw Error(
          StatusCode::kInvalidArgument,
          fmt::format("host '{}' has a link-local address, which needs this host's interface, as in fe80::1%eth0",
                      host));
    }
    link_local_interface = ipv6->sin6_scope_id;
  }
  return {chosen->to_address().ip, port};
}

protocol::Address resolve_host_and_port(std::string_view text) {
  const std::size_t colon = text.rfind(':');
  if (colon == std::string_view::npos) throw_malformed_address(text);

  std::uint16_t port = 0;
  const char* const text_end = text.data() + text.size();
  const auto [port_end, error] = std::from_chars(text.data() + colon + 1, text_end, port);
  if (error != std::errc() || port_end != text_end || port == 0) throw_malformed_address(text);

  std::string_view host = text.substr(0, colon);
  if (host.starts_with('[') && host.ends_with(']')) {
    host = host.substr(1, host.size() - 2);
  } else if (host.find_first_of(":[]") != std::string_view::npos) {
    throw_malformed_address(text);
  }
  if (host.empty()) throw_malformed_address(text);
  return resolve_address(std::string(host), port);
}

std::string format_address(const protocol::Address& address) {
  std::array<char, INET6_ADDRSTRLEN> ip{};
  if (is_ipv4(address)) {
    ::inet_ntop(AF_INET, &address.ip[kIpv4Prefix.size()], ip.data(), ip.size());
    return fmt::format("{}:{}", ip.data(), address.port);
  }
  ::inet_ntop(AF_INET6, address.ip.data(), ip.data(), ip.size());
  return fmt::format("[{}]:{}", ip.data(), address.port);
}

SocketAddress::SocketAddress(const protocol::Address& address) {
  if (is_ipv4(address)) {
    sockaddr_in ipv4{.sin_family = AF_INET, .sin_port = htons(address.port)};
    std::memcpy(&ipv4.sin_addr, &address.ip[kIpv4Prefix.size()], sizeof ipv4.sin_addr);
    std::memcpy(&storage_, &ipv4, sizeof ipv4);
  } else {
    storage_.sin6_family = AF_INET6;
    storage_.sin6_port = htons(address.port);
    std::memcpy(&storage_.sin6_addr, address.ip.data(), address.ip.size());
    if (IN6_IS_ADDR_LINKLOCAL(&storage_.sin6_addr)) storage_.sin6_scope_id = link_local_interface;
  }
}

protocol::Address SocketAddress::to_address() const {
  if (get_family() == AF_INET) {
    sockaddr_in ipv4{};
    std::memcpy(&ipv4, &storage_, sizeof ipv4);
    return make_ipv4_address(ipv4.sin_addr.s_addr, ntohs(ipv4.sin_port));
  }
  protocol::Address address{.port = ntohs(storage_.sin6_port)};
  std::memcpy(address.ip.data(), &storage_.sin6_addr, address.ip.size());
  return address;
}

}  // namespace rankscan::transport
