// Finds the zone that the name of a time column states, as "Time (CET)", "UTC+8 Time" and "ts_new_york" do.
#pragma once

#include <string>
#include <string_view>

#include "replay/schema/column_binding.hpp"

namespace rankscan::replay {

struct NamedZone {
  std::string text;        // For scan_zone(), or empty if the name states no zone.
  bool is_certain = true;  // Otherwise it is an unknown abbreviation or text in brackets, which may be a zone.
};

// The "zone" that `schema` declares for `column`, or else that of its name.
[[nodiscard]] NamedZone find_column_zone(const BoundColumn& column, const Schema& schema);

}  // namespace rankscan::replay
