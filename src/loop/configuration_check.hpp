// Checks a loop's arguments before its first step. Both functions throw std::invalid_argument for a bad one.
#pragma once

#include <cstddef>

#include "rankscan/step_program.hpp"

namespace rankscan::loop {

void check_loop_arguments(const OperatorView& operation, std::size_t carry_bytes);

// Collective: compares this rank's configuration with rank 0's, since each host has its own command line and input.
// The message names the first setting that differs, and both values.
void check_same_configuration(Communicator& communicator, std::size_t carry_bytes, const StepLoopOptions& options);

}  // namespace rankscan::loop
