// Finds a cancelled row that --where omits as an order, although it may cancel an earlier trade with equal values.
#pragma once

#include <cstdint>
#include <unordered_set>

#include "replay/input/csv/recent_events.hpp"

namespace rankscan::replay {

class OmittedOrderChecker {
 public:
  explicit OmittedOrderChecker(RowOrder row_order) : is_reversed_(row_order == RowOrder::kReverse) {}

  // For each row with a value_hash, in the order of reading. Throws InputError.
  void check_row(const RowDetails& details);

 private:
  bool is_reversed_;
  // Together they hold at least the latest RecentEvents::kMaxDistance hashes.
  std::unordered_set<std::uint64_t> newer_hashes_;
  std::unordered_set<std::uint64_t> older_hashes_;
};

}  // namespace rankscan::replay
