// What the amendments of one book's trades leave for the checks of successive nights. Summaries combine in any order,
// and adding one twice changes nothing.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <tuple>
#include <vector>

#include "replay/csv/row_batch.hpp"
#include "replay/reconciliation/time_span.hpp"

namespace rankscan::replay {

// Identifies a reversal in BookRow::reversal_ids. The low half has hashes of its trade's values and key, with the form
// of the trade's time. The high half is that time, or else `row_time`, in seconds, so that the greatest ids are those
// of the latest trades.
[[nodiscard]] std::uint64_t make_reversal_id(const Event& trade, const Amendment& reversal, const EventTime& row_time);

// Keeps `ids` ascending and distinct, with the kMaxReversalIdCount greatest.
void add_reversal_ids(std::vector<std::uint64_t>& ids, std::span<const std::uint64_t> other_ids);

// A reversal whose trade is not in the input.
struct BookedReversal {
  std::uint64_t id = 0;
  SourceRow source;

  static auto get_fields(auto& self) { return std::tie(self.id, self.source); }
};

struct AmendmentHistory {
  // The times with a date of the trades that were removed or corrected, and of the reversals that removed one.
  TimeSpan row_times;
  std::vector<std::uint64_t> reversal_ids;       // As in BookRow.
  std::vector<BookedReversal> booked_reversals;  // All of them, with ascending ids.
  // The booked reversal with the least id, of those that have no time of their own.
  std::optional<BookedReversal> least_untimed_reversal;
  // The latest original time with a date, of the booked reversals that have a key.
  EventTime last_original_time;
  SourceRow last_original_source;
  // The earliest original time of the booked reversals that follow an event of the whole position in the input.
  EventTime first_crossing_time;
  SourceRow first_crossing_source;

  // `others` may have any order. Each id keeps its first reversal. A call may move all elements, so add many at once.
  void add_booked_reversals(std::span<const BookedReversal> others);
  void add_history(const AmendmentHistory& other);
  void shift_source_files(std::uint32_t offset) noexcept;

  // Returns a booked reversal that `opening_ids`, the BookRow::reversal_ids of the book, includes.
  [[nodiscard]] const BookedReversal* find_repeated_reversal(std::span<const std::uint64_t> opening_ids) const;
  // Whether a reversal without a time of its own may be repeated, because its id has been dropped from `opening_ids`.
  [[nodiscard]] bool may_repeat_unlisted_reversal(std::span<const std::uint64_t> opening_ids) const;

  static auto get_fields(auto& self) {
    return std::tie(self.row_times, self.reversal_ids, self.booked_reversals, self.least_untimed_reversal,
                    self.last_original_time, self.last_original_source, self.first_crossing_time,
                    self.first_crossing_source);
  }
};

}  // namespace rankscan::replay
