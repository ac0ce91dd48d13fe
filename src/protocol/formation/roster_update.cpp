#include "protocol/formation/roster_update.hpp"

#include <algorithm>

namespace rankscan::protocol {

std::optional<RosterUpdate> make_roster_update(const Roster& base, const Roster& roster) {
  if (!std::ranges::equal(base.hosts, roster.hosts, {}, &Peer::host_id, &Peer::host_id) ||
      encode_fields(base.endpoints) != encode_fields(roster.endpoints)) {
    return std::nullopt;
  }
  RosterUpdate update{base.epoch_id, roster};
  update.changes.endpoints.clear();
  update.changes.hosts.clear();
  for (std::size_t host = 0; host < roster.hosts.size(); ++host) {
    if (roster.hosts[host] != base.hosts[host]) update.changes.hosts.push_back(roster.hosts[host]);
  }
  return update;
}

std::optional<Roster> apply_roster_update(const Roster& base, const RosterUpdate& update) {
  if (update.base_epoch_id != base.epoch_id) return std::nullopt;
  Roster roster = update.changes;
  roster.endpoints = base.endpoints;
  roster.hosts = base.hosts;
  for (const Peer& peer : update.changes.hosts) {
    const std::optional<int> host = base.find_host(peer.host_id);
    if (!host) return std::nullopt;
    roster.hosts[*host] = peer;
  }
  return roster;
}

}  // namespace rankscan::protocol
