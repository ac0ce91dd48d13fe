// Under another launcher each program of a rank's script has its own agent, so a file remembers the first program.
// See journal/restarted-pod-joins-the-next-program.md.
#pragma once

#include <sys/types.h>

#include "job/job_options.hpp"
#include "protocol/membership/rank_programs.hpp"

namespace rankscan::agent {

// True under Kubeflow's variables. torchrun, mpirun and srun restart all ranks or none.
bool can_launcher_restart_one_script();

// Stores the first connection of the script of `process`, or compares this one with it. That script is its parent, or
// after an exec the process itself. Returns the default value if the script is unknown or the file is unusable.
protocol::ScriptPosition record_script_position(const job::LaunchOptions& job, int job_rank, pid_t process,
                                                std::uint64_t command_hash);

}  // namespace rankscan::agent
