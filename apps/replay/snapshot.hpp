// The state between two steps, and the recent states that a recovery can return to.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "rankscan/affine.hpp"

namespace rankscan::replay {

// The result of all steps before `step`. It depends on the input and the step count alone.
struct Snapshot {
  std::uint64_t step = 0;
  std::uint64_t record_count = 0;
  std::uint64_t digest = 0;
  std::vector<AffineState> books;

  friend bool operator==(const Snapshot&, const Snapshot&) = default;
};

[[nodiscard]] std::size_t get_encoded_snapshot_bytes(std::size_t book_count) noexcept;

[[nodiscard]] std::vector<std::byte> encode_snapshot(const Snapshot& snapshot);
// bytes.size() must be a value of get_encoded_snapshot_bytes.
[[nodiscard]] Snapshot decode_snapshot(std::span<const std::byte> bytes);

class SnapshotHistory {
 public:
  explicit SnapshotHistory(Snapshot initial);

  // Replaces the oldest of the recent snapshots.
  void add_recent(const Snapshot& snapshot);
  // Keeps `snapshot` until the next call.
  void set_checkpoint(const Snapshot& snapshot) { checkpoint_ = snapshot; }
  // The snapshot of step 0 is always available.
  [[nodiscard]] const Snapshot& find_latest(std::uint64_t max_step) const noexcept;

 private:
  Snapshot initial_;
  Snapshot checkpoint_;
  std::array<Snapshot, 16> recent_;
  std::size_t next_index_ = 0;
};

}  // namespace rankscan::replay
