// The step loop of `rankscan replay`, which is the only program that has output directories of format version 1.
#pragma once

#include <memory>

#include "loop/storage/version_1.hpp"
#include "rankscan/step_program.hpp"

namespace rankscan::loop {

// run_step_loop, which also resumes such a directory unless `converter` is null.
StepLoopSummary run_migrating_loop(Communicator& communicator, const OperatorView& operation, StepProgram& program,
                                   std::span<std::byte> carry, const StepLoopOptions& options,
                                   const std::shared_ptr<const storage::Version1Converter>& converter);

}  // namespace rankscan::loop
