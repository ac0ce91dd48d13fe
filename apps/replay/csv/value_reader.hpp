// Converts the numbers of one row into its event, and checks them against each other. Throws InputError, without the
// line.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "replay/csv/file_layout.hpp"
#include "replay/csv/row_batch.hpp"
#include "replay/schema/code_reader.hpp"

namespace rankscan::replay::csv {

struct RowValues {
  Event event;  // Without its book.
  Currency currency;
  std::optional<StatedPayment> payment;  // If only the position or the cancelled trade can check it.
  // Only a cancellation can lack these.
  bool has_side = true;
  bool has_quantity = true;
  bool has_price = true;
  bool has_fee = false;  // A declared fee column is not null.
  bool is_sale = false;  // Only of a cancellation or a reversal.
};

// Lives for one row.
class ValueReader {
 public:
  ValueReader(const Fields& fields, const FileLayout& layout, const Schema& schema, ParseState& state,
              RowValues& values) noexcept
      : fields_(fields), layout_(layout), binding_(layout.binding), schema_(schema), state_(state), values_(values) {}

  void read_values(const RowMeaning& meaning);

 private:
  [[nodiscard]] std::int64_t read_number(std::size_t column, std::int64_t null_value);
  [[nodiscard]] Int128 read_spelled_number(std::size_t column, int decimals, Int128 max_value,
                                           ExcessDigits excess = ExcessDigits::kRefuse);
  [[nodiscard]] std::int64_t read_plain_number(std::size_t column) const;
  [[nodiscard]] std::optional<Int128> read_money(std::size_t column);
  void add_currency(const Currency& currency, std::size_t column);
  void read_currency_columns();
  void apply_multiplier(RowAction action);

  void read_trade(const RowMeaning& meaning, std::int64_t quantity);
  void read_cancellation(const RowMeaning& meaning, std::int64_t quantity);
  void read_book_event(EventKind kind, std::int64_t quantity);
  void read_fee(RowAction action);
  void check_amount(RowAction action);
  void read_cancelled_amount();

  [[nodiscard]] std::string describe_field(std::size_t column) const;
  [[noreturn]] void throw_field_error(Role role, std::string_view predicate) const;

  const Fields& fields_;
  const FileLayout& layout_;
  const ColumnBinding& binding_;
  const Schema& schema_;
  ParseState& state_;
  RowValues& values_;
};

}  // namespace rankscan::replay::csv
