// One rank's position on one communicator, and the marks to which it can return.
#pragma once

#include <atomic>
#include <cstdint>
#include <deque>
#include <memory>
#include <mutex>
#include <optional>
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

// What a subgroup inherits: its parent's position at the latest recovery, or the parent's initial one if the ranks have
// agreed on a mark or a loop since. It is constant without faults, so any thread may create a subgroup at any time.
struct SubgroupOrigin {
  ProgramPosition position{};
  // One for each ancestor. A failure of the subgroup sets them.
  std::vector<std::shared_ptr<std::atomic<bool>>> failure_flags{};

  void record_failure() const {
    for (const auto& flag : failure_flags) flag->store(true);
  }
};

// Only create_subgroup_origin() is thread-safe. Sequence numbers begin at 1 in each epoch.
class PositionTracker {
 public:
  // The job's communicator has a default `origin`, and a subgroup has no `connection_index`.
  explicit PositionTracker(SubgroupOrigin origin, std::uint32_t connection_index = 0);

  // The position that the next call carries.
  [[nodiscard]] const ProgramPosition& get_position() const { return is_in_exchange_ ? exchange_position_ : position_; }

  // A new process is at the same position as one whose calls have all failed. That is right only if the latter repeats
  // its first call, so each epoch's first call must be passed to record_first_call() until a call succeeds.
  [[nodiscard]] bool needs_first_call(bool may_restart) const {
    return (may_restart || has_first_call_) && started_sequence_ == 0 && call_count_ == 0 && !is_in_exchange_ &&
           position_.loop_count == 0 && (position_.flags & ProgramPosition::kHasMark) == 0 &&
           origin_.failure_flags.empty();
  }
  // `call_hash` covers the call's signature and input. It is nullopt if the input is unknown.
  void record_first_call(std::optional<std::uint64_t> call_hash, int rank);
  void record_start(std::uint64_t sequence) {
    started_sequence_ = sequence;
    if (has_created_subgroup_.load(std::memory_order_relaxed))
      has_subgroup_failure_->store(false, std::memory_order_relaxed);
  }
  // `has_all_ranks` is true if the success proves that every rank has entered the call.
  void record_success(std::uint64_t sequence, bool has_all_ranks) {
    if (!is_in_exchange_ && sequence > uncounted_sequence_) ++call_count_;
    if (has_unstable_marks_) stabilize_marks(sequence, has_all_ranks);
  }
  void record_failure(std::uint64_t sequence, const Status& failure);
  // This rank abandons work that has made calls. Its next call fails, but only to inform the other ranks.
  void record_recovery_request() { has_requested_recovery_ = true; }
  void record_block_end() { ++block_count_; }
  // Requires the outcome of every call of the previous epoch.
  void record_recovery(int rank, bool has_new_process = false);
  // The program has called recover(), and not a loop. It may therefore repeat earlier work.
  void record_program_recovery() { ++program_recovery_count_; }
  // The epoch's calls so far were part of its recovery.
  void record_end_of_recovery() { recovery_sequence_ = started_sequence_; }

  [[nodiscard]] bool is_in_exchange() const { return is_in_exchange_; }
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
  // Returns the latest stable mark. The first call stores `initial_state` as mark 0.
  const Mark& get_stable_mark(Bytes initial_state);
  void set_mark(Bytes state);
  // These two follow an exchange in which all ranks have agreed on the new position.
  void restore_mark(Mark mark, bool has_new_process);
  void enter_loop(std::uint64_t loop_index, std::uint32_t connection_index);
  void leave_loop(std::uint64_t loop_index);
  // After a failure: how many consecutive ones have had this position, with restore_mark() but no restart in between.
  [[nodiscard]] int count_repeated_failures() const {
    return hash_progress() == failure_hash_ ? failure_count_ + 1 : 1;
  }

  [[nodiscard]] SubgroupOrigin create_subgroup_origin();

 private:
  friend class ExchangeScope;

  struct PendingMark {
    std::uint64_t previous_sequence = 0;  // Of the latest call that began before it.
    Mark mark;
  };

  void stabilize_marks(std::uint64_t sequence, bool has_all_ranks);
  void move_to_mark(const Mark& mark);
  void reset_counts();
  void record_agreement();
  [[nodiscard]] ProgramPosition get_initial_position() const;
  [[nodiscard]] std::uint64_t hash_progress() const;
  void update_hash();

  ProgramPosition position_;
  std::uint64_t started_sequence_ = 0;
  std::uint64_t uncounted_sequence_ = 0;  // The epoch's calls up to this one precede the latest mark or loop.
  std::uint64_t call_count_ = 0;          // It and block_count_ enter position_ at a recovery.
  std::uint32_t block_count_ = 0;
  std::uint32_t permanent_failure_count_ = 0;  // Of epochs, since the latest mark or loop. So is the next count.
  std::uint32_t program_recovery_count_ = 0;
  std::uint64_t recovery_sequence_ = 0;
  bool is_in_exchange_ = false;
  bool has_unstable_marks_ = false;
  std::atomic<bool> has_created_subgroup_ = false;
  bool has_failed_call_ = false;  // In this epoch, like the next flag.
  bool has_requested_recovery_ = false;

  bool has_first_call_ = false;
  std::optional<std::uint64_t> first_call_hash_;
  bool has_skipped_first_call_ = false;
  bool has_met_new_process_ = false;

  std::deque<PendingMark> pending_marks_;
  // A later call has succeeded, but without proof that all ranks had entered it.
  std::optional<PendingMark> candidate_mark_;
  std::optional<Mark> stable_mark_;
  bool has_restored_ = false;
  std::uint64_t mark_index_ = 0;
  std::uint64_t state_hash_ = 0;
  std::uint64_t rank_salt_ = 0;     // Nonzero while the position is unknown.
  std::uint64_t failure_hash_ = 0;  // Of the position that the latest restore_mark() has left.
  int failure_count_ = 0;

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
