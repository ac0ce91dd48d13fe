#include "replay/reconciliation/hidden_amendments.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "replay/input/book_name.hpp"

namespace rankscan::replay {

std::string describe_conflict(const InputLayout& layout, const HiddenConflict& conflict) {
  return fmt::format(
      "{}: a filter omits this {}, but keeps a trade with its key {} ({}); change the filter so that it treats both "
      "rows alike. {}",
      layout.describe_row(conflict.source), removes_trade(conflict.hidden) ? "cancellation" : "correction",
      quote_key(conflict.referenced_key), layout.describe_row(conflict.trade_source),
      layout.schema.has_global_keys()
          ? "If they are different trades, declare the filtered column as a key-scope too"
          : "If a correction moves the trade, declare the key; if they are different trades, also declare the "
            "filtered column as a key-scope (see `rankscan schema`)");
}

HiddenAmendmentCheck::Scope HiddenAmendmentCheck::make_scope(const std::string& book_name, bool is_sale) const {
  return has_global_keys_ ? Scope() : Scope(book_name, is_sale);
}

void HiddenAmendmentCheck::add_row(const Row& row, bool is_reference, std::uint32_t row_count) {
  row.amendment.hidden == HiddenAmendment::kNone ? add_kept_row(row, is_reference, row_count) : add_hidden_row(row);
}

void HiddenAmendmentCheck::add_kept_row(const Row& row, bool is_reference, std::uint32_t row_count) {
  const bool is_trade = row.action == RowAction::kBook || row.action == RowAction::kCorrect;
  if (!is_reference && !is_trade) return;
  const Event& event = row.event;
  const std::string book_name = row.amendment.has_book ? layout_.books.get_names()[event.book] : "";
  const Scope scope = make_scope(book_name, event.quantity < 0);
  if (is_reference && !trades_.contains(scope)) return;
  KeptTrades& trades = trades_[scope];
  if (!is_reference) {
    if (auto removal = omitted_removals_.extract(scope)) {
      reinstatements_.emplace_back(std::move(removal.mapped())).trade_source = row.source;
    }
    trades.source = last_sources_[event.quantity < 0 ? 1 : 0].emplace(row.source);
    trades.standing_count = has_global_keys_ ? 1 : trades.standing_count + row_count;
  } else if (is_trade) {
    trades.standing_count = std::max<std::int64_t>(trades.standing_count, 1);  // It may reinstate the trade.
    trades.kept_corrections.insert(
        trades.last_kept_correction.emplace(book_name, event.quantity, event.price, event.declared_fee));
    trades.last_hidden_correction.reset();
  } else {
    trades.standing_count = std::max<std::int64_t>(trades.standing_count - 1, 0);
  }
}

void HiddenAmendmentCheck::add_hidden_row(const Row& row) {
  const Amendment& amendment = row.amendment;
  std::string book_name;
  if (!amendment.symbol.empty()) join_book_name({amendment.account, amendment.symbol}, book_name);
  HiddenConflict conflict{amendment.referenced_key, row.index, row.source, {}, amendment.hidden, std::nullopt};
  const auto entry = trades_.find(make_scope(book_name, amendment.is_sale));
  if (entry != trades_.end() && (has_global_keys_ || amendment.has_side)) {
    KeptTrades& trades = entry->second;
    conflict.trade_source = trades.source;
    if (amendment.hidden == HiddenAmendment::kCorrection) {
      const Event& event = row.event;
      trades.hidden_corrections.emplace(
          trades.last_hidden_correction.emplace(book_name, event.quantity, event.price, event.declared_fee), conflict);
    } else if (!trades.removal) {
      trades.removal = conflict;
    }
    return;
  }
  if (layout_.schema.reinstates_cancelled_trades && removes_trade(amendment.hidden)) {
    HiddenConflict& removal = omitted_removals_[make_scope(book_name, amendment.is_sale)] = conflict;
    removal.precedes_trade = true;
    // The reversal of an earlier night's trade leaves nothing to restore.
    if (amendment.hidden == HiddenAmendment::kReversal) removal.scope_hash = amendment.scope_hash;
  }
  // A reversal needs no trade in its book.
  if (amendment.hidden == HiddenAmendment::kReversal && amendment.has_side && !book_name.empty()) return;
  // Both sides of a trade may have one undeclared key.
  const bool has_side = amendment.has_side && amendment.hidden != HiddenAmendment::kCorrection;
  const std::size_t side_index = amendment.is_sale ? 1 : 0;
  const std::optional<SourceRow>& source =
      last_sources_[has_side || last_sources_[side_index] ? side_index : 1 - side_index];
  if (!source) return;
  conflict.trade_source = *source;
  conflict.scope_hash = amendment.scope_hash;
  other_book_rows_.emplace_back(std::move(conflict), has_side ? std::optional(amendment.is_sale) : std::nullopt);
}

std::vector<HiddenConflict> HiddenAmendmentCheck::list_conflicts() const {
  std::vector<HiddenConflict> conflicts = reinstatements_;
  std::array<bool, 2> has_standing_trade{};  // By side.
  for (const auto& [scope, trades] : trades_) {
    if (trades.standing_count == 0) continue;
    has_standing_trade[scope.second ? 1 : 0] = true;
    if (trades.removal) conflicts.push_back(*trades.removal);
    for (const auto& [values, conflict] : trades.hidden_corrections) {
      const bool undoes_correction = values == trades.last_hidden_correction && values != trades.last_kept_correction;
      if (undoes_correction || !trades.kept_corrections.contains(values)) conflicts.push_back(conflict);
    }
  }
  for (const auto& [conflict, is_sale] : other_book_rows_) {
    if ((has_standing_trade[0] && is_sale != true) || (has_standing_trade[1] && is_sale != false)) {
      conflicts.push_back(conflict);
    }
  }
  return conflicts;
}

}  // namespace rankscan::replay
