// Divides the recomputation of lost output among the cores of a job.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "loop/storage/missing_output.hpp"

namespace rankscan::loop {

// One worker runs these steps of all members of one group. Only the group's first member has logged states, so the
// work is divided by steps and not by ranks.
struct RepairTask {
  std::size_t group_index = 0;
  storage::StepRange steps;
  std::size_t worker_index = 0;
};

struct RepairPlan {
  std::vector<RepairTask> tasks;  // In ascending order of groups, and then of steps.
  // The groups without tasks. A local group's reader recomputes all of it, so its log is not broadcast.
  std::vector<std::size_t> local_group_indices;
  bool is_partial = false;  // The workers' memory did not suffice for all steps.
};

// A worker holds the decoded states of one task, and the encoded ones of all its tasks.
inline constexpr std::size_t kMaxTaskStateBytes = std::size_t{4} << 20U;
inline constexpr std::size_t kMaxTasksPerWorker = 4;

// In steps.
[[nodiscard]] std::uint64_t get_max_task_length(std::size_t vector_bytes);

[[nodiscard]] RepairPlan plan_repair(std::span<const storage::RepairGroup> groups, std::size_t worker_count,
                                     std::size_t vector_bytes);

// The steps that the loop runs before a worker starts. All workers read the ranks' input in the same order, so if they
// started together they would saturate a few of the hosts that store it at a time, and the steps would wait for those.
[[nodiscard]] std::uint64_t choose_start_delay(const RepairPlan& plan, std::size_t worker_index,
                                               std::uint64_t remaining_step_count);

}  // namespace rankscan::loop
