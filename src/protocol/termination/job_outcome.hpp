// How a job ends.
#pragma once

#include <cstdint>
#include <cstdlib>
#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "protocol/termination/termination_reason.hpp"

namespace rankscan::protocol {

inline constexpr int kStoppedExitStatus = 143;  // That of a process which SIGTERM has killed.

enum class OutcomeKind : std::uint8_t { kFailed, kStopped, kComplete };

// The result of one host's ranks, or of the whole job.
struct JobOutcome {
  OutcomeKind kind = OutcomeKind::kFailed;
  std::string message;
  int exit_status = EXIT_FAILURE;  // 0 if and only if `kind` is kComplete.

  [[nodiscard]] bool is_complete() const { return kind == OutcomeKind::kComplete; }
  bool operator==(const JobOutcome&) const = default;
  static auto get_fields(auto& self) { return std::tie(self.kind, self.message, self.exit_status); }
};

inline JobOutcome make_stopped_outcome() { return {OutcomeKind::kStopped, "the job was stopped", kStoppedExitStatus}; }

// `reason` has a nonzero exit status.
inline JobOutcome make_outcome(const TerminationReason& reason) {
  return {reason.is_stop ? OutcomeKind::kStopped : OutcomeKind::kFailed, reason.message, reason.exit_status};
}

// Makes `exit_status` agree with `kind`. An inconsistent result is a failure.
inline JobOutcome normalize_outcome(JobOutcome outcome) {
  if (outcome.is_complete() && outcome.exit_status != 0) outcome.kind = OutcomeKind::kFailed;
  if (!outcome.is_complete() && outcome.exit_status == 0) outcome.exit_status = EXIT_FAILURE;
  return outcome;
}

// Keeps the first declaration, unless only the later one is complete. Returns true if `current` changed.
inline bool merge_declaration(std::optional<JobOutcome>& current, const std::optional<JobOutcome>& candidate) {
  if (!candidate || (current && current->kind >= candidate->kind)) return false;
  current = candidate;
  return true;
}

// A job that has no further membership.
struct EndedJob {
  std::uint64_t job_id = 0;
  std::optional<JobOutcome> outcome;  // Absent if a new job has superseded it.
  // Agents that reported before the outcome was proposed, although the last membership does not list them.
  std::vector<std::uint64_t> unlisted_incarnations;

  static auto get_fields(auto& self) { return std::tie(self.job_id, self.outcome, self.unlisted_incarnations); }
};

}  // namespace rankscan::protocol
