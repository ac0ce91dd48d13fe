#include "loop/recovery/snapshot.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <cstring>
#include <limits>
#include <stdexcept>

namespace rankscan::loop {
namespace {

constexpr std::uint64_t kStateVersion = 1;
constexpr std::size_t kMaxSnapshotCount = 24;
constexpr std::size_t kMinSnapshotCount = 2;
constexpr std::size_t kMaxHistoryBytes = std::size_t{256} << 10U;

struct StateHeader {
  std::uint64_t version;
  std::uint64_t digest;
};

}  // namespace

std::vector<std::byte> encode_checkpoint_state(const Snapshot& snapshot) {
  const StateHeader header{kStateVersion, snapshot.digest};
  std::vector<std::byte> state(sizeof(header) + snapshot.carry.size());
  std::memcpy(state.data(), &header, sizeof(header));
  std::ranges::copy(snapshot.carry, state.data() + sizeof(header));
  return state;
}

Snapshot decode_checkpoint_state(std::uint64_t step, std::span<const std::byte> state) {
  StateHeader header{};
  if (state.size() < sizeof(header)) {
    throw std::runtime_error(fmt::format("the checkpoint of step {} has a state of only {} bytes", step, state.size()));
  }
  std::memcpy(&header, state.data(), sizeof(header));
  if (header.version != kStateVersion) {
    throw std::runtime_error(
        fmt::format("the checkpoint of step {} has state version {}; this program reads version {}", step,
                    header.version, kStateVersion));
  }
  return {.step = step, .digest = header.digest, .carry = {state.begin() + sizeof(header), state.end()}};
}

void SnapshotHistory::add_snapshot(Snapshot snapshot) {
  const std::size_t capacity =
      std::clamp(kMaxHistoryBytes / (snapshot.carry.size() + 1), kMinSnapshotCount, kMaxSnapshotCount);
  const auto position = std::ranges::lower_bound(snapshots_, snapshot.step, {}, &Snapshot::step);
  if (position != snapshots_.end() && position->step == snapshot.step) {
    return;
  }
  snapshots_.insert(position, std::move(snapshot));
  if (snapshots_.size() <= capacity) {
    return;
  }
  // Evicts the snapshot that leaves the smallest gap relative to its age. The latest one always stays.
  std::size_t evicted_index = 0;
  double min_ratio = std::numeric_limits<double>::max();
  for (std::size_t index = 0; index + 1 < snapshots_.size(); ++index) {
    const std::uint64_t gap = snapshots_[index + 1].step - (index == 0 ? 0 : snapshots_[index - 1].step);
    const double ratio =
        static_cast<double>(gap) / static_cast<double>(snapshots_.back().step - snapshots_[index].step);
    if (ratio < min_ratio) {
      min_ratio = ratio;
      evicted_index = index;
    }
  }
  snapshots_.erase(snapshots_.begin() + static_cast<std::ptrdiff_t>(evicted_index));
}

const Snapshot* SnapshotHistory::find_latest(std::uint64_t max_step) const noexcept {
  const auto position = std::ranges::upper_bound(snapshots_, max_step, {}, &Snapshot::step);
  return position == snapshots_.begin() ? nullptr : &*std::prev(position);
}

}  // namespace rankscan::loop
