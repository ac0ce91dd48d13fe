// Finds the zone that the name of a time column states, as "Time (CET)", "UTC+8 Time" and "ts_new_york" do.
#pragma once

#include <string>
#include <string_view>

namespace rankscan::replay {

struct NamedZone {
  std::string text;        // For scan_zone(), or empty if the name states no zone.
  bool is_certain = true;  // Otherwise it is an unknown abbreviation or text in brackets, which may be a zone.
};

[[nodiscard]] NamedZone find_named_zone(std::string_view written_name);

}  // namespace rankscan::replay
