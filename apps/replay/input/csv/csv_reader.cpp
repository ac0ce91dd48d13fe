#include "replay/input/csv/csv_reader.hpp"

#include <fmt/format.h>

#include <utility>

#include "replay/input/input_error.hpp"
#include "replay/input/text.hpp"

namespace rankscan::replay {
namespace {

std::vector<std::string> quote_time_columns(const CsvColumns& columns) {
  std::vector<std::string> names;
  for (const std::size_t field : {columns.date_field, columns.time_field}) {
    if (field != kNoField) {
      names.push_back(quote_value(columns.names[field]));
      for (const std::size_t fallback_field :
           field == columns.date_field ? columns.fallback_date_fields : columns.fallback_time_fields) {
        names.back() += fmt::format(" (or {} where it is empty)", quote_value(columns.names[fallback_field]));
      }
    }
  }
  return names;
}

}  // namespace

void InputContext::add_events(std::span<const Event> events) {
  recent_events.add_events(events);
  repeated_files.add_events(events);
  book_events.add_events(events);
  if (stated_amounts != nullptr) {
    stated_amounts->add_events(events);
  }
}

CsvReader::CsvReader(const std::string& file_name, const CsvHeader& header, const CsvOptions& options,
                     InputContext& context, std::size_t thread_count)
    : header_(header),
      context_(context),
      thread_count_(thread_count),
      skips_duplicates_(options.duplicate_policy == DuplicatePolicy::kSkip),
      parser_(header, options, context.currency_sign),
      tokenizer_(header.start.delimiter, header.start.line, [this](const CsvRow& row) { add_row(row); }) {
  context.time_order.begin_file(file_name,
                                fmt::format("column {}", fmt::join(quote_time_columns(header.columns), " with ")));
  std::vector<std::string> id_column_names;
  std::ranges::transform(header.columns.id_fields, std::back_inserter(id_column_names),
                         [&](const IdField& id) { return header.columns.names[id.field]; });
  context.recent_events.begin_file(file_name, id_column_names);
  context.book_events.begin_file(file_name, id_column_names);
  if (const auto entry = context.amount_conventions.find({header.columns.names, header.columns.amount_fields});
      entry != context.amount_conventions.end()) {
    parser_.get_amount_signs().set_conventions(entry->second);
  }
}

void CsvReader::add_row(const CsvRow& row) {
  if (const std::optional<ParsedRow> parsed = parser_.parse_row(row, context_.symbols)) {
    add_event(parsed->event, parsed->details);
  }
}

// A duplicate or a cancellation may have the time of the earlier row.
void CsvReader::add_event(const Event& event, const RowDetails& details) {
  if (details.value_hash != 0) {
    context_.omitted_orders.check_row(details);
  }
  if (details.role == RowRole::kOmittedOrder) {
    return;
  }
  const RowEffect effect = context_.recent_events.add_row(event, details);
  if (details.role == RowRole::kCancellation && !effect.is_linked &&
      context_.time_order.precedes_first_row(event.book, details.time)) {
    throw InputError(
        fmt::format("line {}: the row cancels a trade, but is older than all rows of its book; remove it and the trade "
                    "that it cancels or, "
                    "if that is in the opening books, write the opposite trade",
                    details.line));
  }
  context_.repeated_files.add_events({&effect.event, 1}, effect.count);
  context_.repeated_files.add_details(details.time, details.id_hash);
  const bool is_repeated_trade = effect.is_new_event && skips_duplicates_ &&
                                 context_.time_order.may_precede_latest_row(event.book, details.time) &&
                                 context_.recent_events.expect_repeated_cancellation();
  if (effect.is_new_event && !is_repeated_trade) {
    context_.time_order.check_event(event, details.time, details.line);
    context_.book_events.check_row(event, details);
  }
  if (effect.is_new_event && context_.stated_amounts != nullptr) {
    context_.stated_amounts->add_row(event, details.amount, details.line);
  }
}

void CsvReader::add_chunk(std::string text) {
  // The first chunk usually settles all conventions.
  if (std::exchange(is_first_chunk_, false) || thread_count_ <= 1) {
    tokenizer_.parse_text(text);
    return;
  }
  if (pending_chunks_.size() == thread_count_) {
    retire_oldest_chunk();
  }
  PendingChunk& chunk = pending_chunks_.emplace_back(PendingChunk{.text = std::move(text)});
  chunk.result =
      std::async(std::launch::async, &parse_speculatively, std::string_view(chunk.text), std::cref(header_), parser_,
                 context_.symbols.get_symbol_case(), skips_duplicates_, std::exchange(retired_rows_, {}));
}

std::uint64_t CsvReader::finish() {
  while (!pending_chunks_.empty()) {
    retire_oldest_chunk();
  }
  tokenizer_.finish();
  parser_.finish();
  context_.recent_events.finish_file();
  for (const std::uint64_t column_hash : context_.recent_events.hash_id_columns()) {
    if (column_hash != 0) {
      context_.repeated_files.set_id_column(column_hash);
      break;
    }
  }
  context_.time_order.finish_file();
  context_.amount_conventions[{header_.columns.names, header_.columns.amount_fields}] =
      parser_.get_amount_signs().get_conventions();
  if (context_.stated_amounts != nullptr) {
    context_.stated_amounts->set_signed_columns(parser_.get_amount_signs().find_signed_columns());
  }
  context_.currency_sign = parser_.get_currency_sign();
  return filtered_row_count_ + parser_.get_filtered_row_count();
}

std::optional<CsvReader::SpeculativeResult> CsvReader::parse_speculatively(std::string_view text,
                                                                           const CsvHeader& header, RowParser parser,
                                                                           SymbolCase symbol_case,
                                                                           bool skips_duplicates, ChunkRows buffers) {
  const std::size_t initial_revision = parser.get_revision();
  const std::uint64_t initial_filtered_row_count = parser.get_filtered_row_count();
  const CsvColumns& columns = header.columns;
  const bool has_details = skips_duplicates || columns.has_times() || columns.id_field != kNoField ||
                           !columns.status_fields.empty() || !columns.type_fields.empty() ||
                           !columns.whole_amount_fields.empty() || columns.has_netted_accounts;
  buffers.events.clear();
  buffers.details.clear();
  SpeculativeResult result{.symbols = SymbolTable(symbol_case), .rows = std::move(buffers)};
  CsvTokenizer tokenizer(header.start.delimiter, 1, [&](const CsvRow& row) {
    if (const std::optional<ParsedRow> parsed = parser.parse_row(row, result.symbols)) {
      result.rows.events.push_back(parsed->event);
      if (has_details) {
        result.rows.details.push_back(parsed->details);
      }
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
  result.line_count = tokenizer.get_line() - 1;
  result.ends_with_empty_row = tokenizer.is_after_empty_row();
  result.filtered_row_count = parser.get_filtered_row_count() - initial_filtered_row_count;
  return result;
}

void CsvReader::retire_oldest_chunk() {
  PendingChunk& chunk = pending_chunks_.front();
  std::optional<SpeculativeResult> result = chunk.result.get();
  const auto books = result && parser_.get_footer_line() == 0 && tokenizer_.is_line_start(chunk.text)
                         ? context_.symbols.merge_table(result->symbols)
                         : std::nullopt;
  if (books) {
    retired_rows_ = std::move(result->rows);
    auto& [events, details] = retired_rows_;
    for (Event& event : events) {
      event.book = books->empty() ? 0 : (*books)[event.book];  // An omitted order has no book.
    }
    if (details.empty()) {
      context_.add_events(events);
    }
    for (std::size_t index = 0; index < details.size(); ++index) {
      context_.recent_events.prefetch_rows(std::span(events).subspan(index), std::span(details).subspan(index));
      RowDetails& row = details[index];
      row.line += tokenizer_.get_line() - 1;
      add_event(events[index], row);
    }
    filtered_row_count_ += result->filtered_row_count;
    tokenizer_.skip_rows(chunk.text, result->line_count, result->ends_with_empty_row);
  } else {
    tokenizer_.parse_text(chunk.text);
  }
  pending_chunks_.pop_front();
}

}  // namespace rankscan::replay
