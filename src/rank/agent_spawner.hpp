// Starts the agent of a host under a foreign launcher.
#pragma once

#include "job/foreign_job.hpp"

namespace rankscan::runtime {

// Returns once the agent serves `listener`. The agent inherits no memory, descriptor or signal handler of the
// application. Throws Error.
void spawn_agent(const job::ForeignJob& job, int listener, const ConnectOptions& options);

}  // namespace rankscan::runtime
