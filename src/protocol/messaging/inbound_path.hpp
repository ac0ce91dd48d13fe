// A receiver's state of the path from one sending endpoint, and its next request to that sender's agent.
#pragma once

#include "base/backoff_timer.hpp"
#include "protocol/messaging/congestion_controller.hpp"
#include "protocol/messaging/congestion_detector.hpp"
#include "protocol/messaging/loss_detector.hpp"
#include "protocol/messaging/mailbox.hpp"
#include "protocol/messaging/path_mtu.hpp"

namespace rankscan::protocol {

// Bytes that their sender will not send without a grant.
struct UngrantedRange {
  MessageKey key;
  OffsetRange range;
};

class InboundPath {
 public:
  // `request` has the kind, sender and receiver of all requests. The receiver's paths share `controller`.
  InboundPath(const EpochSettings& settings, TransferRequest request, CongestionController& controller);

  // `header` is that of the first datagram to arrive of an incomplete message.
  void expect_first_burst(const FragmentHeader& header);
  // Bytes that `datagram` overtakes are lost if they are still missing at `loss_time`.
  void record_fragment(Nanoseconds now, const Datagram& datagram, const FragmentHeader& header, Nanoseconds loss_time);
  void record_datagram_size(std::size_t byte_count);
  void remove_message(const MessageKey& key) { losses_.remove_message(key); }

  // Appends the lost bytes to `lost_ranges`, and queues a probe if expected bytes are overdue.
  void run_timers(Nanoseconds now, const Mailbox& mailbox, std::vector<UngrantedRange>& lost_ranges);
  // kNever if the path expects nothing.
  [[nodiscard]] Nanoseconds get_next_deadline() const;

  void queue_grant(Nanoseconds now, const MessageKey& key, OffsetRange range);
  void queue_probe(const MessageKey& key, const std::optional<Signature>& signature = std::nullopt);
  // Sends the queued grants and probes, and feedback that the sender needs now.
  void send_requests(Network& network, const Address& agent_address);

  // The sender may be dead, so its grants must not hold the receiver's credit.
  [[nodiscard]] bool is_silent() const { return unanswered_probe_count_ >= 3 && count_granted_bytes() != 0; }
  [[nodiscard]] std::uint64_t count_granted_bytes() const { return losses_.count_granted_bytes(); }
  [[nodiscard]] std::uint32_t get_capacity() const { return get_fragment_capacity(mtu_.get_datagram_bytes()); }

 private:
  void add_sample(Nanoseconds now, const CongestionSample& sample);
  void restart_probe_timer(Nanoseconds now);

  CongestionController& controller_;
  CongestionDetector congestion_;
  LossDetector losses_;
  PathMtu mtu_;
  BackoffTimer probe_timer_{0, 0};
  int unanswered_probe_count_ = 0;
  Nanoseconds response_time_ns_ = 0;  // From a grant to its first fragment, smoothed.
  Nanoseconds next_congestion_report_time_ = 0;
  std::uint32_t grant_sequence_ = 0;
  TransferRequest request_;
  bool is_feedback_due_ = false;
};

}  // namespace rankscan::protocol
