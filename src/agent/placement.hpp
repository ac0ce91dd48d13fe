// Divides a machine's cores among its hosts, and a host's ranks into endpoints and lanes. Pure functions.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "plan/topology.hpp"

namespace rankscan::agent {

struct HostCores {
  std::vector<int> cores;          // Not empty. A core repeats if the host is given more cores than exist.
  double users_per_core = 1;       // Above 1 if the machine's hosts together have more cores than exist.
  bool is_oversubscribed = false;  // The machine has more ranks than cores.
  bool should_pin = false;
};

struct CoreRequest {
  int machine_rank_count = 1;
  int host_count = 1;  // On this machine.
  int host = 0;
  int cores_per_host = 0;  // 0 divides the machine's cores.
  bool may_pin = true;
  std::optional<double> cpu_quota;  // In cores.
};

HostCores assign_cores(const std::vector<int>& machine_cores, const CoreRequest& request);

// `ranks` are a host's ranks in a communicator, ascending.
std::vector<plan::EndpointLayout> divide_into_endpoints(std::span<const int> ranks, bool is_flat, int core_count);

// At least 1.
double compute_lanes_per_core(const HostCores& cores, std::span<const plan::EndpointLayout> host_endpoints);

}  // namespace rankscan::agent
