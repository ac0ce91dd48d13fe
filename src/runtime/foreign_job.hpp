// Describes a job that another launcher started, from its environment variables or through a Bootstrap.
#pragma once

#include <functional>
#include <optional>
#include <string>

#include "runtime/agent/agent_options.hpp"

namespace rankscan::runtime {

// Returns the value of an environment variable, or nullopt if it is unset or empty.
using Environment = std::function<std::optional<std::string>(const std::string& name)>;

std::optional<std::string> get_process_variable(const std::string& name);
// Returns nullopt if the variable is unset. Throws Error(kInvalidArgument) if it is not an integer of at least 0.
std::optional<int> get_count_variable(const Environment& environment, const std::string& name);

// Reads RANKSCAN_TIMEOUT and the other equivalents of the LAUNCH options. Throws Error(kInvalidArgument).
LaunchOptions read_launch_options(const Environment& environment);

struct ForeignJob {
  LaunchOptions options;
  int rank = 0;
  int local_rank_count = 1;
  bool is_first_local_rank = true;     // It starts the agent, and its rank is the host's identifier.
  std::string identity;                // Equal on the ranks of a host, and different from any other running job's.
  std::optional<protocol::Key> key;    // From a Bootstrap. Otherwise several hosts need options.key_file.
  std::optional<HostNetwork> network;  // Bound by a Bootstrap's rank 0. Otherwise by options.rendezvous.

  [[nodiscard]] bool spans_machines() const { return local_rank_count < options.rank_count; }
};

// Without a known launcher, the job has one rank. Throws Error(kInvalidArgument).
ForeignJob detect_foreign_job(const Environment& environment);

// Collective over the bootstrap's ranks. Throws Error.
ForeignJob exchange_job_description(const Bootstrap& bootstrap, const Environment& environment);

}  // namespace rankscan::runtime
