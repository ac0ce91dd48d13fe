// Why no further epoch of a communicator can form.
#pragma once

#include <optional>
#include <string>
#include <tuple>

#include "rankscan/status.hpp"

namespace rankscan::protocol {

struct TerminationReason {
  std::string message;
  int exit_status = 0;   // 0 if a member left without failing.
  bool is_stop = false;  // The member left because the job was asked to stop.
  // The member left a running epoch. The failures of other members follow from that, but may be reported sooner.
  bool is_root_cause = false;
  // The member also left a failed subgroup, so its failure may follow from that of another member after all.
  bool has_left_failed_subgroup = false;
  FailureCause failure_cause = FailureCause::kUnspecified;  // For the ranks that wait for an epoch.

  bool operator==(const TerminationReason&) const = default;
  static auto get_fields(auto& self) {
    return std::tie(self.message, self.exit_status, self.is_stop, self.is_root_cause, self.has_left_failed_subgroup,
                    self.failure_cause);
  }
};

inline bool is_failure(const std::optional<TerminationReason>& reason) { return reason && reason->exit_status != 0; }

// Keeps the first reason, unless only the later one is a failure, or more likely the root cause. Returns true if
// `current` changed.
inline bool merge_termination(std::optional<TerminationReason>& current,
                              const std::optional<TerminationReason>& candidate) {
  const auto get_priority = [](const TerminationReason& reason) {
    const bool is_root_cause = reason.exit_status != 0 && reason.is_root_cause;
    return std::tuple(reason.exit_status != 0, is_root_cause, is_root_cause && !reason.has_left_failed_subgroup);
  };
  if (!candidate || (current && get_priority(*candidate) <= get_priority(*current))) return false;
  current = candidate;
  return true;
}

}  // namespace rankscan::protocol
