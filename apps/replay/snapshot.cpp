#include "replay/snapshot.hpp"

#include "replay/bytes.hpp"

namespace rankscan::replay {
namespace {

using Counters = std::array<std::uint64_t, 3>;

}  // namespace

std::size_t get_encoded_snapshot_bytes(std::size_t book_count) noexcept {
  return sizeof(Counters) + book_count * sizeof(AffineState);
}

std::vector<std::byte> encode_snapshot(const Snapshot& snapshot) {
  std::vector<std::byte> bytes;
  append_object(bytes, Counters{snapshot.step, snapshot.record_count, snapshot.digest});
  for (const AffineState& book : snapshot.books) {
    append_object(bytes, book);
  }
  return bytes;
}

Snapshot decode_snapshot(std::span<const std::byte> bytes) {
  const auto [step, record_count, digest] = take_object<Counters>(bytes);
  Snapshot snapshot{step, record_count, digest, {}};
  while (!bytes.empty()) {
    snapshot.books.push_back(take_object<AffineState>(bytes));
  }
  return snapshot;
}

SnapshotHistory::SnapshotHistory(Snapshot initial) : initial_(std::move(initial)) {
  recent_.fill(initial_);  // No step then allocates.
}

void SnapshotHistory::add_recent(const Snapshot& snapshot) { recent_[next_index_++ % recent_.size()] = snapshot; }

const Snapshot& SnapshotHistory::find_latest(std::uint64_t max_step) const noexcept {
  const Snapshot* latest = checkpoint_.step > 0 && checkpoint_.step <= max_step ? &checkpoint_ : &initial_;
  for (const Snapshot& snapshot : recent_) {
    if (snapshot.step > latest->step && snapshot.step <= max_step) {
      latest = &snapshot;
    }
  }
  return *latest;
}

}  // namespace rankscan::replay
