// Decides whether a loop recovers from a transient failure, and explains why it does not.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "loop/recovery/attempt_counter.hpp"
#include "rankscan/status.hpp"

namespace rankscan::loop {

[[nodiscard]] bool is_process_lost(const Status& failure);
// Returns kRankFailed if a subgroup's recovery has failed for a lost or departed member, which a recovery of the job's
// communicator can resolve. Returns any other `failure` unchanged.
[[nodiscard]] Status resolve_subgroup_failure(const Status& failure);
Status append_to_message(const Status& failure, std::string_view text);

class RecoveryPolicy {
 public:
  explicit RecoveryPolicy(bool is_subgroup) : is_subgroup_(is_subgroup) {}

  // Call it once the ranks of an attempt have agreed on its first step.
  void record_start(std::uint64_t first_step);
  // Call it once they have also counted the output that is missing before that step.
  void record_missing_output(std::uint64_t missing_count);
  // Call it before should_recover. See AttemptCounter.
  void record_hosts(std::uint64_t host_set_id) { timeouts_.record_hosts(host_set_id); }
  // `step` is the first that this rank has not applied. Throws std::runtime_error, which is to fail the loop on all
  // ranks, after too many timeouts without progress.
  [[nodiscard]] bool should_recover(const Status& failure, std::uint64_t step);
  // Returns the `failure` that has ended the loop, with the reason why no recovery was possible.
  [[nodiscard]] Status explain_failure(const Status& failure) const;

 private:
  bool is_subgroup_;
  std::optional<std::uint64_t> first_step_;  // Of the latest attempt in this process that got so far.
  AttemptCounter timeouts_;
  std::uint64_t missing_count_ = 0;
};

}  // namespace rankscan::loop
