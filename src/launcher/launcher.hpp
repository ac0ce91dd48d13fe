// The launcher: it starts one agent process for each host on this machine, restarts killed ones, and forwards signals.
#pragma once

#include <string>
#include <vector>

#include "agent/supervisor/job_extensions.hpp"
#include "job/job_options.hpp"

namespace rankscan::launcher {

// Runs `arguments` (the program, then its arguments) as this machine's ranks. The caller must have no other thread.
// Returns 0 only if the hosts have agreed that the job is complete. Otherwise it returns the status of the first rank
// that failed permanently, 143 after a stop or a drain, 128 + N after signal N, or 1.
// Throws Error if the job cannot start.
// Afterwards a termination signal ends the process only after a delay, so that it can still report the outcome.
int run_launcher(const job::LaunchOptions& options, const std::vector<std::string>& arguments,
                 const agent::JobExtensions& extensions = {});

}  // namespace rankscan::launcher
