// The values of a CSV file's side column.
#pragma once

#include <span>
#include <string_view>

#include "replay/input/csv/csv_options.hpp"
#include "replay/input/event.hpp"

namespace rankscan::replay {

struct Side {
  std::string_view name;  // Normalised.
  EventKind kind;
  bool is_sale = false;
};

// Ignores letter case, spaces, punctuation and a leading order type, as in "Market buy". Returns null if `text` is not
// a side.
[[nodiscard]] const Side* find_side(std::string_view text, std::span<const SideValue> side_values);

}  // namespace rankscan::replay
