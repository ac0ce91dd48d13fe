#include "replay/input/csv/amount_signs.hpp"

#include <utility>

#include "base/assert.hpp"
#include "replay/input/csv/column_names.hpp"
#include "replay/input/csv/number_reader.hpp"

namespace rankscan::replay {
namespace {

bool is_consistent(const AmountSigns::Convention& convention) {
  using enum AmountSigns::Payment;
  const auto has_negative = [&](AmountSigns::Payment payment) { return convention[payment].value_or(false); };
  const bool has_positive_paid_dividend = !convention[kDividendPaid].value_or(true);
  // Only a column of costs, in which sales are negative, has a negative amount for a dividend that is received.
  return !(has_negative(kPurchase) && (has_negative(kSale) || has_positive_paid_dividend)) &&
         (!has_negative(kDividendReceived) || has_negative(kSale));
}

// Returns false if a payment has two signs.
bool merge_signs(std::vector<AmountSigns::Convention>& conventions, std::span<const AmountSigns::Convention> others) {
  for (std::size_t index = 0; index < std::min(conventions.size(), others.size()); ++index) {
    for (std::size_t payment = 0; payment < AmountSigns::kPaymentCount; ++payment) {
      if (const std::optional<bool> sign = others[index][payment];
          sign && std::exchange(conventions[index][payment], sign) == !*sign) {
        return false;
      }
    }
  }
  return true;
}

}  // namespace

void merge_conventions(AmountSigns::Conventions& conventions, const AmountSigns::Conventions& other) {
  if (!merge_signs(conventions.directions, other.directions) ||
      !merge_signs(conventions.written_signs, other.written_signs) ||
      !std::ranges::all_of(conventions.directions, is_consistent)) {
    throw InputError(
        "the signs of its amounts do not fit those of an earlier file with the same header, so a row may be a "
        "reversal; "
        "convert the CSV files in one command to get the line and the fix");
  }
}

AmountSigns::AmountSigns(const CsvColumns& columns)
    : columns_(columns),
      conventions_{std::vector<Convention>(columns.amount_fields.size() + 1),
                   std::vector<Convention>(columns.amount_fields.size())} {
  for (const std::size_t field : columns.amount_fields) {
    const bool is_debit = NamePattern{"", "DEBIT", "CREDIT"}.matches_name(columns.names[field]);
    const bool is_credit = NamePattern{"", "CREDIT", "DEBIT"}.matches_name(columns.names[field]);
    amount_columns_.push_back({is_debit, is_debit || is_credit ? 0 : amount_columns_.size() + 1});
  }
}

// A negative price signs an otherwise unsigned amount. Financing and close-outs depend on the position.
std::optional<AmountSigns::Payment> AmountSigns::classify_payment(const Event& event) {
  if (event.kind == EventKind::kTrade && event.price > 0) {
    return event.quantity < 0 ? kSale : kPurchase;
  }
  if (event.kind == EventKind::kDividend) {
    return (event.quantity < 0) == (event.price < 0) ? kDividendReceived : kDividendPaid;
  }
  return std::nullopt;
}

bool AmountSigns::has_written_sign(const CsvRow& row, std::size_t amount_index) const {
  const std::string_view text = get_field(row, columns_.amount_fields[amount_index]);
  return has_negative_sign(text) || text.ends_with("DR") || text.ends_with("Dr");
}

bool AmountSigns::is_negative(const CsvRow& row, std::size_t amount_index) const {
  return amount_columns_[amount_index].is_debit || has_written_sign(row, amount_index);
}

// An amount that is both a debit and a credit shows no direction.
bool AmountSigns::is_double_entry(const CsvRow& row, std::size_t amount_index) const {
  const auto get_magnitude = [&](std::size_t index) {
    return estimate_magnitude(get_field(row, columns_.amount_fields[index]));
  };
  const auto& column = amount_columns_[amount_index];
  for (std::size_t index = 0; index < amount_columns_.size(); ++index) {
    if (amount_columns_[index].convention_index == column.convention_index &&
        amount_columns_[index].is_debit != column.is_debit && get_magnitude(index) == get_magnitude(amount_index)) {
      return true;
    }
  }
  return false;
}

std::vector<bool> AmountSigns::find_signed_columns() const {
  std::vector<bool> is_signed;
  is_signed.reserve(amount_columns_.size());
  for (const AmountColumn& column : amount_columns_) {
    is_signed.push_back(conventions_.directions[column.convention_index][kPurchase].value_or(false));
  }
  return is_signed;
}

bool AmountSigns::has_new_direction(const CsvRow& row, Payment payment, std::size_t amount_index) const {
  return conventions_.directions[amount_columns_[amount_index].convention_index][payment] !=
             is_negative(row, amount_index) &&
         !is_double_entry(row, amount_index);
}

bool AmountSigns::has_new_sign(const CsvRow& row, const Event& event, std::size_t amount_index) const {
  const std::optional<Payment> payment = classify_payment(event);
  return payment && (conventions_.written_signs[amount_index][*payment] != has_written_sign(row, amount_index) ||
                     has_new_direction(row, *payment, amount_index));
}

void AmountSigns::add_sign(const CsvRow& row, const Event& event, std::size_t amount_index) {
  RANKSCAN_ASSERT(has_new_sign(row, event, amount_index));
  Convention& convention = conventions_.directions[amount_columns_[amount_index].convention_index];
  const Payment event_payment = classify_payment(event).value_or(kPurchase);
  const bool written_sign = has_written_sign(row, amount_index);
  bool has_other_sign =
      std::exchange(conventions_.written_signs[amount_index][event_payment], written_sign) == !written_sign;
  if (has_new_direction(row, event_payment, amount_index)) {
    has_other_sign = has_other_sign || convention[event_payment].has_value();
    convention[event_payment] = is_negative(row, amount_index);
  }
  ++revision_;
  if (has_other_sign || !is_consistent(convention)) {
    const std::size_t field = columns_.amount_fields[amount_index];
    throw_row_error(row,
                    "column {} is {}, whose sign does not fit the event or the earlier amounts, so this row or an "
                    "earlier one may be a reversal or a dividend that a short position pays; write a reversed trade as "
                    "the opposite trade, and a dividend as its total with quantity 1 and a price that is negative if "
                    "the book pays it, and give all amounts the sign of the change in cash",
                    quote_value(columns_.names[field]), quote_value(get_field(row, field)));
  }
}

void check_financing_signs(const CsvRow& row, const CsvColumns& columns, const Event& event, SymbolTable& symbols) {
  if (event.kind != EventKind::kFinancing) {
    return;
  }
  for (const std::size_t field : columns.whole_amount_fields) {
    const std::string_view text = get_field(row, field);
    const std::string key = fmt::format("{}\nfinancing {}", columns.names[field], event.price < 0);
    if (has_nonzero_digit(text) &&
        symbols.record_property(event.book, BookProperty::kType, key, has_negative_sign(text) ? "debit" : "credit")) {
      throw_row_error(row,
                      "column {} is {}, whose sign does not fit the earlier financing of the book; write a reversal "
                      "with the opposite price, or leave the amount empty if the position has changed its sign",
                      quote_value(columns.names[field]), quote_value(text));
    }
  }
}

}  // namespace rankscan::replay
