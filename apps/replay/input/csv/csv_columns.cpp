#include "replay/input/csv/csv_columns.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <cmath>
#include <optional>

#include "replay/input/csv/column_names.hpp"
#include "replay/input/csv/number_reader.hpp"
#include "replay/input/csv/side.hpp"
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

// The magnitude of a value under either decimal separator, or 0 if it is not a number.
double estimate_magnitude(std::string_view text) {
  try {
    const std::int64_t value = NumberReader(',', std::nullopt).read_money(text, kPriceDecimals, "", 0);
    return std::abs(static_cast<double>(value)) / kPriceScale;
  } catch (const InputError&) {
    return 0;
  }
}

class ColumnResolver {
 public:
  ColumnResolver(const CsvFields& names, std::span<const CsvFields> sample_rows, const CsvOptions& options)
      : options_(options), sample_rows_(sample_rows), columns_{.names = names}, is_assigned_(names.size()) {}

  CsvColumns resolve_all() && {
    columns_.fields.fill(kNoField);
    assign_selected_columns();
    for (const Column column : {kSymbolColumn, kSideColumn, kQuantityColumn, kPriceColumn}) {
      if (is_inferred(column)) {
        infer_event_column(column);
      }
    }
    check_symbol_values();
    check_side_values();
    check_quantity_values();
    resolve_filters();
    infer_checked_columns();
    return std::move(columns_);
  }

 private:
  [[nodiscard]] bool is_inferred(Column column) const {
    return (options_.*kEventColumnNames[column].option).empty() &&
           !(column == kSideColumn && options_.has_signed_quantities);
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
    columns_.account_field = assign_field(options_.account_column, "account");
    columns_.time_field = assign_field(options_.time_column, "time");
    // Of several files, only some may have an ignored column.
    for (const std::string& selector : options_.ignored_columns) {
      for (const std::size_t field : find_selected_fields(columns_.names, selector)) {
        is_assigned_[field] = true;
      }
    }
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
      std::ranges::copy(find_named_fields(pattern), std::back_inserter(candidates));
    };
    if (candidates.empty()) {
      add_candidates(names.possible);
      if (candidates.empty() && column == kSideColumn) {
        return;
      }
      if (candidates.empty()) {
        throw_missing(names.role, fmt::format("--{}-column NAME", names.role));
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

  void check_side_values() const {
    if (!is_inferred(kSideColumn) || columns_.fields[kSideColumn] != kNoField) {
      return;
    }
    const FieldList sides =
        find_fields_by_value([](const CsvFields& row, std::size_t field) { return find_side(row[field]) != nullptr; });
    if (!sides.empty()) {
      throw InputError(
          fmt::format("no column is named \"side\", but {0} has the values of one; pass --side-column {0}, or "
                      "--signed-quantities if the sign of the quantity is the side",
                      quote_name(sides[0])));
    }
  }

  // "Amount" and "volume" name the notional as often as the quantity.
  void check_quantity_values() const {
    if (!is_inferred_from(kQuantityColumn, kEventColumnNames[kQuantityColumn].possible)) {
      return;
    }
    const FieldList rivals = find_fields_by_value([&](const CsvFields& row, std::size_t field) {
      const double amount = estimate_magnitude(row[columns_.fields[kQuantityColumn]]);
      const double price = estimate_magnitude(row[columns_.fields[kPriceColumn]]);
      const double other = estimate_magnitude(row[field]);
      // At a price near 1, the other column may just as well be the notional.
      return std::abs(amount - other * price) < std::min(kNotionalTolerance * amount, std::abs(other - amount * price));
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

  [[nodiscard]] std::size_t find_best_field(const NamePattern& pattern, const NamePattern& preferred = {}) const {
    const FieldList fields = find_named_fields(pattern);
    for (const std::size_t field : fields) {
      if (preferred.matches_name(columns_.names[field])) {
        return field;
      }
    }
    return fields.empty() ? kNoField : fields[0];
  }

  void infer_checked_columns() {
    if (options_.row_order == RowOrder::kFile) {
      columns_.time_field = kNoField;
    } else if (columns_.time_field == kNoField) {
      columns_.time_field = find_best_field(kTimeNames, kExecutionTimeNames);
      const std::size_t date_field = find_best_field(kDateNames, kExecutionTimeNames);
      columns_.date_field = date_field == columns_.time_field ? kNoField : date_field;
    }
    if (columns_.account_field == kNoField) {
      columns_.owner_fields = find_named_fields(kOwnerNames);
    }
    columns_.currency_fields = find_named_fields(kCurrencyNames);
    columns_.multiplier_field = find_best_field(kMultiplierNames);
    columns_.total_field = find_best_field(kTotalNames);
    // A user who selects rows by one status has said which rows are executions.
    const auto selects_status = [&](const FieldFilter& filter) {
      return !filter.included_values.empty() && kStatusNames.matches_name(columns_.names[filter.field]);
    };
    if (std::ranges::none_of(columns_.filters, selects_status)) {
      columns_.status_fields = find_named_fields(kStatusNames);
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
    if (number == 0 && !(column == kSideColumn && selector.empty())) {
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
    return !is_empty_field(name) && find_side(name) == nullptr && estimate_magnitude(name) == 0;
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
    if (columns.fields[column] == kNoField) {
      roles.emplace_back("side = the sign of the quantity");
    }
  }
  add_role("date", columns.date_field);
  add_role("time", columns.time_field);
  for (const FieldFilter& filter : columns.filters) {
    add_role("filter", filter.field);
  }
  std::erase(unused_names, "");
  std::ranges::transform(unused_names, unused_names.begin(), quote_value);
  return fmt::format("{}{}{}", fmt::join(roles, ", "),
                     unused_names.empty() ? "" : "; not used: ", fmt::join(unused_names, ", "));
}

}  // namespace rankscan::replay
