#include "replay/input/csv/side.hpp"

#include <algorithm>
#include <array>
#include <string>

#include "replay/input/text.hpp"

namespace rankscan::replay {
namespace {

constexpr std::array<Side, 21> kSides{{
    {"BUY", EventKind::kTrade},
    {"SELL", EventKind::kTrade, true},
    {"B", EventKind::kTrade},
    {"S", EventKind::kTrade, true},
    {"BOT", EventKind::kTrade},
    {"SLD", EventKind::kTrade, true},
    {"BOUGHT", EventKind::kTrade},
    {"SOLD", EventKind::kTrade, true},
    {"BUYTOCOVER", EventKind::kTrade},
    {"SELLSHORT", EventKind::kTrade, true},
    {"BUYMARKET", EventKind::kTrade},  // "Buy limit" is absent, because it names a pending order.
    {"SELLMARKET", EventKind::kTrade, true},
    {"FINANCING", EventKind::kFinancing},
    {"DIVIDEND", EventKind::kDividend},
    {"CASHDIVIDEND", EventKind::kDividend},
    {"DIVIDENDORDINARY", EventKind::kDividend},
    {"DIVIDENDDIVIDEND", EventKind::kDividend},
    {"SPLIT", EventKind::kSplit},
    {"FEESETTLEMENT", EventKind::kFeeSettlement},
    {"SETTLEFEES", EventKind::kFeeSettlement},
    {"CLOSEOUT", EventKind::kCloseOut},
}};

constexpr std::array<std::string_view, 4> kOrderTypes{"MARKET", "LIMIT", "STOPLIMIT", "STOP"};

constexpr std::array<std::string_view, 17> kExecutedStatuses{
    "",          "FILLED",  "FILL",    "FULLYFILLED", "EXECUTED",  "TRADE",  "TRADED",  "DONE", "COMPLETE",
    "COMPLETED", "SETTLED", "CLEARED", "MATCHED",     "CONFIRMED", "BOOKED", "SUCCESS", "OK"};

const Side* find_normalized_side(std::string_view name) {
  const auto* const side = std::ranges::find(kSides, name, &Side::name);
  return side == kSides.end() ? nullptr : side;
}

}  // namespace

const Side* find_side(std::string_view text) {
  const std::string name = normalize_name(text);
  if (const Side* const side = find_normalized_side(name)) {
    return side;
  }
  for (const std::string_view order_type : kOrderTypes) {
    if (name.starts_with(order_type)) {
      const std::string_view rest = std::string_view(name).substr(order_type.size());
      return rest == "BUY" || rest == "SELL" ? find_normalized_side(rest) : nullptr;
    }
  }
  return nullptr;
}

bool is_executed_status(std::string_view text) {
  return std::ranges::find(kExecutedStatuses, normalize_name(text)) != kExecutedStatuses.end();
}

}  // namespace rankscan::replay
