// The settings of a job, as the command line or the RANKSCAN_* environment gives them.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/duration.hpp"
#include "context/relocation.hpp"
#include "plan/planner.hpp"
#include "protocol/bootstrap/job_identity.hpp"
#include "protocol/epoch_config.hpp"

namespace rankscan::job {

inline constexpr int kMaxHostCount = 1 << 14;

struct PlanOptions {
  plan::PlanSettings settings;
  bool is_flat = false;  // Each rank is an endpoint.
};

struct LaunchOptions {
  int rank_count = 1;
  PlanOptions plan;
  Nanoseconds timeout_ns = 0;  // Of one call. 0 selects ConnectOptions::timeout, or else 2 s.
  // Of connect(), split() and recover(). 0 selects a default: 1 minute on one machine, 5 minutes on real nodes.
  Nanoseconds recover_timeout_ns = 0;
  bool has_agreement = false;     // The user chose plan.settings.agreement, so ConnectOptions::agreement is ignored.
  int max_restarts = 0;           // Of each rank, and of each virtual node's agent.
  Nanoseconds kill_after_ns = 0;  // 0 waits for a hung process until the recovery would otherwise fail.
  Nanoseconds grace_period_ns = 25'000'000'000;  // From SIGTERM or a stop to SIGKILL.
  Nanoseconds takeover_after_ns = kNever;        // From a host's first missed heartbeat until it loses its ranks.
  bool has_max_restarts = false;  // These two are true if the option is given. See apply_relocation_defaults.
  bool has_takeover_after = false;
  bool is_takeover_automatic = false;   // See protocol::JobSettings.
  bool has_default_kill_after = false;  // `kill_after_ns` is that of apply_relocation_defaults.
  bool should_evict_slow_hosts = true;
  std::optional<Nanoseconds> start_timeout_ns;  // Absent unless --start-timeout is given.
  bool is_idempotent = false;  // A second copy of the job is harmless, because it writes the same bytes.

  int virtual_node_count = 0;  // 0 unless --virtual-nodes is given.
  protocol::LinkEmulation link;

  int node_count = 0;  // 0 unless --nodes is given.
  int node_rank = 0;
  bool is_added = false;     // With is_spare: the host takes a share of the ranks without waiting for a loss.
  bool is_spare = false;     // The host has no node rank, and waits to take over the ranks of a lost host.
  int local_rank_count = 0;  // 0 for an equal share.
  std::string rendezvous;    // HOST:PORT[,HOST:PORT...]
  std::string key_file;
  std::string state_directory;  // Empty for the default.
  bool is_new_job_forced = false;
  protocol::JobIdentity identity;  // Without the rendezvous; see get_job_identity.
  bool may_reuse_identity = true;  // False if `identity` does not cover the job's input. See CompletedJobs.

  std::string trace_file;
  std::string metrics_address;  // HOST:PORT, or empty.

  int core_count = 0;  // The cores that a host uses. 0 for all of its affinity mask.
  bool is_pinning_disabled = false;

  // If false, the ranks write directly to the launcher's standard output and standard error, which may be terminals.
  // If true, the launcher prefixes each line with "[RANK] ".
  bool is_output_labelled = true;

  [[nodiscard]] int get_host_count() const { return std::max({1, virtual_node_count, node_count}); }
};

inline constexpr Nanoseconds kDefaultTimeoutNs = 2'000'000'000;

// For --takeover-after auto.
void select_automatic_takeover(LaunchOptions& options);

// The options that apply while the program has Relocation::kAllowed: those that are not given get other defaults.
LaunchOptions apply_relocation_defaults(LaunchOptions options);

Nanoseconds get_recover_timeout(const LaunchOptions& options, bool spans_machines);
// kNever without --nodes. The default of an idempotent job is 30 s, or half the recover timeout if that is less.
Nanoseconds get_start_timeout(const LaunchOptions& options);

// Returns at least one HOST:PORT, without surrounding spaces. The first one identifies the job.
std::vector<std::string> split_rendezvous(std::string_view rendezvous);

// options.identity, with the first address of the rendezvous.
protocol::JobIdentity get_job_identity(const LaunchOptions& options);

}  // namespace rankscan::job
