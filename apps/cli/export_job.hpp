// `rankscan records --export` as the program of `rankscan run --nodes`. The job's outcome has the export's marker, so
// the launcher of a host without ranks can complete that host's directory.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "job/job_options.hpp"
#include "replay/worker/replay_monitor.hpp"

namespace rankscan::cli {

// Runs the launcher for any program, and returns its exit status. Throws if the program was an export, and this host
// has missed its end and cannot complete its directory.
int launch_program(const job::LaunchOptions& options, const std::vector<std::string>& arguments);

// For a rank. Returns null unless launch_program has started it with --nodes.
[[nodiscard]] std::unique_ptr<replay::ReplayMonitor> open_export_monitor();

}  // namespace rankscan::cli
