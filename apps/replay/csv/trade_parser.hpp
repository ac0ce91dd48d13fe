// Parses a range of a trade file into row batches.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "replay/csv/row_batch.hpp"
#include "replay/csv/trade_source.hpp"

namespace rankscan::replay {

struct ReaderOptions {
  std::size_t thread_count = 1;  // With 1, all runs on the caller's thread. RowBatch::parser_index is below it.
  std::size_t chunk_bytes = 256 << 10;
  bool collects_omitted_keys = false;  // As in RowBatch.
};

// Either may be unset. Both may modify the batch, or move its columns away.
struct BatchHandlers {
  // Runs in parallel, before RowBatch::first_line is known. If the rows depend on earlier ones, as a footer does, they
  // are parsed and prepared again before they are consumed, and RowBatch::new_book_names may then have grown.
  std::function<void(RowBatch&)> prepare_batch;
  // Runs in the order of the rows, on the thread that has prepared the batch. A thread has one batch at a time, so
  // state can be kept by RowBatch::parser_index.
  std::function<void(RowBatch&)> consume_batch;
};

// Book numbers continue across all calls of one parser.
class TradeParser {
 public:
  // `schema` has passed check_schema(), and outlives the parser.
  explicit TradeParser(const Schema& schema, const ReaderOptions& options = {});
  ~TradeParser();

  // Parses `range` from `state`, which is that after all earlier rows, and returns the state after it. Throws
  // InputError, with the file's name, for the earliest invalid row, after all rows before it have been consumed. Passes
  // on what a handler throws. The parser must not be used after an exception.
  [[nodiscard]] csv::ParseState parse_range(TradeSource& source, std::uint32_t file_index, const FileRange& range,
                                            csv::ParseState state, const BatchHandlers& handlers);

  // Parses `range` without the state before it. Its batches are valid, with their true lines, if that state's
  // try_append() accepts the result. Otherwise, or after nullopt, which stands for an InputError, discard them and call
  // parse_range() of a new parser. That gives the file's first error, unless an empty row or a footer precedes the
  // range.
  [[nodiscard]] std::optional<csv::ParseState> try_parse_range(TradeSource& source, std::uint32_t file_index,
                                                               const FileRange& range, const BatchHandlers& handlers);

 private:
  struct Worker;
  class Pipeline;

  const Schema& schema_;
  ReaderOptions options_;
  std::vector<Worker> workers_;  // One for each thread.
};

}  // namespace rankscan::replay
