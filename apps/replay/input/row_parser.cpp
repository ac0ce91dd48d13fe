#include "replay/input/row_parser.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <utility>

#include "replay/input/input_error.hpp"
#include "replay/input/side.hpp"
#include "replay/input/text.hpp"

namespace rankscan::replay {
RowParser::RowParser(const CsvHeader& header, const CsvOptions& options)
    : RowParser(header, {}, NumberReader(header.delimiter, options.decimal_separator), options.symbol_case) {}

RowParser::RowParser(const CsvHeader& header, std::vector<std::string> header_fields, NumberReader numbers,
                     SymbolCase symbol_case)
    : header_(header), header_fields_(std::move(header_fields)), numbers_(std::move(numbers)), symbols_(symbol_case) {}

RowParser RowParser::make_chunk_parser() const {
  return {header_, header_fields_, numbers_, symbols_.get_symbol_case()};
}

std::optional<std::vector<std::uint32_t>> RowParser::merge_symbols(std::span<const std::string> symbols) {
  std::vector<std::uint32_t> books;
  books.reserve(symbols.size());
  try {
    for (const std::string& symbol : symbols) {
      books.push_back(symbols_.find_or_add_book(symbol, 0));
    }
  } catch (const InputError&) {
    return std::nullopt;
  }
  return books;
}

std::optional<Event> RowParser::parse_row(const CsvRow& row) {
  if (!has_header()) {
    header_fields_.assign(row.fields.begin(), row.fields.end());
  }
  if (std::ranges::equal(row.fields, header_fields_, equals_ignoring_case)) {
    return std::nullopt;
  }
  check_field_count(row);
  const Side* const side = find_side(get_field(row, kSideColumn));
  if (side == nullptr) {
    throw InputError(fmt::format(
        "line {}: side {} is not one of buy, sell, financing, dividend, split, fee-settlement and close-out; correct "
        "or remove the row",
        row.line, quote_value(get_field(row, kSideColumn))));
  }
  const bool has_price = side->kind != EventKind::kSplit && side->kind != EventKind::kFeeSettlement;
  return Event{.quantity = read_quantity(row, side->kind, side->is_sale),
               .price = read_value(row, kPriceColumn, has_price),
               .book = symbols_.find_or_add_book(get_field(row, kSymbolColumn), row.line),
               .kind = side->kind};
}

const std::vector<std::string>& RowParser::finish() const {
  numbers_.finish();
  return symbols_.get_symbols();
}

std::string_view RowParser::get_field(const CsvRow& row, Column column) const {
  const std::size_t index = header_.field_indices[column];
  return index < row.fields.size() ? row.fields[index] : std::string_view();
}

// An unquoted delimiter or a missing field shifts the columns, so a row may lack only unnamed fields at its end.
void RowParser::check_field_count(const CsvRow& row) const {
  const auto is_unnamed_from = [&](std::size_t index) {
    return std::all_of(header_fields_.begin() + index, header_fields_.end(), std::mem_fn(&std::string::empty));
  };
  if (row.fields.size() == header_fields_.size() && header_fields_.back().empty() && !row.fields.back().empty()) {
    throw InputError(
        fmt::format("line {}: the last field, {}, has no header; name its column, or quote values that contain {}",
                    row.line, quote_value(row.fields.back()), quote_value({&header_.delimiter, 1})));
  }
  if (row.fields.size() == header_fields_.size() ||
      (row.fields.size() < header_fields_.size() && is_unnamed_from(row.fields.size()))) {
    return;
  }
  throw InputError(fmt::format(
      "line {}: the row {} has {} fields, but the header has {}; quote values that contain {}, or remove the row",
      row.line, quote_value(fmt::format("{}", fmt::join(row.fields, std::string_view(&header_.delimiter, 1)))),
      row.fields.size(), header_fields_.size(), quote_value({&header_.delimiter, 1})));
}

std::int64_t RowParser::read_value(const CsvRow& row, Column column, bool is_used) {
  const std::string_view text = get_field(row, column);
  if (!is_used && text.empty()) {
    return 0;
  }
  const std::string_view name = column == kPriceColumn ? "price" : "quantity";
  const std::int64_t value =
      numbers_.read_number(text, column == kPriceColumn ? kPriceDecimals : kQuantityDecimals, name, row.line);
  if (!is_used && value != 0) {
    throw InputError(fmt::format("line {}: side {} takes no {}, but it is {}; leave the field empty", row.line,
                                 quote_value(get_field(row, kSideColumn)), name, quote_value(text)));
  }
  return value;
}

std::int64_t RowParser::read_quantity(const CsvRow& row, EventKind kind, bool is_sale) {
  const std::int64_t quantity =
      read_value(row, kQuantityColumn, kind == EventKind::kTrade || kind == EventKind::kSplit);
  if (kind == EventKind::kSplit) {
    if (quantity < kQuantityScale || quantity % kQuantityScale != 0) {
      throw InputError(
          fmt::format("line {}: the split ratio {} is not a positive integer; record it as a close-out and a trade",
                      row.line, quote_value(get_field(row, kQuantityColumn))));
    }
    return quantity / kQuantityScale;
  }
  if (quantity < 0) {
    throw InputError(
        fmt::format("line {}: quantity {} is negative, so it could repeat or reverse the side; write it without a sign",
                    row.line, quote_value(get_field(row, kQuantityColumn))));
  }
  return is_sale ? -quantity : quantity;
}

}  // namespace rankscan::replay
