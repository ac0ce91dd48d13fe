#include "base/duration.hpp"

#include <fmt/format.h>

#include <array>
#include <charconv>
#include <cmath>

namespace rankscan {
namespace {

struct DurationUnit {
  std::string_view suffix;
  double nanoseconds;
};

// In descending order.
constexpr std::array<DurationUnit, 6> kDurationUnits = {
    {{"h", 3600e9}, {"min", 60e9}, {"s", 1e9}, {"ms", 1e6}, {"us", 1e3}, {"ns", 1}}};
// About 31 years. The sum of a monotonic time and a few such durations does not overflow.
constexpr double kMaxDurationNs = 1e18;

}  // namespace

std::optional<Nanoseconds> parse_duration(std::string_view text) {
  if (text == "none" || text == "never") return kNever;
  if (text == "0") return 0;
  double value = 0;
  const auto [number_end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  if (error != std::errc()) return std::nullopt;
  const std::string_view suffix = text.substr(number_end - text.data());
  for (const DurationUnit& unit : kDurationUnits) {
    const double duration_ns = value * unit.nanoseconds;
    if (suffix == unit.suffix && duration_ns >= 0 && duration_ns <= kMaxDurationNs) return std::llround(duration_ns);
  }
  return std::nullopt;
}

std::string format_duration(Nanoseconds duration_ns) {
  if (duration_ns == kNever) return "none";
  const auto value = static_cast<double>(duration_ns);
  for (const DurationUnit& unit : kDurationUnits) {
    if (value >= unit.nanoseconds) return fmt::format("{:g}{}", value / unit.nanoseconds, unit.suffix);
  }
  return "0";
}

}  // namespace rankscan
