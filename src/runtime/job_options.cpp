#include "runtime/job_options.hpp"

#include <fmt/format.h>

#include <array>
#include <charconv>
#include <cmath>

namespace rankscan::runtime {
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
constexpr std::array<std::string_view, 3> kAgreementNames = {"uniform", "survivors", "none"};

}  // namespace

protocol::Nanoseconds get_recover_timeout(const LaunchOptions& options, bool spans_machines) {
  constexpr protocol::Nanoseconds kMinuteNs = 60'000'000'000;
  if (options.recover_timeout_ns != 0) return options.recover_timeout_ns;
  return spans_machines ? 5 * kMinuteNs : kMinuteNs;
}

std::optional<protocol::Nanoseconds> parse_duration(std::string_view text) {
  if (text == "none" || text == "never") return protocol::kNever;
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

std::string format_duration(protocol::Nanoseconds duration_ns) {
  if (duration_ns == protocol::kNever) return "none";
  const auto value = static_cast<double>(duration_ns);
  for (const DurationUnit& unit : kDurationUnits) {
    if (value >= unit.nanoseconds) return fmt::format("{:g}{}", value / unit.nanoseconds, unit.suffix);
  }
  return "0";
}

std::optional<Agreement> parse_agreement(std::string_view name) {
  const auto* const match = std::ranges::find(kAgreementNames, name);
  if (match == kAgreementNames.end()) return std::nullopt;
  return static_cast<Agreement>(match - kAgreementNames.begin());
}

std::string_view get_agreement_name(Agreement agreement) {
  return kAgreementNames.at(static_cast<std::size_t>(agreement));
}

}  // namespace rankscan::runtime
