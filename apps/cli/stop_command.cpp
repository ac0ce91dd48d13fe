#include "cli/stop_command.hpp"

#include <fmt/format.h>

#include "cli/job_client.hpp"

namespace rankscan::cli {

void add_stop_command(CLI::App& app) {
  CLI::App* const command = app.add_subcommand("stop", "Save a checkpoint and stop a running job on all its hosts");
  const auto options = std::make_shared<JobClientOptions>(JobClientOptions{.should_stop = true});
  add_job_client_options(*command, *options);
  command->callback([options] {
    const protocol::JobReport report = request_report(*options);
    fmt::print("host {} has accepted the request to stop the job\n", report.activities.at(0).host_id);
  });
}

}  // namespace rankscan::cli
