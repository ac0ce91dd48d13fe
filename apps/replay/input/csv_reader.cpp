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
  if (thread_count_ <= 1 || parser_.get_revision() == 0) {
    tokenizer_.parse_text(text);
    return;
  }
  if (pending_chunks_.size() == thread_count_) {
    retire_oldest_chunk();
  }
  if (!snapshot_ || snapshot_->get_revision() != parser_.get_revision()) {
    snapshot_ = std::make_shared<const RowParser>(parser_);
  }
  PendingChunk& chunk = pending_chunks_.emplace_back(PendingChunk{.text = std::move(text)});
  chunk.result =
      std::async(std::launch::async, [&chunk_text = chunk.text, delimiter = delimiter_, snapshot = snapshot_] {
        return parse_speculatively(chunk_text, delimiter, *snapshot);
      });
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
  result.line_count = tokenizer.get_line();
  return result;
}

void CsvReader::retire_oldest_chunk() {
  PendingChunk& chunk = pending_chunks_.front();
  const std::optional<SpeculativeResult> result = chunk.result.get();
  if (result && tokenizer_.is_between_rows()) {
    for (const Event& event : result->events) {
      writer_.append_event(event);
    }
    tokenizer_.skip_lines(result->line_count);
  } else {
    tokenizer_.parse_text(chunk.text);
  }
  pending_chunks_.pop_front();
}

}  // namespace rankscan::replay
