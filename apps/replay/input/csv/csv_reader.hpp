// Parses the chunks of a CSV file on several threads, with exactly the result and the errors of a sequential parse.
//
// A thread parses its chunk with a parser and a symbol table of its own. Its events are renumbered and used only if
// the chunk turns out to begin and end between rows, and that parser neither failed nor settled a convention of the
// file. Any other chunk is parsed again in order.
#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <future>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "replay/input/csv/book_event_log.hpp"
#include "replay/input/csv/csv_header.hpp"
#include "replay/input/csv/csv_tokenizer.hpp"
#include "replay/input/csv/omitted_orders.hpp"
#include "replay/input/csv/row_parser.hpp"
#include "replay/input/csv/time_order.hpp"
#include "replay/input/event_stream.hpp"
#include "replay/input/repeated_files.hpp"

namespace rankscan::replay {

// What carries over from one file of an input to the next.
struct InputContext {
  // `sink` gets the events, the last of them in recent_events.finish().
  InputContext(const CsvOptions& options, EventSink sink, std::size_t file_count = 1)
      : symbols(options.symbol_case),
        time_order(options.row_order),
        omitted_orders(options.row_order),
        recent_events(options.duplicate_policy, std::move(sink)),
        repeated_files(file_count > 1, options.duplicate_policy == DuplicatePolicy::kKeep, symbols.get_book_names()),
        book_events(file_count > 1 && options.duplicate_policy != DuplicatePolicy::kKeep, symbols) {}

  // For events without RowDetails.
  void add_events(std::span<const Event> events);

  SymbolTable symbols;
  TimeOrderChecker time_order;
  OmittedOrderChecker omitted_orders;
  RecentEvents recent_events;
  RepeatedFileChecker repeated_files;
  BookEventLog book_events;
  StatedAmounts* stated_amounts = nullptr;
  // By the header and its amount fields. Such files come from one source, and sign their amounts alike.
  std::map<std::pair<CsvFields, std::vector<std::size_t>>, AmountSigns::Conventions> amount_conventions;
  std::string_view currency_sign;
};

class CsvReader {
 public:
  // `header` and `context` outlive the reader. Up to `thread_count` chunks are in memory at once.
  CsvReader(const std::string& file_name, const CsvHeader& header, const CsvOptions& options, InputContext& context,
            std::size_t thread_count);

  // The first chunk begins with the table's first row. A chunk may end anywhere, but is fastest if it ends after a row.
  void add_chunk(std::string text);
  // Passes the remaining events to the context. Returns the number of rows that the filters removed.
  std::uint64_t finish();
  // The first line of the text that was skipped at the end of the file, or 0.
  [[nodiscard]] std::uint64_t get_footer_line() const noexcept { return parser_.get_footer_line(); }

 private:
  struct ChunkRows {
    std::vector<Event> events;        // Their books are indices into the chunk's symbols.
    std::vector<RowDetails> details;  // With the line in the chunk. Empty if no column gives any.
  };
  struct SpeculativeResult {
    SymbolTable symbols;
    ChunkRows rows;
    std::uint64_t line_count = 0;
    std::uint64_t filtered_row_count = 0;
    bool ends_with_empty_row = false;
  };
  struct PendingChunk {
    std::string text;
    std::future<std::optional<SpeculativeResult>> result;  // Destroyed first, which joins the thread that reads `text`.
  };

  static std::optional<SpeculativeResult> parse_speculatively(std::string_view text, const CsvHeader& header,
                                                              RowParser parser, SymbolCase symbol_case,
                                                              bool skips_duplicates, ChunkRows buffers);
  void add_row(const CsvRow& row);
  void add_event(const Event& event, const RowDetails& details);
  void retire_oldest_chunk();

  const CsvHeader& header_;
  InputContext& context_;
  std::size_t thread_count_;
  bool skips_duplicates_;
  RowParser parser_;
  CsvTokenizer tokenizer_;
  bool is_first_chunk_ = true;
  std::uint64_t filtered_row_count_ = 0;  // Of the chunks that parser_ has not seen.
  ChunkRows retired_rows_;                // The next chunk reuses their memory, which avoids page faults.
  std::deque<PendingChunk> pending_chunks_;
};

}  // namespace rankscan::replay
