#include "replay/input/csv/row_parser.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <cstdlib>
#include <functional>
#include <limits>
#include <utility>

#include "replay/hash.hpp"
#include "replay/input/csv/column_names.hpp"
#include "replay/input/csv/side.hpp"
#include "replay/input/input_error.hpp"
#include "replay/input/text.hpp"

namespace rankscan::replay {
namespace {

// The index of the "e" in a number such as "1.102e+03", "1e+05" or "1.102E3", or npos. "1e5" may be hexadecimal.
std::size_t find_exponent(std::string_view text) {
  if (text.size() < 4 || !is_digit(text[0]) || is_digit(text[1])) {
    return std::string_view::npos;
  }
  const bool has_separator = text[1] == '.' || text[1] == ',';
  const std::size_t index = has_separator ? text.find_first_not_of("0123456789", 2) : 1;
  return index < text.size() && to_upper(text[index]) == 'E' && (has_separator || text[2] == '+')
             ? index
             : std::string_view::npos;
}

struct IdText {
  std::string_view text;
  bool may_be_rounded = false;
  std::uint8_t lost_digit_count = 0;
};

// Returns the digits of the integer in `buffer`. It may be rounded unless `text` shows them all and a double holds
// them.
IdText expand_exponent(std::string_view text, std::size_t exponent_index, std::string& buffer) {
  constexpr std::size_t kDefaultPrecision = 6;         // Of printf's %g, which omits trailing zeros.
  constexpr std::size_t kMinSpreadsheetExponent = 11;  // A spreadsheet writes a smaller number in full.
  const std::string_view decimals = exponent_index == 1 ? "" : text.substr(2, exponent_index - 2);
  const bool has_plus = text.substr(exponent_index + 1).starts_with('+');
  std::size_t exponent = 0;
  const auto [end, error] = std::from_chars(text.begin() + exponent_index + (has_plus ? 2 : 1), text.end(), exponent);
  const bool is_integer = end == text.end() && error == std::errc() &&
                          exponent < std::numeric_limits<std::uint64_t>::digits10 &&
                          decimals.find_first_not_of('0', exponent) == std::string_view::npos;
  // Java writes no plus sign, and omits only zeros.
  const bool is_exact =
      is_integer && exponent < std::numeric_limits<double>::digits10 &&
      (exponent <= decimals.size() || !has_plus || (exponent_index == 1 && exponent < kDefaultPrecision));
  // A spreadsheet rounds a long number to "1.23457E+11", which many trades then share.
  if (!is_exact && has_plus && (exponent_index > 1 || exponent >= kMinSpreadsheetExponent) &&
      text[exponent_index] == 'E') {
    return {};
  }
  if (!is_integer) {
    return {text, has_plus};
  }
  buffer.assign(1, text[0]).append(decimals).resize(exponent + 1, '0');
  const auto precision =
      std::clamp<std::size_t>(decimals.size() + 1, kDefaultPrecision, std::numeric_limits<double>::digits10);
  return {buffer, !is_exact,
          static_cast<std::uint8_t>(is_exact ? 0 : buffer.size() - std::min(precision, buffer.size()))};
}

// A data frame writes 1102 as "1102.0" or "1.102e+03", and a spreadsheet as "'1102" or "1,102".
// Returns the digits of such a number in `buffer`, and any other identifier as it is.
IdText get_identifier(const CsvRow& row, std::size_t field, std::string& buffer) {
  std::string_view text = get_field(row, field);
  if (text.starts_with("=\"") && text.ends_with('"') && text.size() > 2) {
    text = text.substr(2, text.size() - 3);
  }
  text.remove_prefix(text.starts_with('\'') ? 1 : 0);
  if (const std::size_t exponent_index = find_exponent(text); exponent_index != std::string_view::npos) {
    return expand_exponent(text, exponent_index, buffer);
  }
  if (std::ranges::all_of(text, is_digit) || !looks_like_number(text)) {
    return {text};
  }
  const std::size_t mark_index = text.find_last_of(".,");
  if (mark_index != std::string_view::npos && text.size() - mark_index != 4 &&
      text.find_first_not_of('0', mark_index + 1) == std::string_view::npos &&
      text.find(text[mark_index]) == mark_index) {
    text = text.substr(0, mark_index);
  }
  buffer.clear();
  for (std::size_t index = 0; index < text.size(); ++index) {
    const bool is_group_mark = index > 0 && (text.size() - index) % 4 == 0;
    if (is_group_mark ? std::string_view(".,' ").find(text[index]) == std::string_view::npos : !is_digit(text[index])) {
      return {text};
    }
    buffer.append(is_group_mark ? 0 : 1, text[index]);
  }
  return {buffer};
}

bool has_upper_case(std::string_view text) {
  return std::ranges::any_of(text, [](char character) { return character >= 'A' && character <= 'Z'; });
}

IdHash hash_identifier(std::string_view text) {
  // Rows without an identifier have a placeholder, such as "0", "-1" or "N/A".
  if (text.find_first_not_of('0') == std::string_view::npos || text == "-1" ||
      (!has_nonzero_digit(text) && NamePattern{"NA NAN NONE NULL"}.matches_name(text))) {
    return {};
  }
  std::uint64_t number = 0;
  if (std::from_chars(text.begin(), text.end(), number).ptr == text.end() && number != 0) {
    return {number};
  }
  std::string upper_text(text);
  std::ranges::transform(text, upper_text.begin(), to_upper);
  const auto hash_text = [](std::string_view part, std::uint64_t seed) {
    return hash_bytes(std::as_bytes(std::span(part)), seed);
  };
  // The mask has a bit for each of the last letters. If the earlier letters have both cases, they keep them.
  std::uint32_t case_mask = 0;
  std::size_t prefix_size = text.size();
  for (unsigned bit = 1; prefix_size > 0 && bit < IdentifierLog::kTagBits;
       bit += is_letter(text[prefix_size]) ? 1 : 0) {
    --prefix_size;
    case_mask |= (text[prefix_size] != upper_text[prefix_size] ? 1U : 0U) << bit;
  }
  if (const std::string_view prefix = text.substr(0, prefix_size); has_upper_case(prefix)) {
    std::ranges::copy(prefix, upper_text.begin());
  } else if (!upper_text.starts_with(prefix)) {
    case_mask |= 1U;
  }
  return {(hash_text(upper_text, 0) | 1U << IdentifierLog::kTagBits) ^ case_mask,
          static_cast<std::uint32_t>(hash_text(upper_text, 1)), case_mask};
}

std::uint64_t hash_identifier(const CsvRow& row, std::size_t field) {
  std::string buffer;
  return hash_identifier(get_identifier(row, field, buffer).text).value;
}

void read_identifier(const CsvRow& row, const CsvColumns& columns, RowDetails& details) {
  details.is_id_unique = columns.is_id_unique;
  for (const IdField& id : columns.id_fields) {
    std::string buffer;
    const auto [text, may_be_rounded, lost_digit_count] = get_identifier(row, id.field, buffer);
    const IdHash hash = hash_identifier(text);
    if (hash.value != 0) {
      details.id_hash = hash.value;
      details.second_id_hash = hash.second_value;
      details.is_id_unique = id.is_unique;
      details.id_source = {static_cast<std::uint32_t>(&id - columns.id_fields.data()), may_be_rounded, lost_digit_count,
                           has_upper_case(text), hash.case_mask};
      if (columns.shared_id_field != kNoField && columns.shared_id_field != id.field) {
        details.trade_id = hash_identifier(get_identifier(row, columns.shared_id_field, buffer).text);
      }
      return;
    }
  }
}

ReferenceKind get_reference_kind(std::string_view column_name) {
  if (kExecutionIdNames.matches_name(column_name)) {
    return ReferenceKind::kExecutionId;
  }
  return NamePattern{"", "TRADE"}.matches_name(column_name) ? ReferenceKind::kTradeId : ReferenceKind::kEither;
}

// Returns kNoField if the row refers to no trade. A reference to another trade takes precedence over one to `id_hash`.
std::size_t find_reference_field(const CsvRow& row, const CsvColumns& columns, std::uint64_t id_hash) {
  std::size_t reference_field = kNoField;
  for (const std::size_t field : columns.reference_fields) {
    if (const std::uint64_t hash = hash_identifier(row, field); hash != 0) {
      if (hash != id_hash) {
        return field;
      }
      reference_field = field;
    }
  }
  return reference_field;
}

// Returns `field`, unless only one of `fallback_fields` has a time in `row`.
std::size_t find_time_field(const CsvRow& row, std::size_t field, std::span<const std::size_t> fallback_fields) {
  const auto has_time = [&](std::size_t candidate) { return std::ranges::any_of(get_field(row, candidate), is_digit); };
  if (fallback_fields.empty() || has_time(field)) {
    return field;
  }
  const auto fallback = std::ranges::find_if(fallback_fields, has_time);
  return fallback == fallback_fields.end() ? field : *fallback;
}

// An omitted row must not add a book or settle a convention, so this takes the text of the fields.
std::uint64_t hash_values(const CsvRow& row, const CsvColumns& columns) {
  const auto get_text = [&](Column column) { return get_field(row, columns.fields[column]); };
  return hash_object(
             std::array{estimate_magnitude(get_text(kQuantityColumn)), estimate_magnitude(get_text(kPriceColumn))},
             hash_bytes(std::as_bytes(std::span(get_text(kSymbolColumn))))) |
         1U;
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
      shape_(columns_.names, header.start.delimiter, header.has_names),
      numbers_(header.start.delimiter, options.decimal_separator, currency_sign),
      selector_(columns_),
      agreement_(columns_),
      amounts_(columns_, header.start.delimiter),
      books_(columns_),
      row_order_(options.row_order),
      has_signed_quantities_(options.has_signed_quantities) {}

std::optional<ParsedRow> RowParser::parse_row(const CsvRow& row, SymbolTable& symbols) {
  check_is_no_other_header(row);
  // A header does not end a footer, which may be the title of a section such as "Cancelled orders".
  if (skip_footer(row) || shape_.is_repeated_header(row)) {
    return std::nullopt;
  }
  shape_.check_field_count(row);
  if (const FilterResult result = selector_.apply_filters(row); result != FilterResult::kKept) {
    ++filtered_row_count_;
    if (result == FilterResult::kCancelledOrder) {
      return ParsedRow{{},
                       {.line = row.line, .role = RowRole::kOmittedOrder, .value_hash = hash_values(row, columns_)}};
    }
    return std::nullopt;
  }
  check_comment_mark(row);
  const RowMeaning meaning = selector_.classify_row(row);
  if (meaning == RowMeaning::kUnexecutedOrder) {
    return std::nullopt;
  }
  ParsedRow parsed = meaning == RowMeaning::kEvent ? ParsedRow{read_event(row)} : read_cancellation(row);
  const bool is_trade = parsed.event.kind == EventKind::kTrade;
  parsed.event.book = books_.read_book(row, parsed.event, symbols);
  read_identifier(row, columns_, parsed.details);
  if (const std::size_t field = find_reference_field(row, columns_, parsed.details.id_hash); field != kNoField) {
    parsed.details.reference_hash = hash_identifier(row, field);
    if (meaning != RowMeaning::kEvent) {
      parsed.details.reference_kind = get_reference_kind(columns_.names[field]);
    }
  }
  if (meaning == RowMeaning::kEvent) {
    check_event(row, parsed, symbols);
  }
  if (pays_for_position(parsed.event) && !columns_.whole_amount_fields.empty()) {
    parsed.details.amount = amounts_.read_stated_amount(row, parsed.event);
  }
  if (!is_trade) {
    parsed.details.netted_account = books_.read_netted_account(row);
  }
  if (columns_.has_times()) {
    parsed.details.time = read_time(row);
  }
  parsed.details.requires_same_id = meaning == RowMeaning::kCancelledStatus;
  parsed.details.line = row.line;
  if (is_trade && !columns_.filters.empty() && !columns_.status_fields.empty()) {
    parsed.details.value_hash = hash_values(row, columns_);
  }
  return parsed;
}

void RowParser::check_event(const CsvRow& row, const ParsedRow& parsed, SymbolTable& symbols) {
  if (parsed.details.reference_hash != 0 && parsed.details.reference_hash != parsed.details.id_hash) {
    const std::size_t field = find_reference_field(row, columns_, parsed.details.id_hash);
    throw_row_error(
        row,
        "column {} is {}, so the row may cancel or replace that trade; keep only the trades that stand, with "
        "their final values and without that reference",
        quote_value(columns_.names[field]), quote_value(get_field(row, field)));
  }
  selector_.check_event(row, parsed.event, symbols);
  if (parsed.event.kind == EventKind::kTrade) {
    agreement_.check_trade(row, parsed.event);
  }
  if (!columns_.amount_fields.empty()) {
    amounts_.check_event(row, parsed.event);
    check_financing_signs(row, columns_, parsed.event, symbols);
  }
}

void RowParser::finish() const {
  numbers_.finish();
  amounts_.finish(numbers_.get_decimal_separator());
  if (columns_.fields[kSideColumn] == kNoField && shape_.has_rows() && !has_signed_quantities_) {
    if (!columns_.possible_side_fields.empty()) {
      throw InputError(
          fmt::format("no column is named \"side\" and no quantity is negative; if {0} holds the side, pass "
                      "--side-column {0}, and --side-value VALUE=buy or --side-value VALUE=sell for each of its values",
                      quote_value(columns_.names[columns_.possible_side_fields[0]])));
    }
    throw InputError(
        "no column is named \"side\" and no quantity is negative; select the side with --side-column NAME, or pass "
        "--signed-quantities if every row is a purchase");
  }
}

std::size_t RowParser::get_revision() const noexcept {
  return numbers_.get_revision() + selector_.get_revision() + agreement_.get_revision() + amounts_.get_revision() +
         shape_.get_revision() + (has_comment_marks_ ? 1 : 0) + (has_bare_marks_ ? 1 : 0) +
         (has_negative_sales_ ? 1 : 0) + (has_signed_quantities_ ? 1 : 0);
}

std::string_view RowParser::get_value(const CsvRow& row, Column column) const {
  return get_field(row, columns_.fields[column]);
}

const Side* RowParser::read_side(const CsvRow& row) const {
  // A dash can be a side.
  const std::size_t field = columns_.fields[kSideColumn];
  return field < row.fields.size() ? find_side(row.fields[field], columns_.side_values) : nullptr;
}

// Its columns may be in another order, so a filter must not skip it.
void RowParser::check_is_no_other_header(const CsvRow& row) const {
  if (looks_like_number(get_value(row, kQuantityColumn)) || looks_like_number(get_value(row, kPriceColumn)) ||
      shape_.is_repeated_header(row)) {
    return;
  }
  const CsvFields fields(row.fields.begin(), row.fields.end());
  const auto known_name_count = std::ranges::count_if(columns_.fields, [&](std::size_t field) {
    return header_.has_names && field != kNoField && !columns_.names[field].empty() &&
           std::ranges::count(fields, normalize_name(columns_.names[field]), normalize_name) > 0;
  });
  if (known_name_count >= 2 || count_named_columns(fields, {}) >= 3) {
    throw_row_error(row, "the row is a header with other columns than line {}; put each table in a file of its own",
                    header_.start.line);
  }
}

// Some files begin every identifier with "#", and some brokers only the symbols of shares.
void RowParser::check_comment_mark(const CsvRow& row) {
  const std::string_view text = row.fields.front();
  const bool has_mark = text.starts_with("//") || text.starts_with(columns_.fields[kSymbolColumn] == 0 ? "# " : "#");
  const bool is_book_name = columns_.fields[kSymbolColumn] == 0 || columns_.account_field == 0;
  const bool is_bare_mark = !is_book_name && (text == "#" || text == "//");
  if (((is_bare_mark || !has_mark) && !follows_convention(has_bare_marks_, is_bare_mark)) ||
      (has_comment_marks_ != has_mark && !is_null_value(text) && !follows_convention(has_comment_marks_, has_mark))) {
    throw_row_error(row,
                    "only some rows begin with # or //, so those may be commented out; remove those rows, or their "
                    "marks if they are events");
  }
}

bool RowParser::skip_footer(const CsvRow& row) {
  if (shape_.get_footer_line() == 0 && !row.follows_empty_row) {
    return false;
  }
  // A filter can remove a section and its title, if their rows have as many fields as the header.
  if (row.fields.size() >= columns_.names.size() && selector_.apply_filters(row) != FilterResult::kKept) {
    return shape_.get_footer_line() != 0;
  }
  return shape_.skip_footer(row, shape_.is_text_row(row) && read_side(row) == nullptr &&
                                     !looks_like_number(get_value(row, kQuantityColumn)) &&
                                     !looks_like_number(get_value(row, kPriceColumn)));
}

// A filter is advised only for a row that has no value with which it could change a book.
void RowParser::throw_unknown_side(const CsvRow& row) const {
  const std::string_view side = get_value(row, kSideColumn);
  const std::string_view symbol = columns_.symbol.empty() ? get_value(row, kSymbolColumn) : columns_.symbol;
  const bool has_quantity = has_nonzero_digit(get_value(row, kQuantityColumn));
  const bool has_price = has_nonzero_digit(get_value(row, kPriceColumn));
  std::string advice = "the row may change a book, so write it as one of these";
  if (symbol.empty() || is_total_label(symbol) ||
      !(has_quantity || has_price || has_nonzero_value(row, columns_.amount_fields) ||
        has_nonzero_digit(get_field(row, columns_.total_field)))) {
    advice = fmt::format("correct it, or pass --where-not {} if such rows change no book",
                         quote_filter(columns_.names[columns_.fields[kSideColumn]], side));
  } else if (NamePattern{"", "CANCEL CORRECT BUST"}.matches_name(side)) {
    advice = "the row may cancel or replace another row, so keep only the trades that stand";
  } else if (has_quantity && has_price && !side.empty()) {
    advice = fmt::format("if it is a trade, pass --side-value {} or --side-value {}", quote_filter(side, "buy"),
                         quote_filter(side, "sell"));
  }
  throw_row_error(row, "side {} is not one of buy, sell, financing, dividend, split, fee-settlement and close-out; {}",
                  quote_value(side), advice);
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
    if (const std::string_view symbol = get_value(row, kSymbolColumn);
        is_total_label(symbol) || is_subtotal_label(symbol)) {
      throw_row_error(
          row, "symbol {} looks like a row of totals; pass --where-not {}, or add a side column if it is a trade",
          quote_value(symbol), quote_filter(columns_.names[columns_.fields[kSymbolColumn]], symbol));
    }
    return read_trade(row, std::nullopt);
  }
  const Side* const side = read_side(row);
  if (side == nullptr) {
    throw_unknown_side(row);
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
  for (const std::size_t field : columns_.multiplier_fields) {
    const std::string_view multiplier = get_field(row, field);
    // A placeholder such as "#N/A" may be a failed lookup.
    if (!multiplier.empty() &&
        (is_null_value(multiplier) ||
         numbers_.read_number(multiplier, kQuantityDecimals, "multiplier", row.line) != kQuantityScale)) {
      throw_row_error(row,
                      "column {0} is {1}, but a trade costs quantity times price; pass --ignore-column {0} once the "
                      "prices or the quantities include the multiplier",
                      quote_value(columns_.names[field]), quote_value(multiplier));
    }
  }
  return {.quantity = quantity, .price = read_value(row, kPriceColumn)};
}

Event RowParser::read_dividend(const CsvRow& row) {
  const std::int64_t quantity = get_value(row, kQuantityColumn).empty() ? 0 : read_value(row, kQuantityColumn);
  const bool has_price = !get_value(row, kPriceColumn).empty();
  const std::int64_t price = has_price ? read_value(row, kPriceColumn) : 0;
  const bool has_total = has_nonzero_digit(get_field(row, columns_.total_field));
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

// Files repeat the values of the cancelled trade, or negate its quantity, or give the opposite side.
ParsedRow RowParser::read_cancellation(const CsvRow& row) {
  if (row_order_ == RowOrder::kReverse) {
    throw_row_error(
        row,
        "the row cancels a trade, which --row-order reverse cannot apply; sort the rows from the oldest to the newest");
  }
  ParsedRow parsed{{.quantity = read_value(row, kQuantityColumn), .price = read_value(row, kPriceColumn)},
                   {.role = RowRole::kCancellation}};
  if (columns_.fields[kSideColumn] == kNoField) {
    return parsed;
  }
  // A side with a remark, as in "Sell (cancelled)", is that of the trade.
  const std::string_view text = get_value(row, kSideColumn);
  const Side* const plain_side = read_side(row);
  const Side* const side =
      plain_side != nullptr ? plain_side : find_side(text.substr(0, text.find_first_of(" (")), columns_.side_values);
  if (side == nullptr || side->kind != EventKind::kTrade) {
    throw_row_error(
        row, "the row cancels a trade, but its side {} is not buy or sell; remove it and the row that it cancels",
        quote_value(text));
  }
  const bool has_side_of_trade = plain_side == nullptr || (!side->is_sale && parsed.event.quantity < 0);
  parsed.details.role = has_side_of_trade ? RowRole::kSameSideCancellation : RowRole::kSidedCancellation;
  parsed.event.quantity = side->is_sale ? -std::abs(parsed.event.quantity) : std::abs(parsed.event.quantity);
  return parsed;
}

RowTime RowParser::read_time(const CsvRow& row) const {
  const std::size_t date_field = find_time_field(row, columns_.date_field, columns_.fallback_date_fields);
  const std::size_t time_field = find_time_field(row, columns_.time_field, columns_.fallback_time_fields);
  std::string_view date_text = get_field(row, date_field);
  std::string_view time_text = get_field(row, time_field);
  std::string zoned_text;
  std::string_view& clock_text = time_text.empty() ? date_text : time_text;
  std::optional<RowTime> time = parse_row_time(date_text, time_text);
  const auto is_utc_fallback = [&] {
    const std::size_t field = time_text.empty() ? date_field : time_field;
    return field != columns_.date_field && field != columns_.time_field &&
           kUtcWords.occurs_in_name(columns_.names[field]);
  };
  // A zone in the time itself takes precedence, since the column may have that of the exchange.
  if (const std::string_view zone = get_field(row, columns_.zone_field);
      !zone.empty() && clock_text.find(':') != std::string_view::npos && time && time->zone == RowTime::Zone::kAbsent &&
      !is_utc_fallback()) {
    zoned_text = fmt::format("{} {}{}", clock_text, is_digit(zone.front()) ? "+" : "", zone);
    clock_text = zoned_text;
    time = parse_row_time(date_text, time_text);
    if (time && time->zone == RowTime::Zone::kOffset) {
      time->zone = RowTime::Zone::kName;
    }
  }
  if (!time && row_order_ == RowOrder::kFile) {
    // It still tells a repeated row from another trade.
    const std::string text = fmt::format("{} {}", date_text, time_text);
    const double number = -1 - static_cast<double>(hash_bytes(std::as_bytes(std::span(text))) >> 12U);
    return {{number, number, number}, RowTime::Scale::kNumber};
  }
  if (!time) {
    const std::size_t field = parse_row_time(date_text, {}) ? time_field : date_field;
    throw_row_error(row,
                    "column {} is {}, which is not a known form of a date or time, so the order of the rows cannot be "
                    "checked; write it as in 2024-05-31 16:00:00, or pass --row-order file if the oldest row is first",
                    quote_value(columns_.names[field]), quote_value(get_field(row, field)));
  }
  return *time;
}

}  // namespace rankscan::replay
