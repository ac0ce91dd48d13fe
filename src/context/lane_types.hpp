// The types that the step loop and the engine share for the work inside a lane. See context/lane.hpp.
#pragma once

#include <cstdint>

namespace rankscan::detail {

inline constexpr std::uint64_t kLaneMemoryBatchCount = 16;
inline constexpr std::uint64_t kLaneMemoryBytesPerRank = std::uint64_t{8} << 20U;

struct LaneGeometry {
  int rank_index = 0;  // In the lane, whose leader has 0.
  int rank_count = 1;  // Of the lane.
  int lane_index = 0;  // Among the lanes of all hosts, in rank order.
  // These are equal on all ranks.
  int lane_count = 1;
  int min_rank_count = 1;
  int max_rank_count = 1;
};

// Who has an input and a prefix in a batch.
enum class BatchScope : std::uint8_t {
  kRanks,  // Each rank: Communicator::start_batch.
  // The same, for ranks that wait in turns. The leader gets each value as early as possible, and can read all prefixes.
  kLedRanks,
  // Each lane. The writers of a lane's ranks all get the same memory, which is sent once all of them have returned.
  // The prefix of the first lane is empty. The operator must be exact, because the lanes determine the
  // parenthesisation.
  kLane,
};

enum class TurnOrder : std::uint8_t {
  kSequential,  // A follower's turn begins when the previous rank passes it.
  kConcurrent,  // Every follower's turn begins when the leader passes it.
};

}  // namespace rankscan::detail
