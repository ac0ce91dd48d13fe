// What the launcher of a replay on several machines does with its directory of shards: it serves them to other hosts,
// checks that it still can, and replaces lost copies.
#pragma once

#include <filesystem>
#include <optional>

#include "job/job_options.hpp"
#include "launcher/host_service.hpp"

namespace rankscan::cli {

// If the host is going to fetch the share of its node rank, it sets launch.input_share_host_id to that.
void create_shard_service(const std::filesystem::path& directory, job::LaunchOptions& launch,
                          std::optional<launcher::HostService>& service);

}  // namespace rankscan::cli
