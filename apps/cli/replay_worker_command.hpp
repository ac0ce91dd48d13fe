// The hidden subcommand that each rank of `rankscan replay` runs.
#pragma once

#include <CLI/CLI.hpp>
#include <string>

#include "agent/supervisor/job_extensions.hpp"
#include "job/job_options.hpp"
#include "replay/worker/replay_worker.hpp"

namespace rankscan::cli {

inline constexpr const char* kReplayWorkerCommandName = "replay-worker";

// Returns the job's exit status. After status 0, the monitor has the summary of the result.
int launch_replay_workers(const job::LaunchOptions& launch, const replay::ReplayWorkerOptions& options,
                          agent::FailureReporter report_failure);

// The workers write a JSON object to the monitor: the result, or the key "error".
void add_replay_worker_command(CLI::App& app, int& exit_status);

}  // namespace rankscan::cli
