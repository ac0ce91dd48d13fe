#include "protocol/proposal.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <string_view>
#include <utility>
#include <vector>

#include "protocol/index_ranges.hpp"

namespace rankscan::protocol {
namespace {

constexpr std::size_t kMaxPrintedNameCount = 4;
constexpr std::size_t kMaxNameBytes = 48;

std::string format_duration(Nanoseconds duration_ns) {
  const auto value = static_cast<double>(duration_ns);
  return value >= 1e9 ? fmt::format("{:.4g} s", value / 1e9) : fmt::format("{:.4g} ms", value / 1e6);
}

// `hosts` is ascending.
std::vector<int> find_ranks_of_hosts(const EpochConfig& config, const std::vector<int>& hosts) {
  std::vector<int> ranks;
  for (const plan::EndpointLayout& endpoint : config.endpoints) {
    if (std::binary_search(hosts.begin(), hosts.end(), endpoint.host)) {
      append_range(ranks, {endpoint.first_rank, endpoint.rank_count});
    }
  }
  return ranks;
}

// Ranks, and the hosts that reported them in ascending order.
struct Suspects {
  std::vector<int> ranks;
  std::vector<int> hosts;

  void add_ranks(int host, const std::vector<int>& host_ranks) {
    if (host_ranks.empty()) return;
    hosts.push_back(host);
    append_indices(ranks, host_ranks);
  }
};

// For example "hosts 2-3 (node2, node3)".
std::string format_hosts(const std::vector<int>& hosts, std::span<const std::string> host_names) {
  std::vector<std::string> names;
  for (const int host : hosts) {
    if (std::cmp_greater_equal(host, host_names.size()) || host_names[host].empty()) continue;
    if (names.size() == kMaxPrintedNameCount) {
      names.emplace_back("...");
      break;
    }
    names.push_back(truncate_text(host_names[host], kMaxNameBytes));
  }
  return format_index_list("host", hosts) + (names.empty() ? "" : fmt::format(" ({})", fmt::join(names, ", ")));
}

class ProposalComposer {
 public:
  ProposalComposer(const EpochConfig& config, std::span<const std::string> host_names, const ReportsByHost& reports)
      : config_(config), host_names_(host_names), reports_(reports) {}

  Proposal compose() {
    Cause root_cause;
    for (const auto& [host, report] : reports_) merge_cause(root_cause, report.cause);
    choose_commit_index(root_cause);
    proposal_.code = root_cause.code == StatusCode::kOk ? StatusCode::kTimeout : root_cause.code;

    if (proposal_.code == StatusCode::kTimeout) {
      describe_timeout(root_cause.code == StatusCode::kTimeout);
    } else {
      describe_root_cause(root_cause);
      describe_silent_hosts();
    }
    proposal_.message = truncate_text(fmt::to_string(fmt::join(clauses_, "; ")), kMaxTextBytes);
    proposal_.failed_ranks = normalize_indices(proposal_.failed_ranks, kMaxProposalRangeCount);
    std::erase_if(proposal_.silent_hosts, [](int host) { return host >= kMaxListedHostCount; });
    return std::move(proposal_);
  }

 private:
  // Only the least prepared step can be mismatched: a lane begins the next one only after the confirm barrier.
  void choose_commit_index(Cause& root_cause) {
    Step least_prepared = kNoStep;
    Step greatest_committed = 0;
    for (const auto& [host, report] : reports_) {
      least_prepared = std::min(least_prepared, report.prepared);
      if (report.committed <= greatest_committed) continue;
      greatest_committed = report.committed;
      proposal_.repair_host = host;
    }
    std::optional<LaneCall> call;
    for (const auto& [host, report] : reports_) {
      if (report.prepared != least_prepared || !report.prepared_call) continue;
      compare_calls(least_prepared, call, *report.prepared_call, root_cause);
    }
    const Step last_valid_step = std::max<Step>(root_cause.invalid_step, 1) - 1;
    proposal_.commit_index = std::min(std::max(least_prepared, greatest_committed), last_valid_step);
    if (proposal_.commit_index != greatest_committed) proposal_.repair_host = -1;
    if (proposal_.commit_index == least_prepared && call) proposal_.commit_hash = call->hash;
  }

  void describe_root_cause(const Cause& cause) {
    Suspects suspects;
    for (const auto& [host, report] : reports_) {
      if (report.cause.code == cause.code) suspects.add_ranks(host, report.cause.ranks);
    }
    proposal_.failed_ranks = cause.ranks;
    std::string clause = truncate_text(cause.message, kMaxCauseBytes);
    if (clause.empty()) clause = get_code_name(cause.code);
    // A host can report a mismatch of another host's ranks, so the message does not place the ranks on the hosts.
    if (suspects.hosts.size() > 1 || (suspects.hosts.size() == 1 && config_.settings.host_count > 1)) {
      clause += fmt::format(" [reported by {}]", format_hosts(suspects.hosts, host_names_));
    }
    clauses_.push_back(std::move(clause));
    if (normalize_indices(cause.ranks).size() > 1) {
      clauses_.push_back("affected: " + format_index_list("rank", cause.ranks));
    }
  }

  // Each explanation makes the ones after it secondary: ranks that wait for a stopped leader are late too.
  void describe_timeout(bool has_member_timed_out) {
    describe_silent_hosts();
    describe_suspects(find_suspects([](const HostReport& report) { return report.stopped_ranks; }),
                      "stopped inside the call");
    if (clauses_.empty()) describe_suspects(find_late_ranks(), "did not enter the call");
    if (clauses_.empty()) {
      describe_suspects(find_slowest_leaders(), "did not finish the call: the operator is slow or messages are lost");
    }
    if (clauses_.empty()) clauses_.emplace_back("all hosts answered and no rank was late, so messages were lost");
    const bool has_timeout = has_member_timed_out && config_.settings.timeout_ns != kNever;
    clauses_.front().insert(0, has_timeout ? "timeout of " + format_duration(config_.settings.timeout_ns) + ": "
                                           : "a host aborted the call: ");
  }

  void describe_silent_hosts() {
    for (int host = 0; host < config_.settings.host_count; ++host) {
      if (!reports_.contains(host)) proposal_.silent_hosts.push_back(host);
    }
    if (proposal_.silent_hosts.empty()) return;
    clauses_.push_back(fmt::format("{} with {} did not answer (down, paused or unreachable)",
                                   format_hosts(proposal_.silent_hosts, host_names_),
                                   format_index_list("rank", find_ranks_of_hosts(config_, proposal_.silent_hosts))));
  }

  void describe_suspects(const Suspects& suspects, std::string_view predicate) {
    if (suspects.ranks.empty()) return;
    append_indices(proposal_.failed_ranks, suspects.ranks);
    clauses_.push_back(fmt::format("{} on {} {}", format_index_list("rank", suspects.ranks),
                                   format_hosts(suspects.hosts, host_names_), predicate));
  }

  template <typename SelectRanks>
  [[nodiscard]] Suspects find_suspects(const SelectRanks& select_ranks) const {
    Suspects suspects;
    for (const auto& [host, report] : reports_) suspects.add_ranks(host, select_ranks(report));
    return suspects;
  }

  [[nodiscard]] Suspects find_late_ranks() const {
    Step least_entered = kNoStep;
    Step greatest_entered = 0;
    for (const auto& [host, report] : reports_) {
      least_entered = std::min(least_entered, report.least_entered);
      greatest_entered = std::max(greatest_entered, report.greatest_entered);
    }
    if (least_entered == greatest_entered) return {};
    return find_suspects([&](const HostReport& report) {
      return report.least_entered == least_entered ? report.least_entered_ranks : std::vector<int>();
    });
  }

  [[nodiscard]] Suspects find_slowest_leaders() const {
    return find_suspects([&](const HostReport& report) {
      return report.prepared == proposal_.commit_index ? report.leader_ranks : std::vector<int>();
    });
  }

  const EpochConfig& config_;
  std::span<const std::string> host_names_;
  const ReportsByHost& reports_;
  Proposal proposal_;
  std::vector<std::string> clauses_;
};

}  // namespace

Proposal compose_proposal(const EpochConfig& config, std::span<const std::string> host_names,
                          const ReportsByHost& reports) {
  return ProposalComposer(config, host_names, reports).compose();
}

Decision expand_proposal(const EpochConfig& config, const Proposal& proposal) {
  std::vector<int> ranks = find_ranks_of_hosts(config, proposal.silent_hosts);
  append_indices(ranks, proposal.failed_ranks);
  return {proposal.commit_index,    proposal.code,        proposal.message,
          normalize_indices(ranks), proposal.repair_host, proposal.commit_hash};
}

Decision compose_no_quorum(const EpochConfig& config, std::span<const std::string> host_names, const HostReport& report,
                           Step confirmed_step) {
  const EpochSettings& settings = config.settings;
  std::string message = fmt::format(
      "{} did not reach a majority of the {} hosts within {}, so the outcome on other hosts is unknown",
      format_hosts({settings.host}, host_names), settings.host_count, format_duration(settings.view_change_timeout_ns));
  if (!report.cause.message.empty()) message += "; local cause: " + truncate_text(report.cause.message, kMaxCauseBytes);
  return {confirmed_step, StatusCode::kNoQuorum, std::move(message), normalize_indices(report.cause.ranks)};
}

}  // namespace rankscan::protocol
