#include "agent/agent_socket.hpp"

#include "agent/job_overlay.hpp"
#include "base/field_codec.hpp"
#include "system/clock.hpp"

namespace rankscan::agent {
namespace {

constexpr int kMaxBatchSize = 256;
// Fits the least MTU of IPv6. Recovery then works even where the routing table overstates the path MTU.
constexpr std::uint32_t kSafePayloadBytes = 1232;

}  // namespace

std::uint32_t get_max_payload_bytes(const protocol::Address& peer) {
  try {
    return transport::find_route(peer).max_payload_bytes;
  } catch (const Error&) {
    return UINT32_MAX;  // The peer's own offer bounds it.
  }
}

AgentSocket::AgentSocket(const AgentOptions& options, Handlers handlers)
    : socket_(options.network.socket.get()),
      handlers_(std::move(handlers)),
      channel_(socket_, options.key, options.job.link),
      buffer_(transport::kMaxUdpPayloadBytes) {
  transport::prioritize_socket(socket_);
}

void AgentSocket::receive() {
  for (int count = 0; count < kMaxBatchSize; ++count) {
    const std::optional<transport::RawDatagram> sealed = transport::receive_datagram(socket_, buffer_);
    if (!sealed) break;
    const std::optional<std::uint64_t> epoch_id = transport::peek_epoch_id(sealed->bytes);
    const std::optional<protocol::Datagram> datagram = open(epoch_id, *sealed);
    if (!datagram) continue;
    if (datagram->delivery_time == 0) {
      deliver(epoch_id, sealed->source, datagram->bytes);
    } else {
      delayed_.emplace(datagram->delivery_time,
                       DelayedDatagram{epoch_id, sealed->source, {datagram->bytes.begin(), datagram->bytes.end()}});
    }
  }
  while (get_next_deadline() <= get_monotonic_time()) {
    const auto node = delayed_.extract(delayed_.begin());
    deliver(node.mapped().epoch_id, node.mapped().source, node.mapped().plaintext);
  }
}

std::optional<protocol::Datagram> AgentSocket::open(std::optional<std::uint64_t> epoch_id,
                                                    const transport::RawDatagram& sealed) {
  if (!epoch_id) return channel_.open(sealed);
  EpochReceiver* const epoch = handlers_.find_receiver(*epoch_id);
  return epoch == nullptr ? std::nullopt : epoch->open(sealed.bytes);
}

void AgentSocket::deliver(std::optional<std::uint64_t> epoch_id, const protocol::Address& source, Bytes plaintext) {
  if (epoch_id) {
    EpochReceiver* const epoch = handlers_.find_receiver(*epoch_id);
    if (epoch != nullptr) epoch->on_datagram(get_monotonic_time(), plaintext);
  } else if (const auto bytes = reassembler_.add_fragment(plaintext)) {
    if (const auto message = decode_fields<ControlMessage>(*bytes)) {
      handlers_.on_message(source, *message);
    }
  }
}

void AgentSocket::send(const protocol::Address& destination, const ControlMessage& message) {
  // A host that was missing at the start has no address. The error would be reported as a network problem.
  if (destination.port == 0) return;
  const auto* const formation = std::get_if<protocol::FormationMessage>(&message);
  std::uint32_t payload_bytes = kSafePayloadBytes;
  // A large ping measures the datagrams that calls will use.
  if (const auto* ping = formation != nullptr ? std::get_if<protocol::Ping>(&formation->body) : nullptr;
      ping != nullptr && !ping->padding.empty()) {
    payload_bytes = std::min(get_max_payload_bytes(destination), transport::kMaxUdpPayloadBytes);
  }
  for (const auto& fragment :
       split_into_fragments(encode_fields(message), payload_bytes - transport::kControlOverheadBytes)) {
    channel_.send(destination, fragment);
  }
}

}  // namespace rankscan::agent
