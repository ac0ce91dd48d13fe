// Chooses the largest window that memory allows, and the lane memory for it.
#pragma once

#include <bit>
#include <cstdint>

#include "context/lane_types.hpp"
#include "loop/block/block_operator.hpp"
#include "loop/lane/lane_memory.hpp"

namespace rankscan::loop {

// Each batch length needs its own plan, so lengths have at most two significant bits: 1, 2, 3, 4, 6, 8, 12 and so on.
[[nodiscard]] constexpr std::uint64_t round_batch_length(std::uint64_t step_count) noexcept {
  const std::uint64_t highest_bit = std::bit_floor(step_count);
  return step_count & (highest_bit | highest_bit >> 1U);
}

// Equal on all ranks.
struct LaneSettings {
  std::uint64_t window = kAutoWindow;     // StepLoopOptions::window.
  std::uint64_t max_steps_in_flight = 1;  // What the communicator's batches can hold.
  detail::BatchScope scope = detail::BatchScope::kRanks;
  bool is_in_place = false;
  bool has_uniform_parameters = false;
  std::uint32_t memory_scale = 1;  // See PartitionMap.
  int host_count = 1;
  std::uint64_t step_count = 0;  // Of the whole loop.
};

// LaneShape::max_window is equal on all ranks. With BatchScope::kRanks, each rank is a lane of its own.
[[nodiscard]] LaneShape choose_lane_shape(const BlockOperator& operation, const detail::LaneGeometry& geometry,
                                          const LaneSettings& settings);

// The most steps in flight for which a lane has memory, if their variable blocks are as full as the given ones.
[[nodiscard]] std::uint32_t find_variable_window_limit(const BlockOperator& operation,
                                                       const detail::LaneGeometry& geometry, std::uint32_t memory_scale,
                                                       const std::byte* blocks, std::size_t block_count) noexcept;

}  // namespace rankscan::loop
