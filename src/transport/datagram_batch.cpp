#include "transport/datagram_batch.hpp"

#include <netinet/udp.h>

#include <algorithm>
#include <cstring>

#include "transport/udp_socket.hpp"

namespace rankscan::transport {
namespace {

// A system call costs little beside the copies of this many bytes, so larger buffers would only add resident memory.
constexpr std::size_t kSendBufferBytes = std::size_t{64} << 10;
constexpr std::size_t kReceiveBufferBytes = std::size_t{256} << 10;
constexpr std::size_t kMaxSegmentCount = 64;  // UDP_MAX_SEGMENTS in the kernel.
// Keeps each plaintext as aligned as the allocation.
constexpr std::size_t kSlotAlignment = 64;

static_assert(kSendBufferBytes >= kMaxUdpPayloadBytes);

constexpr std::size_t get_slot_bytes(std::size_t byte_count) {
  return (byte_count + kSlotAlignment - 1) / kSlotAlignment * kSlotAlignment;
}

}  // namespace

SendBatch::SendBatch(int socket, std::size_t max_datagram_bytes)
    : socket_(socket),
      max_datagram_bytes_(max_datagram_bytes),
      buffer_(std::make_unique_for_overwrite<std::byte[]>(kSendBufferBytes)) {
  // A kernel without the option would ignore the control message, and send one oversized datagram.
  int segment_bytes = 0;
  socklen_t length = sizeof segment_bytes;
  is_offload_enabled_ = ::getsockopt(socket, SOL_UDP, UDP_SEGMENT, &segment_bytes, &length) == 0;

  const auto value = static_cast<std::uint16_t>(max_datagram_bytes);
  const cmsghdr header{.cmsg_len = CMSG_LEN(sizeof value), .cmsg_level = SOL_UDP, .cmsg_type = UDP_SEGMENT};
  std::memcpy(offload_control_.data(), &header, sizeof header);
  std::memcpy(offload_control_.data() + CMSG_LEN(0), &value, sizeof value);
}

bool SendBatch::can_extend_last_message(const protocol::Address& destination, std::size_t byte_count) const {
  if (!is_offload_enabled_ || message_count_ == 0) return false;
  const std::size_t message_bytes = vectors_[message_count_ - 1].iov_len;
  return message_bytes % max_datagram_bytes_ == 0 && message_bytes / max_datagram_bytes_ < kMaxSegmentCount &&
         message_bytes + byte_count <= kMaxUdpPayloadBytes &&
         destinations_[message_count_ - 1].to_address() == destination;
}

std::span<std::byte> SendBatch::append(const protocol::Address& destination, std::size_t byte_count) {
  if (message_count_ == kMaxBatchDatagrams || used_bytes_ + byte_count > kSendBufferBytes) flush();
  const std::span<std::byte> datagram(buffer_.get() + used_bytes_, byte_count);
  used_bytes_ += byte_count;

  if (can_extend_last_message(destination, byte_count)) {
    vectors_[message_count_ - 1].iov_len += byte_count;
    msghdr& message = messages_[message_count_ - 1].msg_hdr;
    message.msg_control = offload_control_.data();
    message.msg_controllen = offload_control_.size();
    return datagram;
  }
  const std::size_t index = message_count_++;
  SocketAddress& address = destinations_[index] = SocketAddress(destination);
  vectors_[index] = {datagram.data(), datagram.size()};
  messages_[index] = {{.msg_name = address.get_pointer(),
                       .msg_namelen = address.get_length(),
                       .msg_iov = &vectors_[index],
                       .msg_iovlen = 1}};
  return datagram;
}

void SendBatch::flush() {
  const std::span<mmsghdr> messages = std::span(messages_).first(message_count_);
  // Messages that timed out are lost; sending their datagrams one by one would only wait longer.
  const std::size_t attempted_count = send_datagrams(socket_, messages);
  for (std::size_t index = 0; index < attempted_count; ++index) {
    if (messages[index].msg_len == 0 && messages[index].msg_hdr.msg_control != nullptr) send_unsegmented(index);
  }
  message_count_ = 0;
  used_bytes_ = 0;
}

// The kernel refuses the offload if the route's MTU is smaller than a datagram, or its device computes no checksums.
void SendBatch::send_unsegmented(std::size_t index) const {
  const protocol::Address destination = destinations_[index].to_address();
  protocol::Bytes rest(static_cast<const std::byte*>(vectors_[index].iov_base), vectors_[index].iov_len);
  while (!rest.empty()) {
    const protocol::Bytes datagram = rest.first(std::min(rest.size(), max_datagram_bytes_));
    send_datagram(socket_, destination, datagram);
    rest = rest.subspan(datagram.size());
  }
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
