#include "agent/placement.hpp"

#include <algorithm>
#include <cmath>

namespace rankscan::agent {

HostCores assign_cores(const std::vector<int>& machine_cores, const CoreRequest& request) {
  const std::int64_t core_count = std::ssize(machine_cores);
  const std::int64_t host_count = request.host_count;
  // The hosts divide `share_count` shares, and consecutive shares map to one core if there are too few cores.
  const std::int64_t share_count =
      request.cores_per_host > 0 ? request.cores_per_host * host_count : std::max(core_count, host_count);
  HostCores result;
  const std::int64_t share_end = (request.host + 1) * share_count / host_count;
  for (std::int64_t share = request.host * share_count / host_count; share < share_end; ++share) {
    result.cores.push_back(machine_cores[share_count > core_count ? share * core_count / share_count : share]);
  }
  result.users_per_core = std::max(1.0, static_cast<double>(share_count) / static_cast<double>(core_count));
  result.is_oversubscribed = request.machine_rank_count > std::min(share_count, core_count);
  result.should_pin = request.may_pin && result.is_oversubscribed;
  // A spinning rank would use up the quota that the others need, and bound ranks count as having their cores.
  if (request.cpu_quota && *request.cpu_quota < static_cast<double>(std::min<std::int64_t>(
                                                    {request.machine_rank_count, share_count, core_count}))) {
    result.cores.resize(
        std::clamp<std::size_t>(std::lround(*request.cpu_quota / request.host_count), 1, result.cores.size()));
    result.is_oversubscribed = true;
    result.should_pin = false;
  }
  return result;
}

std::vector<plan::EndpointLayout> divide_into_endpoints(std::span<const int> ranks, bool is_flat, int core_count) {
  std::vector<plan::EndpointLayout> endpoints;
  for (const int rank : ranks) {
    if (is_flat || endpoints.empty() || endpoints.back().first_rank + endpoints.back().rank_count != rank) {
      endpoints.push_back({.first_rank = rank, .rank_count = 0});
    }
    plan::EndpointLayout& endpoint = endpoints.back();
    endpoint.lane_count = std::min(++endpoint.rank_count, core_count);
  }
  return endpoints;
}

double compute_lanes_per_core(const HostCores& cores, std::span<const plan::EndpointLayout> host_endpoints) {
  if (!cores.is_oversubscribed) return 1;
  double lane_count = 0;
  for (const plan::EndpointLayout& endpoint : host_endpoints) lane_count += endpoint.lane_count;
  return std::max(1.0, lane_count * cores.users_per_core / static_cast<double>(cores.cores.size()));
}

}  // namespace rankscan::agent
