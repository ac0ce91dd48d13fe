// Learns the decision of an epoch from other hosts, for a rank whose own agent is stopped or dead.
#pragma once

#include "base/fragments.hpp"
#include "protocol/shared_region/shared_region.hpp"
#include "transport/epoch_link.hpp"

namespace rankscan::runtime {

class DecisionFetcher {
 public:
  // `link` outlives this object. The epoch has several hosts. Throws Error if it cannot bind a socket.
  DecisionFetcher(const protocol::SharedRegion& region, int rank, transport::EpochLink& link);

  // Does not block. Until an answer has arrived, it asks a few further hosts from time to time.
  std::optional<protocol::Decision> poll_decision(Nanoseconds now);

 private:
  void send_requests();

  protocol::SharedRegion region_;
  transport::EpochLink& link_;
  int endpoint_;
  FileDescriptor socket_;
  Reassembler reassembler_;
  int next_host_;  // Modulo the host count.
  Nanoseconds request_time_ = 0;
};

}  // namespace rankscan::runtime
