// The PLAN and LAUNCH options that the subcommands share.
#pragma once

#include <CLI/CLI.hpp>
#include <string>

#include "job/job_options.hpp"

namespace rankscan::cli {

inline constexpr int kMaxRankCount = 1 << 20;

using job::LaunchOptions;
using job::PlanOptions;

// Adds the PLAN options, such as --algorithm. `options` must outlive `command`.
void add_plan_options(CLI::App& command, PlanOptions& options);

// Adds -n, the PLAN options and the LAUNCH options. The current values of `options` are the defaults.
void add_launch_options(CLI::App& command, LaunchOptions& options);

// Adds an option whose value is a duration with a unit, such as 500us, 2s or 5min.
CLI::Option* add_duration_option(CLI::App& command, const std::string& name, Nanoseconds& duration_ns,
                                 const std::string& description);

}  // namespace rankscan::cli
