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

// Consecutive large datagrams of one size to one destination, and a shorter one after them, traverse the kernel
// as one message (UDP generic segmentation offload). They are separate datagrams on the wire.
class SendBatch {
 public:
  // `timeout_ns` limits the wait of each flush for room in the socket's send buffer.
  SendBatch(int socket, std::size_t max_datagram_bytes, Nanoseconds timeout_ns);

  // Queues a datagram of at most max_datagram_bytes, which the caller writes before the next call.
  std::span<std::byte> append(const protocol::Address& destination, std::size_t byte_count);
  void flush();

  // The raw monotonic time at which the first of the queued datagrams was appended.
  [[nodiscard]] Nanoseconds get_start_time() const { return start_time_; }

 private:
  // The control message UDP_SEGMENT.
  struct Offload {
    alignas(cmsghdr) std::array<std::byte, CMSG_LEN(0)> header;
    std::uint16_t datagram_bytes;
  };

  [[nodiscard]] bool can_extend_last_message(const protocol::Address& destination, std::size_t byte_count) const;
  void send_unsegmented(std::size_t index) const;

  int socket_;
  std::size_t min_offload_bytes_;
  Nanoseconds timeout_ns_;
  Nanoseconds start_time_ = 0;
  bool is_offload_enabled_;
  std::size_t message_count_ = 0;
  std::size_t used_bytes_ = 0;
  std::unique_ptr<std::byte[]> buffer_;
  std::array<SocketAddress, kMaxBatchDatagrams> destinations_;
  std::array<Offload, kMaxBatchDatagrams> offloads_{};
  std::array<iovec, kMaxBatchDatagrams> vectors_{};
  std::array<mmsghdr, kMaxBatchDatagrams> messages_{};
};

// The kernel may deliver consecutive datagrams of one sender as one message (UDP generic receive offload).
class ReceiveBatch {
 public:
  ReceiveBatch(int socket, std::size_t max_datagram_bytes);

  // Returns the next datagram, valid until the next call. Skips those above max_datagram_bytes. Does not block.
  std::optional<std::span<std::byte>> receive();
  // The raw monotonic time at which the latest returned datagram reached this host.
  [[nodiscard]] Nanoseconds get_arrival_time() const { return arrival_time_; }

 private:
  static constexpr std::size_t kSlotCount = 8;

  struct alignas(cmsghdr) ControlBuffer {
    std::array<std::byte, CMSG_SPACE(sizeof(int)) + CMSG_SPACE(sizeof(timespec))> bytes;
  };

  bool refill();
  void load_message(mmsghdr& message);

  int socket_;
  std::size_t max_datagram_bytes_;
  std::size_t message_count_ = 0;
  std::size_t next_index_ = 0;
  std::span<std::byte> unread_bytes_;  // Of the current message.
  std::size_t datagram_bytes_ = 0;
  Nanoseconds refill_time_ = 0;
  Nanoseconds refill_real_time_ = 0;
  Nanoseconds clock_offset_ns_ = 0;  // CLOCK_REALTIME, which the kernel's timestamps use, less CLOCK_MONOTONIC.
  bool has_clock_stepped_ = false;   // The socket may hold timestamps from before the offset changed.
  Nanoseconds arrival_time_ = 0;
  std::unique_ptr<std::byte[]> buffer_;
  std::array<iovec, kSlotCount> vectors_{};
  std::array<mmsghdr, kSlotCount> messages_{};
  std::array<ControlBuffer, kSlotCount> controls_{};
};

}  // namespace rankscan::transport
