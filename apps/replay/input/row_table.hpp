// What a converted input keeps of its CSV rows, for the checks that also need other files or the opening books.
#pragma once

#include <cstddef>
#include <tuple>
#include <vector>

#include "replay/input/csv/book_event_log.hpp"
#include "replay/input/csv/identifier_sample.hpp"
#include "replay/input/event_stream.hpp"
#include "replay/input/stated_amounts.hpp"

namespace rankscan::replay {

struct RowTable {
  StatedAmounts::Table amounts;
  BookEventLog::Table book_events;
  OwnerTable owners;
  std::vector<IdentifierSample::Entry> identifiers;

  static auto get_fields(auto& self) { return std::tie(self.amounts, self.book_events, self.owners, self.identifiers); }
};

// Returns no bytes if `table` has no rows, owner columns or identifiers.
[[nodiscard]] std::vector<std::byte> encode_row_table(const RowTable& table);
// Throws InputError if the table of `reader` is corrupt.
[[nodiscard]] RowTable load_row_table(const EventReader& reader);

}  // namespace rankscan::replay
