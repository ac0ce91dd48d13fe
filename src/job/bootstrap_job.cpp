// Describes a job through the all-gather of a Bootstrap, in up to three exchanges: the ranks' machines; a public key of
// each machine, if there are several; and rank 0's address, with the job key encrypted for each machine.
#include <fmt/format.h>
#include <unistd.h>

#include <climits>
#include <filesystem>
#include <nlohmann/json.hpp>

#include "job/foreign_job.hpp"
#include "system/process_info.hpp"
#include "system/random_id.hpp"
#include "transport/keys.hpp"
#include "transport/udp_socket.hpp"

namespace rankscan::job {
namespace {

constexpr const char* kNoContribution = "-";

// Ranks can share an agent if they share a kernel and a network namespace. RANKSCAN_HOST splits such a group.
std::string get_machine_identity(const Environment& environment) {
  std::error_code error;
  return fmt::format("{} {} {} {}", get_host_name(), get_boot_id(),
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

// By the first rank of each machine, which starts its agent. The other ranks have sent kNoContribution.
nlohmann::json encrypt_new_key(const std::vector<std::string>& public_keys) {
  const protocol::Key key = transport::generate_key();
  nlohmann::json encrypted_keys = nlohmann::json::object();
  for (std::size_t rank = 0; rank < public_keys.size(); ++rank) {
    if (public_keys[rank] == kNoContribution) continue;
    encrypted_keys[std::to_string(rank)] = transport::encrypt_key(key, public_keys[rank]);
  }
  return encrypted_keys;
}

// Binds rank 0's socket. An error is part of the description, so that every rank reports it.
nlohmann::json describe_first_host(ForeignJob& job, const std::vector<std::string>& public_keys) {
  try {
    const std::string& key_file = job.options.key_file;
    if (!key_file.empty()) transport::read_key_file(key_file);
    std::string rendezvous = job.options.rendezvous;
    if (job.spans_machines() && rendezvous.empty()) {
      const protocol::Address any_address = transport::get_wildcard_address(transport::get_loopback_address());
      job.agent_socket = transport::bind_udp_socket(any_address);
      rendezvous = fmt::format("{}:{}", get_host_name(), transport::get_bound_address(job.agent_socket.get()).port);
    }
    return {{"identity", generate_random_id()},
            {"rendezvous", rendezvous},
            {"keys", key_file.empty() ? encrypt_new_key(public_keys) : nlohmann::json()}};
  } catch (const Error& error) {
    return {{"error", error.what()}};
  }
}

}  // namespace

ForeignJob exchange_job_description(const Bootstrap& bootstrap, const Environment& environment,
                                    std::uint64_t rendezvous_slot) {
  if (bootstrap.rank < 0 || bootstrap.rank >= bootstrap.size || !bootstrap.all_gather) {
    throw Error(StatusCode::kInvalidArgument,
                fmt::format("Bootstrap has rank {} and size {}; it needs a rank below its size, and all_gather",
                            bootstrap.rank, bootstrap.size));
  }
  ForeignJob job{.options = read_launch_options(environment), .rank = bootstrap.rank};
  job.options.rank_count = bootstrap.size;
  job.options.rendezvous = select_rendezvous_slot(job.options.rendezvous, rendezvous_slot);
  job.options.is_pinning_disabled |= !bootstrap.may_bind_threads;
  const std::string machine = get_machine_identity(environment);
  const std::vector<std::string> machines = gather_contributions(bootstrap, machine);
  const auto first_local_rank = std::ranges::find(machines, machine) - machines.begin();
  job.local_rank_count = static_cast<int>(std::ranges::count(machines, machine));
  job.is_first_local_rank = first_local_rank == job.rank;

  const transport::KeyRecipient recipient;
  const std::vector<std::string> public_keys =
      job.spans_machines()
          ? gather_contributions(bootstrap, job.is_first_local_rank ? recipient.format_public_key() : kNoContribution)
          : std::vector<std::string>();
  const std::string contribution = job.rank == 0 ? describe_first_host(job, public_keys).dump() : kNoContribution;
  const auto description = nlohmann::json::parse(gather_contributions(bootstrap, contribution).front());
  if (description.contains("error")) throw Error(StatusCode::kUnavailable, description["error"].get<std::string>());
  job.identity = fmt::format("{} {}", description["identity"].get<std::uint64_t>(), first_local_rank);
  job.options.identity.parameters = {{"the bootstrap's identifier", description["identity"].dump()}};
  job.options.rendezvous = description["rendezvous"].get<std::string>();
  if (const nlohmann::json& keys = description["keys"]; !keys.is_null()) {
    // Only the rank that starts an agent uses its key, and the agent of a single machine shares it with no other.
    const auto encrypted_key = keys.find(std::to_string(job.rank));
    job.key = encrypted_key == keys.end() ? transport::generate_key()
                                          : recipient.decrypt_key(encrypted_key->get<std::string>());
  }
  return job;
}

}  // namespace rankscan::job
