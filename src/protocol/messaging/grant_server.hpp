// The sending side of the messaging protocol, in the agent: it sends granted bytes within the host's congestion limit.
#pragma once

#include <cstdint>
#include <deque>
#include <vector>

#include "protocol/messaging/call_datagram.hpp"
#include "protocol/messaging/congestion_controller.hpp"
#include "protocol/messaging/host_queue_limit.hpp"
#include "protocol/shared_region/shared_region.hpp"

namespace rankscan::protocol {

class GrantServer {
 public:
  GrantServer(const SharedRegion& region, Network& network);

  // Applies all of `request` but its grants, and publishes the resulting limits to the host's leaders.
  // `destination` is the address of request.receiver, which is in range.
  void apply_feedback(Nanoseconds now, const TransferRequest& request, const Address& destination);
  // Queues the answer to one of the request's grants.
  void queue_answer(const TransferRequest& request, const Grant& grant, OutboundMessage message);

  // Sends a bounded number of bytes, so that the agent soon reads its socket again.
  void send_bursts(Nanoseconds now);
  [[nodiscard]] Nanoseconds get_next_deadline() const;

 private:
  struct Answer {
    OutboundMessage message;
    OffsetRange range;  // What remains to be sent. If it is empty from the start, a marker.
    std::uint32_t datagram_bytes = 0;
  };
  struct BurstInFlight {
    std::uint32_t sender = 0;
    std::uint32_t receiver = 0;
    std::uint32_t sequence = 0;
    OffsetRange range;
    Nanoseconds send_time = 0;
  };

  [[nodiscard]] std::uint32_t get_datagram_bytes(const TransferRequest& request) const;
  [[nodiscard]] Nanoseconds get_expiry_time(const BurstInFlight& burst) const;
  [[nodiscard]] bool is_limit_reached() const;
  void send_size_probes(const TransferRequest& request, const Address& destination);
  OffsetRange send_prefix(const std::deque<Answer>::iterator& answer, std::uint32_t max_bytes);

  SharedRegion region_;
  Network& network_;
  MessageWriter writer_;
  CongestionController controller_;
  HostQueueLimit host_queue_;
  std::deque<Answer> answers_;  // In the order of the grants, on which the receivers' loss detection relies.
  std::vector<BurstInFlight> bursts_in_flight_;
  Nanoseconds round_trip_ns_ = 0;  // A decaying maximum of the receivers' samples.
  Nanoseconds next_send_time_ = 0;
};

}  // namespace rankscan::protocol
