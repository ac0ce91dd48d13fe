#include "protocol/membership/job_identity.hpp"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <map>
#include <set>

namespace rankscan::protocol {
namespace {

constexpr std::size_t kMaxValueLength = 100;

std::string quote_value(const std::string& value) { return "'" + value + "'"; }

std::string format_parameter(const JobIdentity& identity, const std::string& name) {
  const auto match = std::ranges::find(identity.parameters, name, &JobParameter::name);
  return match == identity.parameters.end() ? "not set" : quote_value(match->value);
}

}  // namespace

std::string abbreviate_value(const std::string& text) {
  if (text.size() <= kMaxValueLength) return text;
  return fmt::format("{}... (hash {:016x})", text.substr(0, kMaxValueLength), XXH3_64bits(text.data(), text.size()));
}

JobIdentity merge_identities(const std::vector<const JobIdentity*>& hosts, int host_count) {
  JobIdentity job;
  std::set<std::string_view> rendezvous_names;
  std::map<std::pair<std::size_t, std::string_view>, int> path_counts;
  for (const JobIdentity* host : hosts) {
    rendezvous_names.insert(host->rendezvous_names.begin(), host->rendezvous_names.end());
    for (std::size_t index = 0; index < host->paths.size(); ++index) {
      if (!is_shared_path_count(++path_counts[{index, host->paths[index]}], host_count)) continue;
      job.paths.resize(std::max(job.paths.size(), index + 1));
      job.paths[index] = host->paths[index];
    }
  }
  if (!hosts.empty()) job.parameters = hosts.front()->parameters;
  job.rendezvous_names = {rendezvous_names.begin(), rendezvous_names.end()};
  return job;
}

std::optional<std::string> describe_conflict(const JobIdentity& job, const std::string& job_owner,
                                             const JobIdentity& host, int host_id) {
  const auto describe_values = [&](std::string_view name, std::string_view job_value, std::string_view host_value) {
    return fmt::format("host {0} belongs to another job: {1} is {2} on {3} and {4} on host {0}", host_id, name,
                       job_value, job_owner, host_value);
  };
  for (const JobIdentity* identity : {&job, &host}) {
    for (const JobParameter& parameter : identity->parameters) {
      const std::string job_value = format_parameter(job, parameter.name);
      const std::string host_value = format_parameter(host, parameter.name);
      if (job_value != host_value) return describe_values(parameter.name, job_value, host_value);
    }
  }
  for (std::size_t index = 0; index < job.paths.size(); ++index) {
    const bool has_path = index < host.paths.size();
    if (job.paths[index].empty() || (has_path && job.paths[index] == host.paths[index])) continue;
    return describe_values(fmt::format("path {} of the program's arguments", index + 1), quote_value(job.paths[index]),
                           has_path ? quote_value(host.paths[index]) : "not set") +
           "; if the hosts do belong to one job, give them the same --job-name";
  }
  for (const std::string& name : host.rendezvous_names) {
    if (std::ranges::count(job.rendezvous_names, name) > 0) continue;
    return describe_values("the first address of --rendezvous",
                           job.rendezvous_names.empty() ? "not set" : quote_value(job.rendezvous_names.front()),
                           quote_value(name)) +
           "; to join a job through another host, append that host to the job's --rendezvous list";
  }
  return std::nullopt;
}

}  // namespace rankscan::protocol
