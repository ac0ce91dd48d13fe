#include "replay/reconciliation/hidden_amendments.hpp"

#include <algorithm>
#include <utility>

namespace rankscan::replay {

void HiddenAmendmentCheck::add_row(Row&& row, bool is_reference) {
  const Amendment& amendment = row.amendment;
  if (!is_reference) {
    if (row.action != RowAction::kBook && row.action != RowAction::kCorrect) return;
    (row.event.quantity < 0 ? has_sale_ : has_purchase_) = true;
    standing_count_ = has_global_keys_ ? 1 : standing_count_ + 1;
    trade_ = std::move(row);
  } else if (amendment.hidden == HiddenAmendment::kNone) {
    if (row.action == RowAction::kCorrect) {
      --unexplained_count_;
      standing_count_ = std::max<std::int64_t>(standing_count_, 1);  // It may reinstate the trade.
    } else {
      standing_count_ = std::max<std::int64_t>(standing_count_ - 1, 0);
    }
  } else if (trade_) {
    // Both sides of a trade may have one undeclared key.
    const bool may_be_repetition = amendment.hidden == HiddenAmendment::kCorrection;
    if (!may_be_repetition && !has_global_keys_ && amendment.has_side &&
        !(amendment.is_sale ? has_sale_ : has_purchase_)) {
      return;
    }
    unexplained_count_ += may_be_repetition ? 1 : 0;
    std::optional<Row>& first_row = may_be_repetition ? repeated_correction_ : conflict_;
    if (!first_row) first_row = std::move(row);
  }
}

const Row* HiddenAmendmentCheck::find_conflict() const noexcept {
  if (standing_count_ == 0) return nullptr;
  if (conflict_) return &*conflict_;
  return unexplained_count_ > 0 && repeated_correction_ ? &*repeated_correction_ : nullptr;
}

}  // namespace rankscan::replay
