#include "replay/input/csv_reader.hpp"

#include <utility>

#include "replay/input/input_error.hpp"

namespace rankscan::replay {

CsvReader::CsvReader(const CsvHeader& header, const CsvOptions& options, TradeFileWriter& writer,
                     std::size_t thread_count)
    : delimiter_(header.delimiter),
      thread_count_(thread_count),
      writer_(writer),
      parser_(header, options),
      tokenizer_(header.delimiter, header.line, [this](const CsvRow& row) {
        if (const std::optional<Event> event = parser_.parse_row(row)) {
          writer_.append_event(*event);
        }
      }) {}

void CsvReader::add_chunk(std::string text) {
  if (thread_count_ <= 1 || !parser_.has_header()) {
    tokenizer_.parse_text(text);
    return;
  }
  if (pending_chunks_.size() == thread_count_) {
    retire_oldest_chunk();
  }
  PendingChunk& chunk = pending_chunks_.emplace_back(PendingChunk{.text = std::move(text)});
  chunk.result = std::async(std::launch::async, &parse_speculatively, std::string_view(chunk.text), delimiter_,
                            parser_.make_chunk_parser());
}

const std::vector<std::string>& CsvReader::finish() {
  while (!pending_chunks_.empty()) {
    retire_oldest_chunk();
  }
  tokenizer_.finish();
  return parser_.finish();
}

std::optional<CsvReader::SpeculativeResult> CsvReader::parse_speculatively(std::string_view text, char delimiter,
                                                                           RowParser parser) {
  const std::size_t initial_revision = parser.get_revision();
  SpeculativeResult result;
  CsvTokenizer tokenizer(delimiter, 0, [&](const CsvRow& row) {
    if (const std::optional<Event> event = parser.parse_row(row)) {
      result.events.push_back(*event);
    }
  });
  try {
    tokenizer.parse_text(text);
  } catch (const InputError&) {
    return std::nullopt;
  }
  if (!tokenizer.is_between_rows() || parser.get_revision() != initial_revision) {
    return std::nullopt;
  }
  result.symbols = parser.get_symbols();
  result.line_count = tokenizer.get_line();
  return result;
}

void CsvReader::retire_oldest_chunk() {
  PendingChunk& chunk = pending_chunks_.front();
  const std::optional<SpeculativeResult> result = chunk.result.get();
  const auto books =
      result && tokenizer_.is_line_start(chunk.text) ? parser_.merge_symbols(result->symbols) : std::nullopt;
  if (books) {
    for (Event event : result->events) {
      event.book = (*books)[event.book];
      writer_.append_event(event);
    }
    tokenizer_.skip_rows(chunk.text, result->line_count);
  } else {
    tokenizer_.parse_text(chunk.text);
  }
  pending_chunks_.pop_front();
}

}  // namespace rankscan::replay
