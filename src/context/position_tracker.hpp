// One rank's position on one communicator, and the marks to which it can return.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <deque>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <thread>
#include <utility>
#include <vector>

#include "base/bytes.hpp"
#include "context/program_position.hpp"
#include "rankscan/status.hpp"

namespace rankscan::detail {

struct Mark {
  std::uint64_t index = 0;  // 0 is the state of the first restore_mark().
  std::vector<std::byte> state{};
};

// Shared by the job's communicator and all its subgroups, because a program's steps can make calls on any of them.
struct CommunicatorFamily {
  std::atomic<bool> has_subgroup = false;
  // Calls and creations of subgroups, on all communicators, since the first creation.
  std::atomic<std::uint64_t> call_count = 0;
  // The thread that has recovered one communicator at an unknown position, after calls of others. It may repeat those.
  std::atomic<std::thread::id> unknown_thread{};
};

// What a subgroup inherits: its parent's position at the latest recovery, or the parent's initial one if the ranks have
// agreed on a mark or a loop since. It is constant without faults, so any thread may create a subgroup at any time.
struct SubgroupOrigin {
  ProgramPosition position{};
  std::shared_ptr<CommunicatorFamily> family = std::make_shared<CommunicatorFamily>();
  // One for each ancestor. A failure of the subgroup sets them.
  std::vector<std::shared_ptr<std::atomic<bool>>> failure_flags{};

  void record_failure() const {
    for (const auto& flag : failure_flags) flag->store(true);
  }
};

// After a recovery, a rank's position is known only in two cases:
//  - The program has got the failure of a call, and so retries that call.
//  - It has made no call since the latest **named position**: a mark, a loop's entry or end, or the beginning of an
//    epoch or of an attempt of run_with_recovery.
// Otherwise it may repeat its last call or make the next one, and its position equals no other rank's until all ranks
// agree on a mark or a loop.
//
// Only create_subgroup_origin() is thread-safe. Sequence numbers begin at 1 in each epoch.
class PositionTracker {
 public:
  // The job's communicator has a default `origin`, and a subgroup has no `connection_index`.
  explicit PositionTracker(SubgroupOrigin origin, std::uint32_t connection_index = 0);
  PositionTracker(const PositionTracker&) = delete;
  PositionTracker& operator=(const PositionTracker&) = delete;
  ~PositionTracker() { release_unknown_thread(); }

  // `recovery_count` is that of the first epoch.
  void record_connection(int rank, std::uint64_t recovery_count) {
    rank_ = rank;
    first_epoch_ = recovery_count;
  }
  [[nodiscard]] const ProgramPosition& get_position() const { return is_in_exchange_ ? exchange_position_ : position_; }
  // The position that this thread's next call carries.
  [[nodiscard]] ProgramPosition get_call_position() const {
    if (origin_.family->unknown_thread.load(std::memory_order_relaxed) == std::thread::id()) [[likely]]
      return get_position();
    return get_position_in_unknown_family();
  }

  void record_start(std::uint64_t sequence) {
    started_sequence_ = sequence;
    if (!origin_.family->has_subgroup.load(std::memory_order_relaxed)) return;
    origin_.family->call_count.fetch_add(1, std::memory_order_relaxed);
    ++own_call_count_;
    if (epoch_state_ == EpochState::kRunning) has_subgroup_failure_->store(false, std::memory_order_relaxed);
  }
  // `has_all_ranks` is true if the success proves that every rank has entered the call.
  void record_success(std::uint64_t sequence, bool has_all_ranks) {
    succeeded_sequence_ = std::max(succeeded_sequence_, sequence);
    if (!is_in_exchange_ && sequence > uncounted_sequence_) ++call_count_;
    if (candidate_mark_ || !pending_marks_.empty()) stabilize_marks(sequence, has_all_ranks);
  }
  void record_failure(std::uint64_t sequence, const Status& failure);
  // The program has got the failure of a call. A request that is only destroyed, or ended by recover(), gives it none.
  void record_returned_failure(std::uint64_t sequence, bool is_provisional = false) {
    if (epoch_state_ == EpochState::kFailed || (is_provisional && epoch_state_ == EpochState::kRunning)) {
      epoch_state_ = EpochState::kFailureReturned;
      returned_failure_sequence_ = sequence;
    }
  }
  void record_provisional_value(std::uint64_t sequence) {
    provisional_sequence_ = std::max(provisional_sequence_, sequence);
  }
  // This rank stops its work. Its next call fails, but only to inform the other ranks.
  void record_abandonment();
  void record_attempt_start() { record_named_position(); }
  void record_block_end() { ++block_count_; }
  // Requires the outcome of every call of the previous epoch. A loop finds its own position after a recovery.
  void record_recovery(bool is_in_loop, bool has_new_process);
  // The program has called recover(), and not a loop. It may therefore repeat earlier work.
  void record_program_recovery() { ++program_recovery_count_; }
  // The epoch's calls so far were part of its recovery.
  void record_end_of_recovery() { recovery_sequence_ = started_sequence_; }

  [[nodiscard]] bool is_in_exchange() const { return is_in_exchange_; }
  [[nodiscard]] bool has_failed_call() const { return has_failed_call_; }
  // The number of recoveries that a new process of any rank has joined.
  [[nodiscard]] std::uint64_t get_restart_count() const { return restart_count_; }
  // Calls of the family's other communicators, and creations of subgroups.
  [[nodiscard]] std::uint64_t get_other_call_count() const { return get_call_counts().other_call_count; }
  [[nodiscard]] std::uint64_t get_started_sequence() const { return started_sequence_; }
  [[nodiscard]] bool has_started_call() const { return started_sequence_ != recovery_sequence_; }
  // After a recovery: no mark covers the latest loop, and no successful call proves that all ranks have left it.
  [[nodiscard]] bool is_at_unconfirmed_loop_end() const {
    return position_.call_count == 0 && (position_.flags & (ProgramPosition::kInLoop | ProgramPosition::kHasMark)) == 0;
  }
  // Equal on ranks that have taken the same path from the latest mark or loop.
  [[nodiscard]] std::uint64_t hash_path() const { return position_.hash + program_recovery_count_; }
  // The size of each mark's state, or nullopt before the first successful restore_mark().
  [[nodiscard]] std::optional<std::size_t> get_state_size() const;
  [[nodiscard]] std::uint64_t get_state_hash() const { return state_hash_; }
  // That of the latest restore_mark(). It is empty for untyped bytes.
  [[nodiscard]] const std::string& get_state_type() const { return state_type_.value(); }
  // Since the latest mark or loop.
  [[nodiscard]] std::uint64_t get_call_count() const { return call_count_; }
  // Returns the latest stable mark. The first call stores `initial_state` as mark 0.
  const Mark& get_stable_mark(Bytes initial_state);
  void set_mark(Bytes state);
  // These two follow an exchange in which all ranks have agreed on the new position.
  void restore_mark(Mark mark, std::string state_type);
  void enter_loop(std::uint64_t loop_index, std::uint32_t connection_index);
  void leave_loop(std::uint64_t loop_index);

  [[nodiscard]] SubgroupOrigin create_subgroup_origin();

 private:
  friend class ExchangeScope;

  enum class EpochState : std::uint8_t {
    kRunning,
    kFailed,           // A call has failed, which the program does not know.
    kFailureReturned,  // It is at that call.
    kAbandoned,        // It has stopped at an unknown position.
  };

  struct CallCounts {
    std::uint64_t sequence = 0;
    std::uint64_t other_call_count = 0;  // Of the family's other communicators.

    bool operator==(const CallCounts&) const = default;
  };

  struct PendingMark {
    std::uint64_t previous_sequence = 0;  // Of the latest call that began before it.
    Mark mark;
  };

  void stabilize_marks(std::uint64_t sequence, bool has_all_ranks);
  void move_to_mark(const Mark& mark);
  void reset_counts();
  void record_agreement();
  [[nodiscard]] ProgramPosition get_initial_position() const;
  void record_named_position() { named_counts_ = get_call_counts(); }
  [[nodiscard]] CallCounts get_call_counts() const;
  [[nodiscard]] ProgramPosition get_position_in_unknown_family() const;
  void release_unknown_thread();
  [[nodiscard]] bool is_job() const { return origin_.failure_flags.empty(); }
  [[nodiscard]] bool is_at_start() const {
    return is_job() && position_.loop_count == 0 && (position_.flags & ProgramPosition::kHasMark) == 0;
  }
  void add_provisional_progress();
  void update_hash();

  ProgramPosition position_;
  std::uint64_t started_sequence_ = 0;
  std::uint64_t uncounted_sequence_ = 0;  // The epoch's calls up to this one precede the latest mark or loop.
  std::uint64_t call_count_ = 0;          // It and block_count_ enter position_ at a recovery.
  std::uint32_t block_count_ = 0;
  std::uint32_t permanent_failure_count_ = 0;  // Of epochs, since the latest mark or loop. So is the next count.
  std::uint32_t program_recovery_count_ = 0;
  std::uint64_t provisional_hash_ = 0;  // Likewise. See ProgramPosition::kAfterProvisionalValue.
  std::uint64_t recovery_sequence_ = 0;
  std::uint64_t succeeded_sequence_ = 0;    // The epoch's latest successful call.
  std::uint64_t provisional_sequence_ = 0;  // The epoch's latest call whose provisional value the program has read.
  std::uint64_t returned_failure_sequence_ = 0;  // The call of the epoch's first failure that the program has got.
  std::uint64_t own_call_count_ = 0;             // This communicator's part of CommunicatorFamily::call_count.
  CallCounts named_counts_;                      // At the latest named position.
  EpochState epoch_state_ = EpochState::kRunning;
  bool has_failed_call_ = false;  // In this epoch.
  bool is_in_exchange_ = false;
  std::thread::id unknown_thread_;  // Set if this communicator has set that of the family.

  std::deque<PendingMark> pending_marks_;
  // A later call has succeeded, but without proof that all ranks had entered it.
  std::optional<PendingMark> candidate_mark_;
  std::optional<Mark> stable_mark_;
  std::optional<std::string> state_type_;  // Set by the first successful restore_mark().
  std::uint64_t mark_index_ = 0;
  std::uint64_t state_hash_ = 0;
  int rank_ = 0;
  std::uint64_t first_epoch_ = 0;
  std::uint64_t restart_count_ = 0;

  SubgroupOrigin origin_;
  ProgramPosition exchange_position_;  // It depends on origin_ alone.
  std::uint32_t connection_index_;
  // Since the start of the latest call.
  std::shared_ptr<std::atomic<bool>> has_subgroup_failure_ = std::make_shared<std::atomic<bool>>();
  std::mutex mutex_;  // Guards the next field.
  SubgroupOrigin subgroup_origin_;
};

// For the blocking calls by which ranks at different positions agree on a new one. They do not count, and all carry one
// position that no other call has.
class ExchangeScope {
 public:
  explicit ExchangeScope(PositionTracker& tracker)
      : tracker_(tracker), was_in_exchange_(std::exchange(tracker.is_in_exchange_, true)) {}
  ExchangeScope(const ExchangeScope&) = delete;
  ExchangeScope& operator=(const ExchangeScope&) = delete;
  ~ExchangeScope() { tracker_.is_in_exchange_ = was_in_exchange_; }

 private:
  PositionTracker& tracker_;
  bool was_in_exchange_;
};

}  // namespace rankscan::detail
