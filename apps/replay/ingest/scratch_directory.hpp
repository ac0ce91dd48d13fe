// The directory of a conversion's intermediate data sets and parsed rows. Several jobs may use it at once.
#pragma once

#include <filesystem>

#include "system/file_descriptor.hpp"

namespace rankscan::replay {

// Creates the directory. While the result is open, no process removes its files. It is closed after any error, which
// the conversion then meets and reports.
[[nodiscard]] FileDescriptor use_scratch_directory(const std::filesystem::path& path);
// Selects one of the ranks that share the directory. The result is closed on the others, and while a job uses it.
[[nodiscard]] FileDescriptor lock_unused_scratch_directory(const std::filesystem::path& path);
// Removes the files that a conversion creates, and then the directories that are empty.
void remove_scratch_files(const std::filesystem::path& path);

}  // namespace rankscan::replay
