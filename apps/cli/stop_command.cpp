#include "cli/stop_command.hpp"

#include <fmt/format.h>

#include "cli/job_client.hpp"

namespace rankscan::cli {

void add_stop_command(CLI::App& app) {
  CLI::App* const command = app.add_subcommand("stop", "Save a checkpoint and stop a running job on all its hosts");
  const auto options = std::make_shared<JobClientOptions>(JobClientOptions{.should_stop = true});
  add_job_client_options(*command, *options);
  command->callback([options] {
    const protocol::StatusResponse response = request_report(*options);
    const int host_id = response.report.value().activities.at(0).host_id;
    if (response.stop_result == protocol::StopResult::kJobEnded) {
      fmt::print("host {} confirms that the job has ended\n", host_id);
    } else if (response.stop_result == protocol::StopResult::kPublished) {
      fmt::print("host {} has accepted the request; under another launcher, only ranks that poll for it stop\n",
                 host_id);
    } else {
      fmt::print("host {} is stopping; it had not joined a job yet\n", host_id);
    }
  });
}

}  // namespace rankscan::cli
