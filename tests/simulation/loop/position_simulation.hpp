// Runs programs of plain calls and step loops under kills, pauses and partitions, and checks that no value combines the
// inputs of different steps.
#pragma once

#include <cstdint>

#include "simulation/simulation.hpp"

namespace rankscan::simulation {

// With marks the program must end with every effect and the exact result. The same program without marks must end in
// that way, or with kMismatch. Throws Violation.
void simulate_position_seed(std::uint64_t seed, Coverage& coverage);

}  // namespace rankscan::simulation
