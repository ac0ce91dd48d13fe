// What a host's command says about the job that it belongs to. A host joins only a job with the same identity.
#pragma once

#include <optional>
#include <string>
#include <tuple>
#include <vector>

namespace rankscan::protocol {

struct JobParameter {
  std::string name;  // As in an error message.
  std::string value;

  bool operator==(const JobParameter&) const = default;
  static auto get_fields(auto& self) { return std::tie(self.name, self.value); }
};

struct JobIdentity {
  std::vector<JobParameter> parameters;  // Equal on all hosts.
  // The paths among the program's arguments. In a job's identity, an entry is empty if each host may have its own.
  std::vector<std::string> paths;
  // The first address of --rendezvous. A job's identity has each spelling with which a host has started the job.
  std::vector<std::string> rendezvous_names;

  bool operator==(const JobIdentity&) const = default;
  static auto get_fields(auto& self) { return std::tie(self.parameters, self.paths, self.rendezvous_names); }
};

// Returns `text`, or if that is long, its beginning and a hash. An identity travels in each Join.
std::string abbreviate_value(const std::string& text);

// A path belongs to the job if more than half of its `host_count` node ranks, and at least two, have it.
inline bool is_shared_path_count(int count, int host_count) { return count >= 2 && count > host_count / 2; }

// The identity of a job of `host_count` node ranks, of which `hosts` have arrived. Their parameters are equal.
JobIdentity merge_identities(const std::vector<const JobIdentity*>& hosts, int host_count);

// Returns nullopt if the host `host_id` may join `job`. Otherwise names the first difference and both values.
std::optional<std::string> describe_conflict(const JobIdentity& job, const std::string& job_owner,
                                             const JobIdentity& host, int host_id);

}  // namespace rankscan::protocol
