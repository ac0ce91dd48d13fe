#include "transport/datagram_batch.hpp"

#include <netinet/udp.h>

#include <algorithm>
#include <cstring>

#include "system/clock.hpp"
#include "system/timespec.hpp"
#include "transport/udp_socket.hpp"

namespace rankscan::transport {
namespace {

// A system call costs little beside the copies of this many bytes, so larger buffers would only add resident memory.
constexpr std::size_t kSendBufferBytes = std::size_t{64} << 10;
constexpr std::size_t kMaxSegmentCount = 64;  // UDP_MAX_SEGMENTS in the kernel.
// Holds any message. The odd number of cache lines keeps the slots in different cache sets.
constexpr std::size_t kSlotBytes = (std::size_t{64} << 10) + 21 * 64;

static_assert(kSendBufferBytes >= kMaxUdpPayloadBytes);

}  // namespace

SendBatch::SendBatch(int socket, std::size_t max_datagram_bytes, Nanoseconds timeout_ns)
    : socket_(socket),
      min_offload_bytes_(std::min<std::size_t>(max_datagram_bytes, protocol::kBaseDatagramBytes)),
      timeout_ns_(timeout_ns),
      buffer_(std::make_unique_for_overwrite<std::byte[]>(kSendBufferBytes)) {
  // A kernel without the option would ignore the control message, and send one oversized datagram.
  int segment_bytes = 0;
  socklen_t length = sizeof segment_bytes;
  is_offload_enabled_ = ::getsockopt(socket, SOL_UDP, UDP_SEGMENT, &segment_bytes, &length) == 0;

  const cmsghdr header{.cmsg_len = CMSG_LEN(sizeof(std::uint16_t)), .cmsg_level = SOL_UDP, .cmsg_type = UDP_SEGMENT};
  for (Offload& offload : offloads_) std::memcpy(offload.header.data(), &header, sizeof header);
}

bool SendBatch::can_extend_last_message(const protocol::Address& destination, std::size_t byte_count) const {
  if (!is_offload_enabled_ || message_count_ == 0) return false;
  const std::size_t message_bytes = vectors_[message_count_ - 1].iov_len;
  const std::size_t datagram_bytes = offloads_[message_count_ - 1].datagram_bytes;
  return datagram_bytes >= std::max(min_offload_bytes_, byte_count) && message_bytes % datagram_bytes == 0 &&
         message_bytes / datagram_bytes < kMaxSegmentCount && message_bytes + byte_count <= kMaxUdpPayloadBytes &&
         destinations_[message_count_ - 1].to_address() == destination;
}

std::span<std::byte> SendBatch::append(const protocol::Address& destination, std::size_t byte_count) {
  if (message_count_ == kMaxBatchDatagrams || used_bytes_ + byte_count > kSendBufferBytes) flush();
  if (message_count_ == 0) start_time_ = get_raw_monotonic_time();
  const std::span<std::byte> datagram(buffer_.get() + used_bytes_, byte_count);
  used_bytes_ += byte_count;

  if (can_extend_last_message(destination, byte_count)) {
    vectors_[message_count_ - 1].iov_len += byte_count;
    msghdr& message = messages_[message_count_ - 1].msg_hdr;
    message.msg_control = &offloads_[message_count_ - 1];
    message.msg_controllen = sizeof(Offload);
    return datagram;
  }
  const std::size_t index = message_count_++;
  SocketAddress& address = destinations_[index] = SocketAddress(destination);
  vectors_[index] = {datagram.data(), datagram.size()};
  offloads_[index].datagram_bytes = static_cast<std::uint16_t>(byte_count);
  messages_[index] = {{.msg_name = address.get_pointer(),
                       .msg_namelen = address.get_length(),
                       .msg_iov = &vectors_[index],
                       .msg_iovlen = 1}};
  return datagram;
}

void SendBatch::flush() {
  const std::span<mmsghdr> messages = std::span(messages_).first(message_count_);
  // Messages that timed out are lost; sending their datagrams one by one would only wait longer.
  const std::size_t attempted_count = send_datagrams(socket_, messages, timeout_ns_);
  for (std::size_t index = 0; index < attempted_count; ++index) {
    if (messages[index].msg_len == 0 && messages[index].msg_hdr.msg_control != nullptr) send_unsegmented(index);
  }
  message_count_ = 0;
  used_bytes_ = 0;
}

// The kernel refuses the offload if the route's MTU is smaller than a datagram, or its device computes no checksums.
void SendBatch::send_unsegmented(std::size_t index) const {
  const protocol::Address destination = destinations_[index].to_address();
  Bytes rest(static_cast<const std::byte*>(vectors_[index].iov_base), vectors_[index].iov_len);
  while (!rest.empty()) {
    const Bytes datagram = rest.first(std::min<std::size_t>(rest.size(), offloads_[index].datagram_bytes));
    send_datagram(socket_, destination, datagram);
    rest = rest.subspan(datagram.size());
  }
}

ReceiveBatch::ReceiveBatch(int socket, std::size_t max_datagram_bytes)
    : socket_(socket),
      max_datagram_bytes_(max_datagram_bytes),
      buffer_(std::make_unique_for_overwrite<std::byte[]>(kSlotCount * kSlotBytes)) {
  const int is_enabled = 1;
  ::setsockopt(socket, SOL_UDP, UDP_GRO, &is_enabled, sizeof is_enabled);
  ::setsockopt(socket, SOL_SOCKET, SO_TIMESTAMPNS, &is_enabled, sizeof is_enabled);
  for (std::size_t index = 0; index < kSlotCount; ++index) {
    vectors_[index] = {buffer_.get() + index * kSlotBytes, kSlotBytes};
    messages_[index].msg_hdr = {.msg_iov = &vectors_[index],
                                .msg_iovlen = 1,
                                .msg_control = &controls_[index],
                                .msg_controllen = sizeof(ControlBuffer)};
  }
}

std::optional<std::span<std::byte>> ReceiveBatch::receive() {
  while (unread_bytes_.empty()) {
    if (next_index_ == message_count_ && !refill()) return std::nullopt;
    load_message(messages_[next_index_++]);
  }
  const std::span<std::byte> datagram = unread_bytes_.first(std::min(unread_bytes_.size(), datagram_bytes_));
  unread_bytes_ = unread_bytes_.subspan(datagram.size());
  return datagram;
}

void ReceiveBatch::load_message(mmsghdr& message) {
  msghdr& header = message.msg_hdr;
  int datagram_bytes = static_cast<int>(message.msg_len);
  arrival_time_ = refill_time_;
  for (cmsghdr* control = CMSG_FIRSTHDR(&header); control != nullptr; control = CMSG_NXTHDR(&header, control)) {
    if (control->cmsg_level == SOL_UDP && control->cmsg_type == UDP_GRO) {
      std::memcpy(&datagram_bytes, CMSG_DATA(control), sizeof datagram_bytes);
    } else if (control->cmsg_level == SOL_SOCKET && control->cmsg_type == SCM_TIMESTAMPNS && !has_clock_stepped_) {
      timespec timestamp{};
      std::memcpy(&timestamp, CMSG_DATA(control), sizeof timestamp);
      arrival_time_ -= refill_real_time_ - to_nanoseconds(timestamp);
    }
  }
  header.msg_controllen = sizeof(ControlBuffer);
  datagram_bytes_ = static_cast<std::size_t>(datagram_bytes);
  if (datagram_bytes_ <= max_datagram_bytes_) {
    unread_bytes_ = {static_cast<std::byte*>(header.msg_iov->iov_base), message.msg_len};
  }
}

bool ReceiveBatch::refill() {
  // A short batch shows that the socket was empty, which saves the system call that would confirm it.
  const bool was_full = message_count_ == kSlotCount;
  const bool was_short = message_count_ > 0 && !was_full;
  next_index_ = 0;
  message_count_ = 0;
  if (was_short) return false;
  const int count = ::recvmmsg(socket_, messages_.data(), kSlotCount, MSG_DONTWAIT, nullptr);
  if (count <= 0) return false;
  message_count_ = static_cast<std::size_t>(count);

  constexpr Nanoseconds kMinClockStepNs = 200'000;
  timespec real_time{};
  ::clock_gettime(CLOCK_REALTIME, &real_time);
  refill_real_time_ = to_nanoseconds(real_time);
  refill_time_ = get_raw_monotonic_time();
  const Nanoseconds offset_ns = refill_real_time_ - get_monotonic_time();
  has_clock_stepped_ = std::abs(offset_ns - clock_offset_ns_) >= kMinClockStepNs || (has_clock_stepped_ && was_full);
  clock_offset_ns_ = offset_ns;
  return true;
}

}  // namespace rankscan::transport
