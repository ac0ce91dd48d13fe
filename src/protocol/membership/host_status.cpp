#include "protocol/membership/host_status.hpp"

#include <fmt/format.h>

#include "base/index_ranges.hpp"

namespace rankscan::protocol {
namespace {

constexpr std::size_t kMaxDescribedHostCount = 3;

std::string format_host(const HostStatus& status) { return fmt::format("host {}", status.peer.host_id); }

std::optional<TerminationReason> compare_settings(const StatusList& statuses) {
  const HostStatus* first = nullptr;
  for (const HostStatus* status : statuses) {
    if (!status->state.settings) continue;
    if (first == nullptr) first = status;
    if (first->state.settings == status->state.settings) continue;
    const auto difference =
        describe_difference(*first->state.settings, format_host(*first), *status->state.settings, format_host(*status));
    return TerminationReason{difference.value(), EXIT_FAILURE};
  }
  return std::nullopt;
}

std::string describe_missing_hosts(const StatusList& statuses, const std::vector<int>& silent_host_ids) {
  std::vector<std::string> parts;
  if (!silent_host_ids.empty()) parts.push_back(format_index_list("host", silent_host_ids));
  std::vector<int> present_host_ids;
  for (const HostStatus* status : statuses) {
    present_host_ids.push_back(status->peer.host_id);
    if (!status->state.missing_ranks.empty() && parts.size() < kMaxDescribedHostCount) {
      parts.push_back(fmt::format("{} on {}", status->state.missing_ranks, format_host(*status)));
    }
  }
  // Under a foreign launcher the hosts are unknown until they report, and their identifiers are ranks.
  if (parts.empty()) return "all hosts except those of " + format_index_list("rank", present_host_ids);
  return fmt::format("{}", fmt::join(parts, "; "));
}

}  // namespace

bool update_summary(StatusSummary& summary, const StatusList& statuses, const std::vector<int>& silent_host_ids) {
  bool has_changed = merge_termination(summary.termination, compare_settings(statuses));
  bool are_all_finished = silent_host_ids.empty();
  summary.is_waiting = false;
  for (const HostStatus* status : statuses) {
    has_changed |= merge_termination(summary.termination, status->state.termination);
    has_changed |= merge_declaration(summary.declared_outcome, status->state.declared_outcome);
    summary.store_latency = std::max(summary.store_latency, status->store_latency);
    summary.is_waiting |= status->state.is_waiting;
    are_all_finished &= status->state.is_finished && !status->state.result;
  }
  summary.have_all_responded = silent_host_ids.empty();
  if (summary.is_waiting || !summary.have_all_responded) {
    summary.missing_hosts = describe_missing_hosts(statuses, silent_host_ids);
  }
  return std::exchange(summary.is_released, are_all_finished) != are_all_finished || has_changed;
}

bool have_all_results(const StatusList& statuses) {
  return std::ranges::all_of(statuses, [](const HostStatus* status) { return status->state.result.has_value(); });
}

std::optional<JobOutcome> derive_outcome(const StatusSummary& summary, const StatusList& statuses) {
  if (summary.declared_outcome) return summary.declared_outcome;
  std::optional<JobOutcome> worst;
  for (const HostStatus* status : statuses) {
    const std::optional<JobOutcome>& result = status->state.result;
    if (result && (!worst || result->kind < worst->kind)) worst = result;
  }
  if (worst && worst->kind == OutcomeKind::kStopped) return worst;
  // The first failure or stop is the cause of the others.
  if (const std::optional<TerminationReason>& reason = summary.termination; reason && reason->exit_status != 0) {
    return make_outcome(*reason);
  }
  if (worst && worst->is_complete() && !(summary.have_all_responded && have_all_results(statuses))) return std::nullopt;
  return worst;
}

}  // namespace rankscan::protocol
