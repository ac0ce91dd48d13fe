// The outcomes of the loops that have ended on a communicator. A restarted rank runs its program from the beginning,
// and each loop that the other ranks have already left returns its outcome from this log, without running a step.
#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <optional>
#include <set>
#include <string>
#include <tuple>
#include <vector>

#include "loop/recovery/progress_record.hpp"
#include "rankscan/step_program.hpp"

namespace rankscan::loop {

// A loop's key is its LoopConfiguration::result_hash, which covers its identity. A restarted process may omit finished
// loops, so only the key tells which loop it has called.
struct LoopOutcome {
  std::uint64_t key = 0;
  // If `code` is kOk, the loop has returned `summary` and `carry`. Otherwise it has thrown.
  StatusCode code = StatusCode::kOk;
  FailureCause cause = FailureCause::kUnspecified;
  std::string message{};
  std::uint64_t sequence = 0;
  std::vector<int> failed_ranks{};
  StepLoopSummary summary{};
  std::vector<std::byte> carry{};

  Status get_status() const;
  void set_status(const Status& status);

  static auto get_fields(auto& self) {
    return std::tie(self.key, self.code, self.cause, self.message, self.sequence, self.failed_ranks,
                    self.summary.step_count, self.summary.is_stopped, self.summary.digest, self.summary.statistics,
                    self.carry);
  }
};

// Outcomes are indexed from 0, in the order of their loops. The oldest ones are evicted once all take more memory than
// `max_bytes` and four times the largest one.
class ResultLog {
 public:
  static constexpr std::size_t kDefaultMaxBytes = std::size_t{16} << 20U;

  explicit ResultLog(std::size_t max_bytes = kDefaultMaxBytes) : max_bytes_(max_bytes) {}

  [[nodiscard]] std::uint64_t get_first_index() const noexcept { return first_index_; }
  [[nodiscard]] std::uint64_t get_end_index() const noexcept { return first_index_ + outcomes_.size(); }
  // Of the outcomes in memory. It exceeds the size of their encoding.
  [[nodiscard]] std::size_t get_total_bytes() const noexcept { return total_bytes_; }
  // Evicted outcomes count too.
  [[nodiscard]] std::uint64_t get_failure_count() const noexcept { return failure_count_; }
  [[nodiscard]] const LoopOutcome& get_outcome(std::uint64_t index) const { return outcomes_.at(index - first_index_); }
  // Returns outcomes from `index` on: at least one, and further ones while they take at most `max_bytes`.
  [[nodiscard]] std::vector<LoopOutcome> copy_outcomes(std::uint64_t index, std::size_t max_bytes) const;

  // Appends the outcome of a loop that this process has run.
  const LoopOutcome& add_own_outcome(LoopOutcome outcome);
  // Appends all further outcomes of another rank. `running_key` is that of the loop in which it waits.
  void add_received_outcomes(std::vector<LoopOutcome> outcomes, std::uint64_t running_key);
  // This process has joined a loop after its last step. If the program had recorded that loop as finished, the call was
  // meant for a later loop, so a further call with `key` is ambiguous.
  void record_late_join(std::uint64_t key) { late_join_keys_.insert(key); }

  // The run_with_recovery calls with an agreed end. A rank adopts the greatest count at each mark and loop that all
  // agree on.
  [[nodiscard]] std::uint64_t get_finished_block_count() const { return finished_block_count_; }
  void set_finished_block_count(std::uint64_t count) { finished_block_count_ = count; }

  // The other ranks tell whether the program of this rank's previous process may have seen their latest loop finish.
  void record_visible_end(bool is_visible) { has_visible_end_ |= is_visible; }
  // This process has entered a loop with all other ranks.
  void record_entry() { has_entered_loop_ = true; }
  // True if this is a new process, whose program may have passed all loops that the other ranks know.
  [[nodiscard]] bool may_be_ahead() const { return has_visible_end_ && !has_entered_loop_; }

  // Returns the index of the loop that the program has called, which is get_end_index() unless that loop has ended on
  // other ranks. Throws std::runtime_error if `key` selects no single loop.
  [[nodiscard]] std::uint64_t select_loop(std::uint64_t key) const;
  // The program passes that loop and all earlier ones.
  const LoopOutcome& replay_loop(std::uint64_t index);

  // The program of this process has got `outcome` from a loop.
  void record_delivery(const LoopOutcome& outcome);
  // The program has called recover(), and may repeat its loops.
  void allow_repetitions() { completed_keys_.clear(); }
  [[nodiscard]] bool has_delivered(std::uint64_t key) const { return delivered_keys_.contains(key); }
  // True if the program has no reason to repeat a loop with `key`, so that a further call is another loop.
  [[nodiscard]] bool has_completed(std::uint64_t key) const { return completed_keys_.contains(key); }

  // Of the running loop or outermost stage, including the stages in its callbacks.
  [[nodiscard]] ProgressRecord& get_progress() noexcept { return progress_; }

 private:
  void append_outcome(LoopOutcome outcome);

  std::size_t max_bytes_;
  std::deque<LoopOutcome> outcomes_;
  // first_index_ <= next_index_ <= get_end_index(). The program has yet to reach the outcomes from next_index_ on.
  std::uint64_t first_index_ = 0;
  std::uint64_t next_index_ = 0;
  std::uint64_t failure_count_ = 0;
  std::size_t total_bytes_ = 0;
  std::size_t max_outcome_bytes_ = 0;
  std::optional<std::uint64_t> running_key_;  // Of get_end_index(), if the last outcome is a received one.
  std::uint64_t finished_block_count_ = 0;
  bool has_visible_end_ = false;
  bool has_entered_loop_ = false;
  std::set<std::uint64_t> late_join_keys_;
  std::set<std::uint64_t> delivered_keys_;
  std::set<std::uint64_t> completed_keys_;
  ProgressRecord progress_;
};

[[nodiscard]] ResultLog& get_result_log(Communicator& communicator);

}  // namespace rankscan::loop
