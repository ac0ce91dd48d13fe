// Random faults of machines, disks and the network. No fault depends on whether the job can survive it.
#pragma once

#include "machine_supervisor.hpp"

namespace rankscan::protocol {

// No fault ends by itself later than this after its start.
inline constexpr Nanoseconds kMaxFaultDurationNs = 25 * kSecondNs;

// Blocks what `side` sends if bit 0 of `directions` is set, and what it receives if bit 1 is.
void partition_ports(SimulatedJob& job, const std::set<std::uint16_t>& side, std::int64_t directions = 3);

// Until `end_time`, a rank at `port` is killed in every epoch before it completes a call.
void run_crash_loop(SimulatedJob& job, std::uint16_t port, Nanoseconds end_time);

enum class Fault : std::uint8_t {
  kKillRank,
  kKillAgent,
  kCrashMachine,
  kRestartSide,
  kIsolateRanks,
  kMigrateToSpares,
  kIsolateCoordinator,
  kPause,
  kPartition,
  kBreakLink,
  kAddSpare,
  kDuplicateNodeRank,
  kFailStores,
  kCrashLoop,
  kDrain,
  kStop
};

class FaultInjector {
 public:
  // With `may_lose_state`, hosts also return with an empty or an old state, or on another machine.
  FaultInjector(SimulatedJob& job, MachineSupervisor& supervisor, bool may_lose_state);

  // Most faults follow a vote or a membership at once, while it spreads.
  void wait_for_next_fault();
  void inject_fault();

  [[nodiscard]] bool has_lost_state() const { return has_added_duplicate_ || has_damaged_state(); }
  [[nodiscard]] bool has_damaged_state() const { return has_damaged_state_; }
  [[nodiscard]] bool has_added_duplicate() const { return has_added_duplicate_; }
  [[nodiscard]] bool has_sent_request() const { return has_sent_request_; }

 private:
  enum class Damage : std::uint8_t { kNone, kEmptyState, kOldCopy };

  Damage draw_damage();
  Nanoseconds draw_duration();
  // Returns `port` and, in some calls, other running machines.
  std::set<std::uint16_t> draw_victims(std::uint16_t port);
  void crash_machine(std::uint16_t port);
  void restart_side();
  void isolate_ranks();
  std::uint16_t add_duplicate(int host_id, std::uint16_t contact_port);
  void migrate_to_spares(std::uint16_t port);
  void isolate_coordinator(std::uint16_t port);
  void restart_agent(std::uint16_t port);
  void damage_state(std::uint16_t port, Damage damage);
  void change_partition(std::uint16_t port);
  void break_link(std::uint16_t port);
  // Half of the network's faults last until the next one.
  void schedule_healing();

  SimulatedJob& job_;
  MachineSupervisor& supervisor_;
  bool may_lose_state_;
  std::vector<Fault> faults_;
  bool has_damaged_state_ = false;
  bool has_added_duplicate_ = false;
  bool has_sent_request_ = false;  // For a drain or a stop.
  std::map<std::uint16_t, DurableState> state_copies_;
  std::set<std::uint16_t> side_;  // Of the current partition.
  std::uint64_t network_fault_count_ = 0;
};

}  // namespace rankscan::protocol
