#include "plan/cost_model.hpp"

#include <algorithm>

#include "plan/blocks.hpp"
#include "plan/limits.hpp"

namespace rankscan::plan {
namespace {

constexpr double kSpinningSignalNs = 400;     // From a signal to the end of the kAwait of a lane that spins.
constexpr double kSleepingSignalNs = 25'000;  // The same, if the lane may have yielded its core.
constexpr double kDriftPerRankNs = 300;       // What each further rank of a lane adds to a signal on one host.
constexpr double kRemoteReadNs = 100;         // A further flag and the first line of a vector, from another core.
constexpr double kPrefetchedReadNs = 40;
constexpr double kRemoteByteNs = 0.1;
// All lanes share the links between caches. Fitted on 24 lanes.
constexpr double kInterconnectByteNs = 0.04;
constexpr double kSlicedSegmentLaneNs = 500;  // In each segment of a sliced pipeline, all lanes wait for the slowest.
constexpr double kPrefetchedTransferShare = 0.5;  // Short slices are prefetched from all lanes at once.
constexpr double kCopyByteNs = 0.06;
constexpr double kCodecByteNs = 2;  // To encode and decode, for each encoded byte.
constexpr double kContextSwitchNs = 4'000;
constexpr double kExecutionNs = 1'500;
constexpr double kCacheBytes = 1 << 21;
constexpr double kTouchedSlotsPerRank = 4;
// Beyond its share of the last-level cache, a lane competes with all others for memory. Fitted on 24 lanes of 4 ranks.
constexpr double kLastLevelCacheBytes = 1 << 22;
constexpr double kMemoryByteNs = 0.025;
// All lanes of a sliced plan are busy with every segment, so more segments in flight only evict each other.
constexpr int kSlicedPipelineDepth = 2;
// On a loaded network every message of an execution delays it a little, on the critical path or not: it competes for
// shared links, and it is one more chance of a slow delivery. Fitted on 64 and 256 machines.
constexpr double kFabricParallelism = 128;
// If is_bound_by_stalls(), a further message in a burst costs the first share of the latency. The calibration finds up
// to 40 times as much, because its bursts include stalls. Each message of a typical endpoint costs the second share,
// since the slowest of kStallingEndpointCount is a typical one. Fitted on 64 machines.
constexpr double kBurstMessageLatencyShare = 1.0 / 64;
constexpr double kStallLatencyShare = 0.4;
constexpr double kStallingEndpointCount = 64;
constexpr double kMaxDatagramBytes = 65'536;
constexpr int kMaxAllToAllLaneCount = 48;

// An application that was not measured is assumed to cost as much as one of checked affine maps.
constexpr double kCarryStepNs = 100;
constexpr double kDefaultApplicationNs = 20;
constexpr double kDefaultApplicationByteNs = 0.3;
// Below this multiple of the default, a measured cost does not affect the pattern between endpoints. So rounds and
// ports do not vary with measurement noise, and `rankscan plan` predicts them.
constexpr double kCostlyApplicationFactor = 3;

int count_outputs(const PatternNeeds& needs) { return (needs.prefix ? 1 : 0) + (needs.total ? 1 : 0); }

// The vectors that a lane reads from other cores, on average. Lanes that share a cache fetch the total once.
double count_remote_vectors(LaneOption option, int lane_count, const PatternNeeds& needs) {
  const double total_count = needs.total && !needs.is_reduce ? 0.25 : 0;
  switch (option.shape) {
    case LaneShape::kSliced:
      return 1 + (needs.prefix ? 1 : 0) + total_count;
    case LaneShape::kAllGather:
      return lane_count - 1;
    case LaneShape::kChain:
      return 0.75 + total_count;  // The previous lane often shares a cache.
    case LaneShape::kCentral:
      return 2 + total_count;
    default:
      return 1 + compute_ceil_log(2, lane_count) / 2.0 + total_count;
  }
}

}  // namespace

EndpointSize find_largest_endpoint(const Topology& topology) {
  EndpointSize size;
  for (const EndpointLayout& layout : topology.endpoints) {
    size.lane_count = std::max(size.lane_count, layout.lane_count);
    while (layout.rank_count > size.ranks_per_lane * layout.lane_count) ++size.ranks_per_lane;
  }
  return size;
}

// An encoding grows with the inputs that the element combines, until it is as dense as the carry.
EncodedSizes estimate_encoded_sizes(const CallShape& shape, int endpoint_count) {
  const auto get_bytes = [&](std::uint64_t encoded_bytes) {
    return static_cast<double>(encoded_bytes == 0 ? shape.element_bytes : std::min(encoded_bytes, shape.element_bytes));
  };
  const double input_bytes = get_bytes(shape.encoded_input_bytes);
  const double carry_bytes = std::max(input_bytes, get_bytes(shape.encoded_carry_bytes));
  if (shape.chaining == Chaining::kRestrictedPrefixes) return {input_bytes, carry_bytes};
  if (shape.chaining == Chaining::kWholePrefixes) return {(input_bytes + carry_bytes) / 2, carry_bytes};
  return {(input_bytes + 2 * std::min(endpoint_count * input_bytes, carry_bytes)) / 3, carry_bytes};
}

CostModel::CostModel(const PlanningContext& context, EndpointSize size, const CallShape& shape,
                     std::uint64_t element_count)
    : costs_(context.costs),
      size_(size),
      element_count_(static_cast<double>(element_count)),
      bytes_(element_count_ * estimate_encoded_sizes(shape, context.topology.get_endpoint_count()).mean_bytes),
      codec_ns_(shape.encoded_input_bytes != 0 && shape.encoded_input_bytes < shape.element_bytes
                    ? kCodecByteNs * bytes_
                    : 0),
      has_network_(context.topology.get_endpoint_count() > 1),
      is_long_vector_(shape.is_batch ? bytes_ >= kMinPipelinedBytes
                                     : shape.count * shape.element_bytes >= kMinPipelinedBytes),
      is_sustained_(is_long_vector_ || shape.concurrency > 1),
      is_pipelined_(element_count < shape.count),
      is_batch_(shape.is_batch),
      is_overlapping_batch_(shape.concurrency > 1),
      sliced_application_ns_(shape.sliced_application_ns) {
  if (element_count == 0 || shape.collective == Collective::kBroadcast) return;
  const double default_ns = kDefaultApplicationNs + kDefaultApplicationByteNs * bytes_;
  const double measured_ns =
      shape.application_ns * static_cast<double>(element_count) / static_cast<double>(shape.count);
  application_ns_ = measured_ns > 0 ? measured_ns : default_ns;
  is_costly_ = measured_ns > kCostlyApplicationFactor * default_ns + kExecutionNs;
  network_application_ns_ = is_costly_ ? measured_ns : default_ns;
}

Duration CostModel::estimate_ranks(const PatternNeeds& needs) const {
  const double rank_ns = kExecutionNs + (1 + count_outputs(needs)) * kCopyByteNs * bytes_;
  const double further_rank_ns = rank_ns + kContextSwitchNs + (needs.prefix ? 2 : 1) * network_application_ns_;
  const double duration_ns = costs_.lanes_per_core * (rank_ns + (size_.ranks_per_lane - 1) * further_rank_ns);
  return {duration_ns, duration_ns};
}

Duration CostModel::estimate_cache_misses(int pipeline_depth) const {
  const double touched_bytes = kTouchedSlotsPerRank * size_.ranks_per_lane * bytes_;
  const double working_set_bytes = pipeline_depth * touched_bytes;
  double duration_ns = touched_bytes * kRemoteByteNs * std::min(1.0, working_set_bytes / kCacheBytes);
  if (is_long_vector_ && working_set_bytes > kLastLevelCacheBytes) {
    duration_ns += touched_bytes * size_.lane_count * kMemoryByteNs * (1 - kLastLevelCacheBytes / working_set_bytes);
  }
  return {duration_ns, duration_ns};
}

int CostModel::get_max_pipeline_depth(LaneOption option) const {
  if (!is_pipelined_) return 1;
  // The ranks of a lane keep its core busy with one segment, and further segments would evict it.
  if (is_long_vector_ && size_.ranks_per_lane > 1 && !has_network_) return 1;
  return option.shape == LaneShape::kSliced ? kSlicedPipelineDepth : kMaxPipelineDepth;
}

double CostModel::get_link_byte_ns() const {
  if (!is_sustained_) return costs_.load_factor * costs_.byte_ns;
  // The calibration measures a short burst, and sustained transfers between all endpoints are slower by the load factor
  // again. Each datagram of a long message has the overhead of a message.
  return costs_.load_factor * costs_.load_factor * (costs_.byte_ns + costs_.message_overhead_ns / kMaxDatagramBytes);
}

double CostModel::get_signal_ns() const {
  if (!shares_cores()) return kSpinningSignalNs;
  if (has_network_ || costs_.lanes_per_core > 1) return kSleepingSignalNs;
  return std::min(kSleepingSignalNs, kSpinningSignalNs + kDriftPerRankNs * (size_.ranks_per_lane - 1));
}

Duration CostModel::estimate_sliced(std::uint64_t slice_elements, const PatternNeeds& needs) const {
  const double share = std::min(1.0, static_cast<double>(slice_elements) / element_count_);
  double slice_application_ns = share * application_ns_;
  if (is_costly_ && !is_batch_) {
    // Until slices and whole vectors have both been measured, the cost may be per call.
    slice_application_ns = sliced_application_ns_ > 0 ? share * sliced_application_ns_ : application_ns_;
  }
  double duration_ns =
      2 * get_signal_ns() + count_outputs(needs) * kRemoteByteNs * bytes_ +
      (size_.lane_count - 1) * (kPrefetchedReadNs + share * kRemoteByteNs * bytes_ + slice_application_ns);
  if (needs.is_chained) {
    // The summaries pass from owner to owner.
    duration_ns +=
        (1 + 2 * share) * network_application_ns_ + (get_signal_ns() + application_ns_ / element_count_) / share;
  }
  return {duration_ns, duration_ns};
}

Duration CostModel::estimate_lanes(LaneOption option, const PatternNeeds& needs) const {
  if (size_.lane_count == 1) return {};
  const Duration duration = option.shape == LaneShape::kSliced ? estimate_sliced(option.slice_elements, needs)
                                                               : estimate_whole_vectors(option, needs, has_network_);
  if (shares_cores()) return duration;  // The bound was fitted with a core for each rank.
  double transfer_ns =
      size_.lane_count * count_remote_vectors(option, size_.lane_count, needs) * bytes_ * kInterconnectByteNs;
  if (option.shape == LaneShape::kSliced && is_pipelined_) {
    transfer_ns += size_.lane_count * kSlicedSegmentLaneNs;
  } else if (option.shape == LaneShape::kSliced && bytes_ <= kMinPipelinedBytes) {
    transfer_ns *= kPrefetchedTransferShare;
  }
  return {std::max(duration.latency_ns, transfer_ns), std::max(duration.busy_ns, transfer_ns)};
}

Duration CostModel::estimate_confirm_lanes() const {
  if (size_.lane_count == 1) return {};
  return estimate_whole_vectors({choose_confirm_lane_shape(), size_.lane_count}, {}, false);
}

Duration CostModel::estimate_whole_vectors(LaneOption option, const PatternNeeds& needs, bool has_network) const {
  const int lane_count = size_.lane_count;
  const double read_ns = kRemoteReadNs + kRemoteByteNs * bytes_;
  const double fold_ns = read_ns + application_ns_;
  const int depth = compute_ceil_log(2, lane_count);
  int signal_count = 0;
  Duration duration;
  switch (option.shape) {
    case LaneShape::kButterfly:
      for (const int radix : choose_level_radices(lane_count, option.radix)) {
        duration.busy_ns += (radix - 1) * fold_ns + (needs.prefix && signal_count > 0 ? application_ns_ : 0);
        // Lanes of several ranks finish far apart, so a lane can sleep once for each peer that it awaits.
        signal_count += size_.ranks_per_lane > 1 ? radix - 1 : 1;
      }
      duration.latency_ns = duration.busy_ns;
      break;
    case LaneShape::kSklansky:
    case LaneShape::kFenwick:
      signal_count = depth + 1;
      duration.latency_ns = duration.busy_ns = depth * fold_ns + read_ns;
      // The network lane is the busiest, and the nodes between lanes are computed by the others.
      if (has_network && option.shape == LaneShape::kFenwick) duration.busy_ns = read_ns;
      break;
    case LaneShape::kAllGather:
      signal_count = 1;
      duration.latency_ns = duration.busy_ns =
          (lane_count - 1) * (kPrefetchedReadNs + kRemoteByteNs * bytes_ + application_ns_);
      break;
    case LaneShape::kChain:
      signal_count = lane_count;
      duration = {(lane_count - 1) * fold_ns + read_ns, fold_ns + read_ns};
      break;
    default:
      signal_count = has_network ? 1 : 2;
      duration.latency_ns = duration.busy_ns = (lane_count - 1) * fold_ns + (has_network ? 0 : read_ns);
  }
  if (has_network) {
    ++signal_count;
    duration = duration + Duration{fold_ns, fold_ns};
  }
  duration.latency_ns += signal_count * get_signal_ns();
  // A lane that sleeps does so on its oldest segment, so the signals of different segments do not overlap.
  if (shares_cores()) duration.busy_ns += signal_count * get_signal_ns();
  return duration;
}

Duration CostModel::estimate_endpoints(const PatternCounts& counts) const {
  // A batch cannot be cut into segments that fit the buffer. Its receivers' grants pace it instead.
  const bool overflows = !is_batch_ && counts.round_vectors * bytes_ > get_usable_buffer_bytes(costs_);
  const double vector_ns = bytes_ * get_link_byte_ns() * (overflows ? kOverflowFactor : 1) + codec_ns_;
  const bool has_stalls = !is_sustained_ && is_bound_by_stalls(costs_, counts.endpoint_count);
  const double overhead_ns = has_stalls ? kBurstMessageLatencyShare * costs_.latency_ns : costs_.message_overhead_ns;
  const double stall_ns = has_stalls ? kStallLatencyShare * costs_.latency_ns * counts.mean_endpoint.messages *
                                           std::min(1.0, counts.endpoint_count / kStallingEndpointCount)
                                     : 0;
  const auto estimate_load = [&](const PatternCounts::Load& load) {
    return load.messages * overhead_ns + load.vectors * vector_ns + load.applications * network_application_ns_;
  };
  // Endpoints that share a core wait for each other's work, whether or not it is on the critical path.
  const double contention_ns =
      std::max(0.0, costs_.lanes_per_core / counts.endpoints_per_member - 1) * estimate_load(counts.mean_endpoint);
  // A pipeline keeps the links busy, so each hop also waits in queues.
  const double hop_factor = costs_.load_factor * (is_pipelined_ ? costs_.load_factor * costs_.load_factor : 1);
  const double transit_ns = std::max(0.0, hop_factor * costs_.latency_ns - overhead_ns);
  const double fabric_ns = (costs_.load_factor - 1) * counts.endpoint_count * counts.mean_endpoint.messages *
                           overhead_ns / kFabricParallelism;
  return {counts.hops * transit_ns + estimate_load(counts.critical_path) + contention_ns + fabric_ns + stall_ns,
          estimate_load(counts.busiest_endpoint) + contention_ns};
}

double CostModel::estimate_lane_overlap_ns(LaneOption option, const PatternNeeds& needs, Duration network) const {
  if (!is_overlapping_batch_ || !has_network_ || size_.lane_count == 1) return 0;
  // In these two shapes, lane 0 applies no operator. In any shape, the other lanes extend the endpoint's prefix.
  const bool spares_network_lane = option.shape == LaneShape::kChain || option.shape == LaneShape::kSklansky;
  return std::min(network.busy_ns, spares_network_lane ? estimate_lanes(option, needs).busy_ns : application_ns_);
}

double CostModel::estimate_lane_chaining_ns() const {
  // The caller also hashes each carry, and derives parameters from it. Beside a network, that is negligible.
  const double carry_ns = has_network_ ? 0 : kCarryStepNs * element_count_ + kDefaultApplicationByteNs * bytes_;
  return costs_.lanes_per_core * (2 * network_application_ns_ + carry_ns);
}

LaneShape CostModel::choose_confirm_lane_shape() const {
  const bool is_all_to_all = !has_network_ && !shares_cores() && size_.lane_count <= kMaxAllToAllLaneCount;
  return is_all_to_all ? LaneShape::kButterfly : LaneShape::kCentral;
}

}  // namespace rankscan::plan
