#include "rank/restarted_subgroup_check.hpp"

#include <algorithm>

#include "base/subgroup_loop_history.hpp"

namespace rankscan::runtime {
namespace {

LoopOrderReport merge_reports(const LoopOrderReport& lower, const LoopOrderReport& upper) noexcept {
  LoopOrderReport merged = upper.repeated_call < lower.repeated_call ? upper : lower;
  merged.resume_position = std::max(lower.resume_position, upper.resume_position);
  return merged;
}

Status check_report(const LoopOrderReport& report) {
  if (report.repeated_call >= report.resume_position) return {};
  return detail::make_sequence_error(static_cast<int>(report.rank),
                                     "of the job was restarted with all ranks of its subgroup, and may have "
                                     "repeated earlier step loops while other ranks ran later ones");
}

// A conflict of some ranks is also one of all, so whether it throws does not depend on the parenthesisation.
LoopOrderReport merge_and_check_reports(const LoopOrderReport& lower, const LoopOrderReport& upper) {
  const LoopOrderReport merged = merge_reports(lower, upper);
  check_report(merged).throw_if_failed();
  return merged;
}

detail::PerLoopHash<LoopOrderReport> make_reports(int rank, std::uint64_t restart_recovery_count) {
  detail::SubgroupLoopHistory& history = detail::SubgroupLoopHistory::get_instance();
  const std::lock_guard lock(history.mutex);
  detail::PerLoopHash<LoopOrderReport> reports;
  for (std::size_t kind = 0; kind < reports.size(); ++kind) {
    const detail::JobCallId position =
        history.order.get_positions(kind).get_resume_position(history.get_retry_position());
    // The restarted ranks have taken part in each call since their restart, so it cannot have left them behind.
    reports[kind] = {history.order.get_repeated_call(kind, history.get_job_calls()), rank,
                     position.recovery_count < restart_recovery_count ? position : detail::JobCallId{}};
  }
  return reports;
}

}  // namespace

Status find_loop_order_conflict(Communicator& job, std::uint64_t restart_recovery_count) {
  const auto operation =
      make_operator("rankscan-loop-order-reports", LoopOrderReport{}, &merge_reports, {.is_exact = true});
  detail::PerLoopHash<LoopOrderReport> reports = make_reports(job.rank(), restart_recovery_count);
  job.all_reduce(reports, reports, operation).throw_if_failed();
  for (const LoopOrderReport& report : reports) {
    if (Status conflict = check_report(report); !conflict.ok()) return conflict;
  }
  return {};
}

void RestartedSubgroupChecks::start_check(protocol::RankEngine& engine, int rank,
                                          std::uint64_t restart_recovery_count) {
  // A call may run in an exit handler.
  static const auto& operation = *new auto(
      make_operator("rankscan-subgroup-loop-order", LoopOrderReport{}, &merge_and_check_reports, {.is_exact = true}));
  while (!checks_.empty() && checks_.front().pending.stage == protocol::CallStage::kFinished) {
    if (checks_.front().pending.holder != nullptr) *checks_.front().pending.holder = nullptr;
    checks_.pop_front();
  }
  Check& check = checks_.emplace_back();
  check.reports = make_reports(rank, restart_recovery_count);
  engine.queue_precondition(check.pending, {.collective = Collective::kAllReduce,
                                            .commit = Commit::kDeferred,
                                            .count = check.reports.size(),
                                            .input = check.reports.data(),
                                            .operation = operation.get_view()});
}

}  // namespace rankscan::runtime
