// What a value in a column that enters no event says about its row.
#pragma once

#include <cstdint>
#include <string_view>

namespace rankscan::replay {

// A statement may list the same trades at several of these levels.
enum class DetailLevel : std::uint8_t { kExecution, kOrder, kAllocation, kLot, kSummary };

enum class RowStatus : std::uint8_t {
  kUnknown,
  kExecuted,
  kPartlyExecuted,  // An order that later rows may continue.
  kEnded,           // An order that ended before it was executed in full.
  kTradeCancellation,
  kTradeCorrection,
};

// What a row with a word such as "cancel" or "reversal" withdraws or replaces.
enum class RowChange : std::uint8_t { kNone, kOrderOrTrade, kTrade };

// Whether a type reports a step of an order, such as "New" or "Expired", or its execution.
enum class OrderStage : std::uint8_t { kUnspecified, kOrder, kExecution };

struct RowMark {
  RowStatus status = RowStatus::kUnknown;
  DetailLevel level = DetailLevel::kExecution;
  RowChange change = RowChange::kNone;
  bool is_only_change = false;   // No other word makes it a phrase such as "risk reversal".
  bool is_known_type = false;    // All its words describe an execution, an order or an instrument.
  bool names_execution = false;  // Such as "Trade" or "Buy", so its column tells executions from other rows.
  bool names_other_event = false;
  bool is_partial = false;  // The order has executions, whatever else it says.
  int direction = 0;        // 1 for a purchase, -1 for a sale.
  OrderStage stage = OrderStage::kUnspecified;
};

[[nodiscard]] RowMark parse_row_mark(std::string_view text);

// The mark in a remark such as "Cancel: bought 5 ACME" or "ACME order was rejected". Otherwise empty.
[[nodiscard]] std::string_view find_mark_in_remark(std::string_view text);

// For a column such as "Cancelled" or "Is reversal", the change that a value in it means. Otherwise kNone.
[[nodiscard]] RowChange find_flag_change(std::string_view column_name);
// False for "", "0", "N", "false" and the like.
[[nodiscard]] bool is_flag_set(std::string_view text);

}  // namespace rankscan::replay
