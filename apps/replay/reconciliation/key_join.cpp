#include "replay/reconciliation/key_join.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <map>
#include <tuple>

#include "base/field_codec.hpp"
#include "replay/hash.hpp"
#include "replay/input/book_name.hpp"
#include "replay/input/text.hpp"
#include "replay/reconciliation/correction_history.hpp"
#include "replay/reconciliation/key_folding.hpp"
#include "replay/reconciliation/key_spelling.hpp"
#include "replay/reconciliation/stored_amounts.hpp"
#include "replay/schema/time_relation.hpp"

namespace rankscan::replay {
namespace {

constexpr const char* kAmbiguousKeyMessage =
    "the {row} refers to the key {key}, which several rows have (the first is {earlier})";
constexpr const char* kReinstatementAdvice =
    R"(. If the feed amends a trade by cancelling it and reporting it again, declare "reinstate_cancelled": true)";

// A correction or a cancellation has a key of its own if that differs from its reference.
bool defines_key(const Row& row) { return !row.key.empty() && row.key != row.amendment.referenced_key; }

auto get_compared_values(const Row& row) {
  const Event& event = row.event;
  return std::tie(row.action, event.book, event.kind, event.quantity, event.price, event.fee_kind, event.declared_fee,
                  row.amendment.referenced_key);
}

// What a repetition of the row has too.
struct RowIdentity {
  const Row& row;

  static auto get_fields(auto& self) {
    return std::tuple_cat(get_compared_values(self.row), std::tie(self.row.key, self.row.time.nanoseconds));
  }
};

// A time or a currency that only one row states is no difference.
bool has_equal_values(const Row& left, const Row& right) {
  return get_compared_values(left) == get_compared_values(right) && merge_currencies(left.currency, right.currency) &&
         (!left.time.has_value() || !right.time.has_value() ||
          compare_times(left.time, right.time) == TimeRelation::kEqual);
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

// Otherwise `opposite` is no trade, or the other side of `target`.
bool are_two_trades(const Row& target, const Row& opposite) {
  const bool may_be_one_day =
      (has_date(target.time) && has_date(opposite.time)) || target.file_index == opposite.file_index;
  return opposite.action == RowAction::kBook && !(may_be_one_day && may_be_same_time(target.time, opposite.time));
}

// Only its original time can show that a reversal means a trade of an earlier night instead.
bool may_reverse_trade(const Row& row, const Row& trade) {
  const EventTime& time = row.amendment.original_time;
  return row.action == RowAction::kReverse &&
         (trade.action == RowAction::kBook || trade.action == RowAction::kCorrect) &&
         (!has_date(time) || !has_date(trade.time) || may_be_same_time(time, trade.time));
}

// Gives rows in memory the interface of a sorter.
class SortedTradeRows {
 public:
  explicit SortedTradeRows(std::vector<TradeRow>& rows) : rows_(rows) {
    if (!std::is_sorted(rows.begin(), rows.end())) std::sort(rows.begin(), rows.end());
  }

  [[nodiscard]] const TradeRow* peek_record() const { return rows_.empty() ? nullptr : rows_.data(); }
  [[nodiscard]] TradeRow take_record() { return std::move(std::exchange(rows_, rows_.subspan(1)).front()); }

 private:
  std::span<TradeRow> rows_;
};

class KeyJoin {
 public:
  KeyJoin(const InputLayout& layout, const JoinOutput& output)
      : layout_(layout),
        output_(output),
        policy_(layout.schema.duplicate_policy),
        reinstates_(layout.schema.reinstates_cancelled_trades),
        has_global_keys_(layout.schema.has_global_keys()),
        first_opaque_file_(std::ranges::find_if(layout.files, &LayoutFile::is_opaque) - layout.files.begin()) {}

  JoinSummary resolve_keys(ExternalSorter<KeyUse>& uses) {
    SpellingCheck spellings(layout_);
    while (uses.peek_record() != nullptr) {
      keeps_trade_rows_ = true;
      kept_weight_ = 0;
      resolve_next_key(uses, spellings);
      for (SortedTradeRows rows(kept_trade_rows_); rows.peek_record() != nullptr;) amend_next_trade(rows);
      kept_trade_rows_.clear();
    }
    spellings.report_errors(summary_.error);
    return std::move(summary_);
  }

  // A row whose correction is missing is dropped: that correction has been refused, and is earlier.
  JoinSummary follow_links(ExternalSorter<ChainLink>& links) {
    std::optional<ChainLink> correction;
    while (links.peek_record() != nullptr) {
      const ChainLink link = links.take_record();
      if (link.kind != ChainLink::Kind::kLaterAmendment) {
        if (link.kind != ChainLink::Kind::kEarlierCorrection) output_.add_link(link);
        correction = link;
      } else if (correction && correction->row_index == link.row_index) {
        if (correction->kind == ChainLink::Kind::kEarlierCorrection) {
          link_to_correction(link.other_index, correction->other_index);
        } else {
          link_unsent_row(link.other_index, correction->other_index, correction->trade_partition);
        }
      }
    }
    return std::move(summary_);
  }

  JoinSummary amend_trades(ExternalSorter<TradeRow>& rows) {
    while (rows.peek_record() != nullptr) amend_next_trade(rows);
    return std::move(summary_);
  }

 private:
  // The rows of one key so far.
  struct KeyState {
    std::optional<Row> definition;  // Or a reversal that refers to the key.
    bool is_reversed = false;
    bool is_ambiguous = false;
    bool has_trade_row = false;  // add_trade_row has got the definition.
  };

  template <typename... Arguments>
  void refuse_row(const Row& row, const std::string& key, const Row* earlier_row, std::string_view format,
                  const Arguments&... arguments) {
    summary_.error.report_error(row.index, [&] {
      return fmt::format(
          "{}: {}", layout_.describe_row(row.source),
          fmt::format(fmt::runtime(format), arguments..., fmt::arg("key", quote_key(key)),
                      fmt::arg("row", row.action == RowAction::kCorrect ? "correction" : "cancellation"),
                      fmt::arg("earlier", earlier_row ? layout_.describe_row(earlier_row->source) : "")));
    });
  }

  [[nodiscard]] BookName get_book_name(const Row& row) const {
    return split_book_name(layout_.books.get_names()[row.event.book]);
  }

  void remove_row(const Row& row) { output_.add_edit({row.index, RowEdit::Kind::kRemove}); }

  // For a reversal whose trade is not in the input.
  void book_reversal(const Row& row) {
    output_.add_edit({row.index, RowEdit::Kind::kReverse});
    ++summary_.counts.reversal_count;
    const std::string& key = row.amendment.referenced_key;
    // With an original time, the opening books show whether the trade is of an earlier night.
    if (layout_.has_skipped_rows && !key.empty() && !has_date(row.amendment.original_time) &&
        policy_ != DuplicatePolicy::kKeep) {
      summary_.unmatched_reversals.push_back({make_skipped_key(key, row.amendment.scope_hash), row.index, row.source});
    }
    if (row.event.fee_kind == FeeKind::kDeclared && !row.amendment.has_fee) {
      refuse_row(row, key, nullptr,
                 "the reversal has no fee, and its trade is not in the input; state the fee of that trade, even if it "
                 "is 0");
    } else if (!key.empty() && first_opaque_file_ < row.file_index) {
      refuse_row(row, key, nullptr,
                 "the reversal refers to the key {key}, and {0} is already converted and lacks the keys of some of its "
                 "rows, so it may have cancelled or corrected that trade; convert the CSV files in one command",
                 fmt::string_view(layout_.files[first_opaque_file_].path));
    }
  }

  void add_trade_row(TradeRow&& row) {
    kept_weight_ += row.row.get_weight();
    kept_trade_rows_.push_back(std::move(row));
    if (!keeps_trade_rows_ || kept_weight_ > layout_.limits.sort_run_length) release_trade_rows();
  }

  void release_trade_rows() {
    keeps_trade_rows_ = false;
    summary_.trade_row_count += kept_trade_rows_.size();
    for (const TradeRow& row : kept_trade_rows_) output_.add_trade_row(row);
    kept_trade_rows_.clear();
  }

  void resolve_next_key(ExternalSorter<KeyUse>& uses, SpellingCheck& spellings) {
    const std::string key = uses.peek_record()->get_key();
    const std::uint32_t scope = uses.peek_record()->scope;
    if (key.empty()) {
      book_reversal(uses.take_record().row);
      return;
    }
    if (scope == kFilterScope) {
      check_hidden_amendments(uses, key);
      return;
    }
    std::array<KeyState, 2> states;  // An undeclared key has one for each side.
    while (uses.peek_record() != nullptr && uses.peek_record()->scope == scope &&
           uses.peek_record()->get_key() == key) {
      KeyUse use = uses.take_record();
      if (use.row.action == RowAction::kBook) spellings.add_row(use.hash, use.row);
      if (use.row.action == RowAction::kReverse && use.is_reference) spellings.add_reversal(use.hash, use.row);
      const std::size_t side_index = !has_global_keys_ && use.row.event.quantity < 0 ? 1 : 0;
      KeyState& state = states[side_index];
      if (use.is_reference) {
        check_opposite_side(use.row, state.definition, states[1 - side_index].definition);
        resolve_reference(std::move(use.row), state);
      } else if (state.definition && !(state.is_reversed && reinstates_ && use.row.action == RowAction::kBook)) {
        resolve_repetition(std::move(use.row), *state.definition, state);
      } else {
        state = {std::move(use.row)};
      }
    }
  }

  void check_hidden_amendments(ExternalSorter<KeyUse>& uses, const std::string& key) {
    HiddenAmendmentCheck check(layout_);
    while (uses.peek_record() != nullptr && uses.peek_record()->scope == kFilterScope &&
           uses.peek_record()->get_key() == key) {
      const KeyUse use = uses.take_record();
      if (use.row.amendment.hidden == HiddenAmendment::kBookCorrection) {
        summary_.omitted_corrections.push_back({key, use.row.index, use.row.source});
      }
      check.add_row(use.row, use.is_reference, 1 + use.omitted_row_count);
    }
    for (HiddenConflict& conflict : check.list_conflicts()) {
      if (conflict.scope_hash) {
        summary_.scoped_conflicts.push_back(std::move(conflict));
      } else {
        summary_.error.report_error(conflict.row_index, [&] { return describe_conflict(layout_, conflict); });
      }
    }
  }

  // The side of `row` selects only between the two sides of one trade. If the key names two trades, one of which may be
  // of an earlier night, `row` may be the negated cancellation of `opposite`.
  void check_opposite_side(const Row& row, const std::optional<Row>& target, const std::optional<Row>& opposite) {
    if (!opposite || !(target ? are_two_trades(*target, *opposite) : may_reverse_trade(row, *opposite))) return;
    refuse_row(row, row.amendment.referenced_key, &*opposite,
               "the {row} refers to the key {key}, which another trade has on the opposite side ({earlier}); declare "
               "the key, with the date as a part of it if keys restart each day, and \"opposite_cancellations\" if "
               "cancellations are negated (see `rankscan schema`)");
  }

  void add_to_trade(Row&& row, const Row& trade, KeyState& state) {
    if (!std::exchange(state.has_trade_row, true)) add_trade_row({trade.index, trade});
    if (row.action == RowAction::kCorrect && defines_key(row)) {
      // A trade with one correction needs no further stage. Further ones would fill the join's checkpoint.
      if (!keeps_trade_rows_) return link_unsent_row(row.index, trade.index, output_.partition);
      release_trade_rows();
      output_.add_link({row.index, ChainLink::Kind::kTrade, trade.index, output_.partition});
    }
    add_trade_row({trade.index, std::move(row)});
  }

  void resolve_repetition(Row&& row, const Row& first, KeyState& state) {
    if (state.is_reversed) {
      refuse_row(row, row.key, &first,
                 "the trade with the key {key} follows its own cancellation ({earlier}); sort the rows or the files{}",
                 kReinstatementAdvice);
      return;
    }
    // Only the trade's amendments show whether its key is free again.
    const bool may_be_amended = row.action == RowAction::kBook && state.has_trade_row;
    if (!may_be_amended && policy_ == DuplicatePolicy::kKeep) {
      state.is_ambiguous = true;
    } else if (may_be_amended || (check_repetition(row, first) && row.action == RowAction::kBook)) {
      add_to_trade(std::move(row), first, state);
    }  // A repeated amendment is skipped where its reference is resolved.
  }

  // Returns whether `row` may be skipped.
  bool check_repetition(const Row& row, const Row& first, const char* advice = "") {
    if (!has_equal_values(row, first)) {
      refuse_row(
          row, row.key, &first,
          "the key {key} repeats that of an earlier row ({earlier}) with other values. If a key is unique only "
          "within a day or a venue, declare that column as a part of it; if the row is a correction, declare its "
          "action (see `rankscan schema`); if both rows apply, pass --duplicates keep{}",
          advice);
    } else if (policy_ == DuplicatePolicy::kRefuse) {
      refuse_row(row, row.key, &first,
                 "the key {key} repeats that of an earlier row ({earlier}); pass --duplicates skip to apply the row "
                 "once, or --duplicates keep if both rows apply{}",
                 advice);
    } else {
      return true;
    }
    return false;
  }

  void resolve_reference(Row&& row, KeyState& state) {
    const std::string key = row.amendment.referenced_key;
    if (row.amendment.is_omitted && (!state.definition || state.is_reversed)) {
      summary_.omitted_corrections.push_back({key, row.index, row.source});
      return;
    }
    if (!state.definition && row.action == RowAction::kReverse) {
      book_reversal(row);
      state = {std::move(row), true};
      return;
    }
    if (!state.definition) {
      refuse_row(row, key, nullptr, "the {row} refers to the key {key}, but no earlier trade of the input has it{}. {}",
                 has_global_keys_ ? "" : " in that book and on that side",
                 row.action == RowAction::kCorrect
                     ? "Correct a trade of an earlier night by a reversal and a new trade"
                     : "If the trade is of an earlier night, declare the action \"reverse\"; if the row has the "
                       "opposite sign, declare the key and \"opposite_cancellations\" (see `rankscan schema`)");
      return;
    }
    const Row& target = *state.definition;
    if (state.is_reversed && policy_ == DuplicatePolicy::kSkip && row.key == target.key &&
        has_equal_values(row, target)) {
      ++summary_.counts.duplicate_count;
    } else if (state.is_reversed) {
      refuse_row(row, key, &target, "the {row} refers to the key {key}, whose trade is already reversed ({earlier})");
    } else if (state.is_ambiguous) {
      refuse_row(row, key, &target, kAmbiguousKeyMessage);
    } else if (target.action == RowAction::kBook) {
      add_to_trade(std::move(row), target, state);
    } else if (target.action == RowAction::kCorrect) {
      link_to_correction(row.index, target.index);
    } else {
      refuse_row(row, key, &target, "the {row} refers to the key {key}, which is that of a cancellation ({earlier})");
    }
  }

  void link_unsent_row(std::uint64_t row_index, std::uint64_t trade_index, std::uint32_t trade_partition) {
    summary_.has_unsent_row = true;
    output_.add_link({row_index, ChainLink::Kind::kTradeOfUnsentRow, trade_index, trade_partition});
  }

  void link_to_correction(std::uint64_t row_index, std::uint64_t correction_index) {
    summary_.has_unresolved_link = true;
    output_.add_link({row_index, ChainLink::Kind::kEarlierCorrection, correction_index});
    output_.add_link({correction_index, ChainLink::Kind::kLaterAmendment, row_index});
  }

  static Hash128 hash_identity(const Row& row) { return hash_bytes_128(encode_fields(RowIdentity{row})); }

  // The rows of one trade so far.
  struct TradeState {
    Row trade;
    Row latest = trade;
    CorrectionHistory corrections{};
    bool is_ambiguous = false;  // Another trade with its key stands too.

    [[nodiscard]] bool is_cancelled() const noexcept {
      return latest.action != RowAction::kBook && latest.action != RowAction::kCorrect;
    }
  };

  template <typename TradeRows>
  void amend_next_trade(TradeRows& rows) {
    const Row first = rows.take_record().row;
    TradeState state{first};
    Hash128 latest_identity = hash_identity(first);
    // After the first, with their files. Without DuplicatePolicy::kSkip, only the corrections.
    std::map<Hash128, std::uint32_t> applied_rows;
    std::optional<Row> outdated_repetition;  // The last row so far, if it repeats another row than the latest.
    while (rows.peek_record() != nullptr && rows.peek_record()->trade_index == first.index) {
      Row row = rows.take_record().row;
      const Hash128 identity = hash_identity(row);
      const bool repeats_trade = has_equal_values(row, state.trade);
      outdated_repetition.reset();
      if (policy_ == DuplicatePolicy::kSkip &&
          (repeats_trade || has_equal_values(row, first) || !applied_rows.emplace(identity, row.file_index).second)) {
        ++summary_.counts.duplicate_count;
        if (row.action == RowAction::kBook) remove_row(row);
        if (repeats_trade ? state.latest.index != state.trade.index : identity != latest_identity) {
          outdated_repetition = std::move(row);
        }
        continue;
      }
      if (policy_ == DuplicatePolicy::kRefuse && row.action == RowAction::kCorrect) {
        const auto [entry, is_new] = applied_rows.emplace(identity, row.file_index);
        if (!is_new && identity != latest_identity) check_repeated_correction(row, entry->second, state.latest);
      }
      latest_identity = identity;
      if (row.amendment.is_omitted && state.is_cancelled()) continue;
      if (row.action == RowAction::kBook) {
        book_key_again(std::move(row), state);
      } else if (check_amendment(row, state)) {
        apply_amendment(std::move(row), state);
      }
    }
    // An overlap that repeats a row also repeats the later ones. Without them, the row may book the trade again.
    if (outdated_repetition && layout_.files.back().is_complete) {
      refuse_row(
          *outdated_repetition, first.key, &state.latest,
          "the row repeats an earlier one of the trade {key}, but that trade's last amendment ({earlier}) is not "
          "repeated, so the row may book it again; give a trade that is booked again a key of its own, or remove the "
          "row");
    }
    finish_trade(std::move(state));
  }

  // A trade may be corrected back to earlier values, but such a row is no older than the correction that it undoes.
  void check_repeated_correction(const Row& row, std::uint32_t first_file_index, const Row& latest) {
    if (row.file_index == first_file_index && may_be_same_time(row.time, latest.time)) return;
    refuse_row(
        row, row.amendment.referenced_key, &latest,
        "the correction repeats an earlier one of the trade {key}, and would undo a later amendment ({earlier}); "
        "remove the row, or pass --duplicates skip if the files overlap, or --duplicates keep if it applies");
  }

  void apply_amendment(Row&& row, TradeState& state) {
    if (state.is_cancelled()) --summary_.counts.cancellation_count;
    ++(row.action == RowAction::kCorrect ? summary_.counts.correction_count : summary_.counts.cancellation_count);
    if (defines_key(row)) state.corrections.add_key(row.key);
    if (state.latest.action == RowAction::kCorrect) state.corrections.add_time(state.latest.time);
    state.latest = std::move(row);
  }

  // A cancellation frees an undeclared key, unless it has another key itself. An equal row in another file may be an
  // overlap instead.
  void book_key_again(Row&& row, TradeState& state) {
    const bool keeps = policy_ == DuplicatePolicy::kKeep;
    const bool is_new = state.is_cancelled() &&
                        (keeps || row.file_index == state.latest.file_index || !has_equal_values(row, state.trade));
    if (is_new && reinstates_) {
      if (!keeps && row.file_index != state.trade.file_index && has_date(row.time) && has_date(state.trade.time) &&
          compare_times(row.time, state.trade.time) == TimeRelation::kLater &&
          get_local_day(row.time) > get_local_day(state.trade.time)) {
        refuse_row(row, row.key, &state.trade,
                   "the row may restore the cancelled trade {key} of an earlier day ({earlier}), but a replay of its "
                   "own night would book a new trade; give it the time of that trade or a key of its own, or pass "
                   "--duplicates keep to restore the trade");
      }
      remove_row(row);
      row.action = RowAction::kCorrect;
      row.amendment.referenced_key = row.key;
      row.amendment.has_fee = true;  // As for any trade, a null fee is 0.
      if (check_amendment(row, state)) apply_amendment(std::move(row), state);
    } else if (is_new && (keeps || (!has_global_keys_ && !defines_key(state.latest)))) {
      finish_trade(std::exchange(state, {std::move(row)}));
    } else if (keeps) {
      state.is_ambiguous = true;
    } else {
      check_repetition(row, state.trade, is_new ? kReinstatementAdvice : "");
    }
  }

  // The stored limits of a position assume the trades that their file had.
  void check_stored_amounts(const TradeState& state) {
    const auto& [trade, latest] = std::tie(state.trade, state.latest);
    if (latest.index == trade.index || !layout_.files[trade.file_index].stored_history) return;
    const bool is_corrected = latest.action == RowAction::kCorrect;
    if (is_corrected && latest.event.book == trade.event.book && latest.event.quantity == trade.event.quantity) return;
    if (!stored_amounts_.may_depend_on(trade, trade.event.book) &&
        !(is_corrected && stored_amounts_.may_depend_on(trade, latest.event.book)))
      return;
    refuse_row(latest, trade.key, &trade,
               "the {row} changes the trade {key} ({earlier}), on whose position a stated amount in the converted file "
               "{0} may depend; convert the CSV files in one command",
               fmt::string_view(layout_.files[trade.file_index].path));
  }

  void finish_trade(TradeState&& state) {
    check_stored_amounts(state);
    if (state.latest.action == RowAction::kCorrect) {
      Row& latest = state.latest;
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
  bool check_amendment(const Row& row, const TradeState& state) {
    const std::string& key = row.amendment.referenced_key;
    const Row& trade = state.trade;
    const Row& latest = state.latest;
    if (state.is_ambiguous) {
      refuse_row(row, key, &trade, kAmbiguousKeyMessage);
      return false;
    }
    if (key != trade.key && !state.corrections.has_key(key)) {
      refuse_row(row, key, &trade,
                 "the {row} refers to the key {key}, whose trade has been cancelled and booked again ({earlier})");
      return false;
    }
    if (state.is_cancelled() && !(reinstates_ && row.action == RowAction::kCorrect)) {
      refuse_row(row, key, &latest, "the {row} refers to the key {key}, whose trade is already cancelled ({earlier}){}",
                 row.action == RowAction::kCorrect   ? kReinstatementAdvice
                 : policy_ == DuplicatePolicy::kSkip ? ""
                                                     : "; pass --duplicates skip if the files overlap");
      return false;
    }
    if (row.action == RowAction::kCorrect && !row.amendment.has_fee && latest.event.declared_fee != 0) {
      refuse_row(row, key, &latest,
                 "the {row} has no fee, but the trade with the key {key} has one ({earlier}); state the fee that "
                 "applies, even if it is 0");
      return false;
    }
    if (layout_.schema.merges_by_time && row.action == RowAction::kCorrect && row.file_index != latest.file_index &&
        !may_be_same_time(row.time, trade.time) && latest.index != trade.index &&
        !may_be_same_time(row.time, latest.time) && compare_times(row.time, latest.time) == TimeRelation::kEarlier) {
      refuse_row(row, key, &latest,
                 "the {row} of the trade {key} is older than an amendment in an earlier file ({earlier}); keys are "
                 "matched before --merge-by time, so give the files in the order of their amendments");
      return false;
    }
    // A replay of that file alone would refund the stated fee.
    if (row.action == RowAction::kReverse && row.file_index != trade.file_index && row.amendment.has_fee &&
        latest.event.fee_kind == FeeKind::kDeclared && row.event.declared_fee != latest.event.declared_fee &&
        row.event.declared_fee != trade.event.declared_fee) {
      refuse_row(row, key, &latest,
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
    } else if (find_different_value(row, trade, get_book_name(trade)) != nullptr) {
      value_name = find_different_value(row, latest, get_book_name(latest));
    }
    if (value_name != nullptr) {
      refuse_row(row, key, &latest, "the {row} has another {} than the trade with the key {key} ({earlier})",
                 value_name);
    }
    return value_name == nullptr;
  }

  const InputLayout& layout_;
  const JoinOutput& output_;
  DuplicatePolicy policy_;
  bool reinstates_;
  bool has_global_keys_;
  std::size_t first_opaque_file_;  // Or the file count.
  StoredAmounts stored_amounts_{layout_};
  JoinSummary summary_;
  // The rows of the current key's trades, while no other key can add to them and they are few.
  bool keeps_trade_rows_ = false;
  std::vector<TradeRow> kept_trade_rows_;
  std::size_t kept_weight_ = 0;
};

}  // namespace

void JoinSummary::add_summary(const JoinSummary& other) {
  counts.add_counts(other.counts);
  trade_row_count += other.trade_row_count;
  has_unresolved_link |= other.has_unresolved_link;
  has_unsent_row |= other.has_unsent_row;
  error.add_error(other.error);
  omitted_corrections.insert(omitted_corrections.end(), other.omitted_corrections.begin(),
                             other.omitted_corrections.end());
  unmatched_reversals.insert(unmatched_reversals.end(), other.unmatched_reversals.begin(),
                             other.unmatched_reversals.end());
  scoped_conflicts.insert(scoped_conflicts.end(), other.scoped_conflicts.begin(), other.scoped_conflicts.end());
}

std::uint64_t hash_key_use(const InputLayout& layout, const KeyUse& use) {
  // A reversal without a key meets no other row, and may go to any partition.
  const std::uint64_t seed = use.get_key().empty() ? use.row.index : use.scope;
  return hash_object(fold_key(use.get_key(), count_key_parts(layout.schema)), seed) & layout.limits.hash_mask;
}

void add_key_uses(const InputLayout& layout, Row row, const std::function<void(KeyUse&)>& add_use,
                  std::uint32_t omitted_row_count) {
  KeyUse use{.scope = layout.schema.has_global_keys() ? 0 : row.event.book,
             .row = std::move(row),
             .omitted_row_count = omitted_row_count};
  const auto add_key = [&](bool is_reference) {
    use.is_reference = is_reference;
    use.hash = hash_key_use(layout, use);
    add_use(use);
  };
  const bool has_reference = !use.row.amendment.referenced_key.empty();
  if (use.row.amendment.hidden == HiddenAmendment::kNone) {
    if (defines_key(use.row)) add_key(false);
    if (has_reference || use.row.action == RowAction::kReverse) add_key(true);
  }
  if (layout.schema.filters.empty()) return;
  use.scope = kFilterScope;
  if (defines_key(use.row)) add_key(false);
  if (has_reference) add_key(true);
}

JoinSummary resolve_keys(const InputLayout& layout, ExternalSorter<KeyUse>& uses, const JoinOutput& output) {
  return KeyJoin(layout, output).resolve_keys(uses);
}

JoinSummary follow_links(const InputLayout& layout, ExternalSorter<ChainLink>& links, const JoinOutput& output) {
  return KeyJoin(layout, output).follow_links(links);
}

JoinSummary amend_trades(const InputLayout& layout, ExternalSorter<TradeRow>& rows, const JoinOutput& output) {
  return KeyJoin(layout, output).amend_trades(rows);
}

}  // namespace rankscan::replay
