#include "replay/input/side.hpp"

#include <algorithm>
#include <array>
#include <string>

#include "replay/input/text.hpp"

namespace rankscan::replay {
namespace {

constexpr std::array<Side, 16> kSides{{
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
    {"FINANCING", EventKind::kFinancing},
    {"DIVIDEND", EventKind::kDividend},
    {"SPLIT", EventKind::kSplit},
    {"FEESETTLEMENT", EventKind::kFeeSettlement},
    {"SETTLEFEES", EventKind::kFeeSettlement},
    {"CLOSEOUT", EventKind::kCloseOut},
}};

}  // namespace

const Side* find_side(std::string_view text) {
  const std::string name = normalize_name(text);
  const auto* const side = std::ranges::find(kSides, name, &Side::name);
  return side == kSides.end() ? nullptr : side;
}

}  // namespace rankscan::replay
