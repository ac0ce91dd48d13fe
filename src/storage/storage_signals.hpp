// The storage layer's word in each batch, which is summed over all ranks.
#pragma once

#include <cstdint>
#include <optional>

namespace rankscan::storage {

// The word has three rank counts, and two requests of rank 0. Each phase of a checkpoint has a count of its own, so a
// term that was added during an earlier phase cannot end a later one. A rank that has synchronised its output but knows
// of a gap adds kCheckpointedRank to kSyncedRank.
inline constexpr unsigned kCountBits = 20;
inline constexpr std::uint64_t kSyncedRank = 1;
inline constexpr std::uint64_t kCheckpointedRank = kSyncedRank << kCountBits;
inline constexpr std::uint64_t kCongestedRank = kCheckpointedRank << kCountBits;
inline constexpr std::uint64_t kCheckpointRequest = kCongestedRank << kCountBits;
inline constexpr std::uint64_t kPauseRequest = kCheckpointRequest << 1U;

[[nodiscard]] constexpr std::uint64_t extract_count(std::uint64_t total, std::uint64_t unit) noexcept {
  return total / unit % (std::uint64_t{1} << kCountBits);
}

// Equal on all ranks.
struct SignalActions {
  bool must_checkpoint = false;  // Call start_checkpoint() now or in a later batch, with one step on all ranks.
  bool must_pause = false;       // Call wait_for_disks() now or after the batches in flight, at one point on all ranks.
  std::optional<std::uint64_t> saved_step;  // It has just become durable in every directory, with all output before it.
};

}  // namespace rankscan::storage
