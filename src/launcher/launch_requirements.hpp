// What the launch options require of each other and of the machine.
#pragma once

#include <cstddef>

#include "job/job_options.hpp"

namespace rankscan::launcher {

// Throws Error(kInvalidArgument) if two options contradict each other.
void validate_options(const job::LaunchOptions& options);

// The most file descriptors that the launcher or one of its agents has open.
[[nodiscard]] std::size_t count_required_descriptors(const job::LaunchOptions& options);

}  // namespace rankscan::launcher
