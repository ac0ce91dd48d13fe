// Non-blocking UDP sockets.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>

#include "protocol/platform.hpp"
#include "system/file_descriptor.hpp"
#include "transport/address.hpp"

namespace rankscan::transport {

// The largest UDP payload over IPv4.
inline constexpr std::uint32_t kMaxUdpPayloadBytes = 65507;
inline constexpr std::size_t kDefaultSocketBufferBytes = std::size_t{16} << 20;

// Long enough for a busy interface to drain, and short against any call's timeout.
inline constexpr Nanoseconds kSendTimeoutNs = 20'000'000;

// Inclusive. The default lets the kernel choose.
struct PortRange {
  std::uint16_t first = 0;
  std::uint16_t last = 0;
  std::uint16_t reserved_interval = 0;  // If not 0, every port at such an interval from first - 1 is left free.
};

// Returns a non-blocking, close-on-exec socket, whose buffers are as near kDefaultSocketBufferBytes as the kernel
// permits. It reaches peers of the IP version of `local` only. Port 0 lets the kernel choose.
// Throws Error(kUnavailable) if the address is in use or not local, or Error(kResourceExhausted).
FileDescriptor bind_udp_socket(const protocol::Address& local);
// Binds to the first free port of `ports`; local.port is ignored.
FileDescriptor bind_udp_socket(const protocol::Address& local, PortRange ports);

// Asks the host's queueing discipline and the switches to forward the socket's datagrams before bulk data.
void prioritize_socket(int socket);

protocol::Address get_bound_address(int socket);
// The kernel's limit, against which it counts each datagram with its bookkeeping: up to twice the payload plus 1 KiB.
std::size_t get_receive_buffer_bytes(int socket);
// What the socket has in the queues of this host's interfaces, counted in the same way.
std::uint32_t get_send_queue_bytes(int socket);

struct Route {
  protocol::Address local;              // The source address towards the peer, with port 0.
  std::uint32_t max_payload_bytes = 0;  // The largest UDP payload that fits the known path MTU.
};

// Asks the kernel's routing table; nothing is sent. Throws Error(kUnavailable) if there is no route.
Route find_route(const protocol::Address& peer);

struct RawDatagram {
  Bytes bytes;  // A prefix of the caller's buffer.
  protocol::Address source;
};

// Does not block. Skips datagrams that are larger than `buffer`.
std::optional<RawDatagram> receive_datagram(int socket, std::span<std::byte> buffer);
// Waits briefly while the send buffer is full. Any other failure is a lost datagram. A process prints a warning
// the first time that it gets each error that shows a wrong firewall rule or route.
void send_datagram(int socket, const protocol::Address& destination, Bytes bytes);
// The same for several datagrams, in as few system calls as possible. Returns how many the kernel sent or refused
// before the timeout; it sets msg_len of those that it sent.
std::size_t send_datagrams(int socket, std::span<mmsghdr> messages, Nanoseconds timeout_ns = kSendTimeoutNs);

}  // namespace rankscan::transport
