#include "context/position_tracker.hpp"

#include <xxhash.h>

#include <array>

namespace rankscan::detail {
namespace {

ProgramPosition add_hash(ProgramPosition position, std::uint64_t state_hash, std::uint64_t seed) {
  position.hash = state_hash;
  position.hash = XXH3_64bits_withSeed(&position, sizeof position, seed);
  return position;
}

// After an interrupt, a lack of memory or a RecoveryRequest, a repetition can succeed.
bool is_permanent_failure(const Status& failure) {
  return !failure.is_transient() && failure.code() != StatusCode::kInterrupted &&
         failure.code() != StatusCode::kResourceExhausted && failure.cause() != FailureCause::kRecoveryRequested;
}

}  // namespace

PositionTracker::PositionTracker(SubgroupOrigin origin, std::uint32_t connection_index)
    : call_count_(origin.position.call_count),
      block_count_(origin.position.block_count),
      origin_(std::move(origin)),
      exchange_position_(add_hash({.flags = ProgramPosition::kInExchange}, 0, origin_.position.hash)),
      connection_index_(connection_index),
      subgroup_origin_(origin_) {
  subgroup_origin_.position = position_ = get_initial_position();
  subgroup_origin_.failure_flags.push_back(has_subgroup_failure_);
}

ProgramPosition PositionTracker::get_initial_position() const {
  ProgramPosition position = origin_.position;
  position.connection_index = static_cast<std::uint16_t>(position.connection_index + connection_index_);
  return add_hash(position, 0, origin_.position.hash + connection_index_);
}

void PositionTracker::record_failure(std::uint64_t sequence, const Status& failure) {
  if (!std::exchange(has_failed_call_, true) && sequence > uncounted_sequence_ && is_permanent_failure(failure))
    ++permanent_failure_count_;
  origin_.record_failure();
}

void PositionTracker::record_first_call(std::optional<std::uint64_t> call_hash, int rank) {
  if (!std::exchange(has_first_call_, true)) {
    first_call_hash_ = call_hash;
    return;
  }
  has_skipped_first_call_ |= !call_hash || call_hash != first_call_hash_;
  if (!has_skipped_first_call_ || !has_met_new_process_ || permanent_failure_count_ != 0) return;
  rank_salt_ = rank + 1;
  position_.flags |= ProgramPosition::kAfterSkippedCall;
  update_hash();
}

void PositionTracker::record_recovery(int rank, bool has_new_process) {
  has_met_new_process_ |= has_new_process;
  // A rank that has left the epoch by itself may repeat its last call, while the others repeat the next one.
  // Only a successful call shows that they have not.
  if (call_count_ != position_.call_count) {
    position_.flags &= ~ProgramPosition::kBeforeNextCall;
    if (!has_failed_call_ || has_requested_recovery_) position_.flags |= ProgramPosition::kBeforeNextCall;
  }
  if (permanent_failure_count_ != 0) position_.flags |= ProgramPosition::kAfterPermanentFailure;
  position_.call_count = call_count_;
  position_.block_count = block_count_;
  update_hash();

  const std::lock_guard lock(mutex_);
  // A failure of a subgroup reaches its members only, and at any point between two calls of this communicator.
  const bool has_left_for_subgroup = has_subgroup_failure_->exchange(false);
  // A restarted rank has the initial position too, and has not done the work of the subgroups.
  const bool is_job = origin_.failure_flags.empty();
  if (has_left_for_subgroup || (is_job && has_created_subgroup_ && position_ == get_initial_position())) {
    rank_salt_ = rank + 1;
    update_hash();
  }
  // A loop recovers by itself, and must not disturb the threads that create subgroups meanwhile.
  if ((position_.flags & ProgramPosition::kInLoop) == 0) subgroup_origin_.position = position_;
  started_sequence_ = uncounted_sequence_ = recovery_sequence_ = 0;
  has_failed_call_ = has_requested_recovery_ = has_unstable_marks_ = false;
  pending_marks_.clear();
  candidate_mark_.reset();
}

std::optional<std::size_t> PositionTracker::get_state_size() const {
  return has_restored_ && stable_mark_ ? std::optional(stable_mark_->state.size()) : std::nullopt;
}

const Mark& PositionTracker::get_stable_mark(Bytes initial_state) {
  if (!stable_mark_) stable_mark_ = Mark{0, {initial_state.begin(), initial_state.end()}};
  return *stable_mark_;
}

void PositionTracker::set_mark(Bytes state) {
  if (pending_marks_.empty() || pending_marks_.back().previous_sequence != started_sequence_)
    pending_marks_.push_back({started_sequence_, {}});
  Mark& mark = pending_marks_.back().mark;
  mark.index = mark_index_ + 1;
  mark.state.assign(state.begin(), state.end());
  has_unstable_marks_ = true;
  move_to_mark(mark);
}

// A rank that has entered a call has finished all that precedes its marks so far.
void PositionTracker::stabilize_marks(std::uint64_t sequence, bool has_all_ranks) {
  for (; !pending_marks_.empty() && pending_marks_.front().previous_sequence < sequence; pending_marks_.pop_front()) {
    candidate_mark_ = std::move(pending_marks_.front());
  }
  if (has_all_ranks && candidate_mark_ && candidate_mark_->previous_sequence < sequence) {
    stable_mark_ = std::move(candidate_mark_->mark);
    candidate_mark_.reset();
  }
  has_unstable_marks_ = candidate_mark_ || !pending_marks_.empty();
}

// It omits the mark's index, which depends on how often the program has repeated the mark.
std::uint64_t PositionTracker::hash_progress() const {
  const std::array<std::uint64_t, 3> fields{state_hash_, call_count_, position_.loop_count};
  return XXH3_64bits(fields.data(), sizeof fields);
}

void PositionTracker::restore_mark(Mark mark, bool has_new_process) {
  failure_count_ = has_new_process ? 0 : count_repeated_failures();
  failure_hash_ = hash_progress();
  has_restored_ = true;
  position_.loop_count = 0;
  move_to_mark(mark);
  stable_mark_ = std::move(mark);
  record_agreement();
}

void PositionTracker::move_to_mark(const Mark& mark) {
  mark_index_ = mark.index;
  state_hash_ = XXH3_64bits(mark.state.data(), mark.state.size());
  position_.mark_index = static_cast<std::uint32_t>(mark.index);
  position_.flags = ProgramPosition::kHasMark;
  reset_counts();
}

void PositionTracker::enter_loop(std::uint64_t loop_index, std::uint32_t connection_index) {
  connection_index_ = connection_index;
  position_.connection_index = get_initial_position().connection_index;
  position_.loop_count = static_cast<std::uint32_t>(loop_index + 1);
  position_.flags = (position_.flags & ProgramPosition::kHasMark) | ProgramPosition::kInLoop;
  reset_counts();
  record_agreement();
}

void PositionTracker::leave_loop(std::uint64_t loop_index) {
  position_.loop_count = static_cast<std::uint32_t>(loop_index + 1);
  position_.flags &= ProgramPosition::kHasMark;
  reset_counts();
  record_agreement();
}

void PositionTracker::reset_counts() {
  uncounted_sequence_ = started_sequence_;
  position_.call_count = call_count_ = 0;
  position_.block_count = block_count_ = 0;
  permanent_failure_count_ = program_recovery_count_ = 0;
  update_hash();
}

void PositionTracker::record_agreement() {
  rank_salt_ = 0;
  position_.flags &= ~(ProgramPosition::kUnknown | ProgramPosition::kAfterSkippedCall);
  update_hash();
  const std::lock_guard lock(mutex_);
  subgroup_origin_.position = get_initial_position();
}

void PositionTracker::update_hash() {
  if (rank_salt_ != 0) position_.flags |= ProgramPosition::kUnknown;
  const std::uint64_t salt = (std::uint64_t{permanent_failure_count_} << 32U) + rank_salt_;
  position_ = add_hash(position_, state_hash_ + salt, origin_.position.hash + connection_index_);
}

SubgroupOrigin PositionTracker::create_subgroup_origin() {
  const std::lock_guard lock(mutex_);
  has_created_subgroup_ = true;
  return subgroup_origin_;
}

}  // namespace rankscan::detail
