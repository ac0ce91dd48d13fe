// Runs the production StepLoop and Communicator through simulated epochs, against the sequential program.
#pragma once

#include "simulation/simulation.hpp"

namespace rankscan::simulation {

// The seed's generated program runs three times: in lockstep, with its own windows, and with faults in several epochs.
// Throws Violation.
void simulate_loop_seed(std::uint64_t seed, Coverage& coverage);
// The same, with settings under which the loop chains the carry wherever a plan exists.
void simulate_chained_loop_seed(std::uint64_t seed, Coverage& coverage);

}  // namespace rankscan::simulation
