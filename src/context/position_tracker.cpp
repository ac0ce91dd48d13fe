#include "context/position_tracker.hpp"

#include <xxhash.h>

#include <array>

namespace rankscan::detail {
namespace {

constexpr std::uint16_t kUnknownFlags = ProgramPosition::kUnknown | ProgramPosition::kAfterSubgroupCalls;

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
  record_named_position();
}

ProgramPosition PositionTracker::get_initial_position() const {
  ProgramPosition position = origin_.position;
  position.connection_index = static_cast<std::uint16_t>(position.connection_index + connection_index_);
  return add_hash(position, 0, origin_.position.hash + connection_index_);
}

void PositionTracker::record_failure(std::uint64_t sequence, const Status& failure) {
  if (!std::exchange(has_failed_call_, true) && sequence > uncounted_sequence_ && is_permanent_failure(failure))
    ++permanent_failure_count_;
  if (epoch_state_ == EpochState::kRunning) epoch_state_ = EpochState::kFailed;
  origin_.record_failure();
}

PositionTracker::CallCounts PositionTracker::get_call_counts() const {
  return {started_sequence_, origin_.family->call_count.load(std::memory_order_relaxed) - own_call_count_};
}

void PositionTracker::record_abandonment() {
  if (epoch_state_ < EpochState::kFailureReturned)
    epoch_state_ = get_call_counts() == named_counts_ ? EpochState::kFailureReturned : EpochState::kAbandoned;
}

void PositionTracker::record_recovery(bool is_in_loop, bool has_new_process) {
  if (has_new_process) ++restart_count_;
  if (!is_in_loop) record_abandonment();
  const std::lock_guard lock(mutex_);
  // A failure of a subgroup reaches its members only, and at any point between two calls of this communicator.
  const bool has_left_for_subgroup = has_subgroup_failure_->exchange(false);
  if (has_left_for_subgroup || epoch_state_ == EpochState::kAbandoned) {
    position_.flags |= ProgramPosition::kUnknown;
    if (has_left_for_subgroup || get_call_counts().other_call_count != named_counts_.other_call_count) {
      position_.flags |= ProgramPosition::kAfterSubgroupCalls;
      if (!is_in_loop) origin_.family->unknown_thread = unknown_thread_ = std::this_thread::get_id();
    }
  }
  // A new process has these counts too, but this one may have skipped its failed calls.
  if (call_count_ != 0) {
    position_.flags &= ~ProgramPosition::kAfterFirstFailure;
  } else if (is_at_start()) {
    position_.flags |= ProgramPosition::kAfterFirstFailure;
  }
  if (!is_in_loop) add_provisional_progress();
  if (permanent_failure_count_ != 0) position_.flags |= ProgramPosition::kAfterPermanentFailure;
  position_.call_count = call_count_;
  position_.block_count = block_count_;
  update_hash();
  // A loop recovers by itself, and must not disturb the threads that create subgroups meanwhile.
  if ((position_.flags & ProgramPosition::kInLoop) == 0) subgroup_origin_.position = position_;

  started_sequence_ = uncounted_sequence_ = recovery_sequence_ = 0;
  succeeded_sequence_ = provisional_sequence_ = returned_failure_sequence_ = 0;
  epoch_state_ = EpochState::kRunning;
  has_failed_call_ = false;
  pending_marks_.clear();
  candidate_mark_.reset();
  record_named_position();
}

// A provisional value can succeed on some ranks only, so the ranks can get an epoch's failure at different calls.
void PositionTracker::add_provisional_progress() {
  const std::uint64_t first_failed_sequence = std::max(succeeded_sequence_, uncounted_sequence_) + 1;
  if (provisional_sequence_ < first_failed_sequence) return;
  // A rank that has not read that value retries the same call.
  if (provisional_sequence_ == first_failed_sequence && returned_failure_sequence_ == first_failed_sequence) return;
  const std::array sequences{provisional_sequence_, returned_failure_sequence_};
  provisional_hash_ = XXH3_64bits_withSeed(sequences.data(), sizeof sequences, provisional_hash_);
  position_.flags |= ProgramPosition::kAfterProvisionalValue;
}

// The job's exchanges, and those of the communicator whose position is unknown, are the way to a known one.
ProgramPosition PositionTracker::get_position_in_unknown_family() const {
  const std::thread::id thread = std::this_thread::get_id();
  if (origin_.family->unknown_thread != thread || unknown_thread_ == thread || (is_job() && is_in_exchange_))
    return get_position();
  return add_hash({.flags = ProgramPosition::kUnknown | ProgramPosition::kAfterSubgroupCalls}, rank_, 0);
}

void PositionTracker::release_unknown_thread() {
  std::thread::id thread = std::exchange(unknown_thread_, {});
  origin_.family->unknown_thread.compare_exchange_strong(thread, {});
}

std::optional<std::size_t> PositionTracker::get_state_size() const {
  return state_type_ && stable_mark_ ? std::optional(stable_mark_->state.size()) : std::nullopt;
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
}

void PositionTracker::restore_mark(Mark mark, std::string state_type) {
  state_type_ = std::move(state_type);
  position_.loop_count = 0;
  move_to_mark(mark);
  stable_mark_ = std::move(mark);
  record_agreement();
}

void PositionTracker::move_to_mark(const Mark& mark) {
  mark_index_ = mark.index;
  state_hash_ = XXH3_64bits(mark.state.data(), mark.state.size());
  position_.mark_index = static_cast<std::uint32_t>(mark.index);
  position_.flags = (position_.flags & kUnknownFlags) | ProgramPosition::kHasMark;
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
  provisional_hash_ = 0;
  record_named_position();
  update_hash();
}

void PositionTracker::record_agreement() {
  position_.flags &= ~kUnknownFlags;
  if (is_job()) unknown_thread_ = std::this_thread::get_id();  // A position of the job holds for its subgroups too.
  release_unknown_thread();
  update_hash();
  const std::lock_guard lock(mutex_);
  subgroup_origin_.position = get_initial_position();
}

void PositionTracker::update_hash() {
  std::uint64_t salt = (std::uint64_t{permanent_failure_count_} << 32U) + provisional_hash_;
  if ((position_.flags & ProgramPosition::kUnknown) != 0) {
    salt = rank_;
  } else if ((position_.flags & ProgramPosition::kAfterFirstFailure) != 0) {
    salt += first_epoch_;
  }
  position_ = add_hash(position_, state_hash_ + salt, origin_.position.hash + connection_index_);
}

SubgroupOrigin PositionTracker::create_subgroup_origin() {
  const std::lock_guard lock(mutex_);
  origin_.family->has_subgroup = true;
  ++origin_.family->call_count;
  return subgroup_origin_;
}

}  // namespace rankscan::detail
