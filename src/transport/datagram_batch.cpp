#include "transport/datagram_batch.hpp"

#include <algorithm>

#include "transport/udp_socket.hpp"

namespace rankscan::transport {
namespace {

// A system call costs little beside the copies of this many bytes, so larger buffers would only add resident memory.
constexpr std::size_t kSendBufferBytes = std::size_t{64} << 10;
constexpr std::size_t kReceiveBufferBytes = std::size_t{256} << 10;
// Keeps each plaintext as aligned as the allocation.
constexpr std::size_t kSlotAlignment = 64;

static_assert(kSendBufferBytes >= kMaxUdpPayloadBytes);

constexpr std::size_t get_slot_bytes(std::size_t byte_count) {
  return (byte_count + kSlotAlignment - 1) / kSlotAlignment * kSlotAlignment;
}

}  // namespace

SendBatch::SendBatch(int socket)
    : socket_(socket), buffer_(std::make_unique_for_overwrite<std::byte[]>(kSendBufferBytes)) {}

std::span<std::byte> SendBatch::append(const protocol::Address& destination, std::size_t byte_count) {
  if (datagram_count_ == kMaxBatchDatagrams || used_bytes_ + byte_count > kSendBufferBytes) flush();
  const std::span<std::byte> datagram(buffer_.get() + used_bytes_, byte_count);
  used_bytes_ += get_slot_bytes(byte_count);

  const std::size_t index = datagram_count_++;
  SocketAddress& address = destinations_[index] = SocketAddress(destination);
  vectors_[index] = {datagram.data(), datagram.size()};
  messages_[index].msg_hdr = {.msg_name = address.get_pointer(),
                              .msg_namelen = address.get_length(),
                              .msg_iov = &vectors_[index],
                              .msg_iovlen = 1};
  return datagram;
}

void SendBatch::flush() {
  send_datagrams(socket_, std::span(messages_).first(datagram_count_));
  datagram_count_ = 0;
  used_bytes_ = 0;
}

ReceiveBatch::ReceiveBatch(int socket, std::size_t max_datagram_bytes)
    : socket_(socket),
      slot_count_(std::min(kReceiveBufferBytes / get_slot_bytes(max_datagram_bytes), kMaxBatchDatagrams)) {
  const std::size_t slot_bytes = get_slot_bytes(max_datagram_bytes);
  buffer_ = std::make_unique_for_overwrite<std::byte[]>(slot_count_ * slot_bytes);
  for (std::size_t index = 0; index < slot_count_; ++index) {
    vectors_[index] = {buffer_.get() + index * slot_bytes, max_datagram_bytes};
    messages_[index].msg_hdr = {.msg_iov = &vectors_[index], .msg_iovlen = 1};
  }
}

std::optional<std::span<std::byte>> ReceiveBatch::receive() {
  while (next_index_ < datagram_count_ || refill()) {
    const mmsghdr& message = messages_[next_index_++];
    if ((message.msg_hdr.msg_flags & MSG_TRUNC) != 0) continue;
    return std::span(static_cast<std::byte*>(message.msg_hdr.msg_iov->iov_base), message.msg_len);
  }
  return std::nullopt;
}

bool ReceiveBatch::refill() {
  // A short batch shows that the socket was empty, which saves the system call that would confirm it.
  const bool was_short = datagram_count_ > 0 && datagram_count_ < slot_count_;
  next_index_ = 0;
  datagram_count_ = 0;
  if (was_short) return false;
  const int count = ::recvmmsg(socket_, messages_.data(), static_cast<unsigned>(slot_count_), MSG_DONTWAIT, nullptr);
  datagram_count_ = std::max(count, 0);
  return count > 0;
}

}  // namespace rankscan::transport
