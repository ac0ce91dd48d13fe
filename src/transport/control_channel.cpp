#include "transport/control_channel.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "transport/keys.hpp"
#include "transport/sodium_support.hpp"

namespace rankscan::transport {
namespace {

constexpr std::size_t kTimeBytes = sizeof(Nanoseconds);
constexpr std::size_t kNonceOffset = offsetof(ControlHeader, cookie);

static_assert(kControlOverheadBytes == sizeof(ControlHeader) + kTimeBytes + kTagBytes);
static_assert(sizeof(ControlHeader) - kNonceOffset == crypto_aead_xchacha20poly1305_ietf_NPUBBYTES);

}  // namespace

ControlChannel::ControlChannel(int socket, const protocol::Key& job_key, const protocol::LinkEmulation& link)
    : socket_(socket), key_(derive_control_key(job_key)), emulator_(link) {
  ::randombytes_buf(cookie_.data(), cookie_.size());
}

void ControlChannel::send(const protocol::Address& destination, Bytes plaintext) {
  if (plaintext.size() > kMaxControlBytes) {
    throw Error(StatusCode::kInvalidArgument, fmt::format("a control message of {} bytes exceeds the limit of {} bytes",
                                                          plaintext.size(), kMaxControlBytes));
  }
  const std::optional<Nanoseconds> delivery_time = emulator_.draw_delivery_time();
  if (!delivery_time) return;

  ControlHeader header{.cookie = cookie_};
  ::randombytes_buf(header.salt.data(), header.salt.size());
  std::byte* const sealed = buffers_->sealed.data();
  std::byte* const body = sealed + sizeof header;
  std::memcpy(sealed, &header, sizeof header);
  std::memcpy(body, &*delivery_time, kTimeBytes);
  std::copy(plaintext.begin(), plaintext.end(), body + kTimeBytes);
  ::crypto_aead_xchacha20poly1305_ietf_encrypt(as_unsigned_chars(body), nullptr, as_unsigned_chars(body),
                                               kTimeBytes + plaintext.size(), as_unsigned_chars(sealed), sizeof header,
                                               nullptr, as_unsigned_chars(sealed + kNonceOffset), key_.data());
  send_datagram(socket_, destination, {sealed, plaintext.size() + kControlOverheadBytes});
}

std::optional<protocol::Datagram> ControlChannel::open(const RawDatagram& sealed) {
  const std::optional<Preamble> preamble = protocol::read_header<Preamble>(sealed.bytes);
  if (!preamble || preamble->magic != Preamble().magic) return std::nullopt;
  if (preamble->kind == DatagramKind::kRejection) on_rejection(sealed);

  const bool has_valid_size =
      sealed.bytes.size() >= kControlOverheadBytes && sealed.bytes.size() <= kMaxUdpPayloadBytes;
  if (preamble->kind != DatagramKind::kControl || !has_valid_size) return std::nullopt;

  if (preamble->version == kProtocolVersion) {
    if (std::optional<protocol::Datagram> datagram = decrypt(sealed.bytes)) return datagram;
  }
  send_rejection(sealed.source, *protocol::read_header<ControlHeader>(sealed.bytes));
  return std::nullopt;
}

std::optional<std::string> ControlChannel::describe_mismatch() const {
  if (!mismatch_) return std::nullopt;
  const std::string peer = format_address(mismatch_->peer);
  if (mismatch_->version == kProtocolVersion) return peer + " uses a different job key";
  return fmt::format("{} uses protocol version {}, and this host version {}", peer, mismatch_->version,
                     kProtocolVersion);
}

std::optional<protocol::Datagram> ControlChannel::decrypt(Bytes sealed) {
  const unsigned char* const header = as_unsigned_chars(sealed.data());
  const Bytes body = sealed.subspan(sizeof(ControlHeader));
  std::byte* const plaintext = buffers_->plaintext.data();
  if (::crypto_aead_xchacha20poly1305_ietf_decrypt(as_unsigned_chars(plaintext), nullptr, nullptr,
                                                   as_unsigned_chars(body.data()), body.size(), header,
                                                   sizeof(ControlHeader), header + kNonceOffset, key_.data()) != 0) {
    return std::nullopt;
  }
  protocol::Datagram datagram{{plaintext + kTimeBytes, sealed.size() - kControlOverheadBytes}};
  std::memcpy(&datagram.delivery_time, plaintext, kTimeBytes);
  return datagram;
}

// The notice is shorter than its cause and is never answered, so it can neither amplify traffic nor loop.
void ControlChannel::send_rejection(const protocol::Address& peer, const ControlHeader& header) {
  if (!is_rejected_) mismatch_ = {peer, header.preamble.version};
  const RejectionNotice notice{.cookie = header.cookie};
  send_datagram(socket_, peer, std::as_bytes(std::span(&notice, 1)));
}

void ControlChannel::on_rejection(const RawDatagram& datagram) {
  const std::optional<RejectionNotice> notice = protocol::read_header<RejectionNotice>(datagram.bytes);
  if (!notice || notice->cookie != cookie_) return;
  mismatch_ = {datagram.source, notice->preamble.version};
  is_rejected_ = true;
}

}  // namespace rankscan::transport
