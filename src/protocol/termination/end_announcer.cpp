#include "protocol/termination/end_announcer.hpp"

namespace rankscan::protocol {

std::vector<Peer> list_informed_hosts(const Membership& membership, int host_id, std::size_t sender_count) {
  std::vector<Peer> candidates;
  std::ranges::transform(membership.idle_hosts, std::back_inserter(candidates), &IdleHost::peer);
  std::ranges::copy_if(membership.former_hosts, std::back_inserter(candidates),
                       [&](const Peer& peer) { return membership.find_listed_peer(peer.host_id) == nullptr; });
  std::vector<Peer> peers;
  const std::optional<int> host = membership.find_host(host_id);
  for (std::size_t index = 0; host && index < candidates.size(); ++index) {
    if ((index * kMaxSenderCount + *host) % membership.hosts.size() < sender_count) peers.push_back(candidates[index]);
  }
  return peers;
}

// Several hosts inform a spare or a lost host, so that one broken link does not keep the outcome from it. Lost hosts
// rarely return, so only one of the senders waits, and not until `linger_time`. None waits if no agent is known.
// All wait for a host that was evicted for a link, because that may be the link from the one sender.
void EndAnnouncer::add_receivers(Nanoseconds now, const FormationOptions& options, const Membership& membership,
                                 const std::vector<Peer>& neighbors, Nanoseconds linger_time) {
  const Nanoseconds expiry_time = now + 4 * options.get_max_poll_interval();
  for (const Peer& peer : list_informed_hosts(membership, options.self.host_id, kMaxSenderCount)) {
    const HostPenalty penalty = membership.policy.get_penalty(peer.host_id);
    const bool has_broken_link =
        penalty.quarantine_count > 0 && penalty.quarantine_reason == EvictionReason::kBrokenLink;
    receivers_[peer.incarnation] = {peer, has_broken_link ? expiry_time : now + 3 * options.get_poll_interval()};
  }
  for (const auto& peers : {list_informed_hosts(membership, options.self.host_id), neighbors}) {
    for (const Peer& peer : peers) {
      if (peer.incarnation == 0) continue;
      const bool is_voter = membership.is_voter(peer.host_id) &&
                            membership.find_listed_peer(peer.host_id)->incarnation == peer.incarnation;
      receivers_[peer.incarnation] = {peer, is_voter ? std::max(expiry_time, linger_time) : expiry_time};
    }
  }
}

void EndAnnouncer::remove_receiver(const Peer& peer) {
  std::erase_if(receivers_, [&](const auto& entry) {
    return entry.first == peer.incarnation || entry.second.peer.address == peer.address;
  });
}

void EndAnnouncer::on_tick(Nanoseconds now) {
  if (!timer_.consume_expiry(now)) return;
  for (const auto& [incarnation, receiver] : receivers_) outbox_.emplace_back(receiver.peer, JobEnd{job_, true});
  std::erase_if(receivers_, [this](const auto& entry) { return timer_.get_deadline() > entry.second.expiry_time; });
}

}  // namespace rankscan::protocol
