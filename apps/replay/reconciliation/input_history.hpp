// What a stored input keeps for the checks that also need the opening books or another input.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <tuple>
#include <vector>

#include "replay/input/event_batch.hpp"
#include "replay/reconciliation/book_history.hpp"

namespace rankscan::replay {

struct IndexedHistory {
  std::uint32_t book = 0;
  BookHistory history;

  static auto get_fields(auto& self) { return std::tie(self.book, self.history); }
};

// The times of all rows of a file or an input, including those that became no event.
struct RowTimes {
  TimeSpan span;
  bool is_complete = true;  // Each row has a time.

  void add_times(const RowTimes& other) noexcept {
    span.add_span(other.span);
    is_complete &= other.is_complete;
  }
  [[nodiscard]] bool precede_times(const RowTimes& later) const noexcept {
    return is_complete && later.is_complete && span.precedes_span(later.span);
  }

  static auto get_fields(auto& self) { return std::tie(self.span, self.is_complete); }
};

struct InputHistory {
  std::vector<IndexedHistory> books;
  RowTimes row_times;
  // Whether its events and their annotations show any row of another file that repeats one of its rows. Otherwise only
  // row_times can rule that out.
  bool reveals_repetitions = false;
  // False if some of its events are generated, or were converted by a release that ignored unknown columns. Its books
  // may then have accounts or contracts that their names do not show.
  bool has_declared_columns = false;

  static auto get_fields(auto& self) {
    return std::tie(self.books, self.row_times, self.reveals_repetitions, self.has_declared_columns);
  }
};

// Sets metadata.books and adds attachments.
void store_input_history(const InputHistory& history, InputMetadata& metadata);
// For an input without those attachments, it has only what metadata.books states. Throws InputError.
[[nodiscard]] InputHistory load_input_history(const InputMetadata& metadata);

// Whether release 0.4.0 has converted the input or a part of it. Its histories lack fee settlements and amendments.
[[nodiscard]] bool is_of_release_0_4(const InputMetadata& metadata);
// For the result of a conversion that has read such an input.
void mark_as_of_release_0_4(InputMetadata& metadata);
// A warning for such an input. `name` is its path.
[[nodiscard]] std::string describe_release_0_4_input(std::string_view name);

// For messages: "day.csv: line 7".
[[nodiscard]] std::string describe_source_row(const SourceRow& source, std::span<const std::string> source_files);

}  // namespace rankscan::replay
