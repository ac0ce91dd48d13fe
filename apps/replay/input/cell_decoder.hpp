// Decodes a cell of an event set, which has the runs of one step and partition.
#pragma once

#include <array>
#include <cstddef>
#include <optional>
#include <span>
#include <vector>

#include "base/bytes.hpp"
#include "replay/input/binary/event_run.hpp"

namespace rankscan::replay {

// Throws InputError if a cell is malformed, or has another event count than its range.
class CellDecoder {
 public:
  explicit CellDecoder(std::size_t book_count) noexcept : book_count_(book_count) {}

  // `cell` has the events `range`, and outlives the reads.
  void begin_cell(Bytes cell, EventRange range);

  [[nodiscard]] Bytes get_cell() const noexcept { return cell_; }
  [[nodiscard]] bool has_event(std::uint64_t index) const noexcept {
    return cell_range_.begin <= index && index < cell_range_.end;
  }
  // Returns the events at the start of `range`: at least one, valid until the next call. Requires
  // has_event(range.begin). Ascending reads decode each run once.
  [[nodiscard]] std::span<const Event> read_events(EventRange range);
  // Returns null unless `range` begins with a whole run of trades. The result is valid until the next call.
  [[nodiscard]] const PackedTrades* view_trades(EventRange range);
  // Like read_events for the annotations, which it appends to the `target_row_count` rows of `target`. Returns their
  // count.
  std::size_t read_annotations(EventRange range, EventAnnotations& target, std::size_t target_row_count);

 private:
  // Sets run_range_ to the events of the run that it returns.
  const EventRun& find_run(std::uint64_t index);
  [[noreturn]] void throw_wrong_count() const;

  std::size_t book_count_;
  Bytes cell_;
  EventRange cell_range_;
  Bytes later_runs_;  // After run_range_.
  std::optional<EventRun> run_;
  EventRange run_range_;  // Of run_.
  PackedTrades trades_;
  std::vector<std::byte> padded_trades_;
  EventRange decoded_range_;  // Of events_.
  std::array<Event, kMaxRunEventCount> events_;
};

}  // namespace rankscan::replay
