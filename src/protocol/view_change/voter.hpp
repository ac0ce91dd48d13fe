// One host's acceptor in one view change, and the record of which peers lack its latest state.
//
// Every host of the job can be a voter. On a host outside the communicator nothing else is needed: it votes and relays.
#pragma once

#include <span>
#include <vector>

#include "base/backoff_timer.hpp"
#include "protocol/peer_table.hpp"
#include "protocol/view_change/consensus_state.hpp"

namespace rankscan::protocol {

// All hosts are indexes in the job's epoch.
class Voter {
 public:
  Voter(int own_host, Nanoseconds interval_ns, std::span<const int> peers);

  void add_peers(std::span<const int> hosts) { peers_.add_hosts(hosts); }
  // Sends `host` an empty state once. If it answers, it becomes a peer.
  void query_host(int host);
  // Sends `host` the state, and makes it a peer.
  void resend_state(int host) { peers_.find_or_add_entry(host).version = 0; }

  // Merges a change that this host makes.
  void update_state(Nanoseconds now, const ConsensusState& change);
  void on_state(Nanoseconds now, int sender, const ConsensusState& state);
  void on_tick(Nanoseconds now);
  // Once the retransmissions have ended, each heartbeat carries an undecided state, however long a partition lasts.
  void on_heartbeat_due(int host);

  [[nodiscard]] std::vector<int> list_receivers() const;
  // What to send to `host` now, or null. A silent peer gets only an empty state at first, to which it answers if it
  // can. So a host that sends but does not receive contributes no report, and the decision names it.
  const ConsensusState* take_state(Nanoseconds now, int host, bool is_silent);

  [[nodiscard]] bool has_receivers() const;
  [[nodiscard]] Nanoseconds get_next_deadline() const { return retransmission_timer_.get_deadline(); }
  [[nodiscard]] const ConsensusState& get_state() const { return state_; }
  // Counts the changes of the state. It is 0 until this host learns of the view change.
  [[nodiscard]] std::uint64_t get_version() const { return version_; }

 private:
  struct Peer {
    int host = 0;
    std::uint64_t version = 0;  // The latest that the peer is believed to have.
    Nanoseconds send_time = 0;
  };

  int own_host_;
  Nanoseconds interval_ns_;
  ConsensusState state_;
  std::uint64_t version_ = 0;
  Nanoseconds start_time_ = kNever;
  PeerTable<Peer> peers_;
  std::vector<int> queried_hosts_;
  BackoffTimer retransmission_timer_;
  int retransmission_count_ = 0;           // Since the last change.
  std::size_t retransmission_cursor_ = 0;  // Modulo the number of peers.
};

}  // namespace rankscan::protocol
