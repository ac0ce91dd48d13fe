// No change of formatting, compression, chunk size, thread count or division into files changes the events.
#include <fmt/chrono.h>
#include <fmt/format.h>
#include <zstd.h>

#include <algorithm>
#include <random>

#include "replay/input/decimal.hpp"
#include "replay/schema/schema_file.hpp"
#include "replay/schema/vocabulary.hpp"
#include "unit/replay/reconciliation/converted_files.hpp"

namespace rankscan::replay::test {
namespace {

const std::vector<std::string> kSymbols{"ACME", "BRK B", "A,B;C|D", "Bär", "5\" \"disk", "X/Y"};

struct ModelRow {
  Event event;  // Its book is an index into kSymbols.
  std::size_t key = 0;
  std::time_t time = 0;
  std::string note;
  bool is_cancellation = false;
};

class Generator {
 public:
  explicit Generator(unsigned seed) : random_(seed) {}

  std::size_t draw_index(std::size_t count) { return random_() % count; }
  template <typename Value>
  Value draw_value(const std::vector<Value>& values) {
    return values[draw_index(values.size())];
  }
  template <typename Values>
  void shuffle_values(Values& values) {
    std::ranges::shuffle(values, random_);
  }

  // Appends the rows that remain after the cancellations to `booked_rows`.
  std::vector<ModelRow> draw_rows(std::vector<ModelRow>& booked_rows) {
    std::vector<ModelRow> rows;
    std::time_t time = 1'931'200'000;  // March 13, so no date has two readings.
    for (std::size_t index = 0, count = 1 + draw_index(60); index < count; ++index) {
      time += static_cast<std::time_t>(1 + draw_index(5000));
      const std::size_t target = draw_index(8 * booked_rows.size() + 1);
      if (target < booked_rows.size() && booked_rows[target].event.kind == EventKind::kTrade) {
        rows.push_back({booked_rows[target].event, booked_rows[target].key, time, "", true});
        booked_rows.erase(booked_rows.begin() + static_cast<std::ptrdiff_t>(target));
      } else {
        const auto note = draw_value<std::string>({"", "x", "a, \"b\"; c\\", "one\r\nACME,buy,1,1\ntwo"});
        booked_rows.push_back(rows.emplace_back(ModelRow{draw_event(), index + 1000, time, note}));
      }
    }
    return rows;
  }

 private:
  std::int64_t draw_decimal() {
    return static_cast<std::int64_t>(1 + draw_index(draw_value<std::size_t>({9, 9'999, 99'999'999}))) *
           draw_value<std::int64_t>({1, 100'000, 1'000'000, kPriceScale});
  }

  Event draw_event() {
    const auto book = static_cast<std::uint32_t>(draw_index(kSymbols.size()));
    switch (draw_index(12)) {
      case 0:
        return {static_cast<std::int64_t>(2 + draw_index(3)), 0, book, EventKind::kSplit};
      case 1:
        return {0, draw_decimal(), book, EventKind::kDividend};
      default:
        return {draw_decimal() * draw_value<int>({1, -1}), draw_decimal() * draw_value<int>({1, 1, 1, -1}), book};
    }
  }

  std::mt19937 random_;
};

// One way to write a file.
class Formatter {
 public:
  explicit Formatter(Generator& generator) : generator_(generator) { generator.shuffle_values(column_order_); }

  std::string format_file(std::span<const ModelRow> rows) {
    const std::string header =
        join_fields({"Trade ID", "timestamp", "Ticker", "B/S", "QTY", "price", "status", "note"});
    std::string text = generator_.draw_value<std::string>({"", "\uFEFF"});
    text += generator_.draw_index(3) == 0 ? "Trades of desk 7" + line_end_ + line_end_ : "";
    text += header + line_end_;
    for (const ModelRow& row : rows) {
      text += format_row(row) + (has_trailing_delimiter_ ? delimiter_ : "") + line_end_;
      text += generator_.draw_index(12) == 0 ? generator_.draw_value<std::string>({"", delimiter_, header}) + line_end_
                                             : "";
    }
    return text + (generator_.draw_index(3) == 0 ? line_end_ + "End of report" : "");
  }

 private:
  std::string format_row(const ModelRow& row) {
    const Event& event = row.event;
    const bool is_sale = event.kind == EventKind::kTrade && event.quantity < 0;
    const std::string side = event.kind != EventKind::kTrade ? std::string(get_side_name({event.kind}))
                             : is_sale                       ? generator_.draw_value<std::string>({"sell", "S", "SOLD"})
                                       : generator_.draw_value<std::string>({"Buy", "b", "Market buy"});
    const std::int64_t quantity = event.kind == EventKind::kSplit ? event.quantity * kQuantityScale
                                  : has_signed_sales_             ? event.quantity
                                                                  : std::abs(event.quantity);
    const std::tm time = fmt::gmtime(row.time);
    return join_fields({std::to_string(row.key) + key_suffix_,
                        time_format_.empty() ? std::to_string(row.time) : fmt::format(fmt::runtime(time_format_), time),
                        kSymbols[event.book], side, format_number(quantity, ""), format_number(event.price, currency_),
                        row.is_cancellation ? "Trade Cancel" : "trade", row.note});
  }

  std::string format_number(std::int64_t value, const std::string& currency) {
    if (value == 0) return generator_.draw_value<std::string>({"", "0", "-", "\\N", "NULL"});
    std::string text = format_decimal(std::abs(value), kPriceDecimals);
    const std::size_t integer_size = std::min(text.find('.'), text.size());
    if (generator_.draw_index(8) == 0) {
      text = std::to_string(std::abs(value)) + "E-8";
    } else {
      // Two decimals at least, and never three, so that no number is ambiguous.
      text += integer_size == text.size() ? ".00" : text.size() - integer_size == 4 ? "0" : "";
      text[integer_size] = separator_;
      for (std::size_t index = integer_size; index > 3; index -= 3) text.insert(index - 3, group_mark_);
    }
    return value > 0 ? currency + text : fmt::format(fmt::runtime(negative_format_), currency + text);
  }

  std::string join_fields(const std::vector<std::string>& fields) {
    std::string text;
    for (const std::size_t column : column_order_) {
      std::string field;
      const bool is_quoted = quotes_all_ || fields[column].find_first_of("\"\r\n" + delimiter_) != std::string::npos;
      for (const char character : fields[column]) {
        field += is_quoted && (character == '"' || character == escape_) ? std::string{escape_, character}
                                                                         : std::string{character};
      }
      text += (column == column_order_.front() ? "" : delimiter_) + padding_ + (is_quoted ? '"' + field + '"' : field);
    }
    return text;
  }

  Generator& generator_;
  std::vector<std::size_t> column_order_{0, 1, 2, 3, 4, 5, 6, 7};
  std::string delimiter_ = generator_.draw_value<std::string>({",", ";", "\t", "|"});
  std::string line_end_ = generator_.draw_value<std::string>({"\n", "\r\n", "\r"});
  std::string padding_ = generator_.draw_value<std::string>({"", "", " "});
  char separator_ = generator_.draw_value<char>({'.', ','});
  std::string group_mark_ = generator_.draw_value<std::string>({"", separator_ == '.' ? "," : ".", " ", "'"});
  std::string negative_format_ = generator_.draw_value<std::string>({"-{}", "−{}", "({})", "{}-"});
  std::string currency_ = generator_.draw_value<std::string>({"", "$", "USD "});
  std::string key_suffix_ = generator_.draw_value<std::string>({"", ".0"});
  std::string time_format_ =
      generator_.draw_value<std::string>({"", "{:%FT%T}Z", "{:%d/%m/%Y %T} UTC", "{:%m/%d/%Y %I:%M:%S %p} +0000",
                                          "{:%b %d, %Y %T}.000 GMT", "{:%Y%m%d-%T}Z"});
  char escape_ = generator_.draw_value<char>({'"', '\\'});
  bool quotes_all_ = generator_.draw_index(3) == 0;
  bool has_signed_sales_ = generator_.draw_index(2) == 0;
  bool has_trailing_delimiter_ = generator_.draw_index(4) == 0;
};

std::string compress_text(const std::string& text) {
  std::string frame(ZSTD_compressBound(text.size()), '\0');
  frame.resize(ZSTD_compress(frame.data(), frame.size(), text.data(), text.size(), 1));
  return frame;
}

TEST(FormattingPropertyTest, EveryWayToWriteAndReadANightGivesItsEvents) {
  const Schema schema = parse_schema(R"({"columns": {"note": "keep"}, "single_owner": true})");
  for (unsigned seed = 0; seed < 300; ++seed) {
    Generator generator(seed);
    std::vector<ModelRow> expected;
    const std::vector<ModelRow> rows = generator.draw_rows(expected);
    std::vector<std::string> texts;
    for (std::span<const ModelRow> rest = rows; !rest.empty();) {
      const std::size_t row_count = std::min(rest.size(), generator.draw_index(50));
      const std::string text = Formatter(generator).format_file(rest.first(row_count));
      texts.push_back(generator.draw_index(3) == 0 ? compress_text(text) : text);
      rest = rest.subspan(row_count);
    }
    SCOPED_TRACE(fmt::format("seed {}", seed));
    const ConvertedFiles result =
        convert_files(texts, schema,
                      {.thread_count = 1 + generator.draw_index(4),
                       .chunk_bytes = 1 + generator.draw_index(generator.draw_value<std::size_t>({20, 300, 9000}))});
    ASSERT_EQ(result.batch.events.size(), expected.size());
    for (std::size_t index = 0; index < expected.size(); ++index) {
      Event event = result.batch.events[index];
      ASSERT_EQ(result.metadata.book_names[event.book], kSymbols[expected[index].event.book]);
      event.book = expected[index].event.book;
      ASSERT_EQ(event, expected[index].event) << index;
      const EventAnnotations& annotations = result.batch.annotations;
      ASSERT_EQ(annotations.keys[index], std::to_string(expected[index].key));
      ASSERT_EQ(annotations.times[index].nanoseconds, expected[index].time * 1'000'000'000);
      const bool has_notes = !annotations.kept_columns.empty() && !annotations.kept_columns[0].empty();
      ASSERT_EQ(has_notes ? annotations.kept_columns[0][index] : "", expected[index].note);
    }
  }
}

}  // namespace
}  // namespace rankscan::replay::test
