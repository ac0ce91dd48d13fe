// What a host contributes to a view change.
#pragma once

#include <cstdint>
#include <optional>
#include <tuple>
#include <vector>

#include "protocol/decision.hpp"
#include "protocol/signature.hpp"

namespace rankscan::protocol {

// The call that the lane of `rank` made in an execution.
struct LaneCall {
  int rank = 0;
  std::uint64_t hash = 0;  // Of the signature and the plan.
  Signature signature;

  bool operator==(const LaneCall&) const = default;
  static auto get_fields(auto& self) { return std::tie(self.rank, self.hash, self.signature); }
};

// A host's state at the instant at which it froze.
struct HostReport {
  ExecutionIndex prepared = 0;  // The least over the host's lanes.
  // The greatest execution that a lane has prepared under Agreement::kSurvivors, where preparing is committing. The
  // commit index covers it, and this host holds every endpoint's input of it.
  ExecutionIndex committed = 0;
  Cause cause;
  ExecutionIndex least_entered = 0;  // The least and the greatest execution that a rank of the host has entered.
  ExecutionIndex greatest_entered = 0;
  std::vector<int> least_entered_ranks;  // Without those that are waiting in that execution.
  std::vector<int> leader_ranks;         // Leaders that had entered an execution and not finished it.
  std::vector<int> stopped_ranks;        // The agent fills this in: leaders that the kernel reports as stopped.
  // The call of execution `prepared`. A lane can prepare an execution without data from the others, so they may have
  // made another call. Absent if there is no such execution, or if its entry has been reused, which proves that all
  // calls were equal.
  std::optional<LaneCall> prepared_call;
  std::vector<int> nonwaiting_ranks;  // The leader_ranks that are not waiting for their pipelined call.
};

// Stores `call` in `first_call` if that is empty. Otherwise merges a mismatch at `execution` into `cause` if the two
// differ.
void compare_calls(ExecutionIndex execution, std::optional<LaneCall>& first_call, const LaneCall& call, Cause& cause);

// True if `code` is more likely than `other` to be the root of both. It is a strict total order.
bool precedes(StatusCode code, StatusCode other);

// Keeps the cause that is more likely to be the root of the other, and the lower invalid execution. Causes with the
// same code unite their ranks.
void merge_cause(Cause& cause, const Cause& other);

}  // namespace rankscan::protocol
