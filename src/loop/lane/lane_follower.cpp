#include "loop/lane/lane_follower.hpp"

#include <array>
#include <optional>
#include <tuple>
#include <utility>

#include "base/assert.hpp"

namespace rankscan::loop {
namespace {

using detail::TurnOrder;

// Every rank keeps the snapshots of a short carry. Only each lane's first ranks keep those of a longer one, but enough
// that a few deaths cannot lose them even in a job with one lane.
constexpr std::size_t kMaxShortCarryBytes = std::size_t{16} << 10U;
constexpr int kMinLaneSnapshotRankCount = 2;
constexpr int kMinJobSnapshotRankCount = 16;

}  // namespace

LaneFollower::LaneFollower(LoopContext& context, RankWorker& worker, const Snapshot& start)
    : context_(context),
      worker_(worker),
      turn_(worker.get_state().memory.get_turn()),
      lane_(worker.get_scanner().get_lane()),
      start_digest_(start.digest),
      next_new_step_(start.step) {}

[[gnu::hot]] Snapshot LaneFollower::run_steps() {
  while (true) {
    wait_for_turn();
    // The leader can overwrite the turn once this rank has passed it.
    const TurnKind kind = turn_.kind;
    if (kind == TurnKind::kStepDecision) [[unlikely]] {
      const bool is_last = turn_.is_last;
      Snapshot snapshot = settle_steps();
      if (is_last) return snapshot;
      if (!snapshot.carry.empty()) context_.history.add_snapshot(std::move(snapshot));
      continue;
    }
    worker_.work_in_turn(turn_.accepted_step_count);
    if (kind == TurnKind::kStartBatch) start_batch();
    lane_.pass_turn(turn_order_);
    if (kind == TurnKind::kCommit || kind == TurnKind::kWaitForDisks) worker_.commit_all_batches(kind);
  }
}

// Also finishes the batches that the leader has finished.
[[gnu::hot]] void LaneFollower::wait_for_turn() {
  // A rank that shares its core wakes with cold caches, and would otherwise take these misses one at a time.
  const auto get_bytes = [](const auto& object) {
    return std::span(reinterpret_cast<const std::byte*>(&object), sizeof object);
  };
  const std::array working_set{get_bytes(*this), get_bytes(turn_), get_bytes(worker_.get_state()),
                               get_bytes(context_.program), get_bytes(context_.options)};
  lane_.wait_for_turn(turn_order_, working_set).throw_if_failed();
  prefetch<true>(&worker_, sizeof(worker_));
  prefetch<false>(&context_, sizeof(context_));
  if (turn_.kind == TurnKind::kChangeOrder) [[unlikely]] {
    lane_.pass_turn(turn_order_);
    turn_order_ = turn_order_ == TurnOrder::kSequential ? TurnOrder::kConcurrent : TurnOrder::kSequential;
    lane_.wait_for_turn(turn_order_).throw_if_failed();
  }
  next_new_step_ = turn_.next_new_step;
  if (std::exchange(result_count_, turn_.result_count) < turn_.result_count) {
    WorkBudget& budget = worker_.get_state().budget;
    if (turn_.deadline == kNever) {
      budget.start_period();
    } else {
      budget.start_period_at(turn_.period_start_time);
    }
  }
  while (worker_.get_finished_count() < turn_.finished_batch_count) {
    // The engine would copy a prefix that its rank has not read.
    if (turn_.layout == StepLayout::kDirect) std::ignore = worker_.wait_for_result();
    worker_.finish_batch(turn_.signals[worker_.get_finished_count() % turn_.signals.size()]);
  }
}

[[gnu::hot]] void LaneFollower::start_batch() {
  std::optional<Snapshot> snapshot;
  if (turn_.has_snapshot) snapshot = read_snapshot(context_.store && context_.store->writes_checkpoints());
  if (turn_.layout == StepLayout::kDirect) {
    worker_.start_direct_batch(snapshot);
  } else {
    worker_.start_batch(snapshot, [](std::span<std::byte> /*leader_input*/) {});
  }
}

Snapshot LaneFollower::settle_steps() {
  return worker_.settle_steps(nullptr, turn_.needs_step_decision, [this, has_turn = true]() mutable {
    if (!std::exchange(has_turn, false)) wait_for_turn();
    RANKSCAN_ASSERT(turn_.kind == TurnKind::kStepDecision);
    Snapshot snapshot = read_snapshot(turn_.is_last);
    worker_.work_in_turn(turn_.accepted_step_count);
    lane_.pass_turn(turn_order_);
    return snapshot;
  });
}

// Its carry is empty if this rank neither needs nor keeps it.
Snapshot LaneFollower::read_snapshot(bool needs_carry) const {
  const RankState& state = worker_.get_state();
  const std::span<const std::byte> carry = state.memory.get_snapshot_carry();
  Snapshot snapshot{turn_.accepted_step_count, start_digest_, turn_.snapshot_statistics, {}};
  const int snapshot_rank_count =
      std::max(kMinLaneSnapshotRankCount, (kMinJobSnapshotRankCount - 1) / lane_.get_geometry().lane_count + 1);
  if (needs_carry || carry.size() <= kMaxShortCarryBytes || state.rank_index < snapshot_rank_count) {
    snapshot.carry.assign(carry.begin(), carry.end());
  }
  return snapshot;
}

}  // namespace rankscan::loop
