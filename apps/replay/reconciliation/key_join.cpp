#include "replay/reconciliation/key_join.hpp"

#include <algorithm>
#include <array>
#include <span>

#include "replay/hash.hpp"
#include "replay/reconciliation/join_refusals.hpp"
#include "replay/reconciliation/key_folding.hpp"
#include "replay/reconciliation/key_spelling.hpp"
#include "replay/reconciliation/trade_amender.hpp"

namespace rankscan::replay {
namespace {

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

  void add_key_check(const OmittedKeyCheck& check) {
    ++summary_.key_check_count;
    output_.add_key_check(check);
  }

  // For a reversal whose trade is not in the input.
  void book_reversal(const Row& row) {
    output_.add_edit({row.index, RowEdit::Kind::kReverse});
    ++summary_.counts.reversal_count;
    const std::string& key = row.amendment.referenced_key;
    // With an original time, the opening books show whether the trade is of an earlier night.
    if (layout_.may_omit_rows() && !key.empty() &&
        (!has_date(row.amendment.original_time) || row.amendment.original_time.is_date()) &&
        policy_ != DuplicatePolicy::kKeep) {
      add_key_check({OmittedKeyCheck::Kind::kReversal,
                     make_skipped_key(key, row.amendment.scope_hash),
                     {key, row.index, row.source}});
    }
    if (row.event.fee_kind == FeeKind::kDeclared && !row.amendment.has_fee) {
      refusals_.refuse_row(
          row, key, nullptr,
          "the reversal has no fee, and its trade is not in the input; state the fee of that trade, even if it "
          "is 0");
    } else if (!key.empty() && first_opaque_file_ < row.file_index) {
      refusals_.refuse_row(
          row, key, nullptr,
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
        if (states[1 - side_index].is_reversed) check_earlier_reversal(*states[1 - side_index].definition, use.row);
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
        add_key_check({OmittedKeyCheck::Kind::kCorrection, key, {key, use.row.index, use.row.source}});
      }
      check.add_row(use.row, use.is_reference, 1 + use.omitted_row_count);
    }
    for (HiddenConflict& conflict : check.list_conflicts()) {
      if (conflict.scope_hash) {
        add_key_check(make_conflict_check(std::move(conflict), has_global_keys_));
      } else {
        summary_.error.report_error(conflict.row_index, [&] { return describe_conflict(layout_, conflict); });
      }
    }
  }

  // The side of `row` selects only between the two sides of one trade. If the key names two trades, one of which may be
  // of an earlier night, `row` may be the negated cancellation of `opposite`.
  void check_opposite_side(const Row& row, const std::optional<Row>& target, const std::optional<Row>& opposite) {
    if (!opposite || !(target ? are_two_trades(*target, *opposite) : may_reverse_trade(row, *opposite))) return;
    refusals_.refuse_row(
        row, row.amendment.referenced_key, &*opposite,
        "the {row} refers to the key {key}, which another trade has on the opposite side ({earlier}); declare "
        "the key, with the date as a part of it if keys restart each day, and \"opposite_cancellations\" if "
        "cancellations are negated (see `rankscan schema`)");
  }

  // A merge can put `trade`, which is on the opposite side and in a later file, before the booked `reversal`.
  void check_earlier_reversal(const Row& reversal, const Row& trade) {
    if (!layout_.schema.merges_by_time || !may_reverse_trade(reversal, trade) || !reversal.time.has_value() ||
        !trade.time.has_value() || compare_times(reversal.time, trade.time) == TimeRelation::kEarlier)
      return;
    refusals_.refuse_row(trade, trade.key, &reversal,
                         "the trade with the key {key} precedes a reversal of that key on the opposite side in an "
                         "earlier file ({earlier}); "
                         "give the files in the order of their amendments");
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
      refusals_.refuse_row(
          row, row.key, &first,
          "the trade with the key {key} follows its own cancellation ({earlier}); sort the rows or the files{}",
          kReinstatementAdvice);
      return;
    }
    // Only the trade's amendments show whether its key is free again.
    const bool may_be_amended = row.action == RowAction::kBook && state.has_trade_row;
    if (!may_be_amended && policy_ == DuplicatePolicy::kKeep) {
      state.is_ambiguous = true;
    } else if (may_be_amended || (refusals_.check_repetition(row, first) && row.action == RowAction::kBook)) {
      add_to_trade(std::move(row), first, state);
    }  // A repeated amendment is skipped where its reference is resolved.
  }

  void resolve_reference(Row&& row, KeyState& state) {
    const std::string key = row.amendment.referenced_key;
    if (row.amendment.is_omitted && (!state.definition || state.is_reversed)) {
      add_key_check({OmittedKeyCheck::Kind::kCorrection, key, {key, row.index, row.source}});
      return;
    }
    if (!state.definition && row.action == RowAction::kReverse) {
      book_reversal(row);
      state = {std::move(row), true};
      return;
    }
    if (!state.definition) {
      refusals_.refuse_row(
          row, key, nullptr, "the {row} refers to the key {key}, but no earlier trade of the input has it{}. {}",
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
      refusals_.refuse_row(row, key, &target,
                           "the {row} refers to the key {key}, whose trade is already reversed ({earlier})");
    } else if (state.is_ambiguous) {
      refusals_.refuse_row(row, key, &target, kAmbiguousKeyMessage);
    } else if (target.action == RowAction::kBook) {
      add_to_trade(std::move(row), target, state);
    } else if (target.action == RowAction::kCorrect) {
      link_to_correction(row.index, target.index);
    } else {
      refusals_.refuse_row(row, key, &target,
                           "the {row} refers to the key {key}, which is that of a cancellation ({earlier})");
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

  template <typename TradeRows>
  void amend_next_trade(TradeRows& rows) {
    const std::uint64_t trade_index = rows.peek_record()->trade_index;
    amender_.begin_trade(rows.take_record().row);
    while (rows.peek_record() != nullptr && rows.peek_record()->trade_index == trade_index) {
      amender_.add_row(rows.take_record().row);
    }
    amender_.finish_rows();
  }

  const InputLayout& layout_;
  const JoinOutput& output_;
  DuplicatePolicy policy_;
  bool reinstates_;
  bool has_global_keys_;
  std::size_t first_opaque_file_;  // Or the file count.
  JoinSummary summary_;
  JoinRefusals refusals_{layout_, summary_.error};
  TradeAmender amender_{layout_, output_, summary_};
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
  key_check_count += other.key_check_count;
  for (const RestoredRange& range : other.restored_ranges) add_restored_range(restored_ranges, range.book, range);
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
