#include "loop/lane/lane_shape.hpp"

#include <algorithm>
#include <bit>

#include "base/job_scale.hpp"

namespace rankscan::loop {
namespace {

constexpr std::uint64_t kMaxStepsInFlight = 1024;
// Between hosts, a window hides the stalls of single machines. It then takes all of the lane's memory for each block of
// a step, unless the loop is too short to reuse those pages.
constexpr std::uint64_t kMaxDistributedStepsInFlight = 4096;
constexpr std::uint64_t kMinDistributedWindowCount = 8;
// More hosts have longer round trips, but fewer ranks in a lane. So a lane of a large job counts as this many.
constexpr std::uint64_t kMinLargeJobShareCount = 32;
// Of one rank's blocks of the steps in flight.
constexpr std::uint64_t kMaxWindowBytes = std::uint64_t{544} << 10U;
// In place, a lane has the memory of all its ranks, but a step has several blocks: in lane memory, and in the scan.
// The largest lane counts, because a takeover adds small lanes to hosts that also have large ones.
constexpr std::uint64_t kInPlaceBlocksPerStep = 8;
// The states of a rounding operator take memory in addition to the window's, so a rank applies them once it has about
// this many bytes.
constexpr std::uint64_t kTurnStateBytes = std::uint64_t{64} << 10U;
// Without has_uniform_parameters, each accepted step holds a dense carry until the lane has applied it.
constexpr std::uint64_t kTurnCarryBytes = std::uint64_t{4} << 20U;
// The used bytes of a lane's sparse inputs in flight, for each of its ranks. A smaller lane counts as this many ranks.
constexpr std::uint64_t kSparseWindowBytes = std::uint64_t{192} << 10U;
constexpr std::uint64_t kMinSparseRankCount = 8;

// The ranks with one partition each whose memory the largest lane may use.
std::uint64_t count_memory_shares(const detail::LaneGeometry& geometry, std::uint32_t memory_scale) {
  return static_cast<std::uint64_t>(geometry.max_rank_count) * memory_scale;
}

}  // namespace

LaneShape choose_lane_shape(const BlockOperator& operation, const detail::LaneGeometry& geometry,
                            const LaneSettings& settings) {
  const auto find_window = [&](std::uint64_t window_bytes, bool is_power_of_two = true,
                               std::uint64_t max_step_count = kMaxStepsInFlight) {
    const std::uint64_t memory_limit = std::max<std::uint64_t>(window_bytes / operation.get_block_bytes(), 1);
    const std::uint64_t step_count = std::min({memory_limit, max_step_count, settings.max_steps_in_flight});
    const std::uint64_t limit = is_power_of_two ? std::bit_floor(step_count) : round_batch_length(step_count);
    return settings.window == kAutoWindow ? limit : std::min(settings.window, limit);
  };
  // A lane has the address space for this, however few ranks it has.
  const std::uint64_t max_window_bytes = settings.max_steps_in_flight * 3 / 4 * operation.get_block_bytes();
  const bool has_lane_inputs = settings.scope == detail::BatchScope::kLane;
  const std::uint64_t scale =
      settings.is_in_place
          ? std::max<std::uint64_t>(count_memory_shares(geometry, settings.memory_scale) / kInPlaceBlocksPerStep, 1)
          : 1;
  const int rank_count = settings.scope == detail::BatchScope::kRanks ? 1 : geometry.rank_count;
  LaneShape shape{
      .rank_count = rank_count,
      .max_window = find_window(scale * kMaxWindowBytes, /*is_power_of_two=*/scale == 1),
      .has_blocks = has_lane_inputs && (operation.has_variable_blocks() || rank_count > 1 || settings.memory_scale > 1),
      .has_carries = rank_count > 1 || !settings.has_uniform_parameters};
  if (settings.is_in_place && settings.host_count > 1 && has_lane_inputs) {
    const std::uint64_t max_step_count =
        std::min(kMaxDistributedStepsInFlight, settings.step_count / kMinDistributedWindowCount);
    std::uint64_t window_bytes = count_memory_shares(geometry, settings.memory_scale) * kMaxWindowBytes;
    if (is_large_job(settings.host_count)) {
      window_bytes = std::max(window_bytes, std::min(kMinLargeJobShareCount * kMaxWindowBytes, max_window_bytes));
    }
    shape.max_window = std::max(shape.max_window, find_window(window_bytes, /*is_power_of_two=*/false, max_step_count));
  }
  // Variable blocks mostly take address space. Their memory is limited at run time.
  if (shape.has_blocks && operation.has_variable_blocks()) shape.max_window = find_window(max_window_bytes);
  if (!shape.has_blocks) {
    shape.frame_count = static_cast<Slot>(shape.max_window + 1);
    if (rank_count > 1) {
      shape.max_turn_step_count = std::bit_ceil(kTurnStateBytes / operation.get_block_bytes());
    }
  } else if (rank_count > 1 && operation.get_block_bytes() <= detail::kLaneMemoryBytesPerRank / 2) {
    shape.frame_count = static_cast<Slot>(find_window(kMaxWindowBytes));
  }
  if (!settings.has_uniform_parameters) {
    shape.max_turn_step_count =
        std::min(shape.max_turn_step_count, std::max<std::uint64_t>(kTurnCarryBytes / operation.get_vector_bytes(), 1));
  }
  return shape;
}

std::uint32_t find_variable_window_limit(const BlockOperator& operation, const detail::LaneGeometry& geometry,
                                         std::uint32_t memory_scale, const std::byte* blocks,
                                         std::size_t block_count) noexcept {
  std::uint64_t used_bytes = 0;
  for (std::size_t index = 0; index < block_count; ++index) {
    used_bytes += operation.get_used_bytes(blocks + index * operation.get_block_bytes());
  }
  const std::uint64_t window_bytes =
      kSparseWindowBytes * std::max(count_memory_shares(geometry, memory_scale), kMinSparseRankCount);
  return static_cast<std::uint32_t>(
      std::clamp<std::uint64_t>(window_bytes * block_count / used_bytes, 1, kMaxStepsInFlight));
}

}  // namespace rankscan::loop
