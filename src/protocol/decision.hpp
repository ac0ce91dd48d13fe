// The cause and the outcome of a view change.
//
// An execution is one run of a plan: a call, a segment of a pipelined call, or an inserted barrier. Executions count
// from 1 in each epoch.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/time.hpp"
#include "rankscan/status.hpp"

namespace rankscan::protocol {

using ExecutionIndex = std::uint64_t;

inline constexpr ExecutionIndex kNoExecution = UINT64_MAX;
inline constexpr std::size_t kMaxMessageBytes = 1000;  // Longer error messages are truncated.

// Why a host asks for a view change.
struct Cause {
  StatusCode code = StatusCode::kOk;  // kOk if the host froze because a peer asked.
  std::string message;                // For kTimeout: what has expired, or empty for the epoch's timeout.
  std::vector<int> ranks;             // The ranks at fault, if this host knows them.
  // An execution that no rank can ever commit, as after a mismatch. The commit index stays below it.
  ExecutionIndex invalid_execution = kNoExecution;
  FailureCause failure_cause = FailureCause::kUnspecified;
};

// Executions up to `commit_index` succeed. Later executions fail with `code`, `message` and `failed_ranks`.
// A host that is not live publishes kNoQuorum to its own ranks instead, with the highest commit index that it knows to
// be safe.
struct Decision {
  ExecutionIndex commit_index = 0;
  StatusCode code = StatusCode::kOk;
  std::string message;
  std::vector<int> failed_ranks;
  int repair_host = -1;  // If `commit_index` is a member's HostReport::committed, that member.
  // LaneCall::hash of the members' call at `commit_index`, or 0 if all ranks are known to have made the same call.
  std::uint64_t commit_hash = 0;
  FailureCause failure_cause = FailureCause::kUnspecified;

  bool operator==(const Decision&) const = default;
};

}  // namespace rankscan::protocol
