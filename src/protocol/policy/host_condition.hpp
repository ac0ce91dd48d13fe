// What a host reports to the placement policy, and what the policy directs all hosts to do.
#pragma once

#include <cstdint>
#include <optional>
#include <tuple>
#include <vector>

#include "base/field_codec.hpp"
#include "context/host_release.hpp"
#include "context/relocation.hpp"
#include "protocol/policy/policy_state.hpp"

namespace rankscan::protocol {

// A host that has answered none of this host's probes of the data path.
struct UnreachablePeer {
  int host_id = 0;
  bool is_received = false;  // Its own probes arrive, so only the direction to it is broken.

  bool operator==(const UnreachablePeer&) const = default;
  static auto get_fields(auto& self) { return std::tie(self.host_id, self.is_received); }
};

// An overlay neighbor that does not answer this host's failure detector.
struct OverdueHost {
  int host_id = 0;
  bool is_suspected = false;  // It has been silent for the suspicion timeout.

  bool operator==(const OverdueHost&) const = default;
  static auto get_fields(auto& self) { return std::tie(self.host_id, self.is_suspected); }
};

struct SlowHostReport {
  int host_id = 0;
  EvictionReason reason = EvictionReason::kSlowCompute;
  std::uint16_t slowdown_percent = 0;
  Nanoseconds expected_duration_ns = 0;  // For how much longer the host will probably be slow, or kNever.

  bool operator==(const SlowHostReport&) const = default;
  static auto get_fields(auto& self) {
    return std::tie(self.host_id, self.reason, self.slowdown_percent, self.expected_duration_ns);
  }
};

// Asks the coordinator for a move without a failure. Unless it is required, the coordinator decides whether it saves
// time.
struct MoveRequest {
  std::vector<SlowHostReport> slow_hosts;  // To evict.
  std::vector<int> idle_host_ids;          // To give ranks to.
  Nanoseconds remaining_ns = 0;            // At the current rate.
  std::uint64_t completed_step_count = 0;
  std::uint64_t remaining_step_count = 0;
  bool is_required = false;  // See LoopSignal::kNeedsIdleHosts.
  bool is_in_stage = false;  // Hosts take tasks as they finish others, so their count matters and not their ranks.

  bool operator==(const MoveRequest&) const = default;
  static auto get_fields(auto& self) {
    return std::tie(self.slow_hosts, self.idle_host_ids, self.remaining_ns, self.completed_step_count,
                    self.remaining_step_count, self.is_required, self.is_in_stage);
  }
};

struct SpeedReport {
  std::uint8_t busy_percent = 0;                     // See HostActivity.
  std::optional<EvictionReason> suspected_slowness;  // Of this host, whether or not it is confirmed.
  std::optional<MoveRequest> move_request;

  bool operator==(const SpeedReport&) const = default;
  static auto get_fields(auto& self) { return std::tie(self.busy_percent, self.suspected_slowness, self.move_request); }
};

struct HostCondition {
  bool is_draining = false;  // The host is terminating. It must get no ranks, and its own must move.
  bool may_complete =
      false;  // With is_draining: its ranks can still succeed here, so another rank's success is no reason to stop.
  bool is_stop_requested = false;
  // The agent knew of the stop before it knew of any failure. Ranks learn of a stop only from an agent, so if no host
  // has this, no failure follows from the stop.
  bool has_stop_preceded_failure = false;
  int crash_count = 0;            // The recent epochs and recoveries in which a rank of this agent has crashed.
  bool is_epoch_running = false;  // The host has an epoch with the current placement, which has not failed.
  bool has_timed_out = false;     // A call timed out in that epoch.
  std::optional<std::vector<UnreachablePeer>> unreachable_peers;  // Absent until a directed probe is complete.
  bool has_failed_disk = false;
  bool has_io_timeout = false;  // See LoopSignal::kIoTimeout.
  Relocation relocation = Relocation::kUnknown;
  SpeedReport speed;
  std::vector<OverdueHost> overdue_hosts;  // See supervise_epoch.
  bool has_data_sets = false;              // A rank of this agent has had one, or the host's SetRegistry has.
  bool may_hand_over_sets = false;         // It has such sets, and has had no ranks since its drain began.
  // These four are of the host's latest epoch. See LoopSignal.
  bool is_in_stage = false;
  bool is_in_loop = false;  // Or in a stage.
  bool needs_idle_hosts = false;
  HostRelease release;

  [[nodiscard]] bool is_terminating() const { return is_draining || is_stop_requested; }
  [[nodiscard]] bool needs_coordinator() const { return is_terminating() || has_io_timeout || speed.move_request; }
  bool operator==(const HostCondition&) const = default;
  static auto get_fields(auto& self) {
    return std::tuple_cat(
        std::tuple(pack_flags(self.is_draining, self.is_stop_requested, self.is_epoch_running, self.has_timed_out,
                              self.has_stop_preceded_failure, self.may_complete),
                   pack_flags(self.has_failed_disk, self.has_data_sets, self.is_in_stage, self.is_in_loop,
                              self.needs_idle_hosts, self.has_io_timeout, self.may_hand_over_sets),
                   OmittedIfDefault(self.release)),
        std::tie(self.crash_count, self.unreachable_peers, self.relocation, self.speed, self.overdue_hosts));
  }
};

enum class JobAction : std::uint8_t {
  kNone,
  kDrain,  // All ranks leave the epoch, so that ranks can move.
  kStop,   // All ranks save a checkpoint and exit. It is final.
};

// It applies to the membership under which it was issued.
struct JobDirective {
  JobAction action = JobAction::kNone;
  // Ascending. With kNone, a coordinator that has a quorum acknowledges their requests, and has not decided yet.
  std::vector<int> draining_host_ids;
  bool should_probe_links = false;     // Every rank has left the epoch, so the agents may use its sockets.
  std::vector<int> evicted_host_ids;   // Ascending. With kDrain: the faulty hosts, for whose ranks nobody waits long.
  bool is_recovery_abandoned = false;  // With kStop: no further epoch will form, so no checkpoint can be saved.
  bool is_release_pending = false;     // The draining hosts keep their ranks until those have released them.
  bool needs_draining_hosts = false;   // If it announces a stop: they have the last copy of some output.
  bool may_need_idle_hosts = false;    // An idle host is draining, and may have input that no other host has.
  bool is_move_required = false;  // With is_release_pending: the ranks wait for an idle host, which gets ranks first.
  // A drain must stop the job after a recovery. Each host then requests the stop, so that it outlasts this membership.
  bool is_stop_pending = false;

  [[nodiscard]] bool announces_stop() const { return action == JobAction::kStop || is_stop_pending; }
  bool operator==(const JobDirective&) const = default;
  static auto get_fields(auto& self) {
    return std::tuple_cat(std::tie(self.action),
                          std::tuple(pack_flags(self.should_probe_links, self.is_recovery_abandoned,
                                                self.is_release_pending, self.needs_draining_hosts,
                                                self.may_need_idle_hosts, self.is_move_required, self.is_stop_pending),
                                     Packed(self.draining_host_ids), Packed(self.evicted_host_ids)));
  }
};

}  // namespace rankscan::protocol
