// Datagrams between agents that are sealed with the job key, for use before an epoch exists.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "protocol/platform.hpp"
#include "transport/link_emulator.hpp"
#include "transport/udp_socket.hpp"
#include "transport/wire_format.hpp"

namespace rankscan::transport {

// Bytes that sealing adds to a plaintext.
inline constexpr std::uint32_t kControlOverheadBytes = 52;
// Above the path MTU, IP fragments a datagram, and the loss of one fragment loses all of it.
inline constexpr std::uint32_t kMaxControlBytes = kMaxUdpPayloadBytes - kControlOverheadBytes;

// A socket can carry control and epoch datagrams: peek_epoch_id returns nullopt for the former.
// An eavesdropper can replay a control datagram, from any address and into a later job with the same key. So a message
// that changes state must name a random value that its receiver chose, such as an incarnation.
class ControlChannel {
 public:
  // `socket` is a bound, non-blocking UDP socket that outlives the channel.
  ControlChannel(int socket, const protocol::Key& job_key, const protocol::LinkEmulation& link = {});

  // Sends at once. Throws Error(kInvalidArgument) if `plaintext` exceeds kMaxControlBytes.
  void send(const protocol::Address& destination, Bytes plaintext);

  // Returns the plaintext, valid until the next call, or nullopt if `sealed` does not authenticate. A datagram with
  // another key or protocol version is answered with a shorter, unauthenticated rejection notice.
  std::optional<protocol::Datagram> open(const RawDatagram& sealed);

  // Describes the latest key or version mismatch in either direction, such as "10.0.0.2:7000 uses a different job key".
  // It is unauthenticated: add it to the message of a rendezvous timeout, and never act on it.
  [[nodiscard]] std::optional<std::string> describe_mismatch() const;
  // True once a receiver of this channel's datagrams has rejected one. Only an eavesdropper can forge that.
  [[nodiscard]] bool is_rejected() const { return is_rejected_; }

 private:
  struct Mismatch {
    protocol::Address peer;
    std::uint8_t version = 0;  // The peer's. If it equals ours, the keys differ.
  };

  struct Buffers {
    std::array<std::byte, kMaxUdpPayloadBytes> sealed;
    std::array<std::byte, kMaxUdpPayloadBytes> plaintext;
  };

  std::optional<protocol::Datagram> decrypt(Bytes sealed);
  void send_rejection(const protocol::Address& peer, const ControlHeader& header);
  void on_rejection(const RawDatagram& datagram);

  int socket_;
  protocol::Key key_;
  Cookie cookie_{};
  bool is_rejected_ = false;
  LinkEmulator emulator_;
  std::unique_ptr<Buffers> buffers_ = std::make_unique_for_overwrite<Buffers>();
  std::optional<Mismatch> mismatch_;
};

}  // namespace rankscan::transport
