// Parses the chunks of a CSV file on several threads, with exactly the result and the errors of a sequential parse.
//
// A thread parses its chunk with a parser and a symbol table of its own. Its events are renumbered and used only if
// the chunk turns out to begin and end between rows, and that parser neither failed nor inferred anything about the
// decimal separator. Any other chunk is parsed again in order.
#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <future>
#include <optional>
#include <string>
#include <vector>

#include "replay/input/csv_header.hpp"
#include "replay/input/csv_tokenizer.hpp"
#include "replay/input/row_parser.hpp"
#include "replay/input/trade_file_writer.hpp"

namespace rankscan::replay {

class CsvReader {
 public:
  // `writer` outlives the reader. Up to `thread_count` chunks are in memory at once.
  CsvReader(const CsvHeader& header, const CsvOptions& options, TradeFileWriter& writer, std::size_t thread_count);

  // The first chunk begins with the header row. A chunk may end anywhere, but is fastest if it ends after a row.
  void add_chunk(std::string text);
  // Returns the symbols, once every event has been passed to the writer.
  [[nodiscard]] const std::vector<std::string>& finish();

 private:
  struct SpeculativeResult {
    std::vector<Event> events;  // Their books are indices into `symbols`.
    std::vector<std::string> symbols;
    std::uint64_t line_count = 0;
  };
  struct PendingChunk {
    std::string text;
    std::future<std::optional<SpeculativeResult>> result;  // Destroyed first, which joins the thread that reads `text`.
  };

  static std::optional<SpeculativeResult> parse_speculatively(std::string_view text, char delimiter, RowParser parser);
  void retire_oldest_chunk();

  char delimiter_;
  std::size_t thread_count_;
  TradeFileWriter& writer_;
  RowParser parser_;
  CsvTokenizer tokenizer_;
  std::deque<PendingChunk> pending_chunks_;
};

}  // namespace rankscan::replay
