#include "replay/input/csv/column_agreement.hpp"

#include <algorithm>
#include <cmath>

#include "replay/input/csv/column_names.hpp"
#include "replay/input/csv/number_reader.hpp"
#include "replay/input/csv/row_mark.hpp"
#include "replay/input/csv/side.hpp"

namespace rankscan::replay {
namespace {

bool agrees_with_value(std::string_view text, double magnitude, bool may_be_zero) {
  if (!has_nonzero_digit(text)) {
    return may_be_zero || magnitude == 0 || std::ranges::any_of(text, is_letter);
  }
  return std::ranges::any_of(estimate_magnitudes(text),
                             [&](double value) { return std::abs(value - magnitude) <= 1e-12 * magnitude; });
}

// Whether a purchase and a sale may both have `value` in a column such as "Liquidity side" or "Short sell".
bool is_independent_of_side(std::string_view column_name, std::string_view value) {
  return NamePattern{"MAKER TAKER"}.matches_name(value) ||
         (NamePattern{"", "LIQUIDITY"}.matches_name(column_name) && find_side(value, {}) == nullptr) ||
         (NamePattern{"", "POS"}.matches_name(column_name) && NamePattern{"LONG BOTH NET"}.matches_name(value)) ||
         (NamePattern{"", "SHORT", "LONG BUY"}.matches_name(column_name) && !is_flag_set(value));
}

}  // namespace

ColumnAgreement::ColumnAgreement(const CsvColumns& columns) : columns_(columns) {
  for (const std::size_t field : columns.possible_side_fields) {
    if (!NamePattern{"", "BUYER SELLER"}.matches_name(columns.names[field])) {
      side_columns_.push_back({.field = field});
    }
  }
}

// Unknown codes agree if the purchases have one, and the sales another.
bool ColumnAgreement::agrees_with_sign(SideColumn& column, std::string_view value, bool is_sale) {
  if (const Side* const side = find_side(value, columns_.side_values)) {
    return side->kind == EventKind::kTrade && side->is_sale == is_sale;
  }
  if (column.values[is_sale ? 1 : 0] != value && is_independent_of_side(columns_.names[column.field], value)) {
    return true;
  }
  std::optional<std::string>& expected = column.values[is_sale ? 1 : 0];
  if (!expected) {
    expected = value;
    ++revision_;
  }
  return *expected == value && column.values[0] != column.values[1];
}

void ColumnAgreement::check_trade(const CsvRow& row, const Event& trade) {
  for (SideColumn& column : side_columns_) {
    const std::string_view value = get_field(row, column.field);
    if (trade.quantity != 0 && !value.empty() && !agrees_with_sign(column, value, trade.quantity < 0)) {
      throw_row_error(row,
                      "column {0} is {1}, and its values do not follow the sign of the quantity; if it holds the side, "
                      "pass --side-column {0}, and --side-value VALUE=buy or --side-value VALUE=sell for each of its "
                      "values, and otherwise remove it",
                      quote_value(columns_.names[column.field]), quote_value(value));
    }
  }
  for (const SideRivalField& rival : columns_.side_rival_fields) {
    const std::string_view value = get_field(row, rival.field);
    const Side* const side = find_side(value, columns_.side_values);
    const bool differs =
        side == nullptr ? rival.requires_known_side && !value.empty() : side->is_sale != (trade.quantity < 0);
    if (differs && trade.quantity != 0) {
      throw_row_error(row, "both {} and {} could be the side; select one with --side-column NAME",
                      quote_value(columns_.names[columns_.fields[kSideColumn]]),
                      quote_value(columns_.names[rival.field]));
    }
  }
  for (const RivalField& rival : columns_.rival_fields) {
    const double magnitude = rival.column == kQuantityColumn ? static_cast<double>(trade.quantity) / kQuantityScale
                                                             : static_cast<double>(trade.price) / kPriceScale;
    if (!agrees_with_value(get_field(row, rival.field), std::abs(magnitude), rival.may_be_zero)) {
      throw_row_error(
          row, "both {0} and {1} could be the {2}, and they differ; select the executed one with --{2}-column NAME",
          quote_value(columns_.names[columns_.fields[rival.column]]), quote_value(columns_.names[rival.field]),
          kEventColumnNames[rival.column].role);
    }
  }
}

}  // namespace rankscan::replay
