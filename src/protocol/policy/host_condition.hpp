// What a host reports to the placement policy, and what the policy directs all hosts to do.
#pragma once

#include <cstdint>
#include <optional>
#include <tuple>
#include <vector>

#include "base/field_codec.hpp"

namespace rankscan::protocol {

// A host that has answered none of this host's probes of the data path.
struct UnreachablePeer {
  int host_id = 0;
  bool is_received = false;  // Its own probes arrive, so only the direction to it is broken.

  bool operator==(const UnreachablePeer&) const = default;
  static auto get_fields(auto& self) { return std::tie(self.host_id, self.is_received); }
};

struct HostCondition {
  bool is_draining = false;  // The host is terminating. It must get no ranks, and its own must move.
  bool is_stop_requested = false;
  int crash_count = 0;                // The recent epochs and recoveries in which a rank of this agent has crashed.
  bool is_epoch_running = false;      // The host has an epoch with the current placement, which has not failed.
  bool has_repeated_timeout = false;  // A call timed out in that epoch, and in the one before.
  std::optional<std::vector<UnreachablePeer>> unreachable_peers;  // Absent until a directed probe is complete.

  [[nodiscard]] bool needs_coordinator() const { return is_draining || is_stop_requested; }
  bool operator==(const HostCondition&) const = default;
  static auto get_fields(auto& self) {
    return std::tie(self.is_draining, self.is_stop_requested, self.crash_count, self.is_epoch_running,
                    self.has_repeated_timeout, self.unreachable_peers);
  }
};

enum class JobAction : std::uint8_t {
  kNone,
  kDrain,  // All ranks leave the epoch, so that the ranks of the draining hosts can move.
  kStop,   // All ranks save a checkpoint and exit. It is final.
};

// It applies to the membership under which it was issued.
struct JobDirective {
  JobAction action = JobAction::kNone;
  // Ascending. With kNone, a coordinator that has a quorum acknowledges their requests, and has not decided yet.
  std::vector<int> draining_host_ids;
  bool should_probe_links = false;  // Every rank has left the epoch, so the agents may use its sockets.

  bool operator==(const JobDirective&) const = default;
  static auto get_fields(auto& self) {
    return std::tuple_cat(std::tie(self.action, self.should_probe_links), std::tuple(Packed(self.draining_host_ids)));
  }
};

}  // namespace rankscan::protocol
