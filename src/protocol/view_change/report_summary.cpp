#include "protocol/view_change/report_summary.hpp"

#include <string_view>
#include <utility>

namespace rankscan::protocol {
namespace {

void add_call(ReportSummary& summary, std::optional<LaneCall> call) {
  if (!call) return;
  if (!summary.first_call || call->rank < summary.first_call->rank) std::swap(call, summary.first_call);
  if (!call || call->hash == summary.first_call->hash) return;
  if (!summary.deviating_call || call->rank < summary.deviating_call->rank) summary.deviating_call = call;
}

void merge_prepared_executions(ReportSummary& summary, const ReportSummary& other) {
  if (other.least_prepared > summary.least_prepared) return;
  if (std::exchange(summary.least_prepared, other.least_prepared) != other.least_prepared) {
    summary.first_call.reset();
    summary.deviating_call.reset();
    summary.leader_ranks = summary.nonwaiting_ranks = {};
  }
  add_call(summary, other.first_call);
  add_call(summary, other.deviating_call);
  summary.leader_ranks.merge(other.leader_ranks);
  summary.nonwaiting_ranks.merge(other.nonwaiting_ranks);
}

void merge_causes(ReportSummary& summary, const ReportSummary& other) {
  if (precedes(summary.code, other.code)) return;
  const bool is_replaced = std::exchange(summary.code, other.code) != other.code;
  if (is_replaced || other.message_host < summary.message_host) {
    summary.message_host = other.message_host;
    summary.message = other.message;
    summary.failure_cause = other.failure_cause;
  }
  if (is_replaced) summary.cause_ranks = summary.cause_hosts = {};
  summary.cause_ranks.merge(other.cause_ranks);
  summary.cause_hosts.merge(other.cause_hosts);
}

void merge_entered_executions(ReportSummary& summary, const ReportSummary& other) {
  summary.greatest_entered = std::max(summary.greatest_entered, other.greatest_entered);
  if (other.least_entered < summary.least_entered) summary.least_entered_ranks = {};
  summary.least_entered = std::min(summary.least_entered, other.least_entered);
  if (other.least_entered == summary.least_entered) summary.least_entered_ranks.merge(other.least_entered_ranks);
}

// These sets explain only a timeout, and a stopped rank replaces the other explanations.
void remove_unused_ranks(ReportSummary& summary) {
  const bool has_other_cause = precedes(summary.code, StatusCode::kTimeout);
  if (has_other_cause) summary.stopped_ranks = {};
  if (has_other_cause || summary.stopped_ranks != IndexSet()) {
    summary.leader_ranks = summary.nonwaiting_ranks = summary.least_entered_ranks = {};
  }
}

}  // namespace

ReportSummary summarize_report(int host, const HostReport& report) {
  const IndexSet hosts(std::span(&host, 1));
  ReportSummary summary{.hosts = hosts,
                        .least_prepared = report.prepared,
                        .first_call = report.prepared_call,
                        .leader_ranks = IndexSet(report.leader_ranks),
                        .nonwaiting_ranks = IndexSet(report.nonwaiting_ranks),
                        .greatest_committed = report.committed,
                        .repair_host = host,
                        .invalid_execution = report.cause.invalid_execution,
                        .code = report.cause.code,
                        .message_host = host,
                        .message = truncate_text(report.cause.message, kMaxCauseBytes),
                        .failure_cause = report.cause.failure_cause,
                        .cause_ranks = IndexSet(report.cause.ranks),
                        .cause_hosts = report.cause.ranks.empty() ? IndexSet() : hosts,
                        .least_entered = report.least_entered,
                        .greatest_entered = report.greatest_entered,
                        .least_entered_ranks = IndexSet(report.least_entered_ranks),
                        .stopped_ranks = IndexSet(report.stopped_ranks)};
  remove_unused_ranks(summary);
  return summary;
}

void merge_summary(ReportSummary& summary, const ReportSummary& other) {
  summary.hosts.merge(other.hosts);
  merge_prepared_executions(summary, other);
  if (std::pair(other.greatest_committed, summary.repair_host) >
      std::pair(summary.greatest_committed, other.repair_host)) {
    summary.greatest_committed = other.greatest_committed;
    summary.repair_host = other.repair_host;
  }
  summary.invalid_execution = std::min(summary.invalid_execution, other.invalid_execution);
  merge_causes(summary, other);
  merge_entered_executions(summary, other);
  summary.stopped_ranks.merge(other.stopped_ranks);
  remove_unused_ranks(summary);
}

std::string truncate_text(std::string text, std::size_t max_bytes) {
  static constexpr std::string_view kEllipsis = "...";
  if (text.size() <= max_bytes) return text;
  std::size_t size = max_bytes - kEllipsis.size();
  while (size > 0 && (static_cast<unsigned char>(text[size]) & 0xC0U) == 0x80U) --size;
  text.resize(size);
  text.append(kEllipsis);
  return text;
}

}  // namespace rankscan::protocol
