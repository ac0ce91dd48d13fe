// The bounds that a plan must meet.
#pragma once

#include <algorithm>
#include <cstdint>

#include "plan/blocks.hpp"
#include "plan/collective_traits.hpp"
#include "plan/planner.hpp"

namespace rankscan::plan {

// A vector of at most this many elements is pipelined only if it exceeds kMaxSegmentBytes.
inline constexpr std::uint64_t kMaxUnpipelinedElements = 64;
// No smaller vector is pipelined, unless PlanSettings::segment_bytes asks for it.
inline constexpr std::uint64_t kMinPipelinedBytes = 65536;

// What a slot takes of the memory of routine.hpp: its size divided by shape.memory_scale.
inline std::uint64_t compute_slot_bytes(const CallShape& shape, std::uint64_t element_count) {
  const std::uint64_t alignment = std::max<std::uint64_t>(64, shape.element_alignment);
  const std::uint64_t stride = (element_count * shape.element_bytes + alignment - 1) / alignment * alignment;
  return (stride + shape.memory_scale - 1) / shape.memory_scale;
}

// `slot_count` includes the inputs of the lane's `rank_count` ranks.
inline bool fits_lane_memory(int slot_count, int rank_count, std::uint64_t slot_bytes) {
  return (slot_count - rank_count) * slot_bytes <= 2 * kMaxSegmentBytes * rank_count + kSpareLaneBytes;
}

// The rounds that a fault-free call may take, agreement included.
inline int compute_round_bound(Collective collective, int rank_count) {
  return compute_ceil_log(2, rank_count) + (is_exclusive_scan(collective) ? 1 : 0);
}

// The applications that the leader of a lane may make in a fault-free call, beyond two for each rank of the lane. A
// gateway may make as many for each endpoint of its host. The canonical tree computes nodes and prefixes
// separately, which takes twice as many.
inline int compute_application_bound(int rank_count, Payload payload) {
  const int depth = compute_ceil_log(2, rank_count) + 1;
  return (payload == Payload::kCanonical ? 2 : 1) * depth * depth;
}

}  // namespace rankscan::plan
