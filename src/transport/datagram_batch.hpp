// Several datagrams in one system call. Buffers are not initialized, so only the pages in use become resident.
#pragma once

#include <sys/socket.h>

#include <array>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>

#include "transport/address.hpp"

namespace rankscan::transport {

inline constexpr std::size_t kMaxBatchDatagrams = 32;

// Consecutive datagrams of `max_datagram_bytes` to one destination, and a shorter one after them, traverse the kernel
// as one message (UDP generic segmentation offload). They are separate datagrams on the wire.
class SendBatch {
 public:
  SendBatch(int socket, std::size_t max_datagram_bytes);

  // Queues a datagram of at most max_datagram_bytes, which the caller writes before the next call.
  std::span<std::byte> append(const protocol::Address& destination, std::size_t byte_count);
  void flush();

 private:
  [[nodiscard]] bool can_extend_last_message(const protocol::Address& destination, std::size_t byte_count) const;
  void send_unsegmented(std::size_t index) const;

  int socket_;
  std::size_t max_datagram_bytes_;
  bool is_offload_enabled_;
  alignas(cmsghdr) std::array<std::byte, CMSG_SPACE(sizeof(std::uint16_t))> offload_control_{};
  std::size_t message_count_ = 0;
  std::size_t used_bytes_ = 0;
  std::unique_ptr<std::byte[]> buffer_;
  std::array<SocketAddress, kMaxBatchDatagrams> destinations_;
  std::array<iovec, kMaxBatchDatagrams> vectors_{};
  std::array<mmsghdr, kMaxBatchDatagrams> messages_{};
};

class ReceiveBatch {
 public:
  ReceiveBatch(int socket, std::size_t max_datagram_bytes);

  // Returns the next datagram, valid until the next call. Skips those above max_datagram_bytes. Does not block.
  std::optional<std::span<std::byte>> receive();

 private:
  bool refill();

  int socket_;
  std::size_t slot_count_;
  std::size_t datagram_count_ = 0;
  std::size_t next_index_ = 0;
  std::unique_ptr<std::byte[]> buffer_;
  std::array<iovec, kMaxBatchDatagrams> vectors_{};
  std::array<mmsghdr, kMaxBatchDatagrams> messages_{};
};

}  // namespace rankscan::transport
