#include "replay/input/csv/row_selector.hpp"

#include <algorithm>
#include <array>
#include <utility>

#include "replay/input/csv/column_names.hpp"
#include "replay/input/csv/side.hpp"

namespace rankscan::replay {
namespace {

constexpr std::size_t kMaxCachedValueCount = 16;

constexpr std::array<std::pair<NamePattern, RowStatus>, 5> kStatuses{{
    {{"FILLED FILL FULLYFILLED EXECUTED TRADE TRADED DONE COMPLETE COMPLETED SETTLED CLEARED MATCHED CONFIRMED BOOKED "
      "SUCCESS OK"},
     RowStatus::kExecuted},
    {{"PARTIAL PARTIALFILL PARTIALFILLED PARTIALLYFILLED PARTFILLED PARTIALLYEXECUTED"}, RowStatus::kPartlyExecuted},
    {{"TRADECANCEL TRADECANCELLATION CANCELTRADE TRADEBUST TRADEBREAK BUST"}, RowStatus::kTradeCancellation},
    // A past participle may mark the cancelled trade itself, or a second row that cancels it.
    {{"TRADECORRECT TRADECORRECTION TRADECORRECTED TRADEAMEND TRADEAMENDMENT CORRECT CORRECTION CORRECTED AMEND "
      "AMENDMENT "
      "BUSTED TRADEBUSTED BUSTEDTRADE TRADECANCELLED TRADECANCELED CANCELLEDTRADE CANCELEDTRADE"},
     RowStatus::kTradeCorrection},
    {{"CANCEL CANCELLATION CANCELLED CANCELED PARTIALLYCANCELLED PARTIALLYCANCELED EXPIRED REJECTED DONEFORDAY"},
     RowStatus::kEnded},
}};

constexpr std::array<std::pair<NamePattern, DetailLevel>, 5> kDetailLevels{{
    {{"EXECUTION EXEC FILL TRADE CHILD"}, DetailLevel::kExecution},
    {{"ORDER PARENT PARENTORDER"}, DetailLevel::kOrder},
    {{"ALLOCATION"}, DetailLevel::kAllocation},
    {{"LOT CLOSEDLOT TAXLOT"}, DetailLevel::kLot},
    {{"SUMMARY SYMBOLSUMMARY ASSETSUMMARY SUBTOTAL TOTAL"}, DetailLevel::kSummary},
}};

// Returns the first enumerator if no pattern matches.
template <typename Value, std::size_t kSize>
Value find_value(const std::array<std::pair<NamePattern, Value>, kSize>& table, std::string_view text) {
  const auto entry =
      std::ranges::find_if(table, [&](const auto& candidate) { return candidate.first.matches_name(text); });
  return entry == table.end() ? Value{} : entry->second;
}

RowStatus find_status(std::string_view text, bool has_fix_codes) {
  if (has_fix_codes && (text == "G" || text == "H")) {
    return text == "G" ? RowStatus::kTradeCorrection : RowStatus::kTradeCancellation;
  }
  return normalize_name(text).empty() ? RowStatus::kExecuted : find_value(kStatuses, text);
}

// Whether the quantity of a row with this status is an execution that no other row repeats.
bool is_final_quantity(RowStatus status, QuantityKind kind) {
  return (status == RowStatus::kEnded && kind == QuantityKind::kCumulative) ||
         (status == RowStatus::kPartlyExecuted && kind == QuantityKind::kExecution);
}

bool is_changing_type(RowStatus status, std::string_view text) {
  return status == RowStatus::kTradeCorrection ||
         (status == RowStatus::kEnded && !equals_ignoring_case(text, "expired"));
}

bool has_quantity(const CsvRow& row, const CsvColumns& columns) {
  return has_nonzero_digit(get_field(row, columns.fields[kQuantityColumn]));
}

// Only an order that ends keeps its executions. A cancelled trade does not, and a rejected order has none.
bool may_be_void_trade(const CsvRow& row, const CsvColumns& columns, std::size_t field, RowStatus status) {
  return status == RowStatus::kEnded && columns.quantity_kind == QuantityKind::kCumulative &&
         has_quantity(row, columns) &&
         (columns.has_trade_ids || NamePattern{"CANCEL CANCELLATION REJECTED"}.matches_name(get_field(row, field)));
}

// Other events change a book without a quantity.
bool is_order(const CsvRow& row, const CsvColumns& columns) {
  const Side* const side = find_side(get_field(row, columns.fields[kSideColumn]), columns.side_values);
  return columns.fields[kSideColumn] == kNoField || (side != nullptr && side->kind == EventKind::kTrade);
}

std::string describe_field(const CsvRow& row, const CsvColumns& columns, std::size_t field) {
  return fmt::format("column {} is {}", quote_value(columns.names[field]), quote_value(get_field(row, field)));
}

[[noreturn]] void throw_changed_trade(const CsvRow& row, const CsvColumns& columns, std::size_t field) {
  throw_row_error(row,
                  "{}, so the row may cancel or replace another row; keep only the trades that stand, with their final "
                  "values and without that mark",
                  describe_field(row, columns, field));
}

// A filter is advised only where it cannot drop an execution that the file shows.
[[noreturn]] void throw_unknown_execution(const CsvRow& row, const CsvColumns& columns, std::size_t field,
                                          RowStatus status) {
  const std::string description = describe_field(row, columns, field);
  if (columns.quantity_kind == QuantityKind::kCumulative) {
    throw_row_error(row,
                    "{}, so a later row of the same order may include this executed quantity again; keep only the last "
                    "row of each order, and then pass --ignore-column {}",
                    description, quote_value(columns.names[field]));
  }
  if (status == RowStatus::kEnded) {
    if (columns.is_id_unique || columns.quantity_kind == QuantityKind::kExecution) {
      throw_changed_trade(row, columns, field);
    }
    throw_row_error(row,
                    "{}, so the row may be an order that was executed in part; select the executed quantity with "
                    "--quantity-column. Pass --where-not {} only if such rows executed nothing and cancel no other row",
                    description, quote_filter(columns.names[field], get_field(row, field)));
  }
  std::vector<std::string> filters;
  filters.reserve(columns.status_fields.size());
  for (const std::size_t status_field : columns.status_fields) {
    filters.push_back(fmt::format("--where {}", quote_filter(columns.names[status_field], "VALUE")));
  }
  throw_row_error(row,
                  "{}, so the row may be an order that was not executed in full; select every value that means an "
                  "execution of the row's quantity with {}",
                  description, fmt::join(filters, " or "));
}

}  // namespace

DetailLevel find_detail_level(std::string_view text) { return find_value(kDetailLevels, text); }

RowSelector::RowSelector(const CsvColumns& columns) : columns_(columns) {
  for (const std::size_t field : columns.type_fields) {
    status_columns_.push_back({.field = field, .is_type = true});
  }
  for (const std::size_t field : columns.status_fields) {
    status_columns_.push_back({.field = field,
                               .has_fix_codes = NamePattern{"EXECTYPE"}.matches_name(columns.names[field]),
                               .is_state = !NamePattern{"", "TYPE"}.matches_name(columns.names[field])});
    has_selected_statuses_ = has_selected_statuses_ || is_selected_by_filter(field);
  }
  for (const std::size_t field : columns.level_fields) {
    level_columns_.push_back({.field = field});
  }
}

bool RowSelector::is_selected_by_filter(std::size_t field) const {
  const auto filter = std::ranges::find(columns_.filters, field, &FieldFilter::field);
  return filter != columns_.filters.end() && !filter->included_values.empty();
}

bool RowSelector::is_filtered(const CsvRow& row) {
  StatusColumn* omitted_column = nullptr;
  for (const FieldFilter& filter : columns_.filters) {
    const auto is_equal = [text = get_field(row, filter.field)](std::string_view value) {
      return text.empty() ? is_empty_field(value) : equals_ignoring_case(text, value);
    };
    if (std::ranges::any_of(filter.excluded_values, is_equal)) {
      return true;
    }
    if (!filter.included_values.empty() && std::ranges::none_of(filter.included_values, is_equal)) {
      const auto column = std::ranges::find(status_columns_, filter.field, &StatusColumn::field);
      if (column == status_columns_.end()) {
        return true;
      }
      omitted_column = &*column;
    }
  }
  if (omitted_column != nullptr) {
    check_may_be_omitted(row, *omitted_column);
  }
  return omitted_column != nullptr;
}

RowStatus RowSelector::StatusColumn::read_status(const CsvRow& row) {
  const std::string_view text = get_field(row, field);
  for (const auto& [value, status] : cached_statuses) {
    if (value == text) {
      return status;
    }
  }
  const RowStatus status = find_status(text, has_fix_codes);
  if (cached_statuses.size() < kMaxCachedValueCount) {
    cached_statuses.emplace_back(text, status);
  }
  return status;
}

void RowSelector::check_may_be_omitted(const CsvRow& row, StatusColumn& column) const {
  const RowStatus status = column.read_status(row);
  if (status == RowStatus::kTradeCorrection || may_be_void_trade(row, columns_, column.field, status) ||
      equals_ignoring_case(get_field(row, column.field), "reversal")) {
    throw_changed_trade(row, columns_, column.field);
  }
  const bool is_cancellation = status == RowStatus::kTradeCancellation;
  if (is_cancellation || (is_final_quantity(status, columns_.quantity_kind) && has_quantity(row, columns_))) {
    throw_row_error(row, "{}, which --where omits, but the row {}; add --where {}",
                    describe_field(row, columns_, column.field),
                    is_cancellation ? "cancels a trade" : "has an executed quantity",
                    quote_filter(columns_.names[column.field], get_field(row, column.field)));
  }
}

RowMeaning RowSelector::classify_row(const CsvRow& row) {
  // The other statuses of a cancellation describe its order.
  bool has_cancelled_status = false;
  for (StatusColumn& column : status_columns_) {
    if (column.read_status(row) != RowStatus::kTradeCancellation) {
      continue;
    }
    // "Bust" is also a past participle.
    if (!column.is_state && !NamePattern{"BUST"}.matches_name(get_field(row, column.field))) {
      return RowMeaning::kCancellation;
    }
    has_cancelled_status = true;
  }
  if (has_cancelled_status) {
    return RowMeaning::kCancelledStatus;
  }
  for (StatusColumn& column : status_columns_) {
    const RowStatus status = column.read_status(row);
    // A type column has many other uses, such as the type of the order or the expiry of an option.
    if (status == RowStatus::kExecuted || (column.is_type && !is_changing_type(status, get_field(row, column.field)))) {
      continue;
    }
    if (status == RowStatus::kTradeCorrection || may_be_void_trade(row, columns_, column.field, status)) {
      throw_changed_trade(row, columns_, column.field);
    }
    if (columns_.quantity_kind != QuantityKind::kUnspecified && !has_quantity(row, columns_) &&
        is_order(row, columns_)) {
      return RowMeaning::kUnexecutedOrder;
    }
    if (column.is_type) {
      throw_changed_trade(row, columns_, column.field);
    }
    if (!has_selected_statuses_ && !is_final_quantity(status, columns_.quantity_kind)) {
      throw_unknown_execution(row, columns_, column.field, status);
    }
  }
  return RowMeaning::kEvent;
}

void RowSelector::check_detail_level(const CsvRow& row) {
  for (LevelColumn& column : level_columns_) {
    const std::string_view value = get_field(row, column.field);
    const DetailLevel level =
        value.empty() || value == column.first_value ? DetailLevel::kNone : find_detail_level(value);
    if (level == DetailLevel::kNone) {
      continue;
    }
    if (column.first_value.empty()) {
      column.first_value = value;
    } else if (const DetailLevel first_level = find_detail_level(column.first_value); level != first_level) {
      throw_row_error(row,
                      "{}, but {} in an earlier trade, so the file may list its trades at two levels of detail; if it "
                      "does, pass --where-not {}",
                      describe_field(row, columns_, column.field), quote_value(column.first_value),
                      quote_filter(columns_.names[column.field], level > first_level ? value : column.first_value));
    }
  }
}

std::size_t RowSelector::get_revision() const noexcept {
  return std::ranges::count_if(level_columns_, [](const LevelColumn& column) { return !column.first_value.empty(); });
}

}  // namespace rankscan::replay
