// Recognises a series of lost hosts, in which a move that balances the ranks would be undone before it has paid.
#pragma once

#include <set>

#include "protocol/membership/membership.hpp"

namespace rankscan::protocol {

class LossHistory {
 public:
  // A host counts as lost when it no longer has ranks, for any reason.
  void observe_membership(Nanoseconds now, const Membership& membership) {
    std::set<int> host_ids;
    for (const Peer& peer : membership.hosts) host_ids.insert(peer.host_id);
    if (!std::ranges::includes(host_ids, host_ids_)) {
      loss_count_ = now - loss_time_ < kMaxIntervalNs ? loss_count_ + 1 : 1;
      loss_time_ = now;
    }
    host_ids_ = std::move(host_ids);
  }

  [[nodiscard]] bool is_loss_expected(Nanoseconds now) const { return loss_count_ > 1 && now - loss_time_ < kQuietNs; }

 private:
  static constexpr Nanoseconds kMaxIntervalNs = 10'000'000'000;
  // A balanced job is about a fifth faster, and the move takes up to a second.
  static constexpr Nanoseconds kQuietNs = 4'000'000'000;

  std::set<int> host_ids_;
  std::int64_t loss_count_ = 0;  // Of the current series.
  Nanoseconds loss_time_ = 0;
};

}  // namespace rankscan::protocol
