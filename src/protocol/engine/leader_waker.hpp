// Wakes a leader that waits for several events at once: its followers, other lanes and messages. A process cannot sleep
// on several futexes and a socket, so each event goes to the one that the leader has chosen.
#pragma once

#include <span>

#include "protocol/shared_region/shared_region.hpp"

namespace rankscan::protocol {

// A subscription lasts for one wake-up. Each function returns true if it is new, and the leader must then check its
// conditions again before it sleeps.
bool subscribe_to_signals(const LaneView& subscriber, const LaneView& source);
bool subscribe_to_datagram(const LaneView& subscriber);

bool is_subscribed_to_signals(const LaneView& subscriber, const LaneView& source);

// The caller has changed the awaited condition with a sequentially consistent operation.
class LeaderWaker {
 public:
  LeaderWaker(const SharedRegion& region, Platform& platform, Network& network)
      : region_(region), platform_(platform), network_(network) {}

  void wake_leader(const LaneView& lane) const;
  // Wakes those of `lanes` that have subscribed to the signals of `source`.
  void wake_subscribers(const LaneView& source, std::span<const LaneView> lanes) const;

 private:
  SharedRegion region_;
  Platform& platform_;
  Network& network_;
};

}  // namespace rankscan::protocol
