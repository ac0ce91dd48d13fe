// Decides what each column of a CSV file means. A column is taken by its name only if no other column could be meant.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "replay/input/csv/csv_options.hpp"

namespace rankscan::replay {

using CsvFields = std::vector<std::string>;

inline constexpr std::size_t kNoField = SIZE_MAX;

enum Column : std::size_t { kSymbolColumn, kSideColumn, kQuantityColumn, kPriceColumn, kColumnCount };

struct FieldFilter {
  std::size_t field = 0;
  std::vector<std::string> included_values;  // Empty for all.
  std::vector<std::string> excluded_values;
};

enum class QuantityKind : std::uint8_t {
  kUnspecified,  // Ordered or executed.
  kExecution,    // Executed by this row.
  kCumulative,   // Executed by the row's order so far.
};

// A column that could be the quantity or the price, and must therefore agree with it.
struct RivalField {
  std::size_t field = 0;
  Column column = kQuantityColumn;
  bool may_be_zero = false;
};

struct IdField {
  std::size_t field = 0;
  bool is_unique = true;  // If false, trades with different values may share an identifier.
};

// A second side column, beside one with a name such as "Type".
struct SideRivalField {
  std::size_t field = 0;
  bool requires_known_side = true;  // The first side is an abbreviation, which only this column can confirm.
};

// A field is the index of a column in a row, or kNoField.
struct CsvColumns {
  CsvFields names;                                 // In a file without a header, the column numbers.
  std::array<std::size_t, kColumnCount> fields{};  // Without a side field, the sign of the quantity is the side.
  std::vector<std::size_t> extra_symbol_fields;
  std::string symbol;  // Of all rows, if there is no symbol field.
  std::vector<SideValue> side_values;
  QuantityKind quantity_kind = QuantityKind::kUnspecified;
  std::size_t account_field = kNoField;
  std::size_t date_field = kNoField;
  std::size_t time_field = kNoField;
  std::vector<std::size_t> fallback_date_fields;  // For a row that has no value in date_field,
  std::vector<std::size_t> fallback_time_fields;  // or in time_field.
  std::size_t zone_field = kNoField;
  std::vector<FieldFilter> filters;

  // These do not enter an event, but can show that the four columns alone give wrong books.
  std::vector<std::size_t> owner_fields;     // An account that is not selected. One value for each book.
  std::vector<std::size_t> currency_fields;  // One value for each book.
  std::size_t owner_field = kNoField;        // The one of each of these that is compared with other files.
  std::size_t currency_field = kNoField;
  std::vector<std::size_t> netted_owner_fields;   // Accounts that are ignored.
  bool has_netted_accounts = false;               // Also if only other files have the ignored column.
  std::vector<std::size_t> security_id_fields;    // One value for all trades of a book.
  std::vector<std::size_t> contract_fields;       // One combination of values for each book.
  std::vector<std::size_t> strike_fields;         // A row with a strike needs a symbol that names a contract.
  std::vector<std::size_t> status_fields;         // Must say that the row was executed.
  std::vector<std::size_t> type_fields;           // May say that the row cancels or corrects a trade.
  std::vector<std::size_t> row_type_fields;       // Types and remarks that tell executions from other rows.
  std::vector<std::size_t> remark_fields;         // Any other column, which may still mark a cancellation or a sum.
  std::vector<std::size_t> possible_side_fields;  // Without a side field, must agree with the sign of the quantity.
  std::vector<SideRivalField> side_rival_fields;
  std::vector<RivalField> rival_fields;
  std::vector<std::size_t> amount_fields;         // One must be near quantity times price,
  std::vector<std::size_t> fee_fields;            // unless these
  std::vector<std::size_t> exchange_rate_fields;  // or these explain it.
  std::vector<std::size_t> whole_amount_fields;   // The amounts that cannot be a mere charge.
  std::size_t shared_id_field = kNoField;         // The trade identifier beside an execution identifier.
  std::vector<IdField> id_fields;                 // The first with a value identifies the row.
  std::size_t id_field = kNoField;                // The one of them that messages name.
  bool has_trade_ids = false;                     // id_field identifies a trade, and not an order.
  bool is_id_unique = false;                      // If false, trades with different values may share an identifier.
  std::vector<std::size_t> reference_fields;      // The identifier of the trade that the row cancels.
  bool is_side_selected = false;                  // By an option.
  bool has_other_currency = false;                // The amounts may be in another currency than the prices.
  std::vector<std::size_t> multiplier_fields;     // Must be 1.
  std::size_t total_field = kNoField;             // May hold the payment of a dividend whose price is 0.

  [[nodiscard]] bool has_times() const noexcept { return date_field != kNoField || time_field != kNoField; }
};

// The number of the four event columns that `row` names, if it is the header.
[[nodiscard]] std::size_t count_named_columns(const CsvFields& row, const CsvOptions& options);

// The greatest column number in `options` if they select all event columns by number, and otherwise 0.
[[nodiscard]] std::size_t get_greatest_column_number(const CsvOptions& options);

// Whether the columns that `options` select by number have names in `row`, and not the values of an event.
[[nodiscard]] bool is_header_row(const CsvFields& row, const CsvOptions& options);

// `sample_rows` are the first rows after the header, each with names.size() fields.
// Throws InputError if a column is missing or ambiguous.
[[nodiscard]] CsvColumns resolve_columns(const CsvFields& names, std::span<const CsvFields> sample_rows,
                                         const CsvOptions& options);

// One line for the user, such as: symbol = "Ticker", side = "B/S", quantity = "Qty", price = "Px"; not used: "Note"
[[nodiscard]] std::string describe_columns(const CsvColumns& columns);

}  // namespace rankscan::replay
