// Changing the formatting of a valid input, its division into files or a column's name gives the same events or a
// refusal.
#include <fmt/format.h>

#include <chrono>
#include <random>

#include "unit/replay/input/csv_conversion.hpp"

namespace rankscan::replay {
namespace {

enum Field : std::uint8_t { kTime, kId, kType, kSymbol, kSide, kQuantity, kPrice, kAmount, kCurrency, kFieldCount };

// The first name of each is known, and the last is not.
const std::array<std::vector<std::string>, kFieldCount> kNames{
    {{"time", "Trade Date", "Report Timestamp", "Wann"},
     {"trade id", "Exec_ID", "Transaction ID", "Nummer"},
     {"exec type", "Transaction Type", "Deal Status", "Art"},
     {"symbol", "Ticker", "Instrument", "Titel"},
     {"side", "B/S", "Direction", "Buy/Sell Indicator", "Richtung"},
     {"quantity", "Qty", "Fill Quantity", "Anzahl"},
     {"price", "Px", "Deal Price", "Kurs"},
     {"amount", "Net Total", "Comment", "Betrag"},
     {"currency", "Ccy", "Devise"}}};

struct Row {
  int hour = 0;  // Since the start of 2031.
  int id = 0;
  std::string symbol;
  std::string side;
  int quantity = 0;
  int price_cents = 0;
  bool is_cancellation = false;
};

class InputGenerator {
 public:
  explicit InputGenerator(std::uint64_t seed) : random_(seed) {}

  // Few values, so that equal trades are common. `expected` gets the events, with the symbol's letter as the book.
  std::vector<Row> make_rows(std::vector<Event>& expected) {
    std::vector<Row> rows;
    std::vector<Row> live_rows;
    for (int id = 1, hour = draw_index(8000), row_count = 2 + draw_index(12); id <= row_count; ++id) {
      hour += draw_index(3) == 0 ? 1 : 24 * draw_index(6);
      Row row{hour,
              id,
              draw_index(2) == 0 ? "X" : "Y",
              draw_index(2) == 0 ? "buy" : "sell",
              100 + 1400 * draw_index(2),
              1025 + 123'400 * draw_index(2)};
      const auto other = live_rows.begin() + (live_rows.empty() ? 0 : draw_index(live_rows.size()));
      if (draw_index(5) == 0 && !live_rows.empty() && other->side != "dividend") {
        row = *other;
        row.hour = hour;
        row.is_cancellation = true;
        live_rows.erase(other);
      } else {
        row = draw_index(5) == 0 ? Row{hour, id, row.symbol, "dividend", 0, 25} : row;
        live_rows.push_back(row);
      }
      rows.push_back(row);
    }
    for (const Row& row : live_rows) {
      expected.push_back({(row.side == "sell" ? -row.quantity : row.quantity) * kQuantityScale,
                          row.price_cents * kPriceScale / 100, static_cast<unsigned char>(row.symbol[0]),
                          row.side == "dividend" ? EventKind::kDividend : EventKind::kTrade});
    }
    return rows;
  }

  std::vector<std::string> format_files(std::span<const Row> rows, bool renames_column) {
    std::vector<std::string> texts;
    while (!rows.empty()) {
      const std::size_t row_count = draw_index(2) == 0 ? rows.size() : 1 + draw_index(rows.size());
      texts.push_back(format_file(rows.first(row_count), renames_column));
      rows = rows.subspan(row_count);
    }
    return texts;
  }

  std::vector<std::string> format_overlapping_files(std::span<const Row> rows) {
    const std::size_t end = 1 + draw_index(rows.size());
    return {format_export(rows.first(end)), format_export(rows.subspan(draw_index(end)))};
  }

 private:
  struct Style {
    bool has_decimal_comma = false;
    bool has_groups = false;
    bool has_negative_sales = false;
    int time_form = 0;
  };

  int draw_index(std::size_t count) { return static_cast<int>(random_() % count); }

  static std::string format_number(std::int64_t cents, const Style& style) {
    std::string text = std::to_string(cents / 100);
    for (std::size_t index = text.size(); style.has_groups && index > 3;) {
      text.insert(index -= 3, 1, style.has_decimal_comma ? '.' : ',');
    }
    return cents % 100 == 0 ? text : fmt::format("{}{}{:02}", text, style.has_decimal_comma ? ',' : '.', cents % 100);
  }

  static std::string format_time(int total_hours, int form) {
    const auto days = std::chrono::sys_days(std::chrono::year(2031) / 1 / 1) + std::chrono::days(total_hours / 24);
    const std::chrono::year_month_day date(days);
    const int hour = total_hours % 24;
    constexpr std::array kForms{"{0}-{1:02}-{2:02}T{3:02}:00:00Z",
                                "{1}/{2}/{0} {4}:00 {5}.m.",
                                "{2:02}/{1:02}/{0} {3}:00",
                                "{2}.{1}.{0} {3}:00",
                                "{6}",
                                "{6}000"};
    return fmt::format(fmt::runtime(kForms.at(form)), static_cast<int>(date.year()),
                       static_cast<unsigned>(date.month()), static_cast<unsigned>(date.day()), hour,
                       (hour + 11) % 12 + 1, hour < 12 ? 'a' : 'p',
                       (std::int64_t{days.time_since_epoch().count()} * 24 + hour) * 3600);
  }

  static std::array<std::string, kFieldCount> format_row(const Row& row, const Style& style) {
    const bool is_trade = row.quantity != 0;
    const std::string sign = style.has_negative_sales && row.side == "sell" ? "-" : "";
    return {format_time(row.hour, style.time_form),
            fmt::format("T{}", row.id),
            row.is_cancellation ? "Trade Cancel"
            : is_trade          ? "Trade"
                                : "",
            row.symbol,
            row.side,
            is_trade ? sign + format_number(std::int64_t{row.quantity} * 100, style) : "",
            format_number(row.price_cents, style),
            is_trade ? format_number(std::int64_t{row.quantity} * row.price_cents, style) : "",
            "USD"};
  }

  std::string format_file(std::span<const Row> rows, bool renames_column) {
    const Style style{draw_index(2) == 0, draw_index(2) == 0, draw_index(2) == 0, draw_index(6)};
    const std::string delimiter(1, ",;\t|"[draw_index(4)]);
    const std::string line_end = std::array{"\n", "\r\n", "\r"}.at(draw_index(3));
    std::array<std::string, kFieldCount> names;
    std::array<int, kFieldCount> order{};
    for (int field = 0; field < kFieldCount; ++field) {
      const std::vector<std::string>& choices = kNames.at(field);
      names.at(field) = choices[renames_column && draw_index(4) == 0 ? draw_index(choices.size()) : 0];
      const int other_field = draw_index(field + 1);
      order.at(field) = std::exchange(order.at(other_field), field);
      order.at(other_field) = field;
    }
    const auto join_fields = [&](const std::array<std::string, kFieldCount>& fields) {
      std::string line;
      for (const int field : order) {
        const bool is_quoted = fields.at(field).find(delimiter) != std::string::npos || draw_index(8) == 0;
        line +=
            fmt::format("{0}{1}{2}{1}", field == order[0] ? "" : delimiter, is_quoted ? "\"" : "", fields.at(field));
      }
      return line + line_end + (draw_index(8) == 0 ? line_end : "");
    };
    std::string text = std::array{"", "\uFEFF", "Trades of 2031\n\n"}.at(draw_index(3)) + join_fields(names);
    for (const Row& row : rows) {
      text += join_fields(format_row(row, style));
    }
    return draw_index(4) == 0 ? fmt::format("{}{}End of report", text, line_end) : text;
  }

  std::string format_export(std::span<const Row> rows) {
    const char* const id_column = std::array{"Trade ID", "Trade ID", "Transaction ID", "Note"}.at(draw_index(4));
    const char* const id_suffix = draw_index(3) == 0 ? ".0" : "";
    const std::size_t time_bytes = std::array{20U, 20U, 10U, 0U}.at(draw_index(4));  // A timestamp, a date or nothing.
    std::string text = fmt::format("time,{},exec type,symbol,side,quantity,price,amount,currency\n", id_column);
    for (const Row& row : rows) {
      std::array<std::string, kFieldCount> fields = format_row(row, {});
      fields[kTime].resize(time_bytes);
      fields[kId] = fmt::format("{}{}", row.id, id_suffix);
      fields[kAmount] = fmt::format("{}{}", row.side == "buy" ? "-" : "", fields[kAmount]);
      text += fmt::format("{}\n", fmt::join(fields, ","));
    }
    return text;
  }

  std::mt19937_64 random_;
};

// Returns whether `texts` were accepted.
bool check_files(std::uint64_t seed, const std::vector<std::string>& texts, std::vector<Event> expected,
                 const CsvOptions& options = {}) {
  try {
    ConvertedInput result = convert_texts(texts, options);
    for (Event& event : result.events) {
      event.book = static_cast<unsigned char>(result.book_names[event.book].at(0));
    }
    // Without identifiers a cancellation may remove an equal trade, if only trades lie between the two.
    const auto sort_trades = [](std::vector<Event>& events) {
      std::ranges::stable_sort(events, {}, &Event::book);
      for (auto begin = events.begin(); begin != events.end();) {
        const auto end = std::find_if(begin, events.end(), [&](const Event& event) {
          return event.book != begin->book || event.kind != begin->kind;
        });
        std::ranges::sort(begin, end, {}, [](const Event& event) { return std::pair(event.quantity, event.price); });
        begin = end;
      }
    };
    sort_trades(result.events);
    sort_trades(expected);
    EXPECT_TRUE(result.events == expected) << fmt::format("seed {}:\n{}", seed, fmt::join(texts, "\n(next file)\n"));
    return true;
  } catch (const InputError&) {
    return false;
  }
}

bool check_seed(std::uint64_t seed, bool renames_column) {
  InputGenerator generator(seed);
  std::vector<Event> expected;
  const std::vector<std::string> texts = generator.format_files(generator.make_rows(expected), renames_column);
  return check_files(seed, texts, expected);
}

TEST(ReformattingTest, GivesTheSameEventsOrARefusal) {
  constexpr int kSeedCount = 200;
  for (const bool renames_column : {false, true}) {
    int accepted_count = 0;
    for (int seed = 0; seed < kSeedCount; ++seed) {
      accepted_count += check_seed(seed, renames_column) ? 1 : 0;
    }
    // A reader that refuses everything must not pass. Some dates and numbers are really ambiguous.
    EXPECT_GT(accepted_count, renames_column ? kSeedCount / 4 : kSeedCount * 3 / 4);
  }
}

// The files of a valid input also repeat some rows, each with its own form of times and identifiers.
TEST(ReformattingTest, OverlappingExportsGiveTheSameEventsOrARefusal) {
  constexpr int kSeedCount = 300;
  int accepted_count = 0;
  for (int seed = 0; seed < kSeedCount; ++seed) {
    InputGenerator generator(seed);
    std::vector<Event> expected;
    const std::vector<std::string> texts = generator.format_overlapping_files(generator.make_rows(expected));
    accepted_count += check_files(seed, texts, expected, {.duplicate_policy = DuplicatePolicy::kSkip}) ? 1 : 0;
  }
  EXPECT_GT(accepted_count, kSeedCount / 10);
}

}  // namespace
}  // namespace rankscan::replay
