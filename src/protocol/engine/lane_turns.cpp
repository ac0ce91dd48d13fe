#include "protocol/engine/lane_turns.hpp"

#include <algorithm>

#include "base/assert.hpp"

namespace rankscan::protocol {
namespace {

std::uint64_t get_passed_count(const LaneView& lane, int index) { return lane.turns[index].passed_count.load(); }

int get_awaited_index(int follower_index, TurnWait wait) { return wait == TurnWait::kLeader ? 0 : follower_index - 1; }

// Consecutive turns differ, so that a chain of wake-ups skips the followers that already wait for the next turn.
std::uint32_t get_chain_mask(std::uint64_t turn) { return 2U << (turn % 2); }

// A follower that is not waiting yet will see the turn without a wake-up.
bool can_chain_wake_ups(const LaneView& lane) {
  const std::span followers(lane.turns + 1, lane.rank_count - 1);
  return !followers.empty() && std::ranges::all_of(followers, [](const TurnState& state) {
    return state.wait.load() == TurnWait::kNone || state.is_wait_long.load(std::memory_order_relaxed);
  });
}

}  // namespace

[[gnu::hot]] bool has_open_turn(const LaneView& lane) {
  const std::uint64_t turn = get_passed_count(lane, 0);
  for (int index = lane.rank_count - 1; index > 0; --index) {
    if (get_passed_count(lane, index) < turn) return true;
  }
  return false;
}

[[gnu::hot]] bool is_blocked_in_turn(const LaneView& lane, int index) {
  const TurnWait wait = lane.turns[index].wait.load();
  if (wait == TurnWait::kNone) return false;
  if (wait == TurnWait::kFollowers) return has_open_turn(lane);
  return get_passed_count(lane, get_awaited_index(index, wait)) <= get_passed_count(lane, index);
}

std::vector<int> list_turn_owners(const LaneView& lane) {
  std::vector<bool> is_awaited(lane.rank_count);
  const bool is_leader_waiting = lane.turns[0].wait.load() == TurnWait::kFollowers;
  for (int index = 1; index < lane.rank_count; ++index) {
    if (is_leader_waiting && get_passed_count(lane, index) < get_passed_count(lane, 0)) is_awaited[index] = true;
    if (is_blocked_in_turn(lane, index)) is_awaited[get_awaited_index(index, lane.turns[index].wait.load())] = true;
  }
  std::vector<int> owners;
  for (int index = 0; index < lane.rank_count; ++index) {
    if (is_awaited[index] && !is_blocked_in_turn(lane, index)) owners.push_back(index);
  }
  return owners;
}

void wake_followers(const LaneView& lane, Platform& platform) {
  int notified_index = -1;
  for (int index = 1; index < lane.rank_count; ++index) {
    const TurnWait wait = lane.turns[index].wait.load();
    if (wait == TurnWait::kNone || get_awaited_index(index, wait) == notified_index) continue;
    notified_index = get_awaited_index(index, wait);
    lane.turns[notified_index].passed.notify_unconditionally(platform);
  }
}

[[gnu::hot]] void LaneTurns::pass_turn(detail::TurnOrder order) {
  TurnState& state = lane_.turns[rank_index_];
  const std::uint64_t turn = state.passed_count.fetch_add(1) + 1;
  RANKSCAN_ASSERT(turn <= get_passed_count(lane_, 0));
  if (order == detail::TurnOrder::kConcurrent && rank_index_ == 0 && can_chain_wake_ups(lane_)) {
    state.passed.notify_chain(platform_, get_chain_mask(turn));
  } else {
    state.passed.notify(platform_);
  }
  if (lane_.turns[0].wait.load() == TurnWait::kFollowers && !has_open_turn(lane_)) waker_.wake_leader(lane_);
}

[[gnu::hot]] void LaneTurns::set_wait(TurnWait wait, bool is_long) {
  RANKSCAN_ASSERT(wait == TurnWait::kNone || (wait == TurnWait::kFollowers) == (rank_index_ == 0));
  wait_ = wait;
  lane_.turns[rank_index_].is_wait_long.store(is_long, std::memory_order_relaxed);
  lane_.turns[rank_index_].wait.store(wait);
  wake_timer_.stop();
}

// In sequential turns a rank yields at most once. If it then runs too early it sleeps, and its wake-up moves it behind
// the previous rank in the scheduler's queue. Soon each yield passes the turn.
[[gnu::hot]] Blocker LaneTurns::get_blocker() const {
  Blocker blocker{.word = &lane_.turns[get_awaited_index(rank_index_, wait_)].passed};
  const bool is_long = lane_.turns[rank_index_].is_wait_long.load(std::memory_order_relaxed);
  if (wait_ == TurnWait::kPreviousRank) {
    blocker.max_yield_count = is_long ? 0 : 1;
  } else if (is_long) {
    blocker.chain_mask = get_chain_mask(get_passed_count(lane_, rank_index_) + 1);
  }
  return blocker;
}

// A rank can be stopped just before it wakes the next one, which must not be reported as late in its place.
Nanoseconds LaneTurns::run_timer(Nanoseconds now) {
  if (wake_timer_.get_deadline() == kNever) wake_timer_.restart_after_interval(now);
  if (!wake_timer_.consume_expiry(now)) return wake_timer_.get_deadline();
  for (int index = 1; index < lane_.rank_count; ++index) {
    const TurnWait wait = lane_.turns[index].wait.load();
    if (wait == TurnWait::kNone || is_blocked_in_turn(lane_, index)) continue;
    lane_.turns[get_awaited_index(index, wait)].passed.notify_unconditionally(platform_);
    if (wait == TurnWait::kLeader) break;
  }
  return wake_timer_.get_deadline();
}

}  // namespace rankscan::protocol
