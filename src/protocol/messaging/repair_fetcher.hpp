// Fetches every endpoint's input of a decision's commit index from the repair host, under Agreement::kSurvivors.
//
// The agent is the only writer of the repair mailbox, so a dead or stopped rank cannot block the transfer.
#pragma once

#include "base/backoff_timer.hpp"
#include "protocol/messaging/message_receiver.hpp"
#include "protocol/shared_region/shared_region.hpp"

namespace rankscan::protocol {

class RepairFetcher {
 public:
  RepairFetcher(const SharedRegion& region, Network& network, ExecutionIndex execution, int repair_host);

  // Returns true if `datagram` completed the message. SharedRegion::get_endpoint_inputs() then returns it.
  bool store_fragment(Nanoseconds now, Bytes datagram);

  // Sends the requests that are due. Call it after store_fragment(), and at get_request_time().
  void request_missing_fragments(Nanoseconds now);
  [[nodiscard]] Nanoseconds get_request_time() const { return request_time_; }

 private:
  SharedRegion region_;
  MessageReceiver receiver_;
  MessageKey key_;
  BackoffTimer probe_timer_;
  Nanoseconds request_time_ = 0;
};

}  // namespace rankscan::protocol
