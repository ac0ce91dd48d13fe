#include "replay/reconciliation/trade_amender.hpp"

#include <cstdlib>
#include <tuple>
#include <utility>

#include "base/field_codec.hpp"
#include "replay/input/book_name.hpp"

namespace rankscan::replay {
namespace {

// What a repetition of the row has too.
struct RowIdentity {
  const Row& row;

  static auto get_fields(auto& self) {
    return std::tuple_cat(get_compared_values(self.row), std::tie(self.row.key, self.row.time.nanoseconds));
  }
};

Hash128 hash_identity(const Row& row) { return hash_bytes_128(encode_fields(RowIdentity{row})); }

BookName get_book_name(const InputLayout& layout, const Row& row) {
  return split_book_name(layout.books.get_names()[row.event.book]);
}

bool matches_cancelled_payment(const StatedPayment& payment, const Event& trade) {
  const Int128 gross_payment = Int128{trade.quantity} * trade.price;
  return payment.matches_payment(gross_payment) || payment.matches_payment(-gross_payment);
}

// Returns the name of a value that `cancellation` states and `trade`, a trade or a correction, does not have, or
// nullptr. Feeds repeat a fee, negate it or write 0.
const char* find_different_value(const Row& cancellation, const Row& trade_row, BookName trade_book) {
  const Event& event = cancellation.event;
  const Event& trade = trade_row.event;
  const Amendment& stated = cancellation.amendment;
  if (stated.has_book && event.book != trade.book) return "book";
  if (!stated.account.empty() && stated.account != trade_book.account) return "account";
  if (!stated.symbol.empty() && stated.symbol != trade_book.symbol) return "symbol";
  if (stated.has_quantity && std::abs(event.quantity) != std::abs(trade.quantity)) return "quantity";
  if (stated.has_side &&
      (event.kind != trade.kind || (trade.quantity != 0 && stated.is_sale != (trade.quantity < 0)))) {
    return "side";
  }
  if (stated.has_price && event.price != trade.price) return "price";
  if (!merge_currencies(cancellation.currency, trade_row.currency)) return "currency";
  if (event.declared_fee != 0 && trade.fee_kind == FeeKind::kDeclared &&
      std::abs(event.declared_fee) != std::abs(trade.declared_fee)) {
    return "fee";
  }
  return stated.payment && !matches_cancelled_payment(*stated.payment, trade) ? "amount" : nullptr;
}

}  // namespace

void TradeAmender::begin_trade(Row&& trade) {
  first_ = trade;
  state_ = {std::move(trade)};
  latest_identity_ = hash_identity(first_);
  applied_rows_.clear();
  outdated_repetition_.reset();
}

void TradeAmender::add_row(Row&& row) {
  const Hash128 identity = hash_identity(row);
  const bool repeats_trade = has_equal_values(row, state_.trade);
  outdated_repetition_.reset();
  if (policy_ == DuplicatePolicy::kSkip &&
      (repeats_trade || has_equal_values(row, first_) || !applied_rows_.emplace(identity, row.file_index).second)) {
    ++summary_.counts.duplicate_count;
    if (row.action == RowAction::kBook) remove_row(row);
    if (repeats_trade ? state_.latest.index != state_.trade.index : identity != latest_identity_) {
      outdated_repetition_ = std::move(row);
    }
    return;
  }
  if (policy_ == DuplicatePolicy::kRefuse && row.action == RowAction::kCorrect) {
    const auto [entry, is_new] = applied_rows_.emplace(identity, row.file_index);
    if (!is_new && identity != latest_identity_) check_repeated_correction(row, entry->second, state_.latest);
  }
  latest_identity_ = identity;
  if (row.amendment.is_omitted && state_.is_cancelled()) return;
  if (row.action == RowAction::kBook) {
    book_key_again(std::move(row), state_);
  } else if (check_amendment(row, state_)) {
    apply_amendment(std::move(row), state_);
  }
}

void TradeAmender::finish_rows() {
  // An overlap that repeats a row also repeats the later ones. Without them, the row may book the trade again.
  if (outdated_repetition_ && layout_.files.back().is_complete) {
    refusals_.refuse_row(
        *outdated_repetition_, first_.key, &state_.latest,
        "the row repeats an earlier one of the trade {key}, but that trade's last amendment ({earlier}) is not "
        "repeated, so the row may book it again; give a trade that is booked again a key of its own, or remove the "
        "row");
  }
  finish_trade(std::move(state_));
}

// A trade may be corrected back to earlier values, but such a row is no older than the correction that it undoes.
void TradeAmender::check_repeated_correction(const Row& row, std::uint32_t first_file_index, const Row& latest) {
  if (row.file_index == first_file_index && may_be_same_time(row.time, latest.time)) return;
  refusals_.refuse_row(
      row, row.amendment.referenced_key, &latest,
      "the correction repeats an earlier one of the trade {key}, and would undo a later amendment ({earlier}); "
      "remove the row, or pass --duplicates skip if the files overlap, or --duplicates keep if it applies");
}

void TradeAmender::apply_amendment(Row&& row, TradeState& state) {
  if (state.is_cancelled()) --summary_.counts.cancellation_count;
  ++(row.action == RowAction::kCorrect ? summary_.counts.correction_count : summary_.counts.cancellation_count);
  if (defines_key(row)) state.corrections.add_key(row.key);
  if (state.latest.action == RowAction::kCorrect) state.corrections.add_time(state.latest.time);
  state.latest = std::move(row);
}

// A cancellation frees an undeclared key, unless it has another key itself. An equal row in another file may be an
// overlap instead.
void TradeAmender::book_key_again(Row&& row, TradeState& state) {
  const bool keeps = policy_ == DuplicatePolicy::kKeep;
  const bool is_new = state.is_cancelled() &&
                      (keeps || row.file_index == state.latest.file_index || !has_equal_values(row, state.trade));
  if (is_new && reinstates_) {
    restore_trade(std::move(row), state);
  } else if (is_new && (keeps || (!has_global_keys_ && !defines_key(state.latest)))) {
    finish_trade(std::exchange(state, {std::move(row)}));
  } else if (keeps) {
    state.is_ambiguous = true;
  } else {
    refusals_.check_repetition(row, state.trade, is_new ? kReinstatementAdvice : "");
  }
}

void TradeAmender::restore_trade(Row&& row, TradeState& state) {
  const bool keeps = policy_ == DuplicatePolicy::kKeep;
  if (!keeps && row.file_index != state.trade.file_index && has_date(row.time) && has_date(state.trade.time) &&
      compare_times(row.time, state.trade.time) == TimeRelation::kLater &&
      get_local_day(row.time) > get_local_day(state.trade.time)) {
    refusals_.refuse_row(
        row, row.key, &state.trade,
        "the row may restore the cancelled trade {key} of an earlier day ({earlier}), but a replay of its "
        "own night would book a new trade; give it the time of that trade or a key of its own, or pass "
        "--duplicates keep to restore the trade");
  }
  const bool is_freed_earlier =
      row.file_index != (state.latest.action == RowAction::kReverse ? state.trade : state.latest).file_index;
  if (!keeps && is_freed_earlier) state.restored_range = make_restored_range(state.trade, row);
  remove_row(row);
  row.action = RowAction::kCorrect;
  row.amendment.referenced_key = row.key;
  row.amendment.has_fee = true;  // As for any trade, a null fee is 0.
  if (check_amendment(row, state)) apply_amendment(std::move(row), state);
}

// The stored limits of a position assume the trades that their file had.
void TradeAmender::check_stored_amounts(const TradeState& state) {
  const auto& [trade, latest] = std::tie(state.trade, state.latest);
  if (latest.index == trade.index || !layout_.files[trade.file_index].stored_history) return;
  const bool is_corrected = latest.action == RowAction::kCorrect;
  if (is_corrected && latest.event.book == trade.event.book && latest.event.quantity == trade.event.quantity) return;
  if (!stored_amounts_.may_depend_on(trade, trade.event.book) &&
      !(is_corrected && stored_amounts_.may_depend_on(trade, latest.event.book)))
    return;
  refusals_.refuse_row(
      latest, trade.key, &trade,
      "the {row} changes the trade {key} ({earlier}), on whose position a stated amount in the converted file "
      "{0} may depend; convert the CSV files in one command",
      fmt::string_view(layout_.files[trade.file_index].path));
}

void TradeAmender::finish_trade(TradeState&& state) {
  check_stored_amounts(state);
  if (state.latest.action == RowAction::kCorrect) {
    Row& latest = state.latest;
    if (state.restored_range) add_restored_range(summary_.restored_ranges, latest.event.book, *state.restored_range);
    output_.add_edit({state.trade.index,
                      RowEdit::Kind::kReplace,
                      {{.source = latest.source,
                        .event = latest.event,
                        .currency = latest.currency,
                        .kept_values = std::move(latest.kept_values)}}});
  } else if (state.is_cancelled()) {
    const EventTime& trade_time = state.trade.time;
    const EventTime& cancellation_time = state.latest.time;
    const bool is_misdated = has_date(trade_time) && has_date(cancellation_time) &&
                             compare_times(trade_time, cancellation_time) == TimeRelation::kLater &&
                             get_local_day(trade_time) > get_local_day(cancellation_time);
    output_.add_edit({state.trade.index, is_misdated ? RowEdit::Kind::kRemoveMisdated : RowEdit::Kind::kRemove});
  }
}

// A cancellation may state the values of the trade, or those of its latest correction.
bool TradeAmender::check_amendment(const Row& row, const TradeState& state) {
  const std::string& key = row.amendment.referenced_key;
  const Row& trade = state.trade;
  const Row& latest = state.latest;
  if (state.is_ambiguous) {
    refusals_.refuse_row(row, key, &trade, kAmbiguousKeyMessage);
    return false;
  }
  if (key != trade.key && !state.corrections.has_key(key)) {
    refusals_.refuse_row(
        row, key, &trade,
        "the {row} refers to the key {key}, whose trade has been cancelled and booked again ({earlier})");
    return false;
  }
  if (state.is_cancelled() && !(reinstates_ && row.action == RowAction::kCorrect)) {
    refusals_.refuse_row(row, key, &latest,
                         "the {row} refers to the key {key}, whose trade is already cancelled ({earlier}){}",
                         row.action == RowAction::kCorrect   ? kReinstatementAdvice
                         : policy_ == DuplicatePolicy::kSkip ? ""
                                                             : "; pass --duplicates skip if the files overlap");
    return false;
  }
  if (row.action == RowAction::kCorrect && !row.amendment.has_fee && latest.event.declared_fee != 0) {
    refusals_.refuse_row(
        row, key, &latest,
        "the {row} has no fee, but the trade with the key {key} has one ({earlier}); state the fee that "
        "applies, even if it is 0");
    return false;
  }
  if (layout_.schema.merges_by_time && row.file_index != latest.file_index && !may_be_same_time(row.time, trade.time) &&
      latest.index != trade.index && !may_be_same_time(row.time, latest.time) &&
      compare_times(row.time, latest.time) == TimeRelation::kEarlier) {
    refusals_.refuse_row(
        row, key, &latest,
        "the {row} of the trade {key} is older than an amendment in an earlier file ({earlier}); keys are "
        "matched before --merge-by time, so give the files in the order of their amendments");
    return false;
  }
  // A replay of that file alone would refund the stated fee.
  if (row.action == RowAction::kReverse && row.file_index != trade.file_index && row.amendment.has_fee &&
      latest.event.fee_kind == FeeKind::kDeclared && row.event.declared_fee != latest.event.declared_fee &&
      row.event.declared_fee != trade.event.declared_fee) {
    refusals_.refuse_row(
        row, key, &latest,
        "the reversal has another fee than the trade with the key {key} in an earlier file ({earlier}); state "
        "that fee, or give the row the action \"cancel\"");
    return false;
  }
  const char* value_name = nullptr;
  if (has_date(row.amendment.original_time) && has_date(trade.time) &&
      !may_be_same_time(row.amendment.original_time, trade.time) &&
      !may_be_same_time(row.amendment.original_time, latest.time) &&
      !state.corrections.may_have_time(row.amendment.original_time)) {
    value_name = "original time";
  } else if (row.action == RowAction::kCorrect) {
    value_name = row.event.kind != trade.event.kind ? "kind of event" : nullptr;
  } else if (find_different_value(row, trade, get_book_name(layout_, trade)) != nullptr) {
    value_name = find_different_value(row, latest, get_book_name(layout_, latest));
  }
  if (value_name != nullptr) {
    refusals_.refuse_row(row, key, &latest, "the {row} has another {} than the trade with the key {key} ({earlier})",
                         value_name);
  }
  return value_name == nullptr;
}

}  // namespace rankscan::replay
