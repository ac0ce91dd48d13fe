#include "plan/topology.hpp"

#include <map>

namespace rankscan::plan {

std::vector<int> Topology::list_gateways() const {
  std::vector<int> gateways;
  for (int endpoint = 0; endpoint < get_endpoint_count(); ++endpoint) {
    if (!endpoints[endpoint].is_attached()) gateways.push_back(endpoint);
  }
  return gateways;
}

std::vector<int> Topology::list_linked_endpoints(int endpoint) const {
  if (endpoints[endpoint].is_attached()) return {endpoints[endpoint].gateway};
  std::vector<int> attached;
  for (int other = 0; other < get_endpoint_count(); ++other) {
    if (endpoints[other].gateway == endpoint) attached.push_back(other);
  }
  return attached;
}

void assign_gateways(std::span<EndpointLayout> endpoints) {
  std::map<int, int> gateways;  // By host.
  for (int endpoint = 0; endpoint < std::ssize(endpoints); ++endpoint) {
    int& gateway = gateways.try_emplace(endpoints[endpoint].host, endpoint).first->second;
    if (endpoints[endpoint].rank_count > endpoints[gateway].rank_count) gateway = endpoint;
  }
  for (int endpoint = 0; endpoint < std::ssize(endpoints); ++endpoint) {
    const int gateway = gateways.at(endpoints[endpoint].host);
    endpoints[endpoint].gateway = gateway == endpoint || gateways.size() == 1 ? EndpointLayout::kNoGateway : gateway;
  }
}

}  // namespace rankscan::plan
