#include "protocol/bootstrap/job_identity.hpp"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>

namespace rankscan::protocol {
namespace {

constexpr std::size_t kMaxValueLength = 100;
constexpr std::string_view kLabelPrefix{"\0=", 2};  // No argument has a null character.

struct ParameterValue {
  std::optional<std::string> text;  // Absent if the parameter is not set.
  bool is_label = false;

  [[nodiscard]] bool is_unknown() const { return text == kUnknownValue; }
};

ParameterValue find_value(const JobIdentity& identity, const std::string& name) {
  const auto match = std::ranges::find(identity.parameters, name, &JobParameter::name);
  if (match == identity.parameters.end()) return {};
  const bool is_label = match->value.starts_with(kLabelPrefix);
  return {match->value.substr(is_label ? kLabelPrefix.size() : 0), is_label};
}

bool are_values_compatible(const ParameterValue& first, const ParameterValue& second) {
  const auto is_optional = [](const ParameterValue& value) { return value.is_label || !value.text; };
  return first.text == second.text || first.is_unknown() || second.is_unknown() ||
         (is_optional(first) && is_optional(second));
}

std::string format_difference(std::string_view name, const std::optional<std::string>& first_value,
                              const std::string& first_owner, const std::optional<std::string>& second_value,
                              const std::string& second_owner) {
  const auto format_value = [](const std::optional<std::string>& value) {
    return value ? "'" + *value + "'" : "not set";
  };
  return fmt::format("{} is {} on {} and {} on {}", name, format_value(first_value), first_owner,
                     format_value(second_value), second_owner);
}

}  // namespace

std::string abbreviate_value(const std::string& text) {
  if (text.size() <= kMaxValueLength) return text;
  return fmt::format("{}... (hash {:016x})", text.substr(0, kMaxValueLength), XXH3_64bits(text.data(), text.size()));
}

std::string make_label_value(const std::string& value) { return std::string(kLabelPrefix) + abbreviate_value(value); }

bool has_unknown_value(const JobIdentity& identity) {
  return std::ranges::count(identity.parameters, kUnknownValue, &JobParameter::value) > 0;
}

bool has_common_label(const JobIdentity& first, const JobIdentity& second) {
  return std::ranges::any_of(first.parameters, [&](const JobParameter& parameter) {
    const ParameterValue first_value = find_value(first, parameter.name);
    const ParameterValue second_value = find_value(second, parameter.name);
    return (first_value.is_label || second_value.is_label) && first_value.text == second_value.text;
  });
}

JobIdentity select_parameters(const JobIdentity& identity, const std::vector<std::string>& names) {
  JobIdentity selection = identity;
  std::erase_if(selection.parameters,
                [&](const JobParameter& parameter) { return std::ranges::count(names, parameter.name) == 0; });
  return selection;
}

std::optional<std::string> describe_parameter_difference(const JobIdentity& first, const std::string& first_owner,
                                                         const JobIdentity& second, const std::string& second_owner) {
  for (const JobIdentity* identity : {&first, &second}) {
    for (const JobParameter& parameter : identity->parameters) {
      const ParameterValue first_value = find_value(first, parameter.name);
      const ParameterValue second_value = find_value(second, parameter.name);
      if (are_values_compatible(first_value, second_value)) continue;
      return format_difference(parameter.name, first_value.text, first_owner, second_value.text, second_owner);
    }
  }
  return std::nullopt;
}

bool has_equal_rendezvous(const JobIdentity& job, const JobIdentity& host) {
  return std::ranges::all_of(host.rendezvous_names, [&](const std::string& name) {
    return std::ranges::count(job.rendezvous_names, name) > 0;
  });
}

std::optional<std::string> describe_conflict(const JobIdentity& job, const std::string& job_owner,
                                             const JobIdentity& host, int host_id) {
  const std::string host_name = fmt::format("host {}", host_id);
  std::optional<std::string> difference = describe_parameter_difference(job, job_owner, host, host_name);
  if (!difference && !has_equal_rendezvous(job, host)) {
    const std::vector<std::string>& job_names = job.rendezvous_names;
    difference = format_difference("the first address of --rendezvous",
                                   job_names.empty() ? std::nullopt : std::optional(job_names.front()), job_owner,
                                   host.rendezvous_names.front(), host_name) +
                 "; to join a job through another host, append that host to the job's --rendezvous list";
  }
  if (!difference) return std::nullopt;
  return fmt::format("{} belongs to another job: {}", host_name, *difference);
}

}  // namespace rankscan::protocol
