// How a step loop makes its job's outcome depend on the copies of its output.
#pragma once

#include "base/committed_output.hpp"
#include "rankscan/communicator.hpp"

namespace rankscan::loop {

// Collective. Only rank 0's `output` counts. Returns once the job's membership has the copy sets. Throws Error, with
// kUnavailable if no majority of the job's hosts accepts them within --recover-timeout.
void report_committed_output(Communicator& communicator, const CommittedOutput& output);

}  // namespace rankscan::loop
