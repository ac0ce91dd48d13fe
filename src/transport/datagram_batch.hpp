// Several datagrams in one system call. Buffers are not initialized, so only the pages in use become resident.
#pragma once

#include <sys/socket.h>

#include <array>
#include <cstddef>
#include <memory>
#include <optional>
#include <span>

#include "transport/address.hpp"

namespace rankscan::transport {

inline constexpr std::size_t kMaxBatchDatagrams = 32;

class SendBatch {
 public:
  explicit SendBatch(int socket);

  // Queues a datagram of at most kMaxUdpPayloadBytes, which the caller writes before the next call.
  std::span<std::byte> append(const protocol::Address& destination, std::size_t byte_count);
  void flush();

 private:
  int socket_;
  std::size_t datagram_count_ = 0;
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
