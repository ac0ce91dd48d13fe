// Runs the production StepLoop and Communicator through simulated epochs, against the sequential program.
#pragma once

#include "simulation/simulation.hpp"

namespace rankscan::simulation {

// From this seed on, each endpoint has one or two lanes, and the first lane has at least three ranks.
inline constexpr std::uint64_t kFirstSharedLaneSeed = 100'000'000;

// The seed's generated program runs three times: in lockstep, with its own windows, and with faults in several epochs.
// A program that sets is_in_place also runs without that option. Throws Violation.
void simulate_loop_seed(std::uint64_t seed, Coverage& coverage);
// The same, with settings under which the loop chains the carry wherever a plan exists.
void simulate_chained_loop_seed(std::uint64_t seed, Coverage& coverage);
// The same, for a program whose first loop has a false option of any kind.
void simulate_false_promise_seed(std::uint64_t seed, Coverage& coverage);
// The same, with a partition count that can differ from the rank count.
void simulate_partitioned_seed(std::uint64_t seed, Coverage& coverage);
// Runs the seed's program with one kill, pause or partition in its last calls, for each kind. Throws Violation.
void simulate_loop_ending(std::uint64_t seed, Coverage& coverage);

}  // namespace rankscan::simulation
