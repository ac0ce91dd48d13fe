// One host's part in starting an epoch. The membership travels down a tree, readiness travels up, and the start signal
// travels down, so that all ranks begin their first call together and over warm paths. 5 messages a host without loss.
//
// The root is the membership's proposer. For the job's first membership every path is idle, so the tree is shallow.
// Later ones use the binomial tree within the overlay, and a child first gets only the changes. The whole membership
// has about 10 bytes for each host. It follows only if the child's pong shows that it is missing.
#pragma once

#include <map>
#include <set>

#include "protocol/membership/formation_options.hpp"

namespace rankscan::protocol {

// Outlives an epoch, so that a recovery waits only for the paths that are not warm already.
struct WarmPaths {
  std::set<std::uint64_t> responded_incarnations;  // Since the latest keep-alive pings.
  Nanoseconds keep_alive_time = kNever;
};

class StartTree {
 public:
  // `membership` lists this host. It, `paths` and `outbox` outlive the tree. `update` may be null.
  StartTree(Nanoseconds now, const FormationOptions& options, const Membership& membership,
            const MembershipUpdate* update, WarmPaths& paths, Outbox& outbox);

  // The host becomes ready once the hosts with these indexes have answered a ping, or after half the start timeout.
  // It then pings them at a low rate: some networks delay the first packet to an idle peer by seconds.
  void warm_paths(Nanoseconds now, std::set<int> hosts);
  void record_contact(Nanoseconds now, int host);
  void on_pong(int host, bool has_membership);
  void on_ack(int host, TreePhase phase);
  void send_ack();
  void start(Nanoseconds now);
  void on_tick(Nanoseconds now);

  [[nodiscard]] Nanoseconds get_next_deadline() const;
  // The root is its own parent.
  [[nodiscard]] const Peer& get_parent() const { return membership_.hosts[parent_]; }
  // Whether the membership may still be on its way down the tree to `peer`, which then needs no copy from this host.
  [[nodiscard]] bool is_delivering_to(Nanoseconds now, const Peer& peer) const;
  [[nodiscard]] bool is_started() const { return phase_ == TreePhase::kStarted; }

 private:
  void find_parent_and_children();
  void update_readiness(Nanoseconds now);
  void retransmit(Nanoseconds now);
  void send_pings(const std::set<int>& hosts);

  const Membership& membership_;
  WarmPaths& paths_;
  Outbox& outbox_;
  int host_;
  int parent_ = 0;
  TreePhase phase_ = TreePhase::kAdopted;
  std::map<int, TreePhase> child_phases_;
  bool is_first_transmission_ = true;
  BackoffTimer timer_;
  Nanoseconds adoption_time_;
  Nanoseconds start_timeout_ns_;
  Nanoseconds silence_timeout_ns_;
  std::map<int, Nanoseconds> contact_times_;  // Of the parent and the children whose paths are known to be warm.
  std::set<int> warm_hosts_;
  std::set<int> unanswered_hosts_;
};

}  // namespace rankscan::protocol
