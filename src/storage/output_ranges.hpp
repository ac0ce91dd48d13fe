// Which ranges of a committed run are stored together.
#pragma once

#include <span>
#include <vector>

#include "rankscan/saved_output.hpp"
#include "storage/catalog/coverage.hpp"
#include "storage/format/commit_record.hpp"

namespace rankscan::storage {

// Disjoint ranges that cover the record's steps, each stored in one set of directories. They consist of whole groups,
// and have up to about `extent_count` extents. Throws std::runtime_error if no directory has all extents of some group.
// `local_steps` are those that the caller can read. Each range is in them wholly or not at all, and a step whose
// partitions they all have is divided by that partition count.
[[nodiscard]] std::vector<StoredOutputRange> divide_committed_output(const CommitRecord& record,
                                                                     std::uint32_t group_host_count,
                                                                     std::uint64_t extent_count,
                                                                     const StepsByPartition& local_steps = {});

// See SavedOutput::compute_content_hash.
[[nodiscard]] std::optional<std::uint64_t> hash_committed_output(const CommitRecord& record);

}  // namespace rankscan::storage
