// The paths that --closing may write. The functions throw InputError or std::system_error.
#pragma once

#include <filesystem>

namespace rankscan::replay {

// True for a pipe or a terminal, which is written directly.
[[nodiscard]] bool is_stream(const std::filesystem::path& path);
// Fails unless `path` is absent, empty or a closing file.
void check_is_replaceable(const std::filesystem::path& path);
// Fails unless `path` is a stream, or is replaceable and in a writable directory.
void check_books_file_destination(const std::filesystem::path& path);

}  // namespace rankscan::replay
