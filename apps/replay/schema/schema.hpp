// What the columns and codes of a trade file mean. The syntax of a file is detected, but its meaning is declared here
// or follows from the documented column names.
#pragma once

#include <cstddef>
#include <cstdint>
#include <initializer_list>
#include <optional>
#include <string>
#include <string_view>
#include <tuple>
#include <vector>

#include "rankscan/affine.hpp"
#include "replay/input/event.hpp"
#include "replay/input/event_time.hpp"

namespace rankscan::replay {

enum class Role : std::uint8_t {
  kSymbol,   // The values of several such columns are joined by spaces.
  kAccount,  // Likewise.
  kSide,
  kQuantity,
  kPrice,
  kMultiplier,  // Of the price.
  kFee,         // Accrues in the book. Several such columns are added.
  kAmount,      // Is checked against quantity * price and the charges.
  kCharge,      // Is included in the amount. Several such columns are added.
  kCurrency,
  kDate,
  kTime,
  kZone,
  kOriginalTime,  // Of the trade that the row reverses.
  kSequence,
  kAction,
  kKey,
  kReference,  // The key of the trade that the row cancels or corrects. There is one for each key column, or none.
  kKeyScope,   // A part of both the key and the reference, such as a venue.
  kKeep,
  kIgnore,
};
inline constexpr std::size_t kRoleCount = static_cast<std::size_t>(Role::kIgnore) + 1;

class RoleSet {
 public:
  constexpr RoleSet() = default;
  constexpr RoleSet(std::initializer_list<Role> roles) noexcept {
    for (const Role role : roles) {
      insert(role);
    }
  }

  constexpr void insert(Role role) noexcept { bits_ |= 1U << static_cast<unsigned>(role); }
  [[nodiscard]] constexpr bool contains(Role role) const noexcept { return intersects({role}); }
  [[nodiscard]] constexpr bool intersects(RoleSet other) const noexcept { return (bits_ & other.bits_) != 0; }
  [[nodiscard]] constexpr bool is_subset_of(RoleSet other) const noexcept { return (bits_ & ~other.bits_) == 0; }
  [[nodiscard]] constexpr bool empty() const noexcept { return bits_ == 0; }
  friend bool operator==(RoleSet, RoleSet) = default;

 private:
  std::uint32_t bits_ = 0;
};

enum class RowAction : std::uint8_t {
  kBook,
  kCancel,
  kReverse,  // A cancellation that books the opposite trade if its trade is not in the input.
  kCorrect,  // The row's event replaces the trade that it refers to.
  kSkip,     // No RowBatch has such a row.
};

// An amendment that a filter omits changes no trade, so it must not name one that the filter keeps.
enum class HiddenAmendment : std::uint8_t {
  kNone,
  kCancellation,
  kReversal,
  kCorrection,      // A column other than those of the book omits it.
  kBookCorrection,  // Its book is omitted, and its key is not declared.
};

[[nodiscard]] constexpr bool removes_trade(HiddenAmendment hidden) noexcept {
  return hidden == HiddenAmendment::kCancellation || hidden == HiddenAmendment::kReversal;
}

struct SideMeaning {
  EventKind kind = EventKind::kTrade;
  bool is_sale = false;

  static auto get_fields(auto& self) { return std::tie(self.kind, self.is_sale); }
  friend bool operator==(const SideMeaning&, const SideMeaning&) = default;
};

// A value of a column, and its meaning under the column's roles.
struct Code {
  std::string value;
  std::optional<SideMeaning> side;
  std::optional<RowAction> action;

  static auto get_fields(auto& self) { return std::tie(self.value, self.side, self.action); }
};

// What the sign of an amount, a fee or a charge says.
enum class SignConvention : std::uint8_t {
  kUnsigned,  // An amount is a magnitude. A fee or charge is positive if the book pays it.
  kCash,      // The value is negative if the book pays it.
  kCost,      // The value is positive if the book pays it.
};

inline constexpr Int128 kHalfCent = Int128{kQuantityScale} * kPriceScale / 200;

struct ColumnDeclaration {
  std::string name;  // A name in the header or in a path segment `name=value`, or a column number from 1.
  RoleSet roles;
  bool is_optional = false;  // A file may lack the column.
  std::vector<Code> codes;   // If there are any, they replace the documented codes.
  // If set, the column has no other values.
  std::optional<std::vector<std::string>> allowed_values;
  char code_separator = '\0';  // If set, a value is a list of codes.
  std::string time_format;
  SignConvention sign = SignConvention::kUnsigned;
  std::optional<std::int64_t> default_value;  // Of a multiplier that is null, with kPriceDecimals.
  Int128 tolerance = kHalfCent;               // Of an amount, with kMoneyDecimals.

  static auto get_fields(auto& self) {
    return std::tie(self.name, self.roles, self.is_optional, self.codes, self.allowed_values, self.code_separator,
                    self.time_format, self.sign, self.default_value, self.tolerance);
  }
};

enum class SymbolCase : std::uint8_t {
  kConsistent,  // Two symbols that look alike, as "bp" and "BP" do, are an error.
  kUpper,       // ASCII letters are changed to upper case first.
  kDistinct,    // Symbols are compared byte by byte.
};

enum class RowOrder : std::uint8_t {
  kAscending,  // The order of the file. A book whose times decrease is an error.
  kFile,       // The order of the file, whatever the times are.
  kReverse,    // From the last row to the first. A book whose times increase in the file is an error.
};

// The treatment of a row with the key of an earlier row, and of a file with the events of an earlier file.
enum class DuplicatePolicy : std::uint8_t {
  kRefuse,
  kSkip,  // Skips such a row if its values are equal too, and refuses the other cases.
  kKeep,
};

// How a quoted field contains a quote.
enum class Escape : std::uint8_t {
  kDouble,     // As two quotes.
  kBackslash,  // After a backslash.
  kNone,       // No field is quoted, and a quote is an ordinary character.
};

// A row is read if, in each column, it matches one of the including filters and none of the excluding ones.
struct RowFilter {
  std::string column;
  std::string value;
  bool is_excluding = false;

  static auto get_fields(auto& self) { return std::tie(self.column, self.value, self.is_excluding); }
};

// The last row of each file, which shows that the file is complete.
struct Trailer {
  std::string first_field;
  std::size_t row_count_field = 0;  // From 1, or 0 if the trailer does not count the rows between it and the header.

  static auto get_fields(auto& self) { return std::tie(self.first_field, self.row_count_field); }
};

// The zone of a time column, or the currency of a price or fee column. It replaces the one in the column's name.
struct ColumnUnit {
  std::string column;  // As ColumnDeclaration::name.
  bool is_zone = false;
  std::string text;  // Empty if the name states none.

  static auto get_fields(auto& self) { return std::tie(self.column, self.is_zone, self.text); }
};

inline constexpr const char* kIsoDateFormat = "%Y-%m-%d";

struct Schema {
  // A column without a declaration needs a documented name. The order is that of the parts of a symbol or a key.
  std::vector<ColumnDeclaration> columns;
  std::vector<Code> side_codes;  // Of any side column. They take precedence over its other codes.
  std::vector<RowFilter> filters;
  std::string symbol;                        // Of the files without a symbol column.
  std::string date;                          // Of the files without a date column, in kIsoDateFormat.
  std::int64_t multiplier = kPriceScale;     // Of all prices, with kPriceDecimals.
  bool has_signed_quantities = false;        // The sign of the quantity is the side, and no side column is read.
  bool has_opposite_cancellations = false;   // A cancellation has the opposite side of its trade.
  bool reinstates_cancelled_trades = false;  // A trade or a correction with the key of a cancelled trade replaces it.
  bool has_single_owner = false;             // Only an account column names the owner of a position.
  bool merges_by_time = false;               // The events of all files apply in the order of their times.
  bool allows_missing_line_end = false;      // A last row without a line end is complete.
  SymbolCase symbol_case = SymbolCase::kConsistent;
  RowOrder row_order = RowOrder::kAscending;
  DuplicatePolicy duplicate_policy = DuplicatePolicy::kRefuse;

  // Syntax. What is unset is detected.
  std::optional<char> delimiter;
  std::optional<char> decimal_separator;
  std::optional<Escape> escape;
  std::optional<DateLayout> date_layout;
  std::optional<std::uint64_t> header_line;   // From 1, or 0 for a file without a header.
  std::optional<std::string> comment_prefix;  // Rows that begin with it are skipped. Empty if no row is a comment.
  std::vector<std::string> null_markers;      // In addition to the documented ones.
  std::optional<Trailer> trailer;

  std::vector<ColumnUnit> column_units;

  static auto get_fields(auto& self) {
    return std::tie(self.columns, self.side_codes, self.filters, self.symbol, self.date, self.multiplier,
                    self.has_signed_quantities, self.has_opposite_cancellations, self.reinstates_cancelled_trades,
                    self.has_single_owner, self.merges_by_time, self.allows_missing_line_end, self.symbol_case,
                    self.row_order, self.duplicate_policy, self.delimiter, self.decimal_separator, self.escape,
                    self.date_layout, self.header_line, self.comment_prefix, self.null_markers, self.trailer,
                    self.column_units);
  }

  [[nodiscard]] bool declares_role(Role role) const noexcept;
  // A declared key identifies a trade in the whole input. A key that is known only by its documented name identifies
  // it together with its book and the sign of its quantity, because both sides of a trade may have one identifier.
  [[nodiscard]] bool has_global_keys() const noexcept { return declares_role(Role::kKey); }
  // Returns nullptr if `column` has no such declaration.
  [[nodiscard]] const ColumnUnit* find_column_unit(const ColumnDeclaration& column, bool is_zone) const noexcept;
  // The names of RowBatch::kept_columns.
  [[nodiscard]] std::vector<std::string> get_kept_names() const;
  // Adds `role` to the column `name`, which is declared first if necessary.
  ColumnDeclaration& declare_column(std::string_view name, Role role);
};

// Stored runs have this hash of Schema::get_fields, so a new field must not change it while it has its default value.
[[nodiscard]] std::uint64_t hash_schema(const Schema& schema);

// Throws InputError if the declarations contradict each other, whatever the files are.
void check_schema(const Schema& schema);

}  // namespace rankscan::replay
