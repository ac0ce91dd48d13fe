// Reads and checks environment variables.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "job/job_options.hpp"

namespace rankscan::job {

// Returns the value of an environment variable, or nullopt if it is unset or empty.
using Environment = std::function<std::optional<std::string>(const std::string& name)>;

std::optional<std::string> get_process_variable(const std::string& name);
// Returns nullopt if the variable is unset. Throws Error(kInvalidArgument) if it is not an integer of at least 0.
std::optional<int> get_count_variable(const Environment& environment, const std::string& name);

// Reads RANKSCAN_TIMEOUT and the other equivalents of the LAUNCH options. Throws Error(kInvalidArgument).
LaunchOptions read_launch_options(const Environment& environment);

// Throws Error(kInvalidArgument).
[[noreturn]] void throw_invalid_variable(const std::string& name, std::string_view value, std::string_view expected);

}  // namespace rankscan::job
