// What a communicator holds for the step loops that run on it.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>

#include "base/committed_output.hpp"
#include "base/loop_reporter.hpp"
#include "base/time.hpp"
#include "rankscan/status.hpp"

namespace rankscan {
class Communicator;
}  // namespace rankscan

namespace rankscan::detail {

// A loop whose final barrier has ended on this rank with kNoQuorum or kEvicted. See loop/loop_end.hpp.
struct UnconfirmedLoopEnd {
  std::uint64_t loop_index = 0;  // In the result log.
  bool has_succeeded = false;    // A recovery has shown that the loop has returned on another rank.
};

struct LoopState {
  bool is_subgroup = false;
  bool is_in_loop = false;
  bool is_in_internal_call = false;  // In split() or at the start of an epoch, whose calls combine no user data.
  int group_depth = 0;               // The open call groups.
  // Unless it is 0, the epoch of the latest restart, and RestartedSubgroupChecks precede the calls. Equal on all ranks.
  std::uint64_t restart_recovery_count = 0;
  bool has_restarted_subgroup = false;  // A split() in the open run_with_recovery has created one. Equal on all ranks.
  // What a check would have found in the latest split(), unless a checked call has followed. Equal on all ranks.
  Status split_conflict;
  std::uint64_t first_recovery_count = 0;  // Of the epoch in which this process joined the communicator.
  // All ranks set it in an on_finish that can take long and leaves the output unchanged. The loop then checks that
  // again.
  bool should_audit_after_finish = false;
  std::uint64_t job_id = 0;            // Random. It outlives the job's launchers.
  std::shared_ptr<void> result_log{};  // A loop::ResultLog, or null before the first loop.
  std::optional<UnconfirmedLoopEnd> unconfirmed_end{};
  std::shared_ptr<LoopReporter> reporter = std::make_shared<LoopReporter>();
  std::uint64_t member_hash = 0;  // Of a subgroup's job ranks.
  StorageHost storage_host{};     // This rank's. It has no launcher under a foreign one.
  std::function<StatusCode(const OutputReport&, Nanoseconds timeout_ns)>
      send_output_report{};        // See job::OutputNotice.
  bool has_canonical_tree = true;  // The bits of a rounding operator do not depend on the layout.
};

}  // namespace rankscan::detail

namespace rankscan::loop {

// Collective, as the first calls of an epoch of the job. Returns true if any rank has an unconfirmed end of a loop that
// has succeeded. The epoch has then failed on those ranks, and the others have begun a further one. Throws Error.
[[nodiscard]] bool confirm_loop_end(Communicator& job);

}  // namespace rankscan::loop
