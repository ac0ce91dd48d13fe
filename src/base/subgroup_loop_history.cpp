#include "base/subgroup_loop_history.hpp"

#include <fmt/core.h>

namespace rankscan::detail {

JobCallProgress SubgroupLoopHistory::get_job_calls() const {
  return {{recovery_count, started_sequence_.load(std::memory_order_relaxed)},
          {recovery_count, succeeded_sequence_.load(std::memory_order_relaxed)}};
}

void SubgroupLoopHistory::record_job_epoch(std::uint64_t job_recovery_count, bool is_recovery) {
  const std::lock_guard lock(mutex);
  if (std::exchange(is_between_loops, false)) {
    for (auto& [key, loop] : completed_loops) loop.may_have_successor = true;
  }
  if (std::exchange(has_later_split_, false)) unnamed_loops_.erase(latest_unnamed_hash_);
  const JobCallProgress calls = get_job_calls();
  order.end_epoch(calls);
  if (calls.succeeded.sequence != 0) earlier_success_ = calls.succeeded;
  if (is_recovery) attempt_start_ = {job_recovery_count, 0};
  recovery_count = job_recovery_count;
  first_recovery_count = first_recovery_count.value_or(job_recovery_count);
  started_sequence_.store(0, std::memory_order_relaxed);
  internal_sequence_.store(0, std::memory_order_relaxed);
  succeeded_sequence_.store(0, std::memory_order_relaxed);
}

JobCallId SubgroupLoopHistory::get_latest_success() const {
  const JobCallId call = get_job_calls().succeeded;
  return call.sequence != 0 ? call : earlier_success_;
}

bool SubgroupLoopHistory::has_attempt_passed(const JobCallId& call) const {
  return attempt_start_ <= call && call < get_latest_success();
}

void SubgroupLoopHistory::begin_block() {
  const std::lock_guard lock(mutex);
  block_positions_.push_back(get_latest_success());
}

void SubgroupLoopHistory::end_block(bool is_final) {
  const std::lock_guard lock(mutex);
  block_positions_.pop_back();
  if (!is_final) return;
  // The block's loops precede later ones even if its last call of the job was a split().
  if (const std::uint64_t sequence = internal_sequence_; sequence > started_sequence_) {
    record_call_start(sequence);
    record_call_success(sequence, /*is_internal=*/false);
  }
  ++ended_block_count;
  if (!is_in_block()) has_retried_loop_entry = false;
  has_ended_block_after_split = latest_split_call_ != kMaxJobCallId;
  unnamed_loops_.clear();
  block_results_.clear();
}

void SubgroupLoopHistory::begin_split() {
  is_between_loops = has_attempt_passed(latest_loop_call_);
  // The attempt may have omitted the finished loop of its earlier split().
  has_later_split_ |= !is_in_block() && (is_between_loops || has_attempt_passed(latest_split_call_));
  latest_split_call_ = get_job_calls().started;
  order.record_split();
}

void SubgroupLoopHistory::begin_loop(std::uint64_t argument_hash) {
  is_between_loops = false;
  has_later_split_ &= std::exchange(latest_argument_hash_, argument_hash) == argument_hash;
}

std::uint64_t SubgroupLoopHistory::assign_unnamed_id(const ResultHashes& result) {
  latest_unnamed_hash_ = result.reproducible + (is_in_block() ? 0 : result.complete);
  const auto [entry, is_new] = unnamed_loops_.try_emplace(latest_unnamed_hash_);
  UnnamedLoop& loop = entry->second;
  if (is_new || (!is_in_block() && has_attempt_passed(loop.previous_call))) loop.id = ++unnamed_loop_count_;
  loop.previous_call = get_job_calls().started;
  return loop.id;
}

void SubgroupLoopHistory::record_completed_loop(const CompletedSubgroupLoop& loop, const ResultHashes& result) {
  const JobCallProgress calls = get_job_calls();
  order.record_loop(loop, loop.naming == LoopNaming::kNone ? std::optional(assign_unnamed_id(result)) : std::nullopt,
                    calls);
  has_later_split_ = false;
  latest_loop_call_ = calls.started;
  if (is_in_block() && block_results_.insert(result.reproducible).second) new_result_recovery_count_ = recovery_count;
}

Status make_sequence_error(int restarted_rank, std::string_view cause) {
  return {
      StatusCode::kInvalidArgument,
      fmt::format("rank {} {}; give each loop its own output.identity, and let a restarted rank omit finished loops",
                  restarted_rank, cause)};
}

}  // namespace rankscan::detail
