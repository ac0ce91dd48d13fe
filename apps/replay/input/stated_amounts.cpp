#include "replay/input/stated_amounts.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "replay/input/csv/amount_check.hpp"
#include "replay/input/input_error.hpp"

namespace rankscan::replay {

void StatedAmounts::add_events(std::span<const Event> events) {
  payment_count_ += std::ranges::count_if(events, pays_for_position);
}

void StatedAmounts::add_row(const Event& event, const StatedAmount& amount, std::uint64_t line) {
  if (!pays_for_position(event)) {
    return;
  }
  if (!amount.readings.empty()) {
    entries_.insert(is_reversed_ ? entries_.begin() : entries_.end(),
                    {payment_count_, files_.size() - 1, line, amount});
  }
  ++payment_count_;
}

void StatedAmounts::check_entry(const Entry& entry, const Event& event, double position) const {
  const InputFile& file = files_[entry.file_index];
  const double price = static_cast<double>(event.price) / kPriceScale;
  if (has_opposite_sign(entry.amount, event.kind, position * price, file.is_signed)) {
    throw InputError(fmt::format(
        "{}: line {}: the position {:.12g} times the price {:.12g} has another sign than the amount of the row; pass "
        "--opening if the book has an opening position, give a dividend its quantity, or write a close-out as a trade",
        file.name, entry.line, position, price));
  }
  if (!may_be_payment(entry.amount, event.kind, position * price)) {
    throw InputError(fmt::format(
        "{}: line {}: the position {:.12g} times the price {:.12g} does not fit the amount of the row; pass --opening "
        "if "
        "the book has an opening position, write the price of one unit in the book's currency, or write a dividend's "
        "total as its price, with quantity 1. Pass --ignore-column for the amount only if it is not that of this book",
        file.name, entry.line, position, price));
  }
}

void StatedAmounts::check_positions(std::span<const AffineState> opening_books,
                                    const std::function<void(const EventSink&)>& read_events) const {
  if (entries_.empty()) {
    return;
  }
  std::vector<long double> positions;
  for (const AffineState& book : opening_books) {
    positions.push_back(static_cast<long double>(book[kPosition]));
  }
  auto entry = entries_.begin();
  std::uint64_t applied_count = 0;
  read_events([&](std::span<const Event> events) {
    for (const Event& event : events) {
      long double& position = positions.at(event.book);
      if (pays_for_position(event)) {
        const std::uint64_t payment_index = is_reversed_ ? payment_count_ - 1 - applied_count : applied_count;
        if (entry != entries_.end() && entry->payment_index == payment_index) {
          check_entry(*entry++, event, static_cast<double>(position / kQuantityScale));
        }
        ++applied_count;
      }
      if (event.kind == EventKind::kTrade) {
        position += event.quantity;
      } else if (event.kind == EventKind::kSplit || event.kind == EventKind::kCloseOut) {
        position *= event.quantity;  // That of a close-out is 0.
      }
    }
  });
}

}  // namespace rankscan::replay
