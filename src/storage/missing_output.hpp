// Decides which output has to be computed again, from what all directories of a job hold.
#pragma once

#include <span>
#include <vector>

#include "storage/catalog/directory_survey.hpp"
#include "storage/part_set.hpp"

namespace rankscan::storage {

// The files of ranks that do not use a directory are divided among those that do. Returns the share of `rank`.
[[nodiscard]] std::vector<std::uint32_t> assign_orphaned_ranks(const SurveyResult& survey, std::uint32_t rank);

// Consecutive ranks whose output can be recomputed from the state log of the first one.
//
// A group wraps if it continues from the job's last rank to rank 0. The states of the members after the wrap then
// follow from the log's entry of the previous step.
struct RepairGroup {
  std::uint32_t rank_count = 0;  // Of the job.
  std::uint32_t first_rank = 0;
  std::uint32_t member_count = 0;
  std::uint32_t reader_rank = 0;  // The rank that has the log now.
  StepSet steps;                  // Those that any member lacks.

  [[nodiscard]] std::uint32_t get_member_rank(std::uint32_t index) const noexcept {
    return (first_rank + index) % rank_count;
  }
  [[nodiscard]] std::uint32_t get_member_index(std::uint32_t rank) const noexcept {
    return (rank + rank_count - first_rank) % rank_count;
  }
  [[nodiscard]] bool has_member(std::uint32_t rank) const noexcept { return get_member_index(rank) < member_count; }
  [[nodiscard]] bool is_wrapped() const noexcept { return first_rank + member_count > rank_count; }
  // The steps whose log entries are needed to recompute `range`.
  [[nodiscard]] StepRange get_logged_steps(StepRange range) const noexcept;
};

// Equal on all ranks.
struct MissingOutput {
  std::vector<StepSet> gaps;       // By rank: the steps whose output is missing.
  std::uint64_t extent_count = 0;  // The steps in all gaps.
  // Two ways to restore some or all of the output. Either all ranks run next_steps, which is empty only if nothing is
  // missing, or the groups' steps are recomputed. No two groups have a rank and a step in common.
  // They exist only if logs cover every gap.
  StepRange next_steps;
  std::vector<RepairGroup> groups;
};

// Considers the steps before end_step. A step is complete if, for some rank count, the output of all ranks is stored.
// Other steps are completed in `rank_count`.
[[nodiscard]] MissingOutput find_missing_output(std::span<const StoredSteps> parts, std::span<const StoredSteps> logs,
                                                std::uint64_t end_step, std::uint32_t rank_count);

}  // namespace rankscan::storage
