// One direction of a host's link, with a limited rate, a drop-tail queue and an MTU, and a TCP flow that shares it.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "simulation/scheduler.hpp"

namespace rankscan::simulation {

struct Bottleneck {
  int host = 0;
  bool is_outbound = false;
  Nanoseconds byte_ns = 80;
  Nanoseconds queue_ns = 20'000'000;
  std::size_t max_datagram_bytes = SIZE_MAX;
  bool has_tcp_flow = false;

  Nanoseconds idle_time = 0;        // When the queue becomes empty.
  Nanoseconds long_queue_time = 0;  // When the queue last exceeded 250 ms.
  std::uint64_t forwarded_bytes = 0;
  std::uint64_t dropped_bytes = 0;
  std::uint64_t tcp_bytes = 0;            // A part of forwarded_bytes.
  std::uint64_t full_datagram_bytes = 0;  // The part of forwarded_bytes in datagrams of max_datagram_bytes.

  [[nodiscard]] bool is_on_path(int source_host, int destination_host) const {
    return source_host != destination_host && host == (is_outbound ? source_host : destination_host);
  }

  // Returns the time until the datagram has passed, or nullopt if it is dropped.
  std::optional<Nanoseconds> enqueue(Nanoseconds now, std::size_t byte_count) {
    if (byte_count > max_datagram_bytes || idle_time - now > queue_ns) {
      dropped_bytes += byte_count;
      return std::nullopt;
    }
    forwarded_bytes += byte_count;
    if (byte_count == max_datagram_bytes) full_datagram_bytes += byte_count;
    idle_time = std::max(idle_time, now) + static_cast<Nanoseconds>(byte_count) * byte_ns;
    if (idle_time - now > 250'000'000) long_queue_time = now;
    return idle_time - now;
  }
};

// An endless transfer in Reno's congestion avoidance. It learns of each delivery or drop a round trip later.
class RenoFlow {
 public:
  RenoFlow(Bottleneck& link, Scheduler& scheduler, Nanoseconds round_trip_ns)
      : link_(link), scheduler_(scheduler), round_trip_ns_(round_trip_ns) {}

  void send_segments() {
    constexpr std::size_t kSegmentBytes = 1400;
    for (const Nanoseconds now = scheduler_.get_time(); segments_in_flight_ < max_segments_; ++segments_in_flight_) {
      const bool is_delivered = link_.enqueue(now, kSegmentBytes).has_value();
      scheduler_.schedule_action(link_.idle_time + round_trip_ns_, [this, now, is_delivered] {
        --segments_in_flight_;
        if (is_delivered) {
          link_.tcp_bytes += kSegmentBytes;
          max_segments_ += 1 / max_segments_;
        } else if (now > reduction_time_) {
          max_segments_ = std::max(2.0, max_segments_ / 2);
          reduction_time_ = scheduler_.get_time();
        }
        send_segments();
      });
    }
  }

 private:
  Bottleneck& link_;
  Scheduler& scheduler_;
  Nanoseconds round_trip_ns_;
  Nanoseconds reduction_time_ = -1;
  int segments_in_flight_ = 0;
  double max_segments_ = 10;
};

}  // namespace rankscan::simulation
