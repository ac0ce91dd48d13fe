// Reads texts as trade files, without the checks across rows.
#pragma once

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <string>
#include <vector>

#include "base/field_codec.hpp"
#include "replay/csv/trade_parser.hpp"
#include "replay/input/decimal.hpp"
#include "replay/input/input_error.hpp"
#include "replay/schema/schema_file.hpp"
#include "replay/schema/vocabulary.hpp"
#include "unit/replay/input/temporary_file.hpp"

namespace rankscan::replay::test {

struct ParsedRow {
  std::string book;
  Event event;  // Its book is 0.
  RowAction action = RowAction::kBook;
  std::uint64_t line = 0;
  std::string key{};
  std::string referenced_key{};
  EventTime time{};
  std::int64_t sequence_number = kNoSequenceNumber;
  std::string currency{};
  std::vector<std::string> kept_values{};

  friend bool operator==(const ParsedRow&, const ParsedRow&) = default;
};

struct ParsedFiles {
  std::vector<ParsedRow> rows;
  std::vector<Amendment> amendments;
  std::vector<StatedPayment> position_payments;
  FileDescription description;  // Of the last file.
  FileSummary summary;
  std::string error;
};

inline void append_batch(const RowBatch& batch, std::vector<std::vector<std::string>>& names_by_parser,
                         ParsedFiles& result) {
  std::vector<std::string>& book_names = names_by_parser[batch.parser_index];
  book_names.insert(book_names.end(), batch.new_book_names.begin(), batch.new_book_names.end());
  const std::size_t first_row = result.rows.size();
  for (std::size_t index = 0; index < batch.get_row_count(); ++index) {
    const Event& event = batch.events[index];
    ParsedRow row{event.book < book_names.size() ? book_names[event.book] : "", event, batch.actions[index],
                  batch.get_line(index)};
    row.event.book = 0;
    row.key = batch.keys.empty() ? "" : batch.keys[index];
    row.time = batch.times.empty() ? EventTime{} : batch.times[index];
    row.sequence_number = batch.sequence_numbers.empty() ? kNoSequenceNumber : batch.sequence_numbers[index];
    row.currency = batch.currencies.empty() ? "" : batch.currencies[index].get_text();
    for (const TextColumn& column : batch.kept_columns) row.kept_values.emplace_back(column[index]);
    result.rows.push_back(std::move(row));
  }
  for (const Amendment& amendment : batch.amendments) {
    ParsedRow& row = result.rows[first_row + amendment.row];
    row.referenced_key = amendment.referenced_key;
    row.book = amendment.has_book ? row.book : "";
    result.amendments.push_back(amendment);
  }
  for (const PositionPayment& payment : batch.position_payments) result.position_payments.push_back(payment.payment);
}

inline ParsedFiles parse_files(const std::vector<InputFile>& files, const Schema& schema,
                               const ReaderOptions& options) {
  ParsedFiles result;
  std::vector<std::vector<std::string>> book_names(options.thread_count);
  const BatchHandlers handlers{.consume_batch = [&](RowBatch& batch) { append_batch(batch, book_names, result); }};
  try {
    check_schema(schema);
    TradeParser parser(schema, options);
    for (const InputFile& file : files) {
      TradeSource source(file, schema);
      if (source.get_kind() != SourceKind::kRows) continue;
      result.description = source.describe_file();
      const csv::ParseState state = parser.parse_range(source, 0, {}, source.make_initial_state(), handlers);
      source.check_file_end(state);
      result.summary = state.summary;
    }
  } catch (const InputError& error) {
    result.error = error.what();
  }
  return result;
}

// As many hosts do: each range has its own source and parser, and only encoded summaries pass between them.
inline ParsedFiles parse_ranges(const InputFile& file, const Schema& schema, std::uint64_t range_bytes,
                                const ReaderOptions& options) {
  ParsedFiles result;
  try {
    check_schema(schema);
    TradeSource source(file, schema);
    csv::ParseState state = source.make_initial_state();
    FileRange range{0, source.is_divisible() ? range_bytes : UINT64_MAX};
    for (; range.begin < std::filesystem::file_size(file.path);
         range.begin = std::exchange(range.end, range.end + range_bytes)) {
      std::vector<std::vector<std::string>> book_names(options.thread_count);
      const BatchHandlers handlers{.consume_batch = [&](RowBatch& batch) { append_batch(batch, book_names, result); }};
      const std::size_t row_count = result.rows.size();
      const std::optional<csv::ParseState> next =
          source.is_divisible() ? TradeParser(schema, options).try_parse_range(source, 0, range, handlers)
                                : std::nullopt;
      if (!next || !state.try_append(decode_fields<csv::ParseState>(encode_fields(*next)).value())) {
        result.rows.resize(row_count);
        book_names.assign(options.thread_count, {});
        state = TradeParser(schema, options).parse_range(source, 0, range, state, handlers);
      }
      if (source.is_divisible()) range.context.append_range(source.scan_range(range));
    }
    source.check_file_end(state);
    result.summary = state.summary;
  } catch (const InputError& error) {
    result.error = error.what();
  }
  return result;
}

// Also checks that small chunks on several threads, and separate ranges, give the same rows and the same error.
inline ParsedFiles parse_text(const std::string& text, const Schema& schema = {}) {
  const File file = make_temporary_file(text);
  const std::vector<InputFile> files{{file.get_descriptor_path()}};
  ParsedFiles result = parse_files(files, schema, {});
  const ReaderOptions small_chunks{.thread_count = 3, .chunk_bytes = 1 + text.size() / 40};
  for (const ParsedFiles& other : {parse_files(files, schema, small_chunks),
                                   parse_ranges(files.front(), schema, 1 + text.size() / 11, small_chunks),
                                   parse_ranges(files.front(), schema, 1 + text.size() / 17, {})}) {
    EXPECT_TRUE(other.rows == result.rows) << text.substr(0, 300);
    EXPECT_EQ(other.error, result.error);
    EXPECT_EQ(encode_fields(other.summary), encode_fields(result.summary));
  }
  return result;
}

inline std::vector<ParsedRow> parse_rows(const std::string& text, const Schema& schema = {}) {
  ParsedFiles result = parse_text(text, schema);
  EXPECT_EQ(result.error, "") << text.substr(0, 300);
  return std::move(result.rows);
}

// Such as "A buy 100 187.25; A split 2 0". The book's parts are joined by a slash.
inline std::string describe_rows(const std::vector<ParsedRow>& rows) {
  std::string text;
  for (ParsedRow row : rows) {
    const Event& event = row.event;
    const bool is_sale = event.kind == EventKind::kTrade && event.quantity < 0;
    std::ranges::replace(row.book, '\x1F', '/');
    text += fmt::format("{}{} {} {} {}", text.empty() ? "" : "; ", row.book, get_side_name({event.kind, is_sale}),
                        format_decimal(is_sale ? -event.quantity : event.quantity,
                                       event.kind == EventKind::kSplit ? 0 : kQuantityDecimals),
                        format_decimal(event.price, kPriceDecimals));
    text += row.action == RowAction::kBook ? "" : fmt::format(" {}", get_action_name(row.action));
  }
  return text;
}

inline std::string describe_events(const std::string& text, const Schema& schema = {}) {
  return describe_rows(parse_rows(text, schema));
}

inline void expect_error(const std::string& text, const std::string& message, const Schema& schema = {}) {
  EXPECT_THAT(parse_text(text, schema).error, testing::HasSubstr(message)) << text.substr(0, 300);
}

// `columns` and `options` are members of the JSON objects.
inline Schema make_schema(const std::string& columns, const std::string& options = "") {
  return parse_schema(fmt::format(R"({{"columns": {{{}}}{}{}}})", columns, options.empty() ? "" : ", ", options));
}

inline Schema add_filters(std::vector<RowFilter> filters, Schema schema = {}) {
  schema.filters = std::move(filters);
  return schema;
}

inline const std::string kEventHeader = "symbol,side,quantity,price\n";

}  // namespace rankscan::replay::test
