#include "loop/repair/repair_plan.hpp"

#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "base/assert.hpp"

namespace rankscan::loop {
namespace {

// For each member a task opens an input and pads a block.
constexpr std::uint64_t kMinTaskStepCount = 32;
// What the allocation of a state adds to its size.
constexpr std::size_t kStateOverheadBytes = 128;
// The broadcast of this many entries of a log takes as long as one step. See journal/background-repair.md.
constexpr std::uint64_t kBroadcastEntriesPerStep = 6;

// Estimates for all groups of one reader. Their unit is the time of a step, divided by the rank count.
struct ReaderCosts {
  std::uint32_t rank = 0;
  __uint128_t broadcast_time = 0;
  __uint128_t local_time = 0;  // An upper bound, which is reached if a step consists only of `apply`.
};

// Returns the readers that recompute their groups themselves. Broadcasts follow one another, whereas such readers work
// concurrently. So the result minimises the sum of the broadcast times plus the longest local time.
std::set<std::uint32_t> select_local_readers(std::span<const storage::RepairGroup> groups, std::size_t worker_count) {
  std::map<std::uint32_t, ReaderCosts> costs_by_rank;
  for (const storage::RepairGroup& group : groups) {
    const __uint128_t step_count = group.steps.count_steps();
    ReaderCosts& costs = costs_by_rank[group.reader_rank];
    costs.rank = group.reader_rank;
    costs.broadcast_time += step_count * group.rank_count / kBroadcastEntriesPerStep;
    costs.local_time += step_count * group.member_count * worker_count;
  }
  std::vector<ReaderCosts> readers;
  readers.reserve(costs_by_rank.size());
  __uint128_t broadcast_time = 0;
  for (const auto& [rank, costs] : costs_by_rank) broadcast_time += readers.emplace_back(costs).broadcast_time;
  std::ranges::stable_sort(readers, {}, &ReaderCosts::local_time);

  __uint128_t best_time = broadcast_time;
  std::size_t local_count = 0;
  for (std::size_t index = 0; index < readers.size(); ++index) {
    broadcast_time -= readers[index].broadcast_time;
    if (broadcast_time + readers[index].local_time >= best_time) continue;
    best_time = broadcast_time + readers[index].local_time;
    local_count = index + 1;
  }
  std::set<std::uint32_t> ranks;
  for (const ReaderCosts& reader : std::span(readers).first(local_count)) ranks.insert(reader.rank);
  return ranks;
}

}  // namespace

std::uint64_t get_max_task_length(std::size_t vector_bytes) {
  return std::max<std::uint64_t>(kMaxTaskStateBytes / (vector_bytes + kStateOverheadBytes), 1);
}

RepairPlan plan_repair(std::span<const storage::RepairGroup> groups, std::size_t worker_count,
                       std::size_t vector_bytes) {
  RANKSCAN_ASSERT(worker_count > 0);
  const std::set<std::uint32_t> local_readers = select_local_readers(groups, worker_count);
  RepairPlan plan;
  std::uint64_t total_load = 0;  // Of the tasks, in calls of `apply`.
  for (std::size_t index = 0; index < groups.size(); ++index) {
    if (local_readers.contains(groups[index].reader_rank)) {
      plan.local_group_indices.push_back(index);
    } else {
      total_load += groups[index].steps.count_steps() * groups[index].member_count;
    }
  }
  const std::uint64_t max_length = get_max_task_length(vector_bytes);

  std::set<std::pair<std::uint64_t, std::size_t>> available_workers;  // Loads and indices.
  for (std::size_t index = 0; index < worker_count; ++index) available_workers.emplace(0, index);
  std::vector<std::size_t> task_counts(worker_count);
  for (std::size_t group_index = 0; group_index < groups.size(); ++group_index) {
    const storage::RepairGroup& group = groups[group_index];
    if (local_readers.contains(group.reader_rank)) continue;
    const std::uint64_t length =
        std::min(std::max(total_load / worker_count / group.member_count + 1, kMinTaskStepCount), max_length);
    for (const storage::StepRange range : group.steps.get_ranges()) {
      for (std::uint64_t step = range.begin; step < range.end; step += length) {
        if (available_workers.empty()) {
          plan.is_partial = true;
          return plan;
        }
        const auto [load, worker_index] = *available_workers.begin();
        available_workers.erase(available_workers.begin());
        const storage::StepRange steps{step, std::min(step + length, range.end)};
        plan.tasks.push_back({group_index, steps, worker_index});
        if (++task_counts[worker_index] < kMaxTasksPerWorker)
          available_workers.emplace(load + steps.get_length() * group.member_count, worker_index);
      }
    }
  }
  return plan;
}

std::uint64_t choose_start_delay(const RepairPlan& plan, std::size_t worker_index, std::uint64_t remaining_step_count) {
  storage::StepSet steps;
  std::size_t worker_count = worker_index + 1;
  for (const RepairTask& task : plan.tasks) {
    steps.insert(task.steps);
    worker_count = std::max(worker_count, task.worker_index + 1);
  }
  // The other half of the remaining steps is for the last worker.
  return std::min(steps.count_steps(), remaining_step_count) / 2 * worker_index / worker_count;
}

}  // namespace rankscan::loop
