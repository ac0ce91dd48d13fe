// Opens a SavedOutput on a run that the caller has read, and may have converted from an earlier format.
#pragma once

#include "rankscan/saved_output.hpp"
#include "storage/merged_output.hpp"

namespace rankscan::loop {

// Throws std::runtime_error as storage::check_readable_run does.
[[nodiscard]] SavedOutput open_saved_output(std::vector<storage::Directory> directories,
                                            std::optional<storage::SavedRun> run, bool allows_partial);

}  // namespace rankscan::loop
