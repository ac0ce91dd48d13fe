#include "protocol/membership/host_response.hpp"

#include <fmt/format.h>

#include "base/index_ranges.hpp"

namespace rankscan::protocol {
namespace {

constexpr std::size_t kMaxDescribedHostCount = 3;

std::string format_host(const HostResponse& response) { return fmt::format("host {}", response.peer.host_id); }

std::optional<TerminationReason> compare_settings(const ResponseList& responses) {
  const HostResponse* first = nullptr;
  for (const HostResponse* response : responses) {
    if (!response->state.settings) continue;
    if (first == nullptr) first = response;
    if (first->state.settings == response->state.settings) continue;
    const auto difference = describe_difference(*first->state.settings, format_host(*first), *response->state.settings,
                                                format_host(*response));
    return TerminationReason{difference.value(), EXIT_FAILURE};
  }
  return std::nullopt;
}

// Only the offers of all hosts together would form an epoch.
std::optional<TerminationReason> compare_programs(const ResponseList& responses) {
  std::optional<TerminationReason> conflict;
  for (const HostResponse* response : responses) {
    if (!response->state.offer) return std::nullopt;
    const std::string& first_program = responses.front()->state.offer.value().program;
    const std::string& program = response->state.offer->program;
    if (conflict || program == first_program) continue;
    conflict = {
        describe_program_conflict(first_program, format_host(*responses.front()), program, format_host(*response)),
        EXIT_FAILURE};
  }
  return conflict;
}

std::optional<TerminationReason> compare_member_orders(const ResponseList& responses) {
  const HostResponse* first = nullptr;
  for (const HostResponse* response : responses) {
    if (!response->state.offer) continue;
    if (first == nullptr) first = response;
    if (first->state.offer.value().member_hash != response->state.offer->member_hash)
      return TerminationReason{describe_order_conflict(format_host(*first), format_host(*response)), EXIT_FAILURE};
  }
  return std::nullopt;
}

std::string describe_missing_hosts(const ResponseList& responses, const std::vector<int>& silent_host_ids) {
  std::vector<std::string> parts;
  if (!silent_host_ids.empty()) parts.push_back(format_index_list("host", silent_host_ids));
  std::vector<int> present_host_ids;
  for (const HostResponse* response : responses) {
    present_host_ids.push_back(response->peer.host_id);
    if (!response->state.missing_ranks.empty() && parts.size() < kMaxDescribedHostCount) {
      parts.push_back(fmt::format("{} on {}", response->state.missing_ranks, format_host(*response)));
    }
  }
  // Under a foreign launcher the hosts are unknown until they report, and their identifiers are ranks.
  if (parts.empty()) return "all hosts except those of " + format_index_list("rank", present_host_ids);
  return fmt::format("{}", fmt::join(parts, "; "));
}

}  // namespace

std::string describe_program_conflict(const std::string& first_program, const std::string& first_owner,
                                      const std::string& second_program, const std::string& second_owner) {
  const auto format_program = [](const std::string& program) {
    return program.empty() ? "the launcher's command" : "'" + program + "'";
  };
  return fmt::format(
      "the ranks run different programs: {} has {}, and {} has {}; if they belong together, give them the same "
      "RANKSCAN_PROGRAM",
      first_owner, format_program(first_program), second_owner, format_program(second_program));
}

std::string describe_order_conflict(const std::string& first_owner, const std::string& second_owner) {
  return fmt::format("{} and {} list the ranks of the subgroup in different orders", first_owner, second_owner);
}

bool update_summary(ResponseSummary& summary, const ResponseList& responses, const std::vector<int>& silent_host_ids) {
  bool has_changed = merge_termination(summary.termination, compare_settings(responses));
  has_changed |= merge_termination(summary.termination, compare_programs(responses));
  has_changed |= merge_termination(summary.termination, compare_member_orders(responses));
  bool are_all_finished = silent_host_ids.empty();
  summary.is_waiting = false;
  for (const HostResponse* response : responses) {
    has_changed |= merge_termination(summary.termination, response->state.termination);
    has_changed |= merge_declaration(summary.declared_outcome, response->state.declared_outcome);
    summary.is_waiting |= response->state.is_waiting;
    are_all_finished &= response->state.is_finished && !response->state.result;
  }
  summary.have_all_responded = silent_host_ids.empty();
  if (summary.is_waiting || !summary.have_all_responded) {
    summary.missing_hosts = describe_missing_hosts(responses, silent_host_ids);
  }
  return std::exchange(summary.is_released, are_all_finished) != are_all_finished || has_changed;
}

bool have_all_results(const ResponseSummary& summary, const ResponseList& responses) {
  return summary.have_all_responded && std::ranges::all_of(responses, [](const HostResponse* response) {
           return response->state.result.has_value();
         });
}

}  // namespace rankscan::protocol
