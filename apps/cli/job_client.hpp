// Sends a request to an agent of a running job, for `rankscan status` and `rankscan stop`.
#pragma once

#include <CLI/CLI.hpp>

#include "protocol/status/status_messages.hpp"

namespace rankscan::cli {

struct JobClientOptions {
  std::string rendezvous;
  std::string key_file;
  Nanoseconds timeout_ns = 15'000'000'000;
  bool should_stop = false;
};

void add_job_client_options(CLI::App& command, JobClientOptions& options);

// Returns a response that has a report. Throws Error(kUnavailable) if the key is wrong, or if none arrives within the
// timeout. For a stop, the timeout starts again with each response that has no report yet.
protocol::StatusResponse request_report(const JobClientOptions& options);

}  // namespace rankscan::cli
