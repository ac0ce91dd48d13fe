// Why no further epoch of a communicator can form.
#pragma once

#include <optional>
#include <string>
#include <tuple>

namespace rankscan::protocol {

struct TerminationReason {
  std::string message;
  int exit_status = 0;   // 0 if a member left without failing.
  bool is_stop = false;  // The member left because the job was asked to stop.

  bool operator==(const TerminationReason&) const = default;
  static auto get_fields(auto& self) { return std::tie(self.message, self.exit_status, self.is_stop); }
};

inline bool is_failure(const std::optional<TerminationReason>& reason) { return reason && reason->exit_status != 0; }

// Keeps the first reason, unless only the later one is a failure. Returns true if `current` changed.
inline bool merge_termination(std::optional<TerminationReason>& current,
                              const std::optional<TerminationReason>& candidate) {
  if (!candidate || (current && (current->exit_status != 0 || candidate->exit_status == 0))) return false;
  current = candidate;
  return true;
}

}  // namespace rankscan::protocol
