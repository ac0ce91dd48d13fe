// Why no further epoch of a communicator can form.
#pragma once

#include <optional>
#include <string>
#include <tuple>
#include <utility>

namespace rankscan::protocol {

struct TerminationReason {
  std::string message;
  int exit_status = 0;   // 0 if a member left without failing.
  bool is_stop = false;  // The member left because the job was asked to stop.
  // The member left a running epoch. The failures of other members follow from that, but may be reported sooner.
  bool is_root_cause = false;

  bool operator==(const TerminationReason&) const = default;
  static auto get_fields(auto& self) {
    return std::tie(self.message, self.exit_status, self.is_stop, self.is_root_cause);
  }
};

inline bool is_failure(const std::optional<TerminationReason>& reason) { return reason && reason->exit_status != 0; }

// Keeps the first reason, unless only the later one is a failure, or a root cause. Returns true if `current` changed.
inline bool merge_termination(std::optional<TerminationReason>& current,
                              const std::optional<TerminationReason>& candidate) {
  const auto get_priority = [](const TerminationReason& reason) {
    return std::pair(reason.exit_status != 0, reason.exit_status != 0 && reason.is_root_cause);
  };
  if (!candidate || (current && get_priority(*candidate) <= get_priority(*current))) return false;
  current = candidate;
  return true;
}

}  // namespace rankscan::protocol
