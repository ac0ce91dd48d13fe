// One rank's arithmetic in a step: the fold before the scan, and the replay after it.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <stdexcept>
#include <vector>

#include "rankscan/affine.hpp"
#include "rankscan/sparse_view.hpp"
#include "replay/config.hpp"
#include "replay/event_source.hpp"
#include "replay/record.hpp"
#include "replay/snapshot.hpp"

namespace rankscan::replay {

// The scanned vector has one map for each book. The counter of the map with this index counts the records.
inline constexpr std::size_t kRecordCounter = 0;

// Sets `initial` to constant maps that yield the books of `snapshot`. Their composition with any prefix or total is
// constant as well, and its translations are states.
void load_initial_value(const Snapshot& snapshot, std::vector<AffineMap>& initial);
// Sets the books and the record count of `snapshot` from such constant maps.
void store_total(std::span<const AffineMap> total, Snapshot& snapshot) noexcept;

// No call depends on an earlier one.
// Methods throw std::overflow_error, naming the event and the book, if a result is not representable.
class StepKernel {
 public:
  explicit StepKernel(const InputConfig& config);

  [[nodiscard]] const EventSource& get_source() const noexcept { return source_; }
  [[nodiscard]] EventSource& get_source() noexcept { return source_; }

  // Composes the events onto `maps`, and adds the number of their records to kRecordCounter.
  // `fee_rates` has one rate for each book, or one for all.
  void fold_events(EventRange range, std::span<const FeeRate> fee_rates, std::span<AffineMap> maps);
  void fold_events(EventRange range, std::span<const FeeRate> fee_rates, SparseView<AffineMap> maps);

  // Applies the events to the translations of the constant maps `state`, whose kRecordCounter is the offset of the
  // next record. Returns the digest of the records, and appends them to `records` unless it is null.
  std::uint64_t replay_events(EventRange range, std::span<const FeeRate> fee_rates, std::span<AffineMap> state,
                              std::vector<Record>* records);
  std::uint64_t replay_events(EventRange range, std::span<const FeeRate> fee_rates, SparseView<AffineMap> state,
                              std::vector<Record>* records);

 private:
  // Both apply events at the start of `range`, and return their count. The first returns 0 unless those are a run of
  // trades that has TradeScales.
  template <typename Maps, typename RecordSink>
  std::size_t apply_packed_trades(EventRange range, std::span<const FeeRate> fee_rates, Maps maps, RecordSink& sink);
  template <typename Maps, typename RecordSink>
  std::size_t apply_block(EventRange range, std::span<const FeeRate> fee_rates, Maps maps, RecordSink& sink);
  [[noreturn]] void throw_event_overflow(std::uint64_t event_index, std::uint32_t book,
                                         const std::overflow_error& error) const;
  template <typename Maps, typename RecordSink>
  void apply_events(EventRange range, std::span<const FeeRate> fee_rates, Maps maps, RecordSink& sink);
  template <typename Maps>
  void fold_onto_maps(EventRange range, std::span<const FeeRate> fee_rates, Maps maps);
  template <typename Maps>
  std::uint64_t replay_on_state(EventRange range, std::span<const FeeRate> fee_rates, Maps state,
                                std::vector<Record>* records);

  EventSource source_;
  FeeRate base_fee_rate_;
};

}  // namespace rankscan::replay
