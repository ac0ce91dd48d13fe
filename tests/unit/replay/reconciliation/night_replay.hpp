// Replays texts from opening books to closing books, as the command does.
#pragma once

#include <string>
#include <vector>

#include "replay/event_source.hpp"
#include "replay/input/books_file.hpp"
#include "replay/input_check.hpp"
#include "replay/sequential_replay.hpp"
#include "unit/replay/input/temporary_file.hpp"
#include "unit/replay/reconciliation/converted_files.hpp"

namespace rankscan::replay::test {

inline constexpr FeeRate kNightFeeRate{1'000'000};  // 1%.

// Returns the text of the closing file. `opening` is that of the opening file, or empty. Throws InputError.
inline std::string replay_stored_night(const std::string& opening, const std::string& events_path,
                                       const Schema& schema) {
  const InputDirectory directory;
  const InputConfig config{.trade_file = events_path,
                           .fee_rate = kNightFeeRate,
                           .opening_file = opening.empty() ? "" : directory.write_file("opening", opening)};
  EventSource source(config);
  check_input_against_books(source, schema, "", {0, source.get_event_count()});
  return format_books_file(source.list_closing_books(replay_sequentially(config).books));
}

// Likewise, for the texts of trade files.
inline std::string replay_night(const std::string& opening, const std::vector<std::string>& texts,
                                const Schema& schema = {}, const ReconciliationLimits& limits = {.thread_count = 1}) {
  const InputDirectory directory;
  const std::string events = store_input({.paths = directory.write_files(texts), .schema = schema, .limits = limits});
  return replay_stored_night(opening, directory.write_file("events", events), schema);
}

inline std::vector<BookRow> parse_closing_text(const std::string& text) {
  return read_books_file(make_temporary_file(text).get_descriptor_path());
}

}  // namespace rankscan::replay::test
