// The loop's state between two steps, and the recent states that a recovery can return to.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "rankscan/step_program.hpp"

namespace rankscan::loop {

// The result of all steps before `step`, which every rank has applied. It is equal on all ranks.
struct Snapshot {
  std::uint64_t step = 0;
  std::uint64_t digest = 0;
  SpeculationStatistics statistics;
  std::vector<std::byte> carry;
};

// The state of a checkpoint: a format version and the digest as u64, then the carry. It omits the statistics, so its
// bytes do not depend on the window or on faults.
[[nodiscard]] std::vector<std::byte> encode_checkpoint_state(const Snapshot& snapshot);
// Throws std::runtime_error if `state` is truncated or has another format version.
[[nodiscard]] Snapshot decode_checkpoint_state(std::uint64_t step, std::span<const std::byte> state);

// Bounded in count and in bytes. The gaps between the snapshots grow with their age, so a recovery that must go back
// by n steps repeats O(n) steps.
class SnapshotHistory {
 public:
  void add_snapshot(Snapshot snapshot);
  // Returns null if there is no snapshot at or before `max_step`.
  [[nodiscard]] const Snapshot* find_latest(std::uint64_t max_step) const noexcept;

 private:
  std::vector<Snapshot> snapshots_;  // In ascending order of distinct steps.
};

}  // namespace rankscan::loop
