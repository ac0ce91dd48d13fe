// The peers with which a host exchanges polls. Members use the overlay, whose paths the heartbeats keep warm. A spare
// or a replacement has no position in the overlay, so it attaches itself to a few hosts by querying them periodically.
#pragma once

#include "protocol/membership/formation_options.hpp"
#include "protocol/peer_table.hpp"

namespace rankscan::protocol {

class NeighborTable {
 public:
  // The references outlive the table.
  NeighborTable(Nanoseconds now, const FormationOptions& options, const Membership& membership, Outbox& outbox);

  // `sender` has the same membership.
  void record_message(Nanoseconds now, const Peer& sender);
  // Renews this host's attachments. A member instead looks for lost hosts that have returned.
  void on_tick(Nanoseconds now, bool needs_coordinator);
  // Queries the contacts at which the membership lists no host.
  void query_unlisted_contacts();

  // By ascending host identifier. Empty unless this host is a member.
  [[nodiscard]] const std::vector<Peer>& get_overlay_neighbors() const { return overlay_neighbors_; }
  // With a `tree_root` (a host index), the only overlay neighbors listed are the children in that host's binomial tree.
  [[nodiscard]] std::vector<Peer> list_receivers(Nanoseconds now, std::optional<int> tree_root) const;
  [[nodiscard]] Nanoseconds get_next_deadline() const { return timer_.get_deadline(); }

 private:
  struct Attachment {
    int host = 0;  // The identifier.
    Peer peer;
    Nanoseconds message_time = 0;
  };

  void renew_attachments(Nanoseconds now, bool needs_coordinator);

  const FormationOptions& options_;
  const Membership& membership_;
  Outbox& outbox_;
  std::optional<int> member_index_;
  std::vector<Peer> overlay_neighbors_;
  PeerTable<Attachment> attachments_;
  std::uint64_t next_candidate_;
  BackoffTimer timer_;
};

}  // namespace rankscan::protocol
