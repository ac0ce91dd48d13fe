// One rank's arithmetic in a step: the fold before the scan, and the replay after it.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "rankscan/affine.hpp"
#include "replay/config.hpp"
#include "replay/event_source.hpp"
#include "replay/record.hpp"
#include "replay/snapshot.hpp"

namespace rankscan::replay {

// The scanned vector has one map for each book. The counters of its first maps carry these sums over the ranks.
enum CounterIndex : std::size_t {
  kRecordCounter,
  kDigestLowCounter,  // The halves of the previous step's digest, so that no sum overflows.
  kDigestHighCounter,
  kSignalCounter,  // See OutputCoordinator.
  kCounterCount,
};

// The scan starts from constant maps that yield the carried state. Every prefix and the total are then constant as
// well, and their translations are states: no rank has to apply a map. `initial` is resized to the scanned vector.
void load_initial_value(const Snapshot& snapshot, std::vector<AffineMap>& initial);
// Sets the books and the record count of `snapshot` from the total of such a scan.
void store_total(std::span<const AffineMap> total, Snapshot& snapshot) noexcept;

// Methods throw std::overflow_error, naming the event and the book, if a result is not representable.
class StepKernel {
 public:
  explicit StepKernel(const InputConfig& config);

  [[nodiscard]] const EventSource& get_source() const noexcept { return source_; }

  // Returns this rank's input of the scan, with kRecordCounter set. The caller sets the other counters.
  std::span<AffineMap> fold_events(EventRange range);

  // Overwrites the input of the scan. Replays the events of the latest fold, and returns the digest of their records.
  // `prefix` comes from a scan whose initial value was set by load_initial_value. Stores the records in `records`
  // unless it is null.
  std::uint64_t replay_events(std::span<const AffineMap> prefix, Record* records);

 private:
  template <typename Visitor>
  void visit_touched_books(Visitor&& visit) const;
  template <typename Visitor>
  void visit_events(Visitor&& visit);

  EventSource source_;
  FeeRate fee_rate_;
  EventRange range_;
  // The identity, apart from counters, for each book that is not touched. After the scan, the translation of a touched
  // book holds its state.
  std::vector<AffineMap> maps_;
  std::uint64_t touched_books_ =
      0;  // Bit i stands for all books that are i modulo 64. Set if one has an event in range_.
};

}  // namespace rankscan::replay
