// The entries with which a writer shows that a directory is not complete. All functions throw InputError.
#pragma once

#include <filesystem>
#include <span>
#include <string>

namespace rankscan::replay {

// Whether `path` is what a writer or a file system puts beside the data. Any other hidden name may be data.
[[nodiscard]] bool is_marker(const std::filesystem::path& path);

// For a directory that stands for all its entries, whose `names` are given.
void check_directory_is_complete(const std::filesystem::path& directory, std::span<const std::string> names);

// For files that are named one by one. Their directories may have unrelated entries, or be absent from this host.
void check_listed_files(std::span<const std::filesystem::path> paths);

}  // namespace rankscan::replay
