#include "replay/input/csv/omitted_orders.hpp"

#include <fmt/format.h>

#include <utility>

#include "replay/input/input_error.hpp"

namespace rankscan::replay {

void OmittedOrderChecker::check_row(const RowDetails& details) {
  if ((details.role == RowRole::kOmittedOrder) == is_reversed_) {
    if (newer_hashes_.size() == RecentEvents::kMaxDistance) {
      older_hashes_ = std::exchange(newer_hashes_, {});
    }
    newer_hashes_.insert(details.value_hash);
  } else if (newer_hashes_.contains(details.value_hash) || older_hashes_.contains(details.value_hash)) {
    throw InputError(fmt::format(
        "line {}: --where omits a cancelled row that has the symbol, quantity and price of an earlier trade; remove "
        "both "
        "rows if it cancels that trade, or add --where-not with its status if such rows are unexecuted orders",
        details.line));
  }
}

}  // namespace rankscan::replay
