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

// For trade files that the command line names. Each host may have expanded a pattern or a directory on its own disk,
// and only the comparison with all hosts shows that the list is complete. So the default --start-timeout becomes never.
inline void require_all_hosts_by_default(LaunchOptions& options) {
  if (!options.start_timeout_ns) options.start_timeout_ns = kNever;
}

// Adds an option whose value is a duration with a unit, such as 500us, 2s or 5min.
CLI::Option* add_duration_option(CLI::App& command, const std::string& name, Nanoseconds& duration_ns,
                                 const std::string& description);
// The same for a time limit, which may be `none`.
void add_timeout_option(CLI::App& command, const std::string& name, Nanoseconds& timeout_ns,
                        const std::string& description, Nanoseconds min_timeout_ns = 1);

}  // namespace rankscan::cli
