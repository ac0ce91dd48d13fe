// Describes a job that another launcher started, from its environment variables or through a Bootstrap.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "job/environment.hpp"
#include "system/file_descriptor.hpp"

namespace rankscan::job {

// The distance between the ports of shift_rendezvous. No endpoint takes one of them.
inline constexpr std::uint16_t kRendezvousPortInterval = 64;
// The number of those ports. They are in the upper half of the job's 4,096 ports.
inline constexpr std::uint64_t kShiftedRendezvousCount = 32;

struct ForeignJob {
  LaunchOptions options;
  int rank = 0;
  int local_rank_count = 1;
  bool is_first_local_rank = true;         // It starts the agent, and its rank is the host's identifier.
  std::string identity;                    // Equal on the ranks of a host, and different from any other running job's.
  std::optional<protocol::Key> key;        // From a Bootstrap. Otherwise several hosts need options.key_file.
  FileDescriptor agent_socket;             // Bound by a Bootstrap's rank 0. Otherwise the agent binds it.
  std::optional<bool> is_rendezvous_host;  // By default, the host of rank 0 is.
  // The names of the variables by which the launcher has given this rank its placement. Empty without a launcher.
  std::vector<std::string> placement_variables;
  std::string launcher_job_id;  // Like `identity`, but empty instead of random if the launcher names no job.

  [[nodiscard]] bool spans_machines() const { return local_rank_count < options.rank_count; }
};

// Without a known launcher, the job has one rank. Throws Error(kInvalidArgument).
ForeignJob detect_foreign_job(const Environment& environment);

// Whether these variables make a process one of several ranks of a known launcher.
bool describes_several_ranks(const Environment& environment);

// The rendezvous of a later connect(), since the agents of earlier ones may still have their ports. Index 0 is
// `rendezvous` itself, and the others repeat after kShiftedRendezvousCount. Returns an address unchanged if it is
// malformed, or if its port is too high.
std::string shift_rendezvous(const std::string& rendezvous, std::uint64_t index);
// The same with the ports raised by `slot` intervals. The slots below kShiftedRendezvousCount are for Bootstraps.
std::string select_rendezvous_slot(const std::string& rendezvous, std::uint64_t slot);

// Collective over the bootstrap's ranks. The `rendezvous_slot` of rank 0 applies to a configured rendezvous. Throws
// Error.
ForeignJob exchange_job_description(const Bootstrap& bootstrap, const Environment& environment,
                                    std::uint64_t rendezvous_slot = 0);

}  // namespace rankscan::job
