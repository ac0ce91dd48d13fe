#include "protocol/messaging/inbound_path.hpp"

#include <algorithm>
#include <array>
#include <utility>

#include "base/assert.hpp"
#include "base/field_codec.hpp"

namespace rankscan::protocol {
namespace {

constexpr Nanoseconds kMinProbeDelayNs = 1'000'000;
// Feedback is rare while the sender's limit has no effect, and must not then count as a long run of successes.
constexpr std::uint32_t kMaxReportedBytes = 1U << 20U;

}  // namespace

InboundPath::InboundPath(const EpochSettings& settings, TransferRequest request, CongestionController& controller)
    : controller_(controller), congestion_(settings), mtu_(settings), request_(std::move(request)) {}

void InboundPath::expect_first_burst(const FragmentHeader& header) {
  losses_.add_expected_range({header.key, header.kind, header.sequence, {0, header.burst_end}});
}

void InboundPath::record_datagram_size(std::size_t byte_count) {
  is_feedback_due_ |= mtu_.record_arrival(static_cast<std::uint32_t>(byte_count));
}

void InboundPath::record_fragment(Nanoseconds now, const Datagram& datagram, const FragmentHeader& header,
                                  Nanoseconds loss_time) {
  const auto byte_count = static_cast<std::uint32_t>(datagram.bytes.size() - sizeof header);
  const OffsetRange range{header.position.offset, header.position.offset + byte_count};
  add_sample(now, congestion_.record_delivery(now, datagram.transit_ns, byte_count));
  const Nanoseconds grant_time = losses_.record_arrival(header, {range, loss_time, congestion_.get_queueing_delay()});
  if (grant_time != kNever) {
    response_time_ns_ += (std::min(now - grant_time, LossEstimator::kMaxRequestInterval) - response_time_ns_) / 4;
  }
  unanswered_probe_count_ = 0;
  restart_probe_timer(std::max(now, datagram.delivery_time));
  if (header.kind != DatagramKind::kGranted) return;
  is_feedback_due_ |= !range.is_empty() && range.end == header.burst_end;
  if (is_sequence_before(header.sequence, request_.acknowledged_sequence)) return;
  const bool is_same_grant = std::exchange(request_.acknowledged_sequence, header.sequence) == header.sequence;
  request_.acknowledged_offset = std::max(is_same_grant ? request_.acknowledged_offset : 0, range.end);
}

void InboundPath::add_sample(Nanoseconds now, const CongestionSample& sample) {
  controller_.add_sample(now, sample, mtu_.get_datagram_bytes());
  CongestionSample& report = request_.sample;
  report.delivered_bytes = std::min(report.delivered_bytes + sample.delivered_bytes, kMaxReportedBytes);
  report.undelayed_bytes = std::min(report.undelayed_bytes + sample.undelayed_bytes, kMaxReportedBytes);
  if (report.congestion == Congestion::kNone) report.round_trip_ns = sample.round_trip_ns;
  if (sample.congestion == Congestion::kNone || now < next_congestion_report_time_) return;
  next_congestion_report_time_ = now + sample.round_trip_ns;
  report.congestion = sample.congestion;
  is_feedback_due_ = true;
}

void InboundPath::restart_probe_timer(Nanoseconds now) {
  const Nanoseconds delay_ns = 2 * std::max(congestion_.get_round_trip_time(), response_time_ns_);
  probe_timer_ = {std::clamp(delay_ns, kMinProbeDelayNs, LossEstimator::kMaxRequestInterval),
                  LossEstimator::kMaxRequestInterval};
  probe_timer_.restart_after_interval(now);
}

void InboundPath::run_timers(Nanoseconds now, const Mailbox& mailbox, std::vector<UngrantedRange>& lost_ranges) {
  std::uint32_t max_lost_bytes = 0;
  while (std::optional<OvertakenRange> overdue = losses_.take_overdue_range(now)) {
    const ReceivedMessage* message = mailbox.find(overdue->key);
    while (message != nullptr) {
      const OffsetRange lost = message->content.find_missing_range(overdue->range);
      if (lost.is_empty()) break;
      overdue->range.begin = lost.end;
      lost_ranges.push_back({overdue->key, lost});
      max_lost_bytes = std::max(max_lost_bytes, std::min(lost.get_size(), get_capacity()));
      if (overdue->is_whole_grant) continue;
      add_sample(now, congestion_.record_loss({(lost.get_size() - 1) / get_capacity() + 1, overdue->queueing_delay_ns,
                                               overdue->is_revealed_by_probe}));
    }
  }
  mtu_.record_loss(now, static_cast<std::uint32_t>(sizeof(FragmentHeader) + max_lost_bytes));
  request_.needs_size_probes |= mtu_.consume_search_expiry(now);

  if (!losses_.has_expected_ranges() || !probe_timer_.consume_expiry(now)) return;
  ++unanswered_probe_count_;
  for (const DatagramKind kind : {DatagramKind::kEager, DatagramKind::kGranted}) {
    if (const MessageKey* key = losses_.find_newest_message(kind)) queue_probe(*key);
  }
}

Nanoseconds InboundPath::get_next_deadline() const {
  return std::min(losses_.get_next_loss_time(), losses_.has_expected_ranges() ? probe_timer_.get_deadline() : kNever);
}

void InboundPath::queue_grant(Nanoseconds now, const MessageKey& key, OffsetRange range) {
  if (count_granted_bytes() == 0) {
    unanswered_probe_count_ = 0;
    restart_probe_timer(now);
  }
  request_.grants.push_back({key, ++grant_sequence_, range});
  losses_.add_expected_range({key, DatagramKind::kGranted, grant_sequence_, range, now});
}

void InboundPath::queue_probe(const MessageKey& key, const std::optional<Signature>& signature) {
  request_.grants.push_back({.key = key, .sequence = ++grant_sequence_, .signature = signature});
}

void InboundPath::send_requests(Network& network, const Address& agent_address) {
  if (!std::exchange(is_feedback_due_, false) && !request_.needs_size_probes && request_.grants.empty()) return;
  request_.credit_bytes = controller_.get_max_bytes_in_flight();
  request_.datagram_bytes = mtu_.get_datagram_bytes();
  // No encoding is longer than its structure.
  const std::size_t max_grant_count =
      (std::min(request_.datagram_bytes, kBaseDatagramBytes) - sizeof request_) / sizeof(Grant);
  RANKSCAN_ASSERT(max_grant_count != 0);
  const std::vector<Grant> grants = std::exchange(request_.grants, {});
  std::span<const Grant> rest = grants;
  do {
    const std::span<const Grant> part = rest.first(std::min(rest.size(), max_grant_count));
    rest = rest.subspan(part.size());
    request_.grants.assign(part.begin(), part.end());
    network.send(agent_address, std::array{Bytes(encode_fields(request_))});
    request_.sample = {.round_trip_ns = request_.sample.round_trip_ns};
    request_.needs_size_probes = false;
  } while (!rest.empty());
  request_.grants.clear();
}

}  // namespace rankscan::protocol
