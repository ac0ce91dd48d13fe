// Authenticated, encrypted UDP datagrams of one epoch, with link emulation.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>

#include "protocol/platform.hpp"
#include "transport/datagram_batch.hpp"
#include "transport/key_schedule.hpp"
#include "transport/link_emulator.hpp"
#include "transport/udp_socket.hpp"

namespace rankscan::transport {

// Bytes that sealing adds to a plaintext.
inline constexpr std::uint32_t kEpochOverheadBytes = 48;

// The sender identifier of a host's agent. A rank's is its rank. It is part of the nonce, so each is used by one
// EpochLink in an epoch; a restarted process begins a new epoch, with a new key.
constexpr std::uint32_t get_agent_sender_id(int host) { return 0x8000'0000U | static_cast<std::uint32_t>(host); }

// The unauthenticated epoch identifier of a sealed datagram, by which an agent selects the link that opens it.
std::optional<std::uint64_t> peek_epoch_id(Bytes sealed);

class EpochLink final : public protocol::Network {
 public:
  // `socket` is a bound, non-blocking UDP socket that outlives the link. Buffers are allocated on first use.
  // Datagrams are lost if the socket's send buffer stays full for `send_timeout_ns`.
  EpochLink(int socket, const protocol::EpochSettings& settings, std::uint32_t sender_id,
            Nanoseconds send_timeout_ns = kSendTimeoutNs);

  void send(const protocol::Address& destination, std::span<const Bytes> parts) override;
  void flush() override;
  std::uint32_t get_queued_bytes() override { return get_send_queue_bytes(socket_); }
  // Skips datagrams that do not authenticate. Returns nullopt only once it holds no received datagram. After a
  // batch that emptied the socket it does so without another system call, so wait for readability before giving up.
  std::optional<protocol::Datagram> receive() override;
  // For a socket that the caller reads itself. The result is valid until the next open.
  std::optional<protocol::Datagram> open(Bytes sealed);

 private:
  std::optional<protocol::Datagram> open_in_place(std::span<std::byte> sealed, std::optional<Nanoseconds> arrival_time);

  int socket_;
  std::uint32_t sender_id_;
  std::uint32_t max_sealed_bytes_;
  std::uint64_t epoch_id_;
  Nanoseconds send_timeout_ns_;
  bool has_emulated_delay_;
  KeySchedule keys_;
  LinkEmulator emulator_;
  std::unique_ptr<SendBatch> send_batch_;
  std::unique_ptr<ReceiveBatch> receive_batch_;
  std::unique_ptr<std::byte[]> open_buffer_;
};

}  // namespace rankscan::transport
