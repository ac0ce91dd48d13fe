// What a host's command says about the job that it belongs to. A host joins only a job with the same identity.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <tuple>
#include <vector>

#include "base/field_codec.hpp"

namespace rankscan::protocol {

// The value of a parameter that this host cannot know yet. It matches any other value, and no argument can have it.
inline constexpr std::string_view kUnknownValue{"\0", 1};

// Marks the value of a label: a parameter, such as a path, that may differ between the hosts of one job. Two labels are
// never in conflict. A host that leaves the same parameter unmarked requires its value of all others.
std::string make_label_value(const std::string& value);

struct JobParameter {
  std::string name;  // As in an error message.
  std::string value;

  bool operator==(const JobParameter&) const = default;
  static auto get_fields(auto& self) { return std::tie(self.name, self.value); }
};

struct JobIdentity {
  std::vector<JobParameter> parameters;  // Equal on all hosts.
  // The first address of --rendezvous. A job's identity has each spelling with which a host has started the job.
  std::vector<std::string> rendezvous_names;
  // Of the parameters that describe input files. Neither sent nor stored.
  std::vector<std::string> input_parameter_names{};

  bool operator==(const JobIdentity&) const = default;
  static auto get_fields(auto& self) {
    return std::tuple_cat(std::tie(self.parameters), std::tuple(RemovedField<4, std::vector<std::string>>()),
                          std::tie(self.rendezvous_names));
  }
};

// Returns `text`, or if that is long, its beginning and a hash. An identity travels in each Join.
std::string abbreviate_value(const std::string& text);

bool has_unknown_value(const JobIdentity& identity);

// Whether both commands have the same value for some label. They are then meant for one job, even if they conflict.
bool has_common_label(const JobIdentity& first, const JobIdentity& second);

// Returns `identity` with only the parameters of these names.
JobIdentity select_parameters(const JobIdentity& identity, const std::vector<std::string>& names);

// Names the first parameter in which the two conflict, and both values. An owner is a host or a job.
std::optional<std::string> describe_parameter_difference(const JobIdentity& first, const std::string& first_owner,
                                                         const JobIdentity& second, const std::string& second_owner);

bool has_equal_rendezvous(const JobIdentity& job, const JobIdentity& host);

// Returns nullopt if the host `host_id` may join `job`. Otherwise names the first difference and both values.
std::optional<std::string> describe_conflict(const JobIdentity& job, const std::string& job_owner,
                                             const JobIdentity& host, int host_id);

}  // namespace rankscan::protocol
