// Tests the paths that the calls of a failed epoch used. A state machine without I/O or clocks.
//
// A probe travels like a call's data, between two endpoints' sockets, and its reply like a retransmission request, from
// an endpoint's socket to the agent's. The agents send both while all ranks wait for the next epoch, so the result does
// not depend on the speed of any rank. All hosts are indexes in the epoch.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "base/bytes.hpp"
#include "base/time.hpp"

namespace rankscan::protocol {

// A link is broken after this many unanswered probes. With 30% loss in each direction, that has a probability of 2e-15.
inline constexpr int kLinkProbeCount = 50;
// After this many, it is also broken unless 45% of them have arrived and a quarter have been answered. With that loss,
// this has a probability below 1e-14.
inline constexpr int kLossyLinkProbeCount = 300;

struct LinkProbe {
  int sender = 0;
  int receiver = 0;
  bool is_reply = false;
  int received_count = 0;  // In a reply: the probes that its sender has received on this link.
};

// A probe has the size of the datagrams that every path must carry, so a path that passes only short ones is broken.
std::vector<std::byte> encode_link_probe(const LinkProbe& probe);
// Returns nullopt for any other datagram of an epoch.
std::optional<LinkProbe> decode_link_probe(Bytes datagram);

class LinkProber {
 public:
  struct Failure {
    int host = 0;
    bool is_received = false;  // See UnreachablePeer.
  };

  // `peers` are the hosts with which `own_host` exchanges messages in calls.
  LinkProber(int own_host, int host_count, const std::set<int>& peers, Nanoseconds interval_ns);

  void on_probe(const LinkProbe& probe);
  // Returns the probes and the replies to send.
  std::vector<LinkProbe> on_tick(Nanoseconds now);

  [[nodiscard]] Nanoseconds get_next_deadline() const { return send_time_; }
  // Absent until each probed host has replied often enough, or has had all its probes. Late replies still count.
  [[nodiscard]] std::optional<std::vector<Failure>> list_failures() const;

 private:
  struct Target {
    int probe_count = 0;
    int reply_count = 0;
    int delivered_count = 0;

    [[nodiscard]] int get_probe_limit() const { return reply_count == 0 ? kLinkProbeCount : kLossyLinkProbeCount; }
    [[nodiscard]] bool is_reachable() const;
  };

  void add_target(int host);
  void add_sampled_targets();

  int own_host_;
  int host_count_;
  Nanoseconds interval_ns_;
  Nanoseconds send_time_ = 0;
  std::map<int, Target> targets_;  // By host, until it is reachable.
  std::set<int> reachable_hosts_;
  std::map<int, int> received_counts_;  // Of probes, by sender.
  std::vector<int> reply_hosts_;        // The sender of each probe that has arrived since the last tick.
  bool has_sampled_ = false;
};

}  // namespace rankscan::protocol
