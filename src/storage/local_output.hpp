// What some directories of a finished run store. They may have been in different jobs of the run, and so have different
// commit records or none.
#pragma once

#include <optional>
#include <span>

#include "storage/catalog/coverage.hpp"
#include "storage/format/commit_record.hpp"
#include "storage/merged_output.hpp"

namespace rankscan::storage {

// It does not depend on the order of the directories.
struct LocalOutput {
  CommitRecord commit_record;           // The one that lists most of the directories' files.
  StepsByPartition steps{};             // In those files, and in any others.
  std::uint64_t mean_extent_bytes = 1;  // In the listed files.
};

// Returns nullopt if no directory has an intact commit record.
[[nodiscard]] std::optional<LocalOutput> find_local_output(std::span<const Directory> directories, const SavedRun& run);

// True if the directories have an intact copy of all output before `end_step`. It reads that output.
[[nodiscard]] bool has_all_output(std::span<const Directory> directories, const Manifest& manifest,
                                  std::uint64_t end_step);

}  // namespace rankscan::storage
