#include "protocol/membership/neighbor_table.hpp"

#include "protocol/membership/spanning_tree.hpp"
#include "protocol/view_change/overlay.hpp"

namespace rankscan::protocol {
namespace {

constexpr int kAttachmentCount = 3;
constexpr Nanoseconds kFormerHostQueryIntervalNs = 500'000'000;
constexpr Nanoseconds kAttachmentLifetimeNs = 10'000'000'000;

}  // namespace

NeighborTable::NeighborTable(Nanoseconds now, const FormationOptions& options, const Membership& membership,
                             Outbox& outbox)
    : options_(options),
      membership_(membership),
      outbox_(outbox),
      member_index_(membership.find_member(options.self)),
      next_candidate_(options.self.incarnation / 2),
      timer_(member_index_ ? BackoffTimer(kFormerHostQueryIntervalNs, kFormerHostQueryIntervalNs)
                           : options.make_retransmission_timer()) {
  if (!member_index_ || *member_index_ < std::ssize(membership.former_hosts)) timer_.restart(now);
  if (!member_index_) return;
  for (const int host : list_neighbors(*member_index_, static_cast<int>(membership.hosts.size()))) {
    overlay_neighbors_.push_back(membership.hosts[host]);
  }
  std::ranges::sort(overlay_neighbors_, {}, &Peer::host_id);
}

void NeighborTable::record_message(Nanoseconds now, const Peer& sender) {
  if (!member_index_ || !membership_.find_member(sender)) {
    attachments_.find_or_add_entry(sender.host_id) = {sender.host_id, sender, now};
  }
}

std::vector<Peer> NeighborTable::list_receivers(Nanoseconds now, std::optional<int> tree_root) const {
  std::vector<Peer> peers;
  if (tree_root && member_index_) {
    const TreeNode node = find_binomial_node(*member_index_, *tree_root, static_cast<int>(membership_.hosts.size()));
    for (const int child : node.children) peers.push_back(membership_.hosts[child]);
  } else {
    peers = overlay_neighbors_;
  }
  for (const Attachment& attachment : attachments_.get_entries()) {
    if (now - attachment.message_time < kAttachmentLifetimeNs) peers.push_back(attachment.peer);
  }
  return peers;
}

void NeighborTable::on_tick(Nanoseconds now, bool needs_coordinator) {
  if (!timer_.consume_expiry(now)) return;
  if (member_index_.value_or(0) == 0) query_unlisted_contacts();
  if (!member_index_) {
    renew_attachments(now, needs_coordinator);
    return;
  }
  // A host that returns knows only the rendezvous address, which may be its own or that of another lost host.
  for (std::size_t index = *member_index_; index < membership_.former_hosts.size(); index += membership_.hosts.size()) {
    outbox_.emplace_back(membership_.former_hosts[index], Query{});
  }
}

void NeighborTable::renew_attachments(Nanoseconds now, bool needs_coordinator) {
  int missing_count = std::min(kAttachmentCount, static_cast<int>(membership_.hosts.size()));
  for (const Attachment& attachment : attachments_.get_entries()) {
    const bool is_recent = now - attachment.message_time < 2 * options_.get_max_poll_interval();
    if (!is_recent || missing_count == 0) continue;
    outbox_.emplace_back(attachment.peer, Query{needs_coordinator});
    // Spares and replacements that are attached only to one another would never find the members.
    if (membership_.find_member(attachment.peer)) --missing_count;
  }
  for (; missing_count > 0; --missing_count) {
    outbox_.emplace_back(membership_.hosts[next_candidate_++ % membership_.hosts.size()], Query{needs_coordinator});
  }
}

void NeighborTable::query_unlisted_contacts() {
  for (const Address& contact : options_.contacts) {
    if (std::ranges::count(membership_.hosts, contact, &Peer::address) == 0) {
      outbox_.emplace_back(Peer{.address = contact}, Query{});
    }
  }
}

}  // namespace rankscan::protocol
