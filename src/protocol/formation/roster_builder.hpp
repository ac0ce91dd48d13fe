// Combines the hosts' offers into a roster.
#pragma once

#include <map>

#include "protocol/formation/options.hpp"

namespace rankscan::protocol {

// The latest announcement of each host, by host identifier.
struct AnnouncedHost {
  Peer peer;
  Announce announce;
};
using AnnouncedHosts = std::map<int, AnnouncedHost>;

// Every host has an offer. `measured_costs` has the latency and the overhead. If there is a `previous` roster, its
// costs and lanes are kept. Returns the reason if the offers do not cover each rank once, or change the placement.
std::variant<Roster, Departure> build_roster(const FormationOptions& options, const AnnouncedHosts& hosts,
                                             const plan::CostParameters& measured_costs,
                                             const std::optional<Roster>& previous);

}  // namespace rankscan::protocol
