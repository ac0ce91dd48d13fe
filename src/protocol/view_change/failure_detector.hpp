// The heartbeats between one host and its overlay neighbors.
//
// They keep the overlay's paths warm, and tell a view change which hosts it need not wait for. A suspicion never fails
// a call and never affects safety: only a call's deadline, an exit or an error starts a view change.
#pragma once

#include <vector>

#include "protocol/epoch_config.hpp"
#include "protocol/peer_table.hpp"
#include "protocol/view_change/index_set.hpp"

namespace rankscan::protocol {

class FailureDetector {
 public:
  FailureDetector(Nanoseconds now, const EpochSettings& settings);

  // The neighbors whose heartbeats are due. They are spread evenly over the period, so that no burst delays an
  // execution.
  std::vector<int> take_due_neighbors(Nanoseconds now);
  // Every message counts as a heartbeat. `is_one_way`: `sender` has stopped receiving from this host.
  void record_message(Nanoseconds now, int sender, bool is_one_way);
  // No neighbor is silent or suspected afterwards.
  void stop() { is_stopped_ = true; }
  [[nodiscard]] bool is_stopped() const { return is_stopped_; }

  [[nodiscard]] Nanoseconds get_next_deadline() const;
  // True if `host` is a neighbor that has missed two heartbeats while this host was running.
  [[nodiscard]] bool is_silent(Nanoseconds now, int host) const;
  // When the latest message of `host`, which is a neighbor, arrived.
  [[nodiscard]] Nanoseconds get_receive_time(int host) const { return neighbors_.find_entry(host)->receive_time; }
  // The neighbors that are silent, or to which this host is.
  [[nodiscard]] IndexSet find_suspected_hosts(Nanoseconds now) const;

 private:
  struct Neighbor {
    int host = 0;
    Nanoseconds send_time = 0;
    Nanoseconds receive_time = 0;
    int missed_heartbeat_count = 0;  // Heartbeats sent since receive_time.
    bool is_one_way = false;
  };

  [[nodiscard]] bool is_silent(Nanoseconds now, const Neighbor& neighbor) const;

  PeerTable<Neighbor> neighbors_;
  Nanoseconds period_ns_ = 0;
  bool is_stopped_ = false;
};

}  // namespace rankscan::protocol
