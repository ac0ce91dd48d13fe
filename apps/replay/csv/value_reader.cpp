#include "replay/csv/value_reader.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cstdlib>
#include <limits>

#include "replay/input/input_error.hpp"
#include "replay/input/text.hpp"
#include "replay/schema/vocabulary.hpp"

namespace rankscan::replay::csv {
namespace {

constexpr std::int64_t kMaxValue = std::numeric_limits<std::int64_t>::max();
constexpr std::int64_t kNull = std::numeric_limits<std::int64_t>::min();
constexpr Int128 kMaxMoney = Int128{1} << 110;  // No sum of a row's amount and charges overflows.

constexpr std::string_view kSplitAdvice =
    "is a split's ratio, and must be one positive integer, because the exact operator has integer coefficients; write "
    "the units that another split adds or removes as a buy or sell at price 0";

// Treasury futures are quoted as 110'165, which is 110 and 16.5/32.
bool may_be_32nds(std::string_view text) {
  const std::size_t mark = text.find('\'');
  return (mark == 2 || mark == 3) && text.size() == mark + 4 && text.substr(mark + 1, 2) < "32" &&
         std::ranges::count_if(text, is_digit) + 1 == std::ssize(text);
}

// A fee or charge as the book pays it.
template <typename Integer>
Integer get_paid_value(Integer value, const BoundColumn& column) {
  return column.declaration.sign == SignConvention::kCash ? -value : value;
}

}  // namespace

std::string ValueReader::describe_field(std::size_t column) const {
  return fmt::format("{} in column {}", quote_value(fields_[column]), quote_value(binding_.columns[column].name));
}

void ValueReader::throw_field_error(Role role, std::string_view predicate) const {
  throw InputError(
      fmt::format("the {} {} {}", get_role_name(role), describe_field(binding_.get_column(role)), predicate));
}

[[gnu::always_inline]] inline std::int64_t ValueReader::read_plain_number(std::size_t column) const {
  return parse_plain_number(fields_[column], layout_.get_number_syntax(column).get_confirmed_separator(state_));
}

[[gnu::always_inline]] inline std::int64_t ValueReader::read_number(std::size_t column, std::int64_t null_value) {
  const std::int64_t plain = read_plain_number(column);
  if (plain != kNoPlainNumber && schema_.null_markers.empty()) [[likely]] {
    return plain;
  }
  if (is_null_value(fields_[column], schema_.null_markers)) {
    return null_value;
  }
  return plain != kNoPlainNumber ? plain
                                 : static_cast<std::int64_t>(read_spelled_number(column, kPriceDecimals, kMaxValue));
}

Int128 ValueReader::read_spelled_number(std::size_t column, int decimals, Int128 max_value, ExcessDigits excess) {
  if (!schema_.decimal_separator && binding_.columns[column].has_role(Role::kPrice) && may_be_32nds(fields_[column])) {
    throw_field_error(Role::kPrice,
                      "may be in 32nds, or have a thousands separator; write it as a decimal number, or pass "
                      "--decimal-separator point if the apostrophe separates thousands");
  }
  ParseState unused_state;
  const ParsedNumber number = layout_.get_number_syntax(column).read_number(
      fields_[column], decimals, max_value, binding_.columns[column].name,
      binding_.columns[column].has_typed_numbers ? unused_state : state_, excess);
  if (!number.currency.empty()) {
    if (binding_.columns[column].declaration.roles.intersects({Role::kQuantity, Role::kMultiplier})) {
      throw InputError(fmt::format("{} has a currency, but must be a number of units", describe_field(column)));
    }
    add_currency(number.currency, column);
  }
  return number.value;
}

// Amounts and charges are only compared, and are often products of binary floating-point numbers.
std::optional<Int128> ValueReader::read_money(std::size_t column) {
  if (is_null_value(fields_[column], schema_.null_markers)) {
    return std::nullopt;
  }
  const std::int64_t plain = read_plain_number(column);
  return plain != kNoPlainNumber ? Int128{plain} * kQuantityScale
                                 : read_spelled_number(column, kMoneyDecimals, kMaxMoney, ExcessDigits::kDrop);
}

void ValueReader::add_currency(const Currency& currency, std::size_t column) {
  const std::optional<Currency> merged = merge_currencies(values_.currency, currency);
  if (!merged) {
    const bool is_named = column + layout_.constant_column_count >= binding_.columns.size();
    throw InputError(fmt::format(
        "{} is not in {}, the currency of the row's other values; a book has one currency{}", describe_field(column),
        values_.currency.get_text(),
        is_named ? R"(. If the column's name means another one, declare its "currency", or "none", in a --schema)"
                 : ""));
  }
  values_.currency = *merged;
}

void ValueReader::read_currency_columns() {
  for (const std::size_t column : binding_.get_columns(Role::kCurrency)) {
    if (!is_null_value(fields_[column], schema_.null_markers)) {
      const std::optional<Currency> currency = parse_currency(fields_[column]);
      if (!currency) {
        throw InputError(fmt::format("{} is not a currency code such as USD", describe_field(column)));
      }
      add_currency(*currency, column);
    }
  }
}

void ValueReader::apply_multiplier(RowAction action) {
  std::int64_t& price = values_.event.price;
  const std::size_t column = binding_.get_column(Role::kMultiplier);
  const std::int64_t row_multiplier =
      column == kNoColumn ? kPriceScale
                          : read_number(column, binding_.columns[column].declaration.default_value.value_or(kNull));
  if (row_multiplier == kNull && action == RowAction::kCancel) {
    values_.has_price = false;
    price = 0;
  }
  if (row_multiplier <= 0 && price != 0) {
    throw_field_error(Role::kMultiplier,
                      row_multiplier == kNull
                          ? R"(is missing; fill it in, or declare a "default" for the column in a --schema)"
                          : "is not positive");
  }
  for (const std::int64_t multiplier : {row_multiplier, schema_.multiplier}) {
    if (multiplier == kPriceScale) {
      continue;
    }
    const Int128 product = Int128{price} * multiplier;
    if (product % kPriceScale != 0 || product / kPriceScale > kMaxValue || product / kPriceScale < -kMaxValue) {
      throw_field_error(Role::kPrice,
                        fmt::format("times the multiplier {} has more than {} decimals, or is out of range",
                                    format_decimal(multiplier, kPriceDecimals), kPriceDecimals));
    }
    price = static_cast<std::int64_t>(product / kPriceScale);
  }
}

void ValueReader::read_values(const RowMeaning& meaning) {
  if (meaning.is_omitted) [[unlikely]] {
    values_.has_side = values_.has_quantity = values_.has_price = false;
    return;
  }
  read_currency_columns();
  const EventKind kind = meaning.side ? meaning.side->kind : EventKind::kTrade;
  if (kind == EventKind::kSplit &&
      fields_[binding_.get_column(Role::kQuantity)].find_first_of(":/fF") != std::string::npos) {
    throw_field_error(Role::kQuantity, kSplitAdvice);
  }
  const std::int64_t quantity = read_number(binding_.get_column(Role::kQuantity), kNull);
  const std::int64_t price = read_number(binding_.get_column(Role::kPrice), kNull);
  values_.has_price = price != kNull;
  values_.event.price = values_.has_price ? price : 0;
  if (!binding_.get_columns(Role::kMultiplier).empty() || schema_.multiplier != kPriceScale) {
    apply_multiplier(meaning.action);
  }
  if (kind != EventKind::kTrade) {
    if (meaning.action != RowAction::kBook) {
      throw InputError(fmt::format("the row would {} a {}, but only a trade can be amended; remove both rows",
                                   get_action_name(meaning.action), get_side_name(*meaning.side)));
    }
    read_book_event(kind, quantity == kNull ? 0 : quantity);
  } else if (meaning.action == RowAction::kCancel) {
    read_cancellation(meaning, quantity == kNull ? 0 : quantity);
  } else {
    read_trade(meaning, quantity);
  }
  if (!binding_.get_columns(Role::kFee).empty()) {
    read_fee(meaning.action);
  }
  if (!binding_.get_columns(Role::kAmount).empty()) {
    meaning.action == RowAction::kCancel ? read_cancelled_amount() : check_amount(meaning.action);
  }
}

inline void ValueReader::read_trade(const RowMeaning& meaning, std::int64_t quantity) {
  if (quantity == kNull || !values_.has_price) {
    throw_field_error(quantity != kNull ? Role::kPrice : Role::kQuantity, "is missing; a trade needs one");
  }
  if (!meaning.side && !schema_.has_signed_quantities && !binding_.get_columns(Role::kSide).empty()) {
    throw_field_error(Role::kSide, "is missing; a trade needs one");
  }
  if (meaning.action == RowAction::kReverse) {
    read_cancellation(meaning, quantity);
    return;
  }
  values_.event.quantity = quantity;
  if (!meaning.side) {
    state_.has_negative_quantity = state_.has_negative_quantity || quantity < 0;
    return;
  }
  if ((quantity < 0) > meaning.side->is_sale) {
    throw_field_error(Role::kQuantity,
                      "is negative, so the row may be a purchase or its reversal; write a purchase without a sign, and "
                      "a reversal as a sell");
  }
  const Convention convention = quantity < 0 ? Convention::kNegativeSales : Convention::kPositiveSales;
  if (state_.get_line(convention) == 0 && meaning.side->is_sale && quantity != 0) {
    state_.record_convention(convention);
  }
  values_.event.quantity = std::abs(quantity) * (1 - 2 * std::int64_t{meaning.side->is_sale});
}

// Beside a side, the sign of a cancelled quantity says nothing: feeds repeat it or negate it.
void ValueReader::read_cancellation(const RowMeaning& meaning, std::int64_t quantity) {
  const bool has_side_column = !binding_.get_columns(Role::kSide).empty() && !schema_.has_signed_quantities;
  values_.has_quantity = quantity != 0 || meaning.action == RowAction::kReverse;
  values_.has_price = values_.has_price && (values_.event.price != 0 || values_.has_quantity);
  values_.has_side = meaning.side || (values_.has_quantity && !has_side_column);
  values_.is_sale = (meaning.side ? meaning.side->is_sale : quantity < 0) != schema_.has_opposite_cancellations;
  if (meaning.side || !values_.has_side) {
    quantity = meaning.side && meaning.side->is_sale ? -std::abs(quantity) : std::abs(quantity);
  }
  values_.event.quantity = values_.has_side && schema_.has_opposite_cancellations ? -quantity : quantity;
}

void ValueReader::read_book_event(EventKind kind, std::int64_t quantity) {
  Event& event = values_.event;
  const std::string_view name = get_side_name({kind});
  event.kind = kind;
  event.quantity = quantity;
  if (event.quantity != 0 && kind != EventKind::kDividend && kind != EventKind::kSplit) {
    throw_field_error(Role::kQuantity, fmt::format("does not fit {}, which applies to the whole position; write an "
                                                   "event for a given quantity as a buy or sell",
                                                   name));
  }
  if (kind == EventKind::kSplit || kind == EventKind::kFeeSettlement) {
    if (event.price != 0) {
      throw_field_error(Role::kPrice,
                        kind == EventKind::kSplit
                            ? "does not fit a split, whose quantity is the ratio, and not the units received"
                            : "does not fit a fee settlement, which pays all accrued fees");
    }
  } else if (!values_.has_price || (kind == EventKind::kDividend && event.price == 0 && event.quantity != 0)) {
    throw_field_error(
        Role::kPrice,
        kind == EventKind::kDividend
            ? "is no payment per unit; write a total payment as the price with quantity 1, and a dividend "
              "in shares as a buy at price 0"
            : fmt::format("is missing; {} needs one", name));
  }
  if (kind == EventKind::kSplit) {
    if (event.quantity < kQuantityScale || event.quantity % kQuantityScale != 0) {
      throw_field_error(Role::kQuantity, kSplitAdvice);
    }
    event.quantity /= kQuantityScale;
  }
}

void ValueReader::read_fee(RowAction action) {
  Int128 fee = 0;
  for (const std::size_t column : binding_.get_columns(Role::kFee)) {
    const std::int64_t value = read_number(column, kNull);
    if (value == kNull) {
      continue;
    }
    values_.has_fee = true;
    if (value < 0 && binding_.columns[column].declaration.sign == SignConvention::kUnsigned &&
        action != RowAction::kReverse && action != RowAction::kCancel) {
      throw InputError(fmt::format(
          R"(the fee {} is negative; declare "sign": "cash" if the book pays it, or "sign": "cost" if it is a rebate)",
          describe_field(column)));
    }
    if (value != 0 && values_.event.kind != EventKind::kTrade) {
      throw InputError(
          fmt::format("the fee {} cannot be booked, because only a trade has a fee", describe_field(column)));
    }
    fee += get_paid_value(value, binding_.columns[column]);
  }
  fee = action == RowAction::kReverse && schema_.has_opposite_cancellations ? -fee : fee;
  if (fee > kMaxValue || fee < -kMaxValue) {
    throw_field_error(Role::kFee, "and the row's other fees are out of range together");
  }
  if (action == RowAction::kReverse && fee < 0) {
    throw_field_error(Role::kFee,
                      "of a reversal may be a refund or the trade's rebate; state a fee with the trade's sign, and "
                      "undo a trade with a rebate by a cancellation or an opposite trade");
  }
  if (values_.event.kind == EventKind::kTrade) {
    values_.event.fee_kind = FeeKind::kDeclared;
    values_.event.declared_fee = static_cast<std::int64_t>(fee);
  }
}

void ValueReader::check_amount(RowAction action) {
  const Event& event = values_.event;
  const ColumnDeclaration& declaration = binding_.columns[binding_.get_column(Role::kAmount)].declaration;
  const std::optional<Int128> amount = read_money(binding_.get_column(Role::kAmount));
  if (!amount || event.kind == EventKind::kFeeSettlement) {
    return;
  }
  StatedPayment payment{declaration.sign == SignConvention::kCost ? -*amount : *amount, 0, declaration.tolerance,
                        declaration.sign != SignConvention::kUnsigned && action != RowAction::kReverse};
  if (*amount < 0 && declaration.sign == SignConvention::kUnsigned) {
    throw_field_error(
        Role::kAmount,
        R"(is negative, so the row may be a reversal; if amounts have signs, declare "sign": "cash" or "cost")");
  }
  for (const std::size_t column : binding_.get_columns(Role::kCharge)) {
    payment.charges += get_paid_value(read_money(column).value_or(0), binding_.columns[column]);
  }
  payment.charges *= action == RowAction::kReverse && schema_.has_opposite_cancellations ? -1 : 1;
  if (event.kind != EventKind::kTrade && event.quantity == 0) {
    values_.payment = payment;
    return;
  }
  const Int128 gross_payment = Int128{event.quantity} * event.price * (event.kind == EventKind::kTrade ? -1 : 1);
  if (!payment.matches_payment(gross_payment)) {
    throw_field_error(
        Role::kAmount,
        fmt::format("differs by more than {} from the book's cash flow of {}, which follows from the quantity, the "
                    "price, the multiplier and charges of {}; correct the row, or declare what is missing",
                    format_decimal(payment.tolerance, kMoneyDecimals),
                    format_decimal(gross_payment - payment.charges, kMoneyDecimals),
                    format_decimal(payment.charges, kMoneyDecimals)));
  }
}

// An amount without the charges that it includes cannot be compared.
void ValueReader::read_cancelled_amount() {
  const std::size_t amount_column = binding_.get_column(Role::kAmount);
  StatedPayment payment{.amount = read_money(amount_column).value_or(0),
                        .tolerance = binding_.columns[amount_column].declaration.tolerance};
  for (const std::size_t column : binding_.get_columns(Role::kCharge)) {
    payment.charges += get_paid_value(read_money(column).value_or(0), binding_.columns[column]);
  }
  if (payment.amount != 0 && (payment.charges != 0 || binding_.get_columns(Role::kCharge).empty())) {
    values_.payment = payment;
  }
}

}  // namespace rankscan::replay::csv
