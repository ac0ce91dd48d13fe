// Heartbeats cover only the hosts of an epoch, so each member queries a share of the idle hosts. A lost one must leave
// the membership promptly: while it is a voter, the job tolerates one loss fewer.
#pragma once

#include "protocol/membership/formation_options.hpp"

namespace rankscan::protocol {

class IdleHostMonitor {
 public:
  // `outbox` outlives this object.
  IdleHostMonitor(Nanoseconds now, const FormationOptions& options, const Membership& membership, Outbox& outbox)
      : outbox_(outbox), timer_(options.get_max_poll_interval(), options.get_max_poll_interval()) {
    const std::optional<int> member = membership.find_member(options.self);
    for (std::size_t index = 0; member && index < membership.idle_hosts.size(); ++index) {
      // The shares rotate, so that a broken link does not cause one membership after another.
      if (static_cast<int>((index + membership.version.generation) % membership.hosts.size()) != *member) continue;
      entries_.push_back({membership.idle_hosts[index].peer});
      timer_.restart(now);
    }
  }

  void record_message(const Peer& sender) {
    for (Entry& entry : entries_) {
      if (entry.peer.incarnation == sender.incarnation) entry.unanswered_count = 0;
    }
  }
  // Returns true if a host has become silent.
  bool on_tick(Nanoseconds now) {
    if (!timer_.consume_expiry(now)) return false;
    bool has_become_silent = false;
    for (Entry& entry : entries_) {
      outbox_.emplace_back(entry.peer, Query{});
      has_become_silent |= entry.unanswered_count++ == kMaxUnansweredCount;
    }
    return has_become_silent;
  }

  [[nodiscard]] Nanoseconds get_next_deadline() const { return timer_.get_deadline(); }

 private:
  static constexpr std::int64_t kMaxUnansweredCount = 10;
  struct Entry {
    Peer peer;
    std::int64_t unanswered_count = 0;
  };

  Outbox& outbox_;
  BackoffTimer timer_;
  std::vector<Entry> entries_;
};

}  // namespace rankscan::protocol
