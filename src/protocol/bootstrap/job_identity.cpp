#include "protocol/bootstrap/job_identity.hpp"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>

namespace rankscan::protocol {
namespace {

constexpr std::size_t kMaxValueLength = 100;

std::string quote_value(const std::string& value) { return "'" + value + "'"; }

bool is_unknown(const std::string& quoted_value) { return quoted_value == quote_value(std::string(kUnknownValue)); }

std::string format_parameter(const JobIdentity& identity, const std::string& name) {
  const auto match = std::ranges::find(identity.parameters, name, &JobParameter::name);
  return match == identity.parameters.end() ? "not set" : quote_value(match->value);
}

}  // namespace

std::string abbreviate_value(const std::string& text) {
  if (text.size() <= kMaxValueLength) return text;
  return fmt::format("{}... (hash {:016x})", text.substr(0, kMaxValueLength), XXH3_64bits(text.data(), text.size()));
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
      if (job_value != host_value && !is_unknown(job_value) && !is_unknown(host_value)) {
        return describe_values(parameter.name, job_value, host_value);
      }
    }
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
