// Keeps a restarted rank that repeats an earlier loop out of a later loop on a new subgroup.
#pragma once

#include <cstdint>
#include <optional>

#include "loop/loop_key.hpp"
#include "loop/snapshot.hpp"
#include "rankscan/communicator.hpp"

namespace rankscan::loop {

// The checks of one loop on a subgroup. Its arguments must outlive it, and `key` is agreed.
class SubgroupSequenceCheck {
 public:
  // Collective. Throws Error(kInvalidArgument) on all ranks if one is restarted, and may be in a loop that the others
  // have left.
  SubgroupSequenceCheck(Communicator& communicator, const LoopKey& key, const LoopCall& call, bool has_directory);

  // Collective, after the last step. Throws the same Error if the loop seemed to be a retry, but has another result.
  void check_result(const Snapshot& result);
  // For a loop that has returned or failed permanently.
  void record_end() const;

 private:
  Communicator& communicator_;
  const LoopCall& call_;
  std::uint64_t configuration_;
  std::uint64_t member_hash_;
  std::uint64_t call_hash_;
  std::uint64_t path_hash_;                 // 0 without a directory.
  std::uint64_t first_recovery_count_ = 0;  // When the oldest process of the subgroup first connected.
  std::optional<int> restarted_rank_;       // Set if other ranks have completed such a loop with its earlier process.
  std::optional<detail::ResultHashes> expected_result_;
  bool must_compare_all_bytes_ = false;  // Nothing but the result can show that the loop is a retry.
  std::optional<detail::ResultHashes> result_;
};

// Ends the attempts of one run_with_recovery on the job if each repeats the same subgroup loops, and then times out in
// the same call.
class RepeatedTimeoutCheck {
 public:
  // For each transient failure. Throws std::runtime_error at the limit.
  void record_failure(const Status& failure);

 private:
  std::uint64_t sequence_ = 0;
  int timeout_count_ = 0;
};

}  // namespace rankscan::loop
