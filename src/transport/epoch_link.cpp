#include "transport/epoch_link.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "rankscan/status.hpp"
#include "transport/sodium_support.hpp"
#include "transport/udp_socket.hpp"
#include "transport/wire_format.hpp"

namespace rankscan::transport {
namespace {

static_assert(kEpochOverheadBytes == sizeof(EpochHeader) + kTagBytes);
static_assert(kNonceBytes == offsetof(EpochHeader, epoch_id) - offsetof(EpochHeader, sender_id));

AeadMessage split_datagram(std::span<std::byte> datagram) {
  unsigned char* const header = as_unsigned_chars(datagram.data());
  return {.nonce = header + offsetof(EpochHeader, sender_id),
          .header = header,
          .header_bytes = sizeof(EpochHeader),
          .body = header + sizeof(EpochHeader),
          .body_bytes = datagram.size() - kEpochOverheadBytes,
          .tag = header + datagram.size() - kTagBytes};
}

}  // namespace

std::optional<std::uint64_t> peek_epoch_id(Bytes sealed) {
  if (sealed.size() < kEpochOverheadBytes) return std::nullopt;
  const EpochHeader header = *protocol::read_header<EpochHeader>(sealed);
  if (header.preamble != EpochHeader().preamble) return std::nullopt;
  return header.epoch_id;
}

EpochLink::EpochLink(int socket, const protocol::EpochSettings& settings, std::uint32_t sender_id,
                     Nanoseconds send_timeout_ns)
    : socket_(socket),
      sender_id_(sender_id),
      max_sealed_bytes_(std::min(settings.max_datagram_bytes + kEpochOverheadBytes, kMaxUdpPayloadBytes)),
      epoch_id_(settings.epoch_id),
      send_timeout_ns_(send_timeout_ns),
      has_emulated_delay_(settings.link.delay_ns != 0 || settings.link.jitter_ns != 0),
      keys_(settings),
      emulator_(settings.link) {}

void EpochLink::send(const protocol::Address& destination, std::span<const Bytes> parts) {
  std::size_t sealed_bytes = kEpochOverheadBytes;
  for (const Bytes part : parts) sealed_bytes += part.size();
  if (sealed_bytes > max_sealed_bytes_) {
    throw Error(StatusCode::kInvalidArgument,
                fmt::format("a datagram of {} bytes exceeds max_datagram_bytes of {}",
                            sealed_bytes - kEpochOverheadBytes, max_sealed_bytes_ - kEpochOverheadBytes));
  }
  const std::optional<Nanoseconds> delivery_time = emulator_.draw_delivery_time();
  if (!delivery_time) return;

  if (!send_batch_) send_batch_ = std::make_unique<SendBatch>(socket_, max_sealed_bytes_, send_timeout_ns_);
  const std::span<std::byte> datagram = send_batch_->append(destination, sealed_bytes);
  const EpochHeader header{.sender_id = sender_id_,
                           .counter = keys_.allocate_counter(sealed_bytes),
                           .epoch_id = epoch_id_,
                           .timestamp = has_emulated_delay_ ? *delivery_time : send_batch_->get_start_time()};
  std::memcpy(datagram.data(), &header, sizeof header);
  keys_.seal(split_datagram(datagram), parts);
}

void EpochLink::flush() {
  if (send_batch_) send_batch_->flush();
}

std::optional<protocol::Datagram> EpochLink::receive() {
  if (!receive_batch_) receive_batch_ = std::make_unique<ReceiveBatch>(socket_, max_sealed_bytes_);
  while (const std::optional<std::span<std::byte>> sealed = receive_batch_->receive()) {
    if (std::optional<protocol::Datagram> datagram = open_in_place(*sealed, receive_batch_->get_arrival_time()))
      return datagram;
  }
  return std::nullopt;
}

std::optional<protocol::Datagram> EpochLink::open(Bytes sealed) {
  if (sealed.size() > max_sealed_bytes_) return std::nullopt;
  if (!open_buffer_) open_buffer_ = std::make_unique_for_overwrite<std::byte[]>(max_sealed_bytes_);
  std::copy(sealed.begin(), sealed.end(), open_buffer_.get());
  return open_in_place({open_buffer_.get(), sealed.size()}, std::nullopt);
}

std::optional<protocol::Datagram> EpochLink::open_in_place(std::span<std::byte> sealed,
                                                           std::optional<Nanoseconds> arrival_time) {
  if (peek_epoch_id(sealed) != epoch_id_) return std::nullopt;
  const EpochHeader header = *protocol::read_header<EpochHeader>(sealed);
  if (!keys_.open(header.counter, split_datagram(sealed))) return std::nullopt;
  const Bytes plaintext = sealed.subspan(sizeof(EpochHeader), sealed.size() - kEpochOverheadBytes);
  if (has_emulated_delay_) return protocol::Datagram{.bytes = plaintext, .delivery_time = header.timestamp};
  return protocol::Datagram{.bytes = plaintext, .transit_ns = arrival_time ? *arrival_time - header.timestamp : 0};
}

}  // namespace rankscan::transport
