#include "protocol/formation/messages.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace rankscan::protocol {
namespace {

constexpr std::uint32_t kMinPayloadBytes = 512;

std::vector<std::pair<std::string_view, std::string>> list_settings(const JobSettings& settings) {
  static constexpr std::array<std::string_view, 3> kAgreementNames = {"uniform", "survivors", "none"};
  const auto agreement = static_cast<std::size_t>(settings.plan.agreement);
  const double timeout_seconds = static_cast<double>(settings.timeout_ns) / 1e9;
  return {{"the rank count", std::to_string(settings.rank_count)},
          {"--nodes", std::to_string(settings.host_count)},
          {"--timeout", settings.timeout_ns == kNever ? "none" : fmt::format("{}s", timeout_seconds)},
          {"--algorithm", std::string(plan::get_algorithm_name(settings.plan.algorithm))},
          {"--agreement", std::string(agreement < kAgreementNames.size() ? kAgreementNames[agreement] : "unknown")},
          {"--max-ports", std::to_string(settings.plan.max_ports)},
          {"--radix", std::to_string(settings.plan.radix)},
          {"--lane-shape", std::string(plan::get_lane_shape_name(settings.plan.lane_shape))},
          {"--lane-radix", std::to_string(settings.plan.lane_radix)},
          {"--segment-bytes", std::to_string(settings.plan.segment_bytes)},
          {"--parenthesisation", std::string(plan::get_parenthesisation_name(settings.plan.parenthesisation))},
          {"--flat", settings.is_flat ? "set" : "unset"}};
}

}  // namespace

bool merge_departure(std::optional<Departure>& current, const std::optional<Departure>& candidate) {
  if (!candidate || (current && (current->exit_status != 0 || candidate->exit_status == 0))) return false;
  current = candidate;
  return true;
}

std::optional<int> Roster::find_host(int host_id) const {
  const auto match = std::ranges::lower_bound(hosts, host_id, {}, &Peer::host_id);
  if (match == hosts.end() || match->host_id != host_id) return std::nullopt;
  return static_cast<int>(match - hosts.begin());
}

bool Roster::is_well_formed() const {
  std::int64_t next_rank = 0;
  for (const plan::EndpointLayout& endpoint : endpoints) {
    if (endpoint.first_rank != next_rank || endpoint.lane_count < 1 || endpoint.lane_count > endpoint.rank_count ||
        endpoint.host < 0 || endpoint.host >= std::ssize(hosts)) {
      return false;
    }
    next_rank += endpoint.rank_count;
  }
  return next_rank > 0 && ports.size() == endpoints.size() && max_payload_bytes >= kMinPayloadBytes &&
         std::ranges::is_sorted(hosts, {}, &Peer::host_id);
}

const Roster* find_roster(const FormationBody& body) {
  const auto* const update = std::get_if<RosterUpdate>(&body);
  return update != nullptr ? &update->changes : std::get_if<Roster>(&body);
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
