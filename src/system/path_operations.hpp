// Queries of std::filesystem as WatchedOperations. A path that is absent or forbidden is no error, but that of a failed
// disk must not look absent, so any other host error is thrown.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <vector>

namespace rankscan {

// It follows symbolic links.
[[nodiscard]] std::filesystem::file_status read_path_status(const std::filesystem::path& path);
// For a path that this host has offered to read. It also throws if `path` is forbidden.
[[nodiscard]] std::filesystem::file_status read_required_status(const std::filesystem::path& path);
[[nodiscard]] inline bool path_exists(const std::filesystem::path& path) { return exists(read_path_status(path)); }
// Returns nullopt unless `path` is a regular file.
[[nodiscard]] std::optional<std::uint64_t> read_file_size(const std::filesystem::path& path);
[[nodiscard]] std::optional<std::filesystem::path> find_canonical_path(const std::filesystem::path& path);
// In no order. It is empty unless `path` is a directory.
[[nodiscard]] std::vector<std::filesystem::directory_entry> list_directory(const std::filesystem::path& path);

}  // namespace rankscan
