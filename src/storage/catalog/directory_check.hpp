// Checks of one directory that need no other directory and no job.
#pragma once

#include "storage/io/directory.hpp"

namespace rankscan::storage {

// Calls flush_file() for the manifest and the checkpoints, and for the files with output if includes_output is set.
void flush_stored_files(const Directory& directory, bool includes_output);

// For a host of a complete job. If it had no ranks when the output was committed, no copy in its directory counts. A
// marker records that, because a directory that has lost its commit record would otherwise look the same.
void update_unused_marker(const Directory& directory, bool has_ranks);
[[nodiscard]] bool is_unused_directory(const Directory& directory);

// Reads from the device every range that the directory's commit record assigns to it, and returns their number. Throws
// std::runtime_error unless the manifest, the commit record, the last checkpoint and all those ranges are intact.
std::size_t check_committed_directory(const Directory& directory);

}  // namespace rankscan::storage
