#include "replay/input/csv/row_parser.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cstdlib>
#include <functional>
#include <utility>

#include "replay/input/csv/side.hpp"
#include "replay/input/input_error.hpp"
#include "replay/input/text.hpp"

namespace rankscan::replay {
namespace {

template <typename... Arguments>
[[noreturn]] void throw_row_error(const CsvRow& row, fmt::format_string<Arguments...> format,
                                  Arguments&&... arguments) {
  throw InputError(fmt::format("line {}: {}", row.line, fmt::format(format, std::forward<Arguments>(arguments)...)));
}

std::string_view get_field(const CsvRow& row, std::size_t field) {
  return field < row.fields.size() && !is_empty_field(row.fields[field]) ? row.fields[field] : std::string_view();
}

// Sets `convention` if it is unset. Returns whether it equals `value`.
bool follows_convention(std::optional<bool>& convention, bool value) {
  if (!convention) {
    convention = value;
  }
  return *convention == value;
}

}  // namespace

RowParser::RowParser(const CsvHeader& header, const CsvOptions& options, std::string_view currency_sign)
    : header_(header),
      columns_(header.columns),
      numbers_(header.start.delimiter, options.decimal_separator, currency_sign),
      has_signed_quantities_(options.has_signed_quantities) {}

std::optional<ParsedRow> RowParser::parse_row(const CsvRow& row, SymbolTable& symbols) {
  if (is_repeated_header(row)) {
    return std::nullopt;
  }
  check_field_count(row);
  if (is_filtered(row)) {
    ++filtered_row_count_;
    return std::nullopt;
  }
  check_is_execution(row);
  Event event = read_event(row);
  event.book = read_book(row, symbols);
  return ParsedRow{event, columns_.has_times() ? read_time(row) : RowTime()};
}

void RowParser::finish() const {
  numbers_.finish();
  const bool has_rows = has_trailing_delimiter_.has_value();
  if (columns_.fields[kSideColumn] == kNoField && has_rows && !has_signed_quantities_) {
    throw InputError(
        "no column is named \"side\" and no quantity is negative; select the side with --side-column NAME, or pass "
        "--signed-quantities if every row is a purchase");
  }
}

std::size_t RowParser::get_revision() const noexcept {
  return numbers_.get_revision() + (has_trailing_delimiter_ ? 1 : 0) + (has_negative_sales_ ? 1 : 0) +
         (has_signed_quantities_ ? 1 : 0);
}

std::string_view RowParser::get_value(const CsvRow& row, Column column) const {
  return get_field(row, columns_.fields[column]);
}

std::string RowParser::quote_filter(const CsvRow& row, std::size_t field) const {
  return quote_value(fmt::format("{}={}", columns_.names[field], get_field(row, field)));
}

bool RowParser::is_repeated_header(const CsvRow& row) const {
  return header_.has_names && std::ranges::equal(row.fields, columns_.names, equals_ignoring_case);
}

bool RowParser::is_filtered(const CsvRow& row) const {
  return std::ranges::any_of(columns_.filters, [&](const FieldFilter& filter) {
    const auto is_equal = [text = get_field(row, filter.field)](std::string_view value) {
      return text.empty() ? is_empty_field(value) : equals_ignoring_case(text, value);
    };
    return std::ranges::any_of(filter.excluded_values, is_equal) ||
           (!filter.included_values.empty() && std::ranges::none_of(filter.included_values, is_equal));
  });
}

// An unquoted delimiter or a missing field shifts the columns. A row may therefore lack only unnamed fields at its end,
// and may have one more empty field than the header only if all rows do.
void RowParser::check_field_count(const CsvRow& row) {
  const CsvFields& names = columns_.names;
  const std::string_view delimiter(&header_.start.delimiter, 1);
  const std::size_t field_count = row.fields.size();
  const bool has_trailing_delimiter = field_count == names.size() + 1 && row.fields.back().empty();
  const bool is_complete = field_count <= names.size() &&
                           std::all_of(names.begin() + field_count, names.end(), std::mem_fn(&std::string::empty));
  if (!is_complete && !has_trailing_delimiter) {
    throw_row_error(row,
                    "the row {} has {} fields, but the {} has {}; quote values that contain {}, or correct the row",
                    quote_value(fmt::format("{}", fmt::join(row.fields, delimiter))), field_count,
                    header_.has_names ? "header" : "first row", names.size(), quote_value(delimiter));
  }
  if (!follows_convention(has_trailing_delimiter_, has_trailing_delimiter)) {
    throw_row_error(row, "the row has {} fields, but the rows above it have {}; quote values that contain {}",
                    field_count, names.size() + (has_trailing_delimiter ? 0 : 1), quote_value(delimiter));
  }
  if (names.back().empty() && !get_field(row, names.size() - 1).empty()) {
    throw_row_error(row, "the last field, {}, has no header; name its column, or quote values that contain {}",
                    quote_value(row.fields[names.size() - 1]), quote_value(delimiter));
  }
}

void RowParser::check_is_execution(const CsvRow& row) const {
  for (const std::size_t field : columns_.status_fields) {
    if (!is_executed_status(get_field(row, field))) {
      std::vector<std::string> filters;
      for (const std::size_t status_field : columns_.status_fields) {
        filters.push_back(fmt::format("--where {}", quote_value(columns_.names[status_field] + "=VALUE")));
      }
      throw_row_error(row,
                      "column {} is {}, so the row may be an order that was not executed in full; select the "
                      "executions with {}",
                      quote_value(columns_.names[field]), quote_value(get_field(row, field)),
                      fmt::join(filters, " or "));
    }
  }
}

std::int64_t RowParser::read_value(const CsvRow& row, Column column) {
  const std::string_view text = get_value(row, column);
  return column == kPriceColumn ? numbers_.read_money(text, kPriceDecimals, "price", row.line)
                                : numbers_.read_number(text, kQuantityDecimals, "quantity", row.line);
}

void RowParser::check_is_unused(const CsvRow& row, Column column, std::string_view advice) {
  if (!get_value(row, column).empty() && read_value(row, column) != 0) {
    throw_row_error(row, "side {} takes no {}, but it is {}; {}", quote_value(get_value(row, kSideColumn)),
                    column == kPriceColumn ? "price" : "quantity", quote_value(get_value(row, column)), advice);
  }
}

Event RowParser::read_event(const CsvRow& row) {
  if (columns_.fields[kSideColumn] == kNoField) {
    // Nothing else tells a row of totals from a trade.
    if (const std::string_view symbol = get_value(row, kSymbolColumn); is_total_label(symbol)) {
      throw_row_error(
          row, "symbol {} looks like a row of totals; pass --where-not {}, or add a side column if it is a trade",
          quote_value(symbol), quote_filter(row, columns_.fields[kSymbolColumn]));
    }
    return read_trade(row, std::nullopt);
  }
  const Side* const side = find_side(get_value(row, kSideColumn));
  if (side == nullptr) {
    throw_row_error(
        row,
        "side {} is not one of buy, sell, financing, dividend, split, fee-settlement and close-out; correct "
        "it, or pass --where-not {} if such rows change no book",
        quote_value(get_value(row, kSideColumn)), quote_filter(row, columns_.fields[kSideColumn]));
  }
  switch (side->kind) {
    case EventKind::kTrade:
      return read_trade(row, side->is_sale);
    case EventKind::kDividend:
      return read_dividend(row);
    case EventKind::kSplit:
      return read_split(row);
    case EventKind::kFeeSettlement:
      for (const Column column : {kQuantityColumn, kPriceColumn}) {
        check_is_unused(row, column, "it pays all accrued fees, and no event pays a given amount of them");
      }
      return {.kind = side->kind};
    case EventKind::kFinancing:
      check_is_unused(row, kQuantityColumn, "it charges the price for each unit of the whole position");
      break;
    case EventKind::kCloseOut:
      check_is_unused(row, kQuantityColumn, "it closes the whole position, so write a given quantity as a buy or sell");
      break;
  }
  return {.price = read_value(row, kPriceColumn), .kind = side->kind};
}

Event RowParser::read_trade(const CsvRow& row, std::optional<bool> is_sale) {
  std::int64_t quantity = read_value(row, kQuantityColumn);
  if (!is_sale) {
    has_signed_quantities_ = has_signed_quantities_ || quantity < 0;
  } else if (*is_sale) {
    if (quantity != 0 && !follows_convention(has_negative_sales_, quantity < 0)) {
      throw_row_error(row,
                      "quantity {} has another sign than earlier sales, so one of them may reverse a sale; write a "
                      "reversal as a buy, and give all sales one sign",
                      quote_value(get_value(row, kQuantityColumn)));
    }
    quantity = -std::abs(quantity);
  } else if (quantity < 0) {
    throw_row_error(row,
                    "quantity {} is negative, so the row may be a purchase or its reversal; write a purchase without a "
                    "sign, and a reversal as a sell",
                    quote_value(get_value(row, kQuantityColumn)));
  }
  const std::string_view multiplier = get_field(row, columns_.multiplier_field);
  if (!multiplier.empty() &&
      numbers_.read_number(multiplier, kQuantityDecimals, "multiplier", row.line) != kQuantityScale) {
    throw_row_error(row,
                    "column {0} is {1}, but a trade costs quantity times price; pass --ignore-column {0} once the "
                    "prices or the quantities include the multiplier",
                    quote_value(columns_.names[columns_.multiplier_field]), quote_value(multiplier));
  }
  return {.quantity = quantity, .price = read_value(row, kPriceColumn)};
}

Event RowParser::read_dividend(const CsvRow& row) {
  const std::int64_t quantity = get_value(row, kQuantityColumn).empty() ? 0 : read_value(row, kQuantityColumn);
  const bool has_price = !get_value(row, kPriceColumn).empty();
  const std::int64_t price = has_price ? read_value(row, kPriceColumn) : 0;
  const bool has_total = get_field(row, columns_.total_field).find_first_of("123456789") != std::string_view::npos;
  if (price == 0 && (!has_price || quantity != 0 || has_total)) {
    throw_row_error(row,
                    "the dividend has no price; write a total payment as the price with quantity 1, and a dividend in "
                    "shares as a buy at price 0");
  }
  return {.quantity = quantity, .price = price, .kind = EventKind::kDividend};
}

Event RowParser::read_split(const CsvRow& row) {
  const std::string_view text = get_value(row, kQuantityColumn);
  const bool is_fraction = text.find_first_of(":/fF") != std::string_view::npos;  // 3:2, 3/2 or 3-for-2.
  const std::int64_t ratio = is_fraction ? 0 : read_value(row, kQuantityColumn);
  if (ratio < kQuantityScale || ratio % kQuantityScale != 0) {
    throw_row_error(row,
                    "the split ratio {} is not a positive integer, and the exact operator has integer coefficients "
                    "only; write the units that the split adds or removes as a buy or sell at price 0",
                    quote_value(text));
  }
  check_is_unused(row, kPriceColumn,
                  "its quantity is the ratio, so write a number of units received as a buy at price 0");
  return {.quantity = ratio / kQuantityScale, .kind = EventKind::kSplit};
}

std::uint32_t RowParser::read_book(const CsvRow& row, SymbolTable& symbols) const {
  const BookName name{get_field(row, columns_.account_field), get_value(row, kSymbolColumn)};
  if (columns_.account_field != kNoField && name.account.empty()) {
    throw_row_error(row, "column {} is empty; every row needs an account, so repeat a split or dividend for each",
                    quote_value(columns_.names[columns_.account_field]));
  }
  try {
    const std::uint32_t book = symbols.find_or_add_book(name);
    for (const std::size_t field : columns_.owner_fields) {
      symbols.check_property(book, BookProperty::kOwner, columns_.names[field], get_field(row, field));
    }
    for (const std::size_t field : columns_.currency_fields) {
      symbols.check_property(book, BookProperty::kCurrency, columns_.names[field], get_field(row, field));
    }
    return book;
  } catch (const InputError& error) {
    throw_row_error(row, "{}", error.what());
  }
}

RowTime RowParser::read_time(const CsvRow& row) const {
  const std::string_view date_text = get_field(row, columns_.date_field);
  const std::optional<RowTime> time = parse_row_time(date_text, get_field(row, columns_.time_field));
  if (!time) {
    const std::size_t field = parse_row_time(date_text, {}) ? columns_.time_field : columns_.date_field;
    throw_row_error(row,
                    "column {} is {}, which is not a known form of a date or time, so the order of the rows cannot be "
                    "checked; write it as in 2024-05-31 16:00:00, or pass --row-order file if the oldest row is first",
                    quote_value(columns_.names[field]), quote_value(get_field(row, field)));
  }
  return *time;
}

}  // namespace rankscan::replay
