// What a converted input keeps of its CSV rows, for the checks that also need other files or the opening books.
#pragma once

#include <array>
#include <cstddef>
#include <tuple>
#include <vector>

#include "base/field_codec.hpp"
#include "replay/input/csv/amount_signs.hpp"
#include "replay/input/csv/book_event_log.hpp"
#include "replay/input/csv/identifier_sample.hpp"
#include "replay/input/event_stream.hpp"
#include "replay/input/repeated_files.hpp"
#include "replay/input/stated_amounts.hpp"

namespace rankscan::replay {

struct RowTable {
  StatedAmounts::Table amounts;
  BookEventLog::Table book_events;
  OwnerTable owners;
  std::vector<IdentifierSample::Entry> identifiers;  // Only of the rows that version 5 has converted.
  IdentifierTable::Index identifier_index;
  std::array<BlockDigest, kRowListCount> list_digests{};
  InstrumentTable instruments;
  std::vector<SourceConventions> amount_conventions;
  std::vector<RepeatedFileChecker::FileSignature> file_signatures;  // Empty for the conversion of one CSV file.
  std::vector<std::array<std::int32_t, 2>> range_nanoseconds;  // By book: of the first and last time of its TimeRange.

  static auto get_fields(auto& self) {
    return std::tuple_cat(std::tie(self.amounts, self.book_events, self.owners, self.identifiers),
                          std::tuple(mark_added_in<6>(self.identifier_index), mark_added_in<6>(self.list_digests),
                                     mark_added_in<6>(self.instruments), mark_added_in<6>(self.amount_conventions),
                                     mark_added_in<6>(self.file_signatures), mark_added_in<6>(self.range_nanoseconds)));
  }
};

[[nodiscard]] InputMetadata store_book_table(BookTable books);
[[nodiscard]] BookTable load_book_table(const EventReader& reader);
[[nodiscard]] std::vector<std::byte> encode_row_table(const RowTable& table);
// Throws InputError if the table of `reader` is corrupt.
[[nodiscard]] RowTable load_row_table(const EventReader& reader);
// `table` is that of `reader`. Throws InputError or std::system_error if the list is missing or has another size.
[[nodiscard]] BlockList open_row_list(const EventReader& reader, const RowTable& table, RowListKind kind);

}  // namespace rankscan::replay
