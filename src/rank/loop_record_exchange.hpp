// The collective calls that spread the records of subgroup loops over the job. See base/loop_records.hpp.
#pragma once

#include <utility>

#include "base/loop_state.hpp"
#include "rankscan/communicator.hpp"

namespace rankscan::runtime {

// Sets LoopState::is_in_internal_call.
class InternalCallScope {
 public:
  explicit InternalCallScope(detail::LoopState& state)
      : state_(state), was_set_(std::exchange(state.is_in_internal_call, true)) {}
  InternalCallScope(const InternalCallScope&) = delete;
  InternalCallScope& operator=(const InternalCallScope&) = delete;
  ~InternalCallScope() { state_.is_in_internal_call = was_set_; }

 private:
  detail::LoopState& state_;
  bool was_set_;
};

struct SplitFlags {
  bool has_unpublished_records = false;  // The rank needs publish_loop_records.
  bool is_in_first_block = false;        // It has restarted, and is in its first run_with_recovery with a split().

  auto operator<=>(const SplitFlags&) const = default;  // NOLINT(modernize-use-nullptr): a false positive.
};

// Returns this rank's input to a split() of the job.
SplitFlags begin_job_split();

// Collective. Gives each rank the new records of all others. Throws Error if a call fails.
void publish_loop_records(Communicator& job);

// Collective, at the start of an epoch. If restarted ranks could be in an earlier loop than others, gives them all
// records and sets LoopState::restart_recovery_count. Throws Error if a call fails, as all later ones of the epoch do.
void prepare_restarted_subgroup_checks(Communicator& job);

}  // namespace rankscan::runtime
