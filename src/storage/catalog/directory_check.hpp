// Checks of one directory that need no other directory and no job.
#pragma once

#include "storage/io/directory.hpp"

namespace rankscan::storage {

// Calls flush_file() for the manifest and the checkpoints, and for the files with output if includes_output is set.
void flush_stored_files(const Directory& directory, bool includes_output);

// Reads from the device every range that the directory's commit record assigns to it, and returns their number. Throws
// std::runtime_error unless the manifest, the commit record, the last checkpoint and all those ranges are intact.
std::size_t check_committed_directory(const Directory& directory);

}  // namespace rankscan::storage
