// Sockets on the loopback interface, and conversions between text and bytes.
#pragma once

#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

#include "loopback_host.hpp"
#include "system/clock.hpp"
#include "system/polling.hpp"
#include "transport/udp_socket.hpp"

namespace rankscan::transport {

inline Bytes to_bytes(std::string_view text) { return std::as_bytes(std::span(text)); }
inline std::string to_text(Bytes bytes) { return {reinterpret_cast<const char*>(bytes.data()), bytes.size()}; }

struct LoopbackSocket {
  // On 127.0.0.1 it could get the port of another test's killed process, and the datagrams that are still sent there.
  explicit LoopbackSocket(const protocol::Address& local = resolve_address(test::get_loopback_host(), 0))
      : descriptor(bind_udp_socket(local)), address(get_bound_address(descriptor.get())) {}

  [[nodiscard]] int get() const { return descriptor.get(); }

  void wait_for_datagram() const {
    constexpr Nanoseconds kTimeoutNs = 30'000'000'000;
    if (!wait_until_readable(get(), get_monotonic_time() + kTimeoutNs)) throw std::runtime_error("no datagram arrived");
  }

  // The result is valid until the next call.
  RawDatagram receive() {
    wait_for_datagram();
    return receive_datagram(get(), buffer).value();
  }

  FileDescriptor descriptor;
  protocol::Address address;
  std::vector<std::byte> buffer = std::vector<std::byte>(kMaxUdpPayloadBytes);
};

}  // namespace rankscan::transport
