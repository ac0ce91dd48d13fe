// The end of a job whose hosts all run and are connected, with one last fault whose result is exactly known.
#pragma once

#include "machine_supervisor.hpp"

namespace rankscan::protocol {

// Draws the fault, and throws unless every launcher of `membership` exits as the manual says.
void check_job_ending(SimulatedJob& job, MachineSupervisor& supervisor, const Membership& membership);

}  // namespace rankscan::protocol
