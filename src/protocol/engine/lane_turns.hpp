// Turns, in which each rank of a lane runs once. Their state is in shared memory, so the agent can tell which rank the
// others wait for.
#pragma once

#include <span>
#include <vector>

#include "base/backoff_timer.hpp"
#include "context/lane_types.hpp"
#include "protocol/engine/blocker.hpp"
#include "protocol/engine/leader_waker.hpp"
#include "protocol/shared_region/shared_region.hpp"

namespace rankscan::protocol {

// True if a follower has not passed a turn that the leader has.
bool has_open_turn(const LaneView& lane);
// True if the lane's rank `index` is in a wait whose condition is false.
bool is_blocked_in_turn(const LaneView& lane, int index);
// The ascending indices of the ranks that are not blocked, and for which a blocked rank waits.
std::vector<int> list_turn_owners(const LaneView& lane);
// Wakes every follower that waits for a turn.
void wake_followers(const LaneView& lane, Platform& platform);

// One rank's side of the turns.
class LaneTurns {
 public:
  LaneTurns(const SharedRegion& region, const LaneView& lane, int rank, Platform& platform, Network& network)
      : lane_(lane), rank_index_(rank - lane.first_rank), platform_(platform), waker_(region, platform, network) {}

  // Exceptions of the network propagate.
  void pass_turn(detail::TurnOrder order);

  // TurnWait::kNone ends the wait.
  void set_wait(TurnWait wait, bool is_long = false);
  [[nodiscard]] TurnWait get_wait() const { return wait_; }
  [[nodiscard]] bool is_blocked() const { return is_blocked_in_turn(lane_, rank_index_); }

  // For a follower that waits.
  [[nodiscard]] Blocker get_blocker() const;
  // For a leader that waits. Returns when to call it next.
  Nanoseconds run_timer(Nanoseconds now);

 private:
  const LaneView& lane_;
  int rank_index_;
  TurnWait wait_ = TurnWait::kNone;
  Platform& platform_;
  LeaderWaker waker_;
  BackoffTimer wake_timer_{20'000'000, 50'000'000};
};

}  // namespace rankscan::protocol
