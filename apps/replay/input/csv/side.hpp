// The values of a CSV file's side and status columns.
#pragma once

#include <string_view>

#include "replay/input/event.hpp"

namespace rankscan::replay {

struct Side {
  std::string_view name;  // Normalised.
  EventKind kind;
  bool is_sale = false;
};

// Ignores letter case, spaces, punctuation and a leading order type, as in "Market buy". Returns null if `text` is not
// a side.
[[nodiscard]] const Side* find_side(std::string_view text);

// Whether a row with this status was executed in full. An empty status counts as executed.
[[nodiscard]] bool is_executed_status(std::string_view text);

}  // namespace rankscan::replay
