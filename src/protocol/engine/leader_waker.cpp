#include "protocol/engine/leader_waker.hpp"

namespace rankscan::protocol {
namespace {

// Lanes can share a bit. At worst, a leader that sleeps on its socket then finds a signal at its next poll.
std::uint64_t get_subscriber_bit(const LaneView& lane) { return std::uint64_t{1} << (lane.index % 64U); }

}  // namespace

bool subscribe_to_signals(const LaneView& subscriber, const LaneView& source) {
  const std::uint64_t bit = get_subscriber_bit(subscriber);
  return (source.control->subscriber_bits.fetch_or(bit) & bit) == 0;
}

bool subscribe_to_datagram(const LaneView& subscriber) { return !subscriber.control->needs_datagram.exchange(true); }

bool is_subscribed_to_signals(const LaneView& subscriber, const LaneView& source) {
  return (source.control->subscriber_bits.load() & get_subscriber_bit(subscriber)) != 0;
}

void LeaderWaker::wake_leader(const LaneView& lane) const {
  lane.control->leader_event.notify(platform_);
  if (!lane.control->needs_datagram.load() || !lane.control->needs_datagram.exchange(false)) return;
  network_.send(region_.get_endpoint_address(region_.get_topology().find_endpoint(lane.first_rank)), {});
  network_.flush();
}

void LeaderWaker::wake_subscribers(const LaneView& source, std::span<const LaneView> lanes) const {
  if (source.control->subscriber_bits.load() == 0) return;
  const std::uint64_t bits = source.control->subscriber_bits.exchange(0);
  for (const LaneView& lane : lanes) {
    if ((bits & get_subscriber_bit(lane)) != 0) wake_leader(lane);
  }
}

}  // namespace rankscan::protocol
