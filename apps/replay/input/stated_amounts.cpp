#include "replay/input/stated_amounts.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "replay/input/csv/amount_check.hpp"
#include "replay/input/input_error.hpp"

namespace rankscan::replay {
namespace {

void check_row(const StatedAmounts::Row& row, const StatedAmounts::InputFile& file, double position) {
  const double price = static_cast<double>(row.price) / kPriceScale;
  if (has_opposite_sign(row.amount, row.kind, position * price, file.is_signed)) {
    throw InputError(fmt::format(
        "{}: line {}: the position {:.12g} times the price {:.12g} has another sign than the amount of the row; pass "
        "--opening if the book has an opening position, give a dividend its quantity, or write a close-out as a trade",
        file.name, row.line, position, price));
  }
  if (!may_be_payment(row.amount, row.kind, position * price)) {
    throw InputError(fmt::format(
        "{}: line {}: the position {:.12g} times the price {:.12g} does not fit the amount of the row; pass --opening "
        "if "
        "the book has an opening position, write the price of one unit in the book's currency, or write a dividend's "
        "total as its price, with quantity 1. Pass --ignore-column for the amount only if it is not that of this book",
        file.name, row.line, position, price));
  }
}

}  // namespace

bool StatedAmounts::Table::has_valid_indices(std::size_t book_count) const {
  return std::ranges::all_of(rows, [&](const Row& row) {
    return row.book < book_count && row.file_index < files.size() &&
           std::ranges::all_of(row.amount.readings, [&](const StatedAmount::Reading& reading) {
             return reading.amount_index < files[row.file_index].is_signed.size();
           });
  });
}

void StatedAmounts::Table::check_positions(
    const std::function<Int128(std::uint32_t book)>& get_opening_position) const {
  for (const Row& row : rows) {
    const auto position = static_cast<Int128>(
        row.position.factor * static_cast<__uint128_t>(get_opening_position(row.book)) + row.position.offset);
    check_row(row, files[row.file_index], static_cast<double>(position) / kQuantityScale);
  }
}

void StatedAmounts::add_table(Table table) {
  const std::scoped_lock lock(mutex_);
  for (Row& row : table.rows) {
    row.payment_index += payment_count_;
    row.file_index += static_cast<std::uint32_t>(table_.files.size());
    table_.rows.push_back(std::move(row));
  }
  table_.files.insert(table_.files.end(), table.files.begin(), table.files.end());
}

void StatedAmounts::add_events(std::span<const Event> events) {
  payment_count_ += std::ranges::count_if(events, pays_for_position);
}

void StatedAmounts::add_row(const Event& event, const StatedAmount& amount, std::uint64_t line) {
  if (!pays_for_position(event)) {
    return;
  }
  if (!amount.readings.empty()) {
    const std::scoped_lock lock(mutex_);
    table_.rows.push_back({payment_count_, line, amount, static_cast<std::uint32_t>(table_.files.size() - 1)});
  }
  ++payment_count_;
}

void StatedAmounts::reverse_rows() {
  std::ranges::reverse(table_.rows);
  for (Row& row : table_.rows) {
    row.payment_index = payment_count_ - 1 - row.payment_index;
  }
}

void StatedAmounts::apply_events(std::span<const Event> events) {
  const std::scoped_lock lock(mutex_);
  for (const Event& event : events) {
    if (event.book >= positions_.size()) {
      positions_.resize(event.book + 1);
    }
    Position& position = positions_[event.book];
    if (pays_for_position(event)) {
      if (applied_row_count_ < table_.rows.size() &&
          table_.rows[applied_row_count_].payment_index == applied_payment_count_) {
        Row& row = table_.rows[applied_row_count_++];
        row.book = event.book;
        row.kind = event.kind;
        row.price = event.price;
        row.position = position;
      }
      ++applied_payment_count_;
    }
    const auto quantity = static_cast<__uint128_t>(event.quantity);  // That of a close-out is 0.
    if (event.kind == EventKind::kTrade) {
      position.offset += quantity;
    } else if (event.kind == EventKind::kSplit || event.kind == EventKind::kCloseOut) {
      position = {position.factor * quantity, position.offset * quantity};
    }
  }
}

}  // namespace rankscan::replay
