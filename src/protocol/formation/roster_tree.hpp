// One host's part in starting an epoch. The roster travels down a tree, readiness travels up, and the start signal
// travels down, so that all ranks begin their first call together and over warm paths. 5 messages a host without loss.
//
// Every host of a roster announced itself while it had the previous one, so a child first gets only the differences.
// The whole roster has about 10 bytes for each host. It follows only if the child's pong shows that it is missing.
#pragma once

#include <map>
#include <set>

#include "protocol/formation/options.hpp"

namespace rankscan::protocol {

// Outlives an epoch, so that a recovery waits only for the paths that are not warm already.
struct WarmPaths {
  std::set<std::uint64_t> answered_incarnations;  // Since the latest keep-alive pings.
  Nanoseconds keep_alive_time = kNever;
};

class RosterTree {
 public:
  // `roster` lists this host. It, `paths` and `outbox` outlive the tree.
  RosterTree(Nanoseconds now, const FormationOptions& options, const Roster& roster, std::optional<RosterUpdate> update,
             WarmPaths& paths, Outbox& outbox);

  // The host becomes ready once these hosts (roster indexes) and its parent have answered a ping, or after half the
  // start timeout. It then pings them at a low rate: some networks delay the first packet to an idle peer by seconds.
  void warm_paths(Nanoseconds now, std::set<int> hosts);
  void on_pong(Nanoseconds now, int host, bool has_roster);
  void on_ack(Nanoseconds now, int host, TreePhase phase);
  void send_ack();
  void start(Nanoseconds now);
  void on_tick(Nanoseconds now);

  [[nodiscard]] Nanoseconds get_next_deadline() const;
  // Whether the roster may still be on its way down the tree to `peer`, which then needs no copy from this host.
  [[nodiscard]] bool is_delivering_to(Nanoseconds now, const Peer& peer) const;
  [[nodiscard]] bool is_started() const { return phase_ == TreePhase::kStarted; }

 private:
  [[nodiscard]] int get_parent() const;
  void update_readiness(Nanoseconds now);
  void retransmit(Nanoseconds now);
  void send_pings(const std::set<int>& hosts);

  const Roster& roster_;
  std::optional<RosterUpdate> update_;
  WarmPaths& paths_;
  Outbox& outbox_;
  int host_;
  TreePhase phase_ = TreePhase::kAdopted;
  std::map<int, TreePhase> child_phases_;
  bool has_sent_roster_ = false;
  BackoffTimer timer_;
  Nanoseconds delivery_deadline_;
  Nanoseconds warm_up_deadline_;
  Nanoseconds start_deadline_;
  Nanoseconds retransmission_deadline_;
  std::set<int> warm_hosts_;
  std::set<int> unanswered_hosts_;
};

}  // namespace rankscan::protocol
