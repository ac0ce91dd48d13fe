// Applies the amendments and repetitions of one trade in their order, and gives the trade its edit.
#pragma once

#include <cstdint>
#include <map>
#include <optional>

#include "replay/hash.hpp"
#include "replay/reconciliation/correction_history.hpp"
#include "replay/reconciliation/join_refusals.hpp"
#include "replay/reconciliation/key_join.hpp"
#include "replay/reconciliation/stored_amounts.hpp"

namespace rankscan::replay {

class TradeAmender {
 public:
  // All outlive the object.
  TradeAmender(const InputLayout& layout, const JoinOutput& output, JoinSummary& summary) noexcept
      : layout_(layout), output_(output), summary_(summary) {}

  // For each trade, these are called in this order, and the second for each of its later rows.
  void begin_trade(Row&& trade);
  void add_row(Row&& row);
  void finish_rows();

 private:
  // The rows of one trade so far. A cancellation can free the key for another trade.
  struct TradeState {
    Row trade;
    Row latest = trade;
    CorrectionHistory corrections{};
    bool is_ambiguous = false;  // Another trade with its key stands too.
    // Set by a row that has restored the trade, but would book a new one in a replay that begins with its file.
    std::optional<RestoredRange> restored_range{};

    [[nodiscard]] bool is_cancelled() const noexcept {
      return latest.action != RowAction::kBook && latest.action != RowAction::kCorrect;
    }
  };

  void remove_row(const Row& row) { output_.add_edit({row.index, RowEdit::Kind::kRemove}); }
  void check_repeated_correction(const Row& row, std::uint32_t first_file_index, const Row& latest);
  void apply_amendment(Row&& row, TradeState& state);
  void book_key_again(Row&& row, TradeState& state);
  void restore_trade(Row&& row, TradeState& state);
  void check_stored_amounts(const TradeState& state);
  void finish_trade(TradeState&& state);
  [[nodiscard]] bool check_amendment(const Row& row, const TradeState& state);

  const InputLayout& layout_;
  const JoinOutput& output_;
  JoinSummary& summary_;
  JoinRefusals refusals_{layout_, summary_.error};
  StoredAmounts stored_amounts_{layout_};
  DuplicatePolicy policy_ = layout_.schema.duplicate_policy;
  bool reinstates_ = layout_.schema.reinstates_cancelled_trades;
  bool has_global_keys_ = layout_.schema.has_global_keys();

  // Of the current trade.
  Row first_;
  TradeState state_;
  Hash128 latest_identity_{};
  // After the first, with their files. Without DuplicatePolicy::kSkip, only the corrections.
  std::map<Hash128, std::uint32_t> applied_rows_;
  std::optional<Row> outdated_repetition_;  // The last row so far, if it repeats another row than the latest.
};

}  // namespace rankscan::replay
