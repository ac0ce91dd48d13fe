#include "replay/input/csv/side.hpp"

#include <algorithm>
#include <array>
#include <string>

#include "replay/input/text.hpp"

namespace rankscan::replay {
namespace {

constexpr std::array<Side, 26> kSides{{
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
    {"SHORTSELL", EventKind::kTrade, true},
    {"BUYTOOPEN", EventKind::kTrade},
    {"SELLTOOPEN", EventKind::kTrade, true},
    {"BUYTOCLOSE", EventKind::kTrade},
    {"SELLTOCLOSE", EventKind::kTrade, true},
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

const Side* find_normalized_side(std::string_view name) {
  const auto* const side = std::ranges::find(kSides, name, &Side::name);
  return side == kSides.end() ? nullptr : side;
}

}  // namespace

const Side* find_side(std::string_view text, std::span<const SideValue> side_values) {
  for (const SideValue& side_value : side_values) {
    if (equals_ignoring_case(text, side_value.value)) {
      return find_normalized_side(side_value.is_sale ? "SELL" : "BUY");
    }
  }
  // Nearly all rows have one of these, which need no normalisation.
  for (const Side& side : std::span(kSides).first(4)) {
    if (equals_ignoring_case(text, side.name)) {
      return &side;
    }
  }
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

}  // namespace rankscan::replay
