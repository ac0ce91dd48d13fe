#include "agent/agent_socket.hpp"

#include "agent/job_overlay.hpp"
#include "base/field_codec.hpp"
#include "system/clock.hpp"

namespace rankscan::agent {
namespace {

// About what the socket holds, so that a vote does not wait there behind the messages of subgroups.
constexpr int kMaxBatchSize = 16'384;
// Fits the least MTU of IPv6. Recovery then works even where the routing table overstates the path MTU.
constexpr std::uint32_t kSafePayloadBytes = 1232;

const protocol::FormationMessage* find_subgroup_message(const ControlMessage& message) {
  const auto* const formation = std::get_if<protocol::FormationMessage>(&message);
  return formation != nullptr && formation->communicator_id != 0 ? formation : nullptr;
}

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
      buffer_(transport::kMaxUdpPayloadBytes),
      receive_backlog_(handlers_.on_message),
      send_backlog_([this](const protocol::Address& destination, protocol::FormationMessage message) {
        send_fragments(destination, std::move(message));
      }) {
  transport::prioritize_socket(socket_);
}

Nanoseconds AgentSocket::get_next_deadline() const {
  if (!receive_backlog_.is_empty() || !send_backlog_.is_empty()) return 0;
  return delayed_.empty() ? kNever : delayed_.begin()->first;
}

void AgentSocket::receive() {
  send_backlog_.begin_turn();
  receive_backlog_.begin_turn();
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
  while (!delayed_.empty() && delayed_.begin()->first <= get_monotonic_time()) {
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
    const std::optional<ControlMessage> message = decode_fields<ControlMessage>(*bytes);
    if (!message) return;
    if (const protocol::FormationMessage* const subgroup_message = find_subgroup_message(*message)) {
      receive_backlog_.add_message(source, *subgroup_message);
    } else {
      handlers_.on_message(source, *message);
    }
  }
}

void AgentSocket::send(const protocol::Address& destination, const ControlMessage& message) {
  // A host that was missing at the start has no address. The error would be reported as a network problem.
  if (destination.port == 0) return;
  if (const protocol::FormationMessage* const subgroup_message = find_subgroup_message(message)) {
    send_backlog_.add_message(destination, *subgroup_message);
  } else {
    send_fragments(destination, message);
  }
}

void AgentSocket::send_fragments(const protocol::Address& destination, const ControlMessage& message) {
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
