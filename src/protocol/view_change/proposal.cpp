#include "protocol/view_change/proposal.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <string_view>
#include <utility>
#include <vector>

#include "base/duration.hpp"
#include "base/index_ranges.hpp"

namespace rankscan::protocol {
namespace {

constexpr std::size_t kMaxPrintedNameCount = 4;
constexpr std::size_t kMaxNameBytes = 48;

std::vector<int> find_ranks_of_hosts(const EpochHosts& epoch, const IndexSet& hosts) {
  std::vector<int> ranks;
  for (const plan::EndpointLayout& endpoint : epoch.endpoints) {
    if (hosts.contains(endpoint.host)) append_range(ranks, {endpoint.first_rank, endpoint.rank_count});
  }
  return ranks;
}

// For example "hosts 2-3 (gamma, delta)". `hosts` is ascending.
std::string format_hosts(const EpochHosts& epoch, std::vector<int> hosts) {
  std::vector<std::string> names;
  for (int& host : hosts) {
    if (!epoch.host_names.empty() && names.size() <= kMaxPrintedNameCount) {
      names.push_back(names.size() == kMaxPrintedNameCount ? "..."
                                                           : truncate_text(epoch.host_names[host], kMaxNameBytes));
    }
    if (!epoch.host_ids.empty()) host = epoch.host_ids[host];
  }
  return format_index_list("host", hosts) + (names.empty() ? "" : fmt::format(" ({})", fmt::join(names, ", ")));
}

class ProposalComposer {
 public:
  ProposalComposer(const EpochHosts& epoch, const ReportSummary& reports) : epoch_(epoch), reports_(reports) {}

  Proposal compose() {
    Cause root_cause{reports_.code, reports_.message, reports_.cause_ranks.list_below(epoch_.get_rank_count()),
                     reports_.invalid_execution, reports_.failure_cause};
    choose_commit_index(root_cause);
    proposal_.code = root_cause.code == StatusCode::kOk ? StatusCode::kTimeout : root_cause.code;

    if (proposal_.code == StatusCode::kTimeout) {
      describe_timeout(root_cause.code == StatusCode::kTimeout);
    } else {
      describe_root_cause(root_cause);
      describe_silent_hosts();
    }
    proposal_.message = truncate_text(fmt::to_string(fmt::join(clauses_, "; ")), kMaxTextBytes);
    return std::move(proposal_);
  }

 private:
  // Only the least prepared execution can be mismatched: a lane begins the next one only after the confirm barrier.
  void choose_commit_index(Cause& root_cause) {
    const ExecutionIndex least_prepared = reports_.least_prepared;
    const ExecutionIndex greatest_committed = reports_.greatest_committed;
    std::optional<LaneCall> call = reports_.first_call;
    if (reports_.deviating_call) compare_calls(least_prepared, call, *reports_.deviating_call, root_cause);
    const ExecutionIndex last_valid_execution = std::max<ExecutionIndex>(root_cause.invalid_execution, 1) - 1;
    proposal_.commit_index = std::min(std::max(least_prepared, greatest_committed), last_valid_execution);
    if (proposal_.commit_index == greatest_committed && greatest_committed != 0) {
      proposal_.repair_host = reports_.repair_host;
    }
    if (proposal_.commit_index == least_prepared && call) proposal_.commit_hash = call->hash;
  }

  void describe_root_cause(const Cause& cause) {
    std::vector<int> ranks = normalize_indices(cause.ranks);
    std::erase_if(ranks, [this](int rank) { return rank < 0 || rank >= epoch_.get_rank_count(); });
    proposal_.failed_ranks = IndexSet(ranks);
    proposal_.failure_cause = cause.failure_cause;
    std::string clause = truncate_text(cause.message, kMaxCauseBytes);
    if (clause.empty()) clause = get_code_name(cause.code);
    // A host can report a mismatch of another host's ranks, so the message does not place the ranks on the hosts.
    const std::vector<int> hosts = reports_.cause_hosts.list_below(epoch_.settings.host_count);
    if (cause.code == reports_.code && !hosts.empty() && epoch_.settings.host_count > 1) {
      clause += fmt::format(" [reported by {}]", format_hosts(epoch_, hosts));
    }
    clauses_.push_back(std::move(clause));
    if (ranks.size() > 1) clauses_.push_back("affected: " + format_index_list("rank", ranks));
  }

  // Each explanation makes the ones after it secondary: ranks that wait for a stopped leader are late too.
  void describe_timeout(bool has_member_timed_out) {
    describe_silent_hosts();
    describe_suspects(reports_.stopped_ranks, "stopped inside the call");
    if (clauses_.empty() && reports_.least_entered != reports_.greatest_entered) {
      describe_suspects(reports_.least_entered_ranks, "did not enter the call");
    }
    // If no leader waits, they may all poll, which explains nothing.
    if (clauses_.empty() && reports_.nonwaiting_ranks != reports_.leader_ranks) {
      describe_suspects(reports_.nonwaiting_ranks, "did not finish the call: the wait is late or the operator is slow");
    }
    if (clauses_.empty()) {
      describe_suspects(reports_.leader_ranks, "did not finish the call: the operator is slow or messages are lost");
    }
    if (clauses_.empty()) clauses_.emplace_back("all hosts answered and no rank was late, so messages were lost");
    // The fault may have been repaired since, so it replaces no other explanation.
    if (!epoch_.known_fault.empty()) {
      clauses_.emplace_back(epoch_.known_fault);
      proposal_.failure_cause = FailureCause::kBrokenLink;
    }
    const bool has_timeout = has_member_timed_out && epoch_.settings.timeout_ns != kNever;
    std::string trigger = has_member_timed_out ? reports_.message : "";
    if (trigger.empty()) {
      trigger = has_timeout ? "timeout of " + format_duration(epoch_.settings.timeout_ns) : "a host aborted the call";
    }
    clauses_.front().insert(0, trigger + ": ");
  }

  void describe_silent_hosts() {
    std::vector<int> hosts;
    for (int host = 0; host < epoch_.settings.host_count; ++host) {
      if (!reports_.hosts.contains(host)) hosts.push_back(host);
    }
    if (hosts.empty()) return;
    proposal_.silent_hosts = IndexSet(hosts);
    clauses_.push_back(fmt::format("{} with {} did not answer (down, paused or unreachable)",
                                   format_hosts(epoch_, hosts),
                                   format_index_list("rank", find_ranks_of_hosts(epoch_, proposal_.silent_hosts))));
  }

  void describe_suspects(const IndexSet& suspects, std::string_view predicate) {
    const std::vector<int> ranks = suspects.list_below(epoch_.get_rank_count());
    if (ranks.empty()) return;
    std::vector<int> hosts;
    for (const int rank : ranks) {
      proposal_.failed_ranks.insert(rank);
      hosts.push_back(epoch_.endpoints[plan::Topology{epoch_.endpoints}.find_endpoint(rank)].host);
    }
    clauses_.push_back(fmt::format("{} on {} {}", format_index_list("rank", ranks),
                                   format_hosts(epoch_, normalize_indices(hosts)), predicate));
  }

  const EpochHosts& epoch_;
  const ReportSummary& reports_;
  Proposal proposal_;
  std::vector<std::string> clauses_;
};

}  // namespace

Proposal compose_proposal(const EpochHosts& epoch, const ReportSummary& reports) {
  return ProposalComposer(epoch, reports).compose();
}

Decision expand_proposal(const EpochHosts& epoch, const Proposal& proposal) {
  IndexSet ranks(find_ranks_of_hosts(epoch, proposal.silent_hosts));
  ranks.merge(proposal.failed_ranks);
  return {.commit_index = proposal.commit_index,
          .code = proposal.code,
          .message = proposal.message,
          .failed_ranks = ranks.list_below(epoch.get_rank_count()),
          .repair_host = proposal.repair_host < epoch.settings.host_count ? proposal.repair_host : -1,
          .commit_hash = proposal.commit_hash,
          .failure_cause = proposal.failure_cause};
}

Decision compose_no_quorum(const EpochHosts& epoch, int job_host_count, const Cause& local_cause,
                           ExecutionIndex confirmed_execution) {
  std::string message =
      fmt::format("{} did not reach a majority of the {} hosts within {}, so the outcome on other hosts is unknown",
                  format_hosts(epoch, {epoch.settings.host}), job_host_count,
                  format_duration(epoch.settings.view_change_timeout_ns));
  if (!local_cause.message.empty()) message += "; local cause: " + truncate_text(local_cause.message, kMaxCauseBytes);
  return {.commit_index = confirmed_execution,
          .code = StatusCode::kNoQuorum,
          .message = std::move(message),
          .failed_ranks = normalize_indices(local_cause.ranks),
          .failure_cause = local_cause.failure_cause};
}

}  // namespace rankscan::protocol
