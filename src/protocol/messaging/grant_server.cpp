#include "protocol/messaging/grant_server.hpp"

#include <algorithm>
#include <array>
#include <utility>

#include "base/field_codec.hpp"
#include "protocol/messaging/path_mtu.hpp"

namespace rankscan::protocol {
namespace {

constexpr Nanoseconds kMaxAcknowledgementDelayNs = 10'000'000;
// Further answers are dropped, as a full queue in the network would drop them.
constexpr std::size_t kMaxAnswerCount = 16'384;

}  // namespace

GrantServer::GrantServer(const SharedRegion& region, Network& network)
    : region_(region), network_(network), writer_(network), controller_(region.get_settings()) {}

std::uint32_t GrantServer::get_datagram_bytes(const TransferRequest& request) const {
  return std::min(std::max(request.datagram_bytes, kBaseDatagramBytes), region_.get_settings().max_datagram_bytes);
}

void GrantServer::apply_feedback(Nanoseconds now, const TransferRequest& request, const Address& destination) {
  controller_.add_sample(now, request.sample, get_datagram_bytes(request));
  round_trip_ns_ = std::clamp(request.sample.round_trip_ns, round_trip_ns_ - round_trip_ns_ / 16,
                              CongestionController::kMaxRoundTripNs);
  region_.get_send_limit().store(std::min(controller_.get_max_bytes_in_flight(), host_queue_.get_limit_bytes()),
                                 std::memory_order_relaxed);
  if (request.kind == DatagramKind::kRequest) {
    region_.get_path_limits(static_cast<int>(request.receiver))
        .store({request.credit_bytes, get_datagram_bytes(request)}, std::memory_order_relaxed);
  }
  std::erase_if(bursts_in_flight_, [&](const BurstInFlight& burst) {
    if (burst.sender != request.sender || burst.receiver != request.receiver) return false;
    return burst.sequence == request.acknowledged_sequence
               ? burst.range.end <= request.acknowledged_offset
               : is_sequence_before(burst.sequence, request.acknowledged_sequence);
  });
  if (request.needs_size_probes) send_size_probes(request, destination);
}

void GrantServer::send_size_probes(const TransferRequest& request, const Address& destination) {
  std::vector<std::byte> probe = encode_fields(
      FragmentHeader{.kind = DatagramKind::kGranted, .key = {.sender = request.sender, .receiver = request.receiver}});
  probe.resize(region_.get_settings().max_datagram_bytes);
  const auto send_probe = [&](std::size_t byte_count) {
    if (byte_count <= request.datagram_bytes) return;
    network_.send(destination, std::array{Bytes(probe).first(byte_count)});
    network_.flush();  // A virtual link would pass a batch of segmentation offload whatever its MTU.
  };
  send_probe(probe.size());
  for (const std::uint32_t mtu : kCommonMtus) {
    if (mtu - kPacketOverheadBytes < probe.size()) send_probe(mtu - kPacketOverheadBytes);
  }
}

void GrantServer::queue_answer(const TransferRequest& request, const Grant& grant, OutboundMessage message) {
  const std::uint32_t message_bytes = message.get_byte_count();
  if (grant.range.end > message_bytes || answers_.size() >= kMaxAnswerCount) return;
  message.header.kind = DatagramKind::kGranted;
  message.header.sequence = grant.sequence;
  message.header.key = grant.key;
  const std::uint32_t datagram_bytes = get_datagram_bytes(request);
  if (!grant.range.is_empty()) {
    answers_.push_back({std::move(message), grant.range, datagram_bytes});
    return;
  }
  if (grant.signature && message_bytes != 0 && message_bytes <= kMaxShortMessageBytes) {
    answers_.push_back({message, {0, message_bytes}, datagram_bytes});
  }
  answers_.push_back({std::move(message), {message_bytes, message_bytes}, datagram_bytes});
  if (!is_limit_reached()) return;
  // The bursts in flight may all be lost. One datagram beyond the limit lets the receiver find that out.
  const auto is_on_path = [&](const Answer& answer) {
    return answer.message.header.key.sender == request.sender && answer.message.header.key.receiver == request.receiver;
  };
  send_prefix(std::ranges::find_if(answers_, is_on_path), 0);
  network_.flush();
}

// Sends at least one datagram, and removes the answer once it is complete.
OffsetRange GrantServer::send_prefix(const std::deque<Answer>::iterator& answer, std::uint32_t max_bytes) {
  const std::uint32_t capacity = get_fragment_capacity(answer->datagram_bytes);
  OffsetRange& rest = answer->range;
  std::uint32_t& burst_end = answer->message.header.burst_end;
  if (burst_end <= rest.begin) {
    burst_end = std::min(rest.end,
                         rest.begin + round_to_fragments(max_bytes == 0 ? 0 : controller_.get_burst_bytes(), capacity));
  }
  const OffsetRange sent = rest.take_prefix(std::min(round_to_fragments(max_bytes, capacity), burst_end - rest.begin));
  // A marker must arrive although the datagram before it exceeds the path's MTU. A virtual link drops a whole batch.
  if (sent.is_empty()) network_.flush();
  writer_.write_range(answer->message, sent, answer->datagram_bytes);
  if (rest.is_empty()) answers_.erase(answer);
  return sent;
}

// A receiver that is busy or dead acknowledges nothing, and must not hold up the others.
Nanoseconds GrantServer::get_expiry_time(const BurstInFlight& burst) const {
  return burst.send_time + 3 * round_trip_ns_ + kMaxAcknowledgementDelayNs;
}

bool GrantServer::is_limit_reached() const {
  std::uint64_t byte_count = 0;
  for (const BurstInFlight& burst : bursts_in_flight_) byte_count += burst.range.get_size();
  return byte_count >= controller_.get_max_bytes_in_flight();
}

void GrantServer::send_bursts(Nanoseconds now) {
  if (now < get_next_deadline()) return;
  std::erase_if(bursts_in_flight_, [&](const BurstInFlight& burst) { return now >= get_expiry_time(burst); });
  // Pacing spreads the limit over half of an idle round trip, for queues that hold less than the path does.
  const double byte_ns = region_.get_settings().costs.latency_ns / controller_.get_max_bytes_in_flight();
  const std::uint32_t max_bytes =
      std::min(controller_.get_burst_bytes(), host_queue_.compute_room(now, network_.get_queued_bytes()));
  if (max_bytes == 0) {
    next_send_time_ = now + HostQueueLimit::kPollIntervalNs;
    return;
  }
  std::uint32_t sent_bytes = 0;
  while (!answers_.empty() && !is_limit_reached() && sent_bytes < max_bytes) {
    const FragmentHeader header = answers_.front().message.header;
    const OffsetRange burst = send_prefix(answers_.begin(), max_bytes);
    if (burst.is_empty()) continue;
    bursts_in_flight_.push_back({header.key.sender, header.key.receiver, header.sequence, burst, now});
    sent_bytes += burst.get_size();
  }
  next_send_time_ = now + static_cast<Nanoseconds>(sent_bytes * byte_ns);
  network_.flush();
  host_queue_.record_queue(now, network_.get_queued_bytes());
}

Nanoseconds GrantServer::get_next_deadline() const {
  if (answers_.empty()) return kNever;
  return is_limit_reached() ? get_expiry_time(bursts_in_flight_.front()) : next_send_time_;
}

}  // namespace rankscan::protocol
