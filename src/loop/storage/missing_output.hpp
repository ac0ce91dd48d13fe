// Decides which output has to be computed again, from what all directories of a job hold.
#pragma once

#include <span>
#include <vector>

#include "loop/storage/directory_survey.hpp"
#include "loop/storage/part_set.hpp"

namespace rankscan::storage {

// The files of ranks that do not use a directory are divided among those that do. Returns the share of `rank`.
[[nodiscard]] std::vector<std::uint32_t> assign_orphaned_ranks(const SurveyResult& survey, std::uint32_t rank);

struct MissingOutput {
  StepRange next_steps;  // The steps to run next; equal on all ranks. Empty if nothing is missing.
  StepSet stored_steps;  // The steps whose output `rank` need not write.
};

// A step is complete if, for some rank count, the output of all ranks is stored. Other steps are completed in
// `rank_count`.
[[nodiscard]] MissingOutput find_missing_output(std::vector<StoredSteps> entries, std::uint64_t step_count,
                                                std::uint32_t rank_count, std::uint32_t rank);

}  // namespace rankscan::storage
