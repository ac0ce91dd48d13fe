#include "protocol/host_report.hpp"

#include <algorithm>
#include <array>

#include "base/index_ranges.hpp"

namespace rankscan::protocol {
namespace {

// A later code can cause an earlier one: an invalid argument shows as a mismatch to the peers, an interrupted rank
// exits, and every failure makes its peers time out.
int get_precedence(StatusCode code) {
  static constexpr std::array kAscending = {
      StatusCode::kOk,          StatusCode::kTimeout,        StatusCode::kRankFailed,
      StatusCode::kInterrupted, StatusCode::kOperatorFailed, StatusCode::kResourceExhausted,
      StatusCode::kMismatch,    StatusCode::kInvalidArgument};
  return static_cast<int>(std::find(kAscending.begin(), kAscending.end(), code) - kAscending.begin());
}

}  // namespace

void compare_calls(ExecutionIndex execution, std::optional<LaneCall>& first_call, const LaneCall& call, Cause& cause) {
  if (!first_call) {
    first_call = call;
  } else if (first_call->hash != call.hash) {
    merge_cause(cause,
                describe_mismatch(execution, first_call->rank, first_call->signature, call.rank, call.signature));
  }
}

bool precedes(StatusCode code, StatusCode other) {
  return std::pair(get_precedence(code), code) > std::pair(get_precedence(other), other);
}

void merge_cause(Cause& cause, const Cause& other) {
  const ExecutionIndex invalid_execution = std::min(cause.invalid_execution, other.invalid_execution);
  if (precedes(other.code, cause.code)) {
    cause = other;
  } else if (other.code == cause.code) {
    append_indices(cause.ranks, other.ranks);
  }
  cause.invalid_execution = invalid_execution;
}

}  // namespace rankscan::protocol
