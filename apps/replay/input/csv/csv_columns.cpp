#include "replay/input/csv/csv_columns.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <cmath>
#include <optional>
#include <utility>

#include "replay/input/csv/column_names.hpp"
#include "replay/input/csv/number_reader.hpp"
#include "replay/input/csv/row_mark.hpp"
#include "replay/input/csv/row_time.hpp"
#include "replay/input/csv/side.hpp"
#include "replay/input/csv/time_columns.hpp"
#include "replay/input/csv/unused_columns.hpp"
#include "replay/input/input_error.hpp"
#include "replay/input/text.hpp"

namespace rankscan::replay {
namespace {

using FieldList = std::vector<std::size_t>;

// A notional may include a commission.
constexpr double kNotionalTolerance = 0.05;

// Returns 0 unless `text` is a number.
std::size_t parse_column_number(std::string_view text) {
  std::size_t number = 0;
  return std::from_chars(text.begin(), text.end(), number).ptr == text.end() ? number : 0;
}

// The fields that an option selects. A name takes precedence over a number.
FieldList find_selected_fields(const CsvFields& names, std::string_view selector) {
  FieldList fields;
  for (std::size_t field = 0; field < names.size(); ++field) {
    if (equals_ignoring_case(names[field], selector)) {
      fields.push_back(field);
    }
  }
  if (const std::size_t number = parse_column_number(selector); fields.empty() && number - 1 < names.size()) {
    fields.push_back(number - 1);
  }
  return fields;
}

// The relative difference of `product` from the product of the factors, under the decimal separator that fits best.
// At least 1 if any of them is 0 or no number.
double find_product_error(std::string_view product, std::string_view first_factor, std::string_view second_factor) {
  double error = 1;
  if (estimate_magnitude(product) != 0 && estimate_magnitude(first_factor) != 0) {
    for (const char separator : {'.', ','}) {
      error = std::min(
          error, std::abs(estimate_magnitude(first_factor, separator) * estimate_magnitude(second_factor, separator) /
                              estimate_magnitude(product, separator) -
                          1));
    }
  }
  return error;
}

class ColumnResolver {
 public:
  ColumnResolver(const CsvFields& names, std::span<const CsvFields> sample_rows, const CsvOptions& options)
      : options_(options), sample_rows_(sample_rows), columns_{.names = names}, is_assigned_(names.size()) {}

  CsvColumns resolve_all() && {
    columns_.fields.fill(kNoField);
    columns_.side_values = options_.side_values;
    assign_selected_columns();
    const EventColumnNames& symbol_names = kEventColumnNames[kSymbolColumn];
    if (is_inferred(kSymbolColumn) && find_named_fields(symbol_names.certain).empty() &&
        find_named_fields(symbol_names.possible).empty()) {
      columns_.symbol = options_.symbol;
    }
    for (const Column column : {kSymbolColumn, kSideColumn, kQuantityColumn, kPriceColumn}) {
      if (is_inferred(column)) {
        infer_event_column(column);
      }
    }
    check_symbol_values();
    check_side_values();
    check_quantity_values();
    resolve_filters();
    infer_time_columns();
    infer_checked_columns();
    infer_id_column();
    classify_unused_columns(columns_, sample_rows_, find_unassigned_fields([](std::size_t /*field*/) { return true; }),
                            options_);
    return std::move(columns_);
  }

 private:
  [[nodiscard]] bool is_inferred(Column column) const {
    return (options_.*kEventColumnNames[column].option).empty() &&
           !(column == kSideColumn && options_.has_signed_quantities) &&
           !(column == kSymbolColumn && !columns_.symbol.empty());
  }

  [[nodiscard]] std::string quote_name(std::size_t field) const { return quote_value(columns_.names[field]); }

  [[noreturn]] void throw_missing(std::string_view name, std::string_view option) const {
    throw InputError(fmt::format("the header {} has no column named {}; select one with {}",
                                 quote_value(fmt::format("{}", fmt::join(columns_.names, ", "))), quote_value(name),
                                 option));
  }

  [[noreturn]] void throw_ambiguous(std::size_t first, std::size_t second, Column column,
                                    std::string_view evidence = "") const {
    throw InputError(fmt::format("both {0} and {1} could be the {2}{3}; select one with --{2}-column NAME",
                                 quote_name(first), quote_name(second), kEventColumnNames[column].role, evidence));
  }

  [[nodiscard]] std::size_t select_field(std::string_view selector, std::string_view option) const {
    const FieldList fields = find_selected_fields(columns_.names, selector);
    if (fields.empty()) {
      throw_missing(selector, option);
    }
    if (fields.size() > 1) {
      throw InputError(fmt::format("columns {} and {} are both named {}; pass one of these numbers to {}",
                                   fields[0] + 1, fields[1] + 1, quote_value(selector), option));
    }
    return fields[0];
  }

  std::size_t assign_field(std::string_view selector, std::string_view role) {
    if (selector.empty()) {
      return kNoField;
    }
    const std::string option = fmt::format("--{}-column", role);
    const std::size_t field = select_field(selector, option);
    if (is_assigned_[field]) {
      throw InputError(fmt::format("column {} is selected twice; select another with {}", quote_name(field), option));
    }
    is_assigned_[field] = true;
    return field;
  }

  void assign_selected_columns() {
    for (std::size_t column = 0; column < kColumnCount; ++column) {
      const EventColumnNames& names = kEventColumnNames[column];
      columns_.fields[column] = assign_field(options_.*names.option, names.role);
    }
    for (const std::string& selector : options_.extra_symbol_columns) {
      columns_.extra_symbol_fields.push_back(assign_field(selector, "symbol"));
    }
    columns_.account_field = assign_field(options_.account_column, "account");
    columns_.time_field = assign_field(options_.time_column, "time");
    // Of several files, only some may have an ignored column.
    for (const std::string& selector : options_.ignored_columns) {
      for (const std::size_t field : find_selected_fields(columns_.names, selector)) {
        if (!is_assigned_[field] && is_owner_name(columns_.names[field])) {
          columns_.netted_owner_fields.push_back(field);
        }
        is_assigned_[field] = true;
      }
    }
    // Beside an identifier of the account, a column such as "Account manager" only describes it.
    const bool has_account_number = std::ranges::any_of(columns_.names, [](const std::string& name) {
      return is_owner_id_name(name) && kAccountNumberNames.matches_name(name);
    });
    const auto is_netted_name = [&](std::string_view name) {
      return has_account_number && has_owner_attribute_word(name) ? is_owner_id_name(name) : is_owner_name(name);
    };
    columns_.has_netted_accounts =
        !columns_.netted_owner_fields.empty() || std::ranges::any_of(options_.ignored_columns, is_netted_name);
    std::ranges::sort(columns_.netted_owner_fields, {},
                      [&](std::size_t field) { return normalize_name(columns_.names[field]); });
  }

  template <typename Predicate>
  [[nodiscard]] FieldList find_unassigned_fields(const Predicate& predicate) const {
    FieldList fields;
    for (std::size_t field = 0; field < is_assigned_.size(); ++field) {
      if (!is_assigned_[field] && predicate(field)) {
        fields.push_back(field);
      }
    }
    return fields;
  }

  [[nodiscard]] FieldList find_named_fields(const NamePattern& pattern) const {
    return find_unassigned_fields([&](std::size_t field) { return pattern.matches_name(columns_.names[field]); });
  }

  // The unassigned fields for which predicate(row, field) holds in at least half of the sample rows.
  template <typename Predicate>
  [[nodiscard]] FieldList find_fields_by_value(const Predicate& predicate) const {
    return find_unassigned_fields([&](std::size_t field) {
      const auto match_count =
          std::ranges::count_if(sample_rows_, [&](const CsvFields& row) { return predicate(row, field); });
      return match_count > 0 && 2 * match_count >= std::ssize(sample_rows_);
    });
  }

  void infer_event_column(Column column) {
    const EventColumnNames& names = kEventColumnNames[column];
    FieldList candidates = find_named_fields(names.certain);
    const auto add_candidates = [&](const NamePattern& pattern) {
      std::ranges::copy_if(find_named_fields(pattern), std::back_inserter(candidates),
                           [&](std::size_t field) { return std::ranges::count(candidates, field) == 0; });
    };
    if (candidates.empty()) {
      add_candidates(names.possible);
      if (candidates.empty() && column == kQuantityColumn) {
        add_candidates(kFilledQuantityNames);
      }
      if (candidates.empty() && column == kSideColumn) {
        return;
      }
      if (candidates.empty()) {
        throw_missing(
            names.role,
            fmt::format("--{}-column NAME{}", names.role,
                        column == kSymbolColumn ? ", or pass --symbol NAME if all rows have one symbol" : ""));
      }
      add_candidates(names.rival);
    }
    if (!names.executed.matches_name(columns_.names[candidates[0]])) {
      add_candidates(names.executed);
    }
    if (candidates.size() > 1) {
      throw_ambiguous(candidates[0], candidates[1], column);
    }
    columns_.fields[column] = candidates[0];
    is_assigned_[candidates[0]] = true;
  }

  [[nodiscard]] bool is_inferred_from(Column column, const NamePattern& pattern) const {
    return is_inferred(column) && pattern.matches_name(columns_.names[columns_.fields[column]]);
  }

  void check_symbol_values() const {
    if (!is_inferred_from(kSymbolColumn, kCategoryNames)) {
      return;
    }
    const FieldList rivals = find_fields_by_value([&](const CsvFields& row, std::size_t field) {
      return !kAnnotationNames.matches_name(columns_.names[field]) && std::ranges::any_of(row[field], is_letter) &&
             estimate_magnitude(row[field]) == 0;
    });
    if (!rivals.empty()) {
      throw_ambiguous(columns_.fields[kSymbolColumn], rivals[0], kSymbolColumn);
    }
  }

  void check_side_values() {
    columns_.is_side_selected = !is_inferred(kSideColumn);
    if (columns_.is_side_selected) {
      return;
    }
    if (columns_.fields[kSideColumn] != kNoField) {
      return infer_side_rivals();
    }
    const FieldList sides = find_fields_by_value([&](const CsvFields& row, std::size_t field) {
      return find_side(row[field], options_.side_values) != nullptr;
    });
    if (!sides.empty()) {
      throw InputError(
          fmt::format("no column is named \"side\", but {0} has the values of one; pass --side-column {0}, or "
                      "--signed-quantities if the sign of the quantity is the side",
                      quote_name(sides[0])));
    }
    columns_.possible_side_fields = find_named_fields(kPossibleSideNames);
  }

  // In a column named "Type", B and S may stand for bond and stock.
  void infer_side_rivals() {
    const std::size_t side_field = columns_.fields[kSideColumn];
    if (!is_inferred_from(kSideColumn, kEventColumnNames[kSideColumn].possible)) {
      return;
    }
    const bool is_abbreviated = std::ranges::none_of(
        sample_rows_, [&](const CsvFields& row) { return parse_row_mark(row[side_field]).direction != 0; });
    // A column such as "Aggressor side" may differ from a side that is spelled out.
    FieldList rivals = find_named_fields(
        is_abbreviated ? kPossibleSideNames : NamePattern{"", "BUYSELL BUYORSELL", "PARTY CONTRA AGGRESS TAKER MAKER"});
    if (is_abbreviated) {
      std::ranges::copy(find_fields_by_value([&](const CsvFields& row, std::size_t field) {
                          return find_side(row[field], options_.side_values) != nullptr;
                        }),
                        std::back_inserter(rivals));
    }
    for (const std::size_t field : rivals) {
      columns_.side_rival_fields.push_back({field, is_abbreviated});
    }
  }

  // "Amount" and "volume" name the notional as often as the quantity.
  void check_quantity_values() const {
    if (!is_inferred_from(kQuantityColumn, kEventColumnNames[kQuantityColumn].possible)) {
      return;
    }
    const FieldList rivals = find_unassigned_fields([&](std::size_t field) {
      int match_count = 0;
      int row_count = 0;
      for (const CsvFields& row : sample_rows_) {
        const std::string& amount = row[columns_.fields[kQuantityColumn]];
        const std::string& price = row[columns_.fields[kPriceColumn]];
        const double error = find_product_error(amount, row[field], price);
        row_count += has_nonzero_digit(amount) && has_nonzero_digit(price) ? 1 : 0;
        // At a price near 1, the other column may just as well be the notional.
        match_count += error < std::min(kNotionalTolerance, find_product_error(row[field], amount, price)) ? 1 : 0;
      }
      return match_count > 0 && 2 * match_count >= row_count;
    });
    if (!rivals.empty()) {
      throw_ambiguous(columns_.fields[kQuantityColumn], rivals[0], kQuantityColumn,
                      ", since the first is about the second times the price");
    }
  }

  void resolve_filters() {
    for (const RowFilter& filter : options_.filters) {
      const std::size_t field = select_field(filter.column, filter.is_excluding ? "--where-not" : "--where");
      auto entry = std::ranges::find(columns_.filters, field, &FieldFilter::field);
      if (entry == columns_.filters.end()) {
        entry = columns_.filters.insert(entry, {.field = field});
      }
      (filter.is_excluding ? entry->excluded_values : entry->included_values).push_back(filter.value);
    }
  }

  [[nodiscard]] bool has_sample_value(std::size_t field) const {
    return std::ranges::any_of(sample_rows_, [&](const CsvFields& row) { return !is_null_value(row[field]); });
  }

  // A column without values must not hide another one.
  [[nodiscard]] std::size_t find_best_field(const NamePattern& pattern, const NamePattern& preferred = {}) const {
    const FieldList fields = find_named_fields(pattern);
    const auto best = std::ranges::max_element(fields, {}, [&](std::size_t field) {
      return std::pair(has_sample_value(field), preferred.matches_name(columns_.names[field]));
    });
    return best == fields.end() ? kNoField : *best;
  }

  // Times of day need their dates, whatever the name of that column is.
  [[nodiscard]] std::size_t find_date_by_value(std::size_t time_field) const {
    const auto has_scale = [](std::string_view text, RowTime::Scale scale) {
      const std::optional<RowTime> time = parse_row_time({}, text);
      return time && time->scale == scale;
    };
    const FieldList fields = find_fields_by_value([&](const CsvFields& row, std::size_t field) {
      return !kOtherTimeNames.matches_name(columns_.names[field]) && has_scale(row[field], RowTime::Scale::kCalendar) &&
             has_scale(row[time_field], RowTime::Scale::kTimeOfDay);
    });
    return fields.empty() ? kNoField : fields[0];
  }

  // Without a column that has the name of a date or time, the order is checked by one that has only dates.
  [[nodiscard]] std::size_t find_unnamed_date() const {
    const FieldList fields = find_unassigned_fields([&](std::size_t field) {
      const auto has_date = [&](const CsvFields& row) {
        const std::string& text = row[field];
        return !text.empty() && is_digit(text[0]) && !std::ranges::all_of(text, is_digit) &&
               estimate_magnitude(text) == 0 &&
               parse_row_time(text, {}).value_or(RowTime()).scale == RowTime::Scale::kCalendar;
      };
      const auto has_event = [&](const CsvFields& row) { return !row[columns_.fields[kPriceColumn]].empty(); };
      return !kOtherTimeNames.matches_name(columns_.names[field]) && std::ranges::any_of(sample_rows_, has_date) &&
             std::ranges::all_of(sample_rows_, [&](const CsvFields& row) { return has_date(row) || !has_event(row); });
    });
    return select_time_field(columns_.names, sample_rows_, fields);
  }

  // The column that has the times of the sample rows. It differs from the selected one if that is empty in them.
  [[nodiscard]] std::size_t select_sampled_time_field(FieldList fields) const {
    if (std::ranges::any_of(fields, [&](std::size_t field) { return has_sample_value(field); })) {
      std::erase_if(fields, [&](std::size_t field) { return !has_sample_value(field); });
    }
    return select_time_field(columns_.names, sample_rows_, fields);
  }

  void infer_time_columns() {
    columns_.zone_field = find_best_field(kZoneNames);
    if (columns_.time_field == kNoField) {
      const std::size_t date_field = select_time_field(columns_.names, sample_rows_, find_named_fields(kDateNames));
      const std::size_t sampled_date_field = select_sampled_time_field(find_named_fields(kDateNames));
      FieldList time_fields = find_named_fields(kTimeNames);
      std::erase_if(time_fields, [&](std::size_t field) {
        return hides_date(columns_.names, sample_rows_, field, sampled_date_field);
      });
      columns_.time_field = select_time_field(columns_.names, sample_rows_, time_fields);
      columns_.date_field = date_field == columns_.time_field ? kNoField : date_field;
      if (date_field == kNoField) {
        columns_.date_field = columns_.time_field != kNoField
                                  ? find_date_by_value(select_sampled_time_field(time_fields))
                                  : find_unnamed_date();
      }
      columns_.fallback_date_fields =
          find_fallback_fields(columns_, sample_rows_, date_field, find_named_fields(kDateNames));
      columns_.fallback_time_fields = find_fallback_fields(columns_, sample_rows_, columns_.time_field, time_fields);
    } else {
      columns_.date_field = find_date_by_value(columns_.time_field);
    }
    // Beside "Time (UTC)", a zone column is that of the exchange.
    const std::size_t clock_field = columns_.time_field != kNoField ? columns_.time_field : columns_.date_field;
    if (clock_field != kNoField && kUtcWords.occurs_in_name(columns_.names[clock_field])) {
      columns_.zone_field = kNoField;
    }
  }

  void infer_owner_columns() {
    columns_.owner_fields =
        find_unassigned_fields([&](std::size_t field) { return is_owner_name(columns_.names[field]); });
    const auto best = std::ranges::max_element(columns_.owner_fields, {}, [&](std::size_t field) {
      const std::string& name = columns_.names[field];
      return std::array{has_sample_value(field), is_owner_id_name(name) || !has_owner_attribute_word(name),
                        kAccountNumberNames.matches_name(name), kOwnerNames.matches_name(name)};
    });
    columns_.owner_field = best == columns_.owner_fields.end() ? kNoField : *best;
  }

  void infer_checked_columns() {
    if (columns_.account_field == kNoField) {
      infer_owner_columns();
    }
    columns_.currency_fields = find_named_fields(kCurrencyNames);
    columns_.currency_field = find_best_field(kCurrencyNames, kPriceCurrencyNames);
    columns_.multiplier_fields = find_named_fields(kMultiplierNames);
    columns_.total_field = find_best_field(kTotalNames);
    columns_.contract_fields = find_named_fields(kContractNames);
    if (columns_.contract_fields == find_named_fields(kPutCallAbbreviations)) {
      std::erase_if(columns_.contract_fields, [&](std::size_t field) {
        return std::ranges::any_of(sample_rows_, [&](const CsvFields& row) {
          return std::ranges::any_of(row[field], is_letter) && !NamePattern{"C P CALL PUT NA"}.matches_name(row[field]);
        });
      });
    }
    if (!columns_.symbol.empty()) {
      std::ranges::copy(find_named_fields(kEventColumnNames[kSymbolColumn].rival),
                        std::back_inserter(columns_.contract_fields));
    }
    columns_.security_id_fields = find_named_fields(kSecurityIdNames);
    columns_.strike_fields = find_named_fields(kStrikeNames);
    const std::string& quantity_name = columns_.names[columns_.fields[kQuantityColumn]];
    if (kExecutionQuantityNames.matches_name(quantity_name)) {
      columns_.quantity_kind = QuantityKind::kExecution;
    } else if (kCumulativeQuantityNames.matches_name(quantity_name)) {
      columns_.quantity_kind = QuantityKind::kCumulative;
    }
  }

  void infer_id_column() {
    columns_.id_field = find_best_field(kTradeIdNames, kExecutionIdNames);
    columns_.has_trade_ids = columns_.id_field != kNoField;
    // In a list of orders, two rows of one order would count its executions twice. Rows with identifiers of their own
    // and no status are executions.
    if (columns_.id_field == kNoField && columns_.quantity_kind == QuantityKind::kCumulative &&
        (!find_named_fields(kStatusNames).empty() || find_named_fields(kOtherIdNames).empty())) {
      columns_.id_field = find_best_field(kOrderIdNames);
    }
    columns_.is_id_unique = columns_.id_field != kNoField;
    if (!columns_.is_id_unique) {
      columns_.id_field = find_best_field(kOtherIdNames);
    }
    columns_.reference_fields = find_named_fields(kReferenceIdNames);

    FieldList trade_id_fields = find_named_fields(kTradeIdNames);
    const auto first_trade_field =
        std::stable_partition(trade_id_fields.begin(), trade_id_fields.end(),
                              [&](std::size_t field) { return kExecutionIdNames.matches_name(columns_.names[field]); });
    if (first_trade_field != trade_id_fields.begin() && first_trade_field != trade_id_fields.end()) {
      std::stable_partition(first_trade_field, trade_id_fields.end(), [&](std::size_t field) {
        return NamePattern{"", "TRADE"}.matches_name(columns_.names[field]);
      });
      columns_.shared_id_field = *first_trade_field;
    }
    // Beside the identifiers of executions, several of them may share that of their trade.
    for (const std::size_t field : trade_id_fields) {
      columns_.id_fields.push_back({field, kExecutionIdNames.matches_name(columns_.names[field]) ||
                                               !kExecutionIdNames.matches_name(columns_.names[columns_.id_field])});
    }
    if (!columns_.has_trade_ids && columns_.id_field != kNoField) {
      columns_.id_fields.push_back({columns_.id_field, columns_.is_id_unique});
    }
    // Beside trade identifiers, a column such as "ID" may only number the rows of this file.
    if (const std::size_t field = find_best_field(kOtherIdNames);
        columns_.is_id_unique && !has_sample_value(columns_.id_field) && field != kNoField) {
      columns_.id_fields.push_back({field, false});
      columns_.id_field = field;
    }
  }

  const CsvOptions& options_;
  std::span<const CsvFields> sample_rows_;
  CsvColumns columns_;
  std::vector<bool> is_assigned_;  // To a role, or ignored.
};

}  // namespace

std::size_t count_named_columns(const CsvFields& row, const CsvOptions& options) {
  return std::ranges::count_if(kEventColumnNames, [&](const EventColumnNames& names) {
    if (const std::string& selector = options.*names.option; !selector.empty()) {
      return !find_selected_fields(row, selector).empty();
    }
    return std::ranges::any_of(row, [&](const std::string& name) {
      return names.certain.matches_name(name) || names.possible.matches_name(name);
    });
  });
}

std::size_t get_greatest_column_number(const CsvOptions& options) {
  std::size_t greatest_number = 0;
  for (std::size_t column = 0; column < kColumnCount; ++column) {
    const std::string& selector = options.*kEventColumnNames[column].option;
    const std::size_t number = parse_column_number(selector);
    const bool is_optional = column == kSideColumn || (column == kSymbolColumn && !options.symbol.empty());
    if (number == 0 && !(is_optional && selector.empty())) {
      return 0;
    }
    greatest_number = std::max(greatest_number, number);
  }
  return greatest_number;
}

bool is_header_row(const CsvFields& row, const CsvOptions& options) {
  return std::ranges::all_of(kEventColumnNames, [&](const EventColumnNames& names) {
    const std::size_t number = parse_column_number(options.*names.option);
    if (number == 0) {
      return true;
    }
    const std::string& name = row[number - 1];
    return !is_empty_field(name) && find_side(name, options.side_values) == nullptr && estimate_magnitude(name) == 0;
  });
}

CsvColumns resolve_columns(const CsvFields& names, std::span<const CsvFields> sample_rows, const CsvOptions& options) {
  return ColumnResolver(names, sample_rows, options).resolve_all();
}

std::string describe_columns(const CsvColumns& columns) {
  std::vector<std::string> roles;
  CsvFields unused_names = columns.names;
  const auto add_role = [&](std::string_view role, std::size_t field) {
    if (field != kNoField) {
      roles.push_back(fmt::format("{} = {}", role, quote_value(columns.names[field])));
      unused_names[field].clear();
    }
  };
  add_role("account", columns.account_field);
  for (std::size_t column = 0; column < kColumnCount; ++column) {
    add_role(kEventColumnNames[column].role, columns.fields[column]);
    if (column == kSymbolColumn) {
      if (!columns.symbol.empty()) {
        roles.push_back(fmt::format("symbol = {} in every row", quote_value(columns.symbol)));
      }
      for (const std::size_t field : columns.extra_symbol_fields) {
        roles.back() += " + " + quote_value(std::exchange(unused_names[field], ""));
      }
    } else if (columns.fields[column] == kNoField) {
      roles.emplace_back("side = the sign of the quantity");
    }
  }
  add_role("date", columns.date_field);
  add_role("time", columns.time_field);
  add_role("identifier", columns.id_field);
  for (const FieldFilter& filter : columns.filters) {
    add_role("filter", filter.field);
  }
  std::erase(unused_names, "");
  std::ranges::transform(unused_names, unused_names.begin(), quote_value);
  return fmt::format("{}{}{}", fmt::join(roles, ", "),
                     unused_names.empty() ? "" : "; not used: ", fmt::join(unused_names, ", "));
}

}  // namespace rankscan::replay
