#include "loop/repair/repair_plan.hpp"

#include <algorithm>
#include <set>
#include <utility>

#include "base/assert.hpp"

namespace rankscan::loop {
namespace {

// For each member a task opens an input and pads a block.
constexpr std::uint64_t kMinTaskStepCount = 32;
// What the allocation of a state adds to its size.
constexpr std::size_t kStateOverheadBytes = 128;

}  // namespace

RepairPlan plan_repair(std::span<const storage::RepairGroup> groups, std::size_t worker_count,
                       std::size_t vector_bytes) {
  RANKSCAN_ASSERT(worker_count > 0);
  std::uint64_t total_load = 0;  // In calls of `apply`.
  for (const storage::RepairGroup& group : groups) total_load += group.steps.count_steps() * group.member_count;
  const std::uint64_t max_length =
      std::max<std::uint64_t>(kMaxTaskStateBytes / (vector_bytes + kStateOverheadBytes), 1);

  std::set<std::pair<std::uint64_t, std::size_t>> available_workers;  // Loads and indices.
  for (std::size_t index = 0; index < worker_count; ++index) available_workers.emplace(0, index);
  std::vector<std::size_t> task_counts(worker_count);
  RepairPlan plan;
  for (std::size_t group_index = 0; group_index < groups.size(); ++group_index) {
    const storage::RepairGroup& group = groups[group_index];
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
