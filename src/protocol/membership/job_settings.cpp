#include "protocol/membership/job_settings.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace rankscan::protocol {
namespace {

std::string format_seconds(Nanoseconds duration_ns, std::string_view infinite_name) {
  return duration_ns == kNever ? std::string(infinite_name)
                               : fmt::format("{}s", static_cast<double>(duration_ns) / 1e9);
}

std::string format_takeover(const JobSettings& settings) {
  if (settings.has_default_takeover) return "not set";
  return settings.is_takeover_automatic ? "auto" : format_seconds(settings.takeover_after_ns, "never");
}

std::vector<std::pair<std::string_view, std::string>> list_settings(const JobSettings& settings) {
  return {
      {"the rank count", std::to_string(settings.rank_count)},
      {"--nodes", std::to_string(settings.host_count)},
      {"--timeout", format_seconds(settings.timeout_ns, "none") + (settings.has_default_timeout ? " by default" : "")},
      {"--takeover-after", format_takeover(settings)},
      {"--evict-slow-hosts", settings.should_evict_slow_hosts ? "auto" : "never"},
      {"--start-timeout", settings.needs_node_majority ? "a duration" : "never"},
      {"--algorithm", std::string(plan::get_algorithm_name(settings.plan.algorithm))},
      {"--agreement", std::string(get_agreement_name(settings.plan.agreement))},
      {"--max-ports", std::to_string(settings.plan.max_ports)},
      {"--radix", std::to_string(settings.plan.radix)},
      {"--lane-shape", std::string(plan::get_lane_shape_name(settings.plan.lane_shape))},
      {"--lane-radix", std::to_string(settings.plan.lane_radix)},
      {"--segment-bytes", std::to_string(settings.plan.segment_bytes)},
      {"--parenthesisation", std::string(plan::get_parenthesisation_name(settings.plan.parenthesisation))},
      {"--flat", settings.is_flat ? "set" : "unset"}};
}

}  // namespace

JobSettings inherit_placement_settings(JobSettings settings, const JobSettings& job) {
  settings.takeover_after_ns = job.takeover_after_ns;
  settings.should_evict_slow_hosts = job.should_evict_slow_hosts;
  settings.needs_node_majority = job.needs_node_majority;
  settings.has_default_takeover = job.has_default_takeover;
  settings.is_takeover_automatic = job.is_takeover_automatic;
  settings.has_default_timeout = job.has_default_timeout;
  return settings;
}

Nanoseconds get_linger_time(const JobSettings& settings) {
  constexpr Nanoseconds kLeastLingerNs = 5'000'000'000;
  constexpr Nanoseconds kMaxLingerNs = 60'000'000'000;
  return 2 * std::clamp(settings.timeout_ns, kLeastLingerNs / 2, kMaxLingerNs / 2);
}

std::optional<std::string> describe_difference(const JobSettings& first, const std::string& first_owner,
                                               const JobSettings& second, const std::string& second_owner) {
  if (first == second) return std::nullopt;
  const auto first_values = list_settings(first);
  const auto second_values = list_settings(second);
  const auto [left, right] = std::ranges::mismatch(first_values, second_values);
  if (left == first_values.end()) return fmt::format("settings differ between {} and {}", first_owner, second_owner);
  return fmt::format("settings differ: {} is {} on {} and {} on {}", left->first, left->second, first_owner,
                     right->second, second_owner);
}

}  // namespace rankscan::protocol
