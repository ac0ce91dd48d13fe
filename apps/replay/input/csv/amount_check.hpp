// Compares an event with the amount that its row states, which reveals a contract multiplier that has no column.
#pragma once

#include <array>
#include <cstddef>
#include <optional>
#include <string>
#include <vector>

#include "replay/input/csv/amount_signs.hpp"
#include "replay/input/csv/csv_columns.hpp"
#include "replay/input/csv/csv_row.hpp"
#include "replay/input/event.hpp"
#include "replay/input/stated_amounts.hpp"

namespace rankscan::replay {

// Whether `ratio` is as round as 0.01, 0.5, 1.25 or 50.
[[nodiscard]] bool may_be_multiplier(double ratio);

// Whether tax, charges or another currency can explain the difference of one amount from the magnitude of `payment`.
[[nodiscard]] bool may_be_payment(const StatedAmount& amount, EventKind kind, double payment);
// Whether amounts in the columns of `is_signed` have the magnitude of `payment`, and none of them has its sign.
[[nodiscard]] bool has_opposite_sign(const StatedAmount& amount, EventKind kind, double payment,
                                     const std::vector<std::uint8_t>& is_signed);

// Its methods throw InputError.
class AmountChecker {
 public:
  // `columns` outlives the checker.
  AmountChecker(const CsvColumns& columns, char delimiter)
      : columns_(columns), delimiter_(delimiter), signs_(columns) {}

  // Fails unless an amount of `row` is near quantity times price, or its fees, exchange rates or currency explain the
  // difference. An amount such as 150,500 depends on the decimal separator, so it may fail only in finish().
  void check_event(const CsvRow& row, const Event& event);
  // For an event that pays for the whole position.
  [[nodiscard]] StatedAmount read_stated_amount(const CsvRow& row, const Event& event) const;
  void finish(std::optional<char> decimal_separator) const;

  [[nodiscard]] AmountSigns& get_signs() noexcept { return signs_; }
  // As RowParser::get_revision.
  [[nodiscard]] std::size_t get_revision() const noexcept;

 private:
  // The first row that fails under one decimal separator only.
  struct DeferredError {
    std::string message;
    bool has_groups = false;  // Its amount is an integer under that separator.
  };

  const CsvColumns& columns_;
  char delimiter_;
  AmountSigns signs_;
  std::array<std::optional<DeferredError>, 2> deferred_errors_;  // Under a decimal point, and a decimal comma.
};

}  // namespace rankscan::replay
