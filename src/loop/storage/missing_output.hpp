// Decides which output has to be computed again, from what all directories of a job hold.
#pragma once

#include <span>
#include <vector>

#include "loop/storage/directory_survey.hpp"
#include "loop/storage/part_set.hpp"

namespace rankscan::storage {

// The files of ranks that do not use a directory are divided among those that do. Returns the share of `rank`.
[[nodiscard]] std::vector<std::uint32_t> assign_orphaned_ranks(const SurveyResult& survey, std::uint32_t rank);

// Consecutive ranks that recompute their output from a state log.
struct RepairGroup {
  std::uint32_t first_rank = 0;  // The log has this rank's states.
  std::uint32_t last_rank = 0;
  StepRange steps;                // It begins at a key step.
  std::uint32_t log_rank = 0;     // The rank that wrote the log.
  std::uint32_t reader_rank = 0;  // The rank that has the log now. It joins the group, unless it is a member.

  [[nodiscard]] bool has_member(std::uint32_t rank) const noexcept { return first_rank <= rank && rank <= last_rank; }
  friend bool operator==(const RepairGroup&, const RepairGroup&) = default;
};

struct MissingOutput {
  StepSet stored_steps;  // The steps whose output `rank` need not write.
  std::vector<std::uint32_t> incomplete_ranks;
  std::uint64_t missing_extent_count = 0;
  // Two ways to restore some or all of the output, equal on all ranks. Either all ranks run next_steps, which is empty
  // only if nothing is missing, or the groups run theirs. They are disjoint, and exist only if logs cover every gap.
  StepRange next_steps;
  std::vector<RepairGroup> groups;
};

// A step is complete if, for some rank count, the output of all ranks is stored. Other steps are completed in
// `rank_count`.
[[nodiscard]] MissingOutput find_missing_output(std::vector<StoredSteps> entries, const std::vector<StoredSteps>& logs,
                                                std::uint64_t step_count, std::uint32_t rank_count, std::uint32_t rank);

}  // namespace rankscan::storage
