// Estimates the time of each level of a plan for one segment.
#pragma once

#include <cstdint>

#include "plan/pattern_counts.hpp"
#include "plan/planner.hpp"

namespace rankscan::plan {

// Datagrams beyond the socket buffer are dropped and requested again.
inline constexpr double kOverflowFactor = 4;

// The kernel charges its own overhead to SO_RCVBUF too; socket(7) allows half of the size for it.
inline double get_usable_buffer_bytes(const CostParameters& costs) {
  return static_cast<double>(costs.receive_buffer_bytes) / 2;
}

// A star leaves room for the messages of a confirm barrier.
inline constexpr int kMaxStarRadix = kMaxReceiveCount / 2;

// On a measured network this slow, a short call mostly waits for the host that stalls longest, and not for the busiest
// one. Beyond one star, the root's messages do matter.
inline bool is_bound_by_stalls(const CostParameters& costs, int member_count) {
  constexpr double kMinLatencyNs = 500'000;
  return costs.load_factor > 1 && costs.latency_ns >= kMinLatencyNs && member_count <= kMaxStarRadix;
}

struct Duration {
  double latency_ns = 0;  // Of one segment by itself.
  double busy_ns = 0;     // On the busiest core: the least interval between the segments of a pipeline.

  Duration operator+(const Duration& other) const { return {latency_ns + other.latency_ns, busy_ns + other.busy_ns}; }
};

struct LaneOption {
  LaneShape shape = LaneShape::kCentral;
  int radix = 2;
  std::uint64_t slice_elements = 0;  // LaneShape::kSliced only.
};

// The largest endpoint determines the time of the levels below the network.
struct EndpointSize {
  int lane_count = 1;
  int ranks_per_lane = 1;
};

EndpointSize find_largest_endpoint(const Topology& topology);

// Of one element in a message.
struct EncodedSizes {
  double mean_bytes = 0;  // Over the vectors of a tree.
  double carry_bytes = 0;
};

EncodedSizes estimate_encoded_sizes(const CallShape& shape, int endpoint_count);

class CostModel {
 public:
  // `element_count` is that of one segment.
  CostModel(const PlanningContext& context, EndpointSize size, const CallShape& shape, std::uint64_t element_count);

  [[nodiscard]] Duration estimate_ranks(const PatternNeeds& needs) const;
  [[nodiscard]] Duration estimate_lanes(LaneOption option, const PatternNeeds& needs) const;
  [[nodiscard]] Duration estimate_confirm_lanes() const;
  [[nodiscard]] Duration estimate_endpoints(const PatternCounts& counts) const;
  // The time by which the other lanes' work on one batch overlaps `network`, the network lane's work on another.
  [[nodiscard]] double estimate_lane_overlap_ns(LaneOption option, const PatternNeeds& needs, Duration network) const;
  // What a chained batch saves its caller: carry·prefix and carry·total on every lane.
  [[nodiscard]] double estimate_lane_chaining_ns() const;
  // With `pipeline_depth` segments in flight.
  [[nodiscard]] Duration estimate_cache_misses(int pipeline_depth) const;
  [[nodiscard]] LaneShape choose_confirm_lane_shape() const;
  // The most segments in flight that are of use.
  [[nodiscard]] int get_max_pipeline_depth(LaneOption option) const;

 private:
  [[nodiscard]] Duration estimate_sliced(std::uint64_t slice_elements, const PatternNeeds& needs) const;
  [[nodiscard]] Duration estimate_whole_vectors(LaneOption option, const PatternNeeds& needs, bool has_network) const;
  [[nodiscard]] double get_link_byte_ns() const;
  [[nodiscard]] double get_signal_ns() const;
  [[nodiscard]] bool shares_cores() const { return size_.ranks_per_lane > 1 || costs_.lanes_per_core > 1; }

  CostParameters costs_;
  EndpointSize size_;
  double element_count_;
  double bytes_;
  double codec_ns_;  // For one vector in a message.
  bool has_network_;
  bool is_long_vector_;
  bool is_sustained_;  // The links are busy for longer than a burst.
  bool is_pipelined_;
  bool is_batch_;
  bool is_overlapping_batch_;
  bool is_costly_ = false;
  double application_ns_ = 0;
  double sliced_application_ns_;
  double network_application_ns_ = 0;
};

}  // namespace rankscan::plan
