#include "replay/input/csv/unused_columns.hpp"

#include <algorithm>

#include "replay/input/csv/amount_check.hpp"
#include "replay/input/csv/column_names.hpp"
#include "replay/input/csv/number_reader.hpp"
#include "replay/input/csv/row_mark.hpp"
#include "replay/input/text.hpp"

namespace rankscan::replay {
namespace {

struct UnusedColumn {
  std::size_t field;
  const std::string& name;
  std::span<const CsvFields> sample_rows;

  // Whether predicate(value) holds in at least half of the sample rows.
  template <typename Predicate>
  [[nodiscard]] bool has_mostly(const Predicate& predicate) const {
    const auto match_count = std::ranges::count_if(
        sample_rows, [&](const CsvFields& row) { return !is_empty_field(row[field]) && predicate(row[field]); });
    return match_count > 0 && 2 * match_count >= std::ssize(sample_rows);
  }
};

// "Amount" also names a number of units. At a price such as 100, it may be the cost under a multiplier instead.
bool holds_units(const CsvColumns& columns, const UnusedColumn& column) {
  bool has_distinct_price = false;
  for (const CsvFields& row : column.sample_rows) {
    const double quantity = estimate_magnitude(row[columns.fields[kQuantityColumn]]);
    const double price = estimate_magnitude(row[columns.fields[kPriceColumn]]);
    if (quantity != 0 && price != 0) {
      if (estimate_magnitude(row[column.field]) != quantity) {
        return false;
      }
      has_distinct_price = has_distinct_price || !may_be_multiplier(1 / price);
    }
  }
  return has_distinct_price;
}

void classify_money_column(CsvColumns& columns, const UnusedColumn& column) {
  if (kAmountNames.matches_name(column.name) && !holds_units(columns, column)) {
    columns.amount_fields.push_back(column.field);
    if (is_whole_amount_name(column.name)) {
      columns.whole_amount_fields.push_back(column.field);
    }
    columns.has_other_currency = columns.has_other_currency || names_currency(column.name);
  }
  if (kFeeNames.matches_name(column.name)) {
    columns.fee_fields.push_back(column.field);
  }
  if (kExchangeRateNames.matches_name(column.name)) {
    columns.exchange_rate_fields.push_back(column.field);
  }
  if (kAnyCurrencyNames.matches_name(column.name)) {
    columns.has_other_currency = columns.has_other_currency || column.field != columns.currency_field;
  } else if (!NamePattern{"", kCurrencyNames.excluded_parts}.matches_name(column.name) &&
             column.has_mostly(is_currency_sign)) {
    // It may be that of the prices or of the amounts. Either way, a book has one.
    columns.currency_fields.push_back(column.field);
    columns.has_other_currency = true;
  }
}

void classify_rival_column(CsvColumns& columns, const UnusedColumn& column, Column taken_column) {
  const std::string& taken_name = columns.names[columns.fields[taken_column]];
  if (kExecutedValueNames.matches_name(taken_name) ||
      kEventColumnNames[taken_column].executed.matches_name(taken_name)) {
    return;
  }
  const bool is_quantity = taken_column == kQuantityColumn;
  const bool has_word = (is_quantity ? kQuantityWords : kPriceWords).matches_name(column.name);
  const bool has_weak_word = (is_quantity ? kSizeWords : kRateWords).matches_name(column.name);
  if (kExecutedValueNames.matches_name(column.name) && (has_word || has_weak_word)) {
    columns.rival_fields.push_back({column.field, taken_column, !is_quantity});
  } else if (has_word && !(is_quantity ? kOtherQuantityWords : kOtherPriceWords).matches_name(column.name)) {
    columns.rival_fields.push_back({column.field, taken_column, true});
  }
}

void classify_mark_column(CsvColumns& columns, const UnusedColumn& column) {
  const bool has_side = columns.fields[kSideColumn] != kNoField;
  const auto is_row_type = [&](std::string_view value) {
    const RowMark mark = parse_row_mark(value);
    return mark.names_execution && mark.is_known_type && (mark.direction == 0 || !has_side);
  };
  const auto is_state = [](std::string_view value) {
    return parse_row_mark(value).status == RowStatus::kExecuted && !NamePattern{"TRADE FILL"}.matches_name(value) &&
           std::ranges::any_of(value, is_letter);
  };
  // "Cancelled by broker" is a flag, and "Reversal signal" is not.
  const bool is_proper_name =
      kProperNames.matches_name(column.name) && (find_flag_change(column.name) == RowChange::kNone ||
                                                 NamePattern{"", "STRATEGY SIGNAL"}.matches_name(column.name));
  const bool has_unknown_role = !is_proper_name && !kDescriptiveNames.matches_name(column.name) &&
                                find_flag_change(column.name) == RowChange::kNone;
  if (kStatusNames.matches_name(column.name) ||
      (has_unknown_role && !kRowTypeNames.matches_name(column.name) && column.has_mostly(is_state))) {
    columns.status_fields.push_back(column.field);
  } else if (kRowTypeNames.matches_name(column.name)) {
    columns.type_fields.push_back(column.field);
    if (std::ranges::any_of(column.sample_rows,
                            [&](const CsvFields& row) { return parse_row_mark(row[column.field]).names_execution; })) {
      columns.row_type_fields.push_back(column.field);
    }
  } else if (!is_proper_name) {
    columns.remark_fields.push_back(column.field);
    if (has_unknown_role && column.has_mostly(is_row_type)) {
      columns.row_type_fields.push_back(column.field);
    }
  }
}

}  // namespace

void classify_unused_columns(CsvColumns& columns, std::span<const CsvFields> sample_rows,
                             std::span<const std::size_t> unused_fields, const CsvOptions& options) {
  for (const std::size_t field : unused_fields) {
    if (field == columns.date_field || field == columns.time_field) {
      continue;
    }
    const UnusedColumn column{field, columns.names[field], sample_rows};
    classify_money_column(columns, column);
    for (const Column taken_column : {kQuantityColumn, kPriceColumn}) {
      if ((options.*kEventColumnNames[taken_column].option).empty()) {
        classify_rival_column(columns, column, taken_column);
      }
    }
    classify_mark_column(columns, column);
  }
}

}  // namespace rankscan::replay
