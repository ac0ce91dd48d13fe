#include "rank/loop_record_exchange.hpp"

#include <algorithm>
#include <array>
#include <set>
#include <vector>

#include "base/subgroup_loop_history.hpp"

namespace rankscan::runtime {
namespace {

using detail::SubgroupLoopHistory;
using detail::SubgroupLoopRecord;

// Ascending. The default record, which is greater than any other, fills the rest.
using RecordPage = std::array<SubgroupLoopRecord, 64>;

RecordPage merge_pages(const RecordPage& lower, const RecordPage& upper) noexcept {
  std::array<SubgroupLoopRecord, 2 * std::tuple_size_v<RecordPage>> records;
  std::ranges::set_union(lower, upper, records.begin());
  RecordPage page;
  std::copy_n(records.begin(), page.size(), page.begin());
  return page;
}

// Returns the union of all ranks' records, in ascending order.
std::vector<SubgroupLoopRecord> gather_records(Communicator& job, const std::set<SubgroupLoopRecord>& own_records) {
  const auto operation = make_operator("rankscan-loop-records", RecordPage{}, &merge_pages, {.is_exact = true});
  std::vector<SubgroupLoopRecord> records;
  while (true) {
    RecordPage page;
    auto next = records.empty() ? own_records.begin() : own_records.upper_bound(records.back());
    for (std::size_t index = 0; index < page.size() && next != own_records.end(); ++index) page[index] = *next++;
    job.all_reduce({&page, 1}, {&page, 1}, operation).throw_if_failed();
    for (const SubgroupLoopRecord& record : page) {
      if (record == SubgroupLoopRecord{}) return records;
      records.push_back(record);
    }
  }
}

struct RestartSummary {
  std::uint64_t restart_recovery_count = 0;            // When the newest process first connected.
  std::uint64_t position_recovery_count = UINT64_MAX;  // Of the first call that succeeded after a subgroup's loop.
  std::uint64_t needs_records = 0;
};

RestartSummary merge_summaries(const RestartSummary& lower, const RestartSummary& upper) noexcept {
  return {std::max(lower.restart_recovery_count, upper.restart_recovery_count),
          std::min(lower.position_recovery_count, upper.position_recovery_count),
          lower.needs_records | upper.needs_records};
}

}  // namespace

SplitFlags begin_job_split() {
  SubgroupLoopHistory& history = SubgroupLoopHistory::get_instance();
  const std::lock_guard lock(history.mutex);
  history.begin_split();
  return {!history.order.list_unpublished_records().empty(),
          history.first_recovery_count > 0U && history.is_in_block() && !history.has_ended_block_after_split};
}

void publish_loop_records(Communicator& job) {
  SubgroupLoopHistory& history = SubgroupLoopHistory::get_instance();
  std::unique_lock lock(history.mutex);
  const std::set own_records = history.order.list_unpublished_records();
  lock.unlock();
  const std::vector records = gather_records(job, own_records);
  lock.lock();
  history.order.add_published_records(records);
}

void prepare_restarted_subgroup_checks(Communicator& job) {
  SubgroupLoopHistory& history = SubgroupLoopHistory::get_instance();
  std::unique_lock lock(history.mutex);
  const std::uint64_t first_recovery_count = history.first_recovery_count.value_or(0);
  const RestartSummary own{first_recovery_count,
                           history.order.get_positions(detail::kIdentityHash).get_first_position().recovery_count,
                           first_recovery_count > 0 && !history.order.has_inherited_records() ? 1U : 0U};
  lock.unlock();
  RestartSummary summary = own;
  const auto operation = make_operator("rankscan-restarts", RestartSummary{}, &merge_summaries, {.is_exact = true});
  job.all_reduce({&summary, 1}, {&summary, 1}, operation).throw_if_failed();
  if (summary.restart_recovery_count == job.get_recovery_count()) {
    const std::lock_guard relock(history.mutex);
    history.order.mark_records_unpublished();  // The new processes may outlive this one.
  }
  if (summary.position_recovery_count >= summary.restart_recovery_count) return;
  detail::get_loop_state(job).restart_recovery_count = summary.restart_recovery_count;
  if (summary.needs_records == 0) return;

  lock.lock();
  const std::set own_records = history.order.list_all_records();
  lock.unlock();
  const std::vector records = gather_records(job, own_records);
  lock.lock();
  if (own.position_recovery_count < summary.restart_recovery_count) {
    history.order.inherit_records({});  // A call has accepted a loop of this process, and it has survived a restart.
  } else if (own.needs_records != 0) {
    history.order.inherit_records(records);
  }
}

}  // namespace rankscan::runtime
