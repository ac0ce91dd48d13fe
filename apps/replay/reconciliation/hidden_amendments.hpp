// Finds an amendment that a filter omits, although it may be meant for a trade that the filter keeps. The omitted
// trades are unknown, so only the kept rows with its key can show that it belongs to another one.
#pragma once

#include <cstdint>
#include <optional>

#include "replay/reconciliation/row.hpp"

namespace rankscan::replay {

class HiddenAmendmentCheck {
 public:
  explicit HiddenAmendmentCheck(bool has_global_keys) noexcept : has_global_keys_(has_global_keys) {}

  // Takes the rows that have one key, or refer to it, in their order.
  void add_row(Row&& row, bool is_reference);
  // After the last row: such an amendment, or null.
  [[nodiscard]] const Row* find_conflict() const noexcept;
  // The kept trade or correction that it may name.
  [[nodiscard]] const Row& get_trade() const { return trade_.value(); }

 private:
  bool has_global_keys_;
  std::optional<Row> trade_;
  bool has_purchase_ = false;
  bool has_sale_ = false;
  std::int64_t standing_count_ = 0;  // Of the kept trades that are not cancelled.
  std::optional<Row> conflict_;
  // A feed may report a correction on two channels. Each kept one then explains a hidden one.
  std::optional<Row> repeated_correction_;
  std::int64_t unexplained_count_ = 0;
};

}  // namespace rankscan::replay
