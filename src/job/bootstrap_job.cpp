// Describes a job through the all-gather of a Bootstrap, in two exchanges: the ranks' machines, then rank 0's address
// and the job key.
#include <fmt/format.h>
#include <unistd.h>

#include <climits>
#include <filesystem>
#include <fstream>
#include <nlohmann/json.hpp>

#include "job/foreign_job.hpp"
#include "transport/keys.hpp"
#include "transport/udp_socket.hpp"

namespace rankscan::job {
namespace {

std::string get_host_name() {
  std::array<char, HOST_NAME_MAX + 1> name{};
  ::gethostname(name.data(), name.size() - 1);
  return name.data();
}

// Ranks can share an agent if they share a kernel and a network namespace. RANKSCAN_HOST splits such a group.
std::string get_machine_identity(const Environment& environment) {
  std::string boot_id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id;
  std::error_code error;
  return fmt::format("{} {} {} {}", get_host_name(), boot_id,
                     std::filesystem::read_symlink("/proc/self/ns/net", error).string(),
                     environment("RANKSCAN_HOST").value_or(""));
}

std::vector<std::string> gather_contributions(const Bootstrap& bootstrap, const std::string& contribution) {
  std::vector<std::string> contributions = bootstrap.all_gather(contribution);
  if (std::ssize(contributions) != bootstrap.size) {
    throw Error(StatusCode::kInvalidArgument, fmt::format("Bootstrap::all_gather returned {} values, expected {}",
                                                          contributions.size(), bootstrap.size));
  }
  return contributions;
}

// Binds rank 0's socket. An error is part of the description, so that every rank reports it.
nlohmann::json describe_first_host(ForeignJob& job) {
  try {
    const std::string& key_file = job.options.key_file;
    const protocol::Key key = key_file.empty() ? transport::generate_key() : transport::read_key_file(key_file);
    std::string rendezvous = job.options.rendezvous;
    if (job.spans_machines() && rendezvous.empty()) {
      const protocol::Address any_address = transport::get_wildcard_address(transport::get_loopback_address());
      job.agent_socket = transport::bind_udp_socket(any_address);
      rendezvous = fmt::format("{}:{}", get_host_name(), transport::get_bound_address(job.agent_socket.get()).port);
    }
    // With a key file, the key does not cross the bootstrap's network.
    return {{"identity", transport::generate_random_id()},
            {"rendezvous", rendezvous},
            {"key", key_file.empty() ? transport::format_key(key) : ""}};
  } catch (const Error& error) {
    return {{"error", error.what()}};
  }
}

}  // namespace

ForeignJob exchange_job_description(const Bootstrap& bootstrap, const Environment& environment) {
  if (bootstrap.rank < 0 || bootstrap.rank >= bootstrap.size || !bootstrap.all_gather) {
    throw Error(StatusCode::kInvalidArgument,
                fmt::format("Bootstrap has rank {} and size {}; it needs a rank below its size, and all_gather",
                            bootstrap.rank, bootstrap.size));
  }
  ForeignJob job{.options = read_launch_options(environment), .rank = bootstrap.rank};
  job.options.rank_count = bootstrap.size;
  job.options.is_pinning_disabled |= !bootstrap.may_bind_threads;
  const std::string machine = get_machine_identity(environment);
  const std::vector<std::string> machines = gather_contributions(bootstrap, machine);
  const auto first_local_rank = std::ranges::find(machines, machine) - machines.begin();
  job.local_rank_count = static_cast<int>(std::ranges::count(machines, machine));
  job.is_first_local_rank = first_local_rank == job.rank;

  const std::string contribution = job.rank == 0 ? describe_first_host(job).dump() : "-";
  const auto description = nlohmann::json::parse(gather_contributions(bootstrap, contribution).front());
  if (description.contains("error")) throw Error(StatusCode::kUnavailable, description["error"].get<std::string>());
  job.identity = fmt::format("{} {}", description["identity"].get<std::uint64_t>(), first_local_rank);
  job.options.identity.parameters = {{"the bootstrap's identifier", description["identity"].dump()}};
  job.options.rendezvous = description["rendezvous"].get<std::string>();
  job.key = transport::parse_key(description["key"].get<std::string>());
  return job;
}

}  // namespace rankscan::job
