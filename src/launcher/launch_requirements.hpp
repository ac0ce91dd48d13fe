// What the launch options require of each other and of the machine.
#pragma once

#include <sys/resource.h>

#include <cstddef>
#include <string>

#include "job/job_options.hpp"

namespace rankscan::launcher {

// Throws Error(kInvalidArgument) if two options contradict each other.
void validate_options(const job::LaunchOptions& options);

// The most file descriptors that the launcher or one of its agents has open.
[[nodiscard]] std::size_t count_required_descriptors(const job::LaunchOptions& options);

// That the ranks of this launcher may use.
[[nodiscard]] int count_host_cores(const job::LaunchOptions& options);

struct HostLimits {
  rlim_t descriptor_count = RLIM_INFINITY;
  rlim_t thread_count = RLIM_INFINITY;  // That this user may still start.
  rlim_t address_space_bytes = RLIM_INFINITY;
  rlim_t file_bytes = RLIM_INFINITY;
  int core_count = 1;
  rlim_t group_thread_count = RLIM_INFINITY;  // That its control group may still start.
};

// Of this process, for a host with `options`.
[[nodiscard]] HostLimits read_host_limits(const job::LaunchOptions& options);

struct RankCapacity {
  int rank_count = 0;
  std::string requirement{};  // What a takeover of one host needs beyond the limits. It is empty if they suffice.
};

// The most ranks that a host can run, from 0 to the job's count. The needs are estimates, so a host with a node rank
// can always get its initial ranks back, unless it cannot map their shared memory.
[[nodiscard]] RankCapacity compute_rank_capacity(const job::LaunchOptions& options, const HostLimits& limits);

}  // namespace rankscan::launcher
