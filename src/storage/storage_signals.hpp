// The storage layer's word in each batch, which is summed over all ranks.
#pragma once

#include <cstdint>
#include <optional>

namespace rankscan::storage {

// The word has three rank counts, and a request of rank 0. Consecutive phases of checkpoints use different counts, so a
// term that was added during an earlier phase cannot end a later one.
inline constexpr unsigned kCountBits = 20;
inline constexpr std::uint64_t kEvenPhaseRank = 1;
inline constexpr std::uint64_t kOddPhaseRank = kEvenPhaseRank << kCountBits;
inline constexpr std::uint64_t kPausingRank = kOddPhaseRank << kCountBits;  // It asks all ranks to pause.
inline constexpr std::uint64_t kCheckpointRequest = kPausingRank << kCountBits;

[[nodiscard]] constexpr std::uint64_t extract_count(std::uint64_t total, std::uint64_t unit) noexcept {
  return total / unit % (std::uint64_t{1} << kCountBits);
}

// Equal on all ranks.
struct SignalActions {
  bool must_checkpoint = false;  // Call start_checkpoint() now or in a later batch, with one step on all ranks.
  bool must_pause = false;       // Call wait_for_disks() now or after the batches in flight, at one point on all ranks.
  std::optional<std::uint64_t> saved_step;  // Every directory has just got its checkpoint, and its output is saved.
};

}  // namespace rankscan::storage
