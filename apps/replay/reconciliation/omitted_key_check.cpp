#include "replay/reconciliation/omitted_key_check.hpp"

#include <fmt/format.h>

#include <utility>

namespace rankscan::replay {

std::string OmittedKeyCheck::describe_refusal(const InputLayout& layout) const {
  if (kind == Kind::kCorrection) {
    return fmt::format(
        "{}: the correction refers to the key {}, but no trade of the omitted books has it, so it may move a trade "
        "out of a book that the filters select. If that trade is of an earlier night, correct it by a reversal and a "
        "new trade; otherwise declare the key",
        layout.describe_row(amendment.source), quote_key(amendment.referenced_key));
  }
  if (kind == Kind::kReversal) {
    return fmt::format(
        "{}: the reversal refers to the key of a row that a filter or its action skips; skip the reversal too. If "
        "its trade is of an earlier night, declare that trade's time with the role original-time, or pass "
        "--duplicates keep",
        layout.describe_row(amendment.source));
  }
  return describe_conflict(layout, amendment);
}

OmittedKeyCheck make_conflict_check(HiddenConflict conflict, bool has_global_keys) {
  std::string key = conflict.precedes_trade && has_global_keys
                        ? make_skipped_key(conflict.referenced_key, 0)
                        : make_scoped_key(conflict.referenced_key, conflict.scope_hash.value_or(0));
  return {conflict.precedes_trade ? OmittedKeyCheck::Kind::kReinstatement : OmittedKeyCheck::Kind::kScopedConflict,
          std::move(key), std::move(conflict)};
}

}  // namespace rankscan::replay
