// The values of a CSV file's side column.
#pragma once

#include <string_view>

#include "replay/input/event.hpp"

namespace rankscan::replay {

struct Side {
  std::string_view name;  // Normalised.
  EventKind kind;
  bool is_sale = false;
};

// Ignores letter case, spaces and punctuation. Returns null if `text` is not a side.
[[nodiscard]] const Side* find_side(std::string_view text);

}  // namespace rankscan::replay
