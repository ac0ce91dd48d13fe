// The files of an input, in the order in which they apply.
#pragma once

#include <filesystem>
#include <functional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace rankscan::replay {

struct InputFile {
  std::string path;
  bool may_be_empty = false;  // A `_SUCCESS` marker shows that its writer has finished.
  std::string data_path{};    // If it is not empty, a copy that is read in place of `path`.

  [[nodiscard]] const std::string& get_data_path() const noexcept { return data_path.empty() ? path : data_path; }
};

// Replaces each directory by the files below it, ordered by name with numbers compared by value, unless
// `is_stored_directory` accepts it. Markers such as `_SUCCESS` and `lost+found` are omitted. Throws
// InputError for a directory that has no file, and for one that is still being written, also if its files are listed.
[[nodiscard]] std::vector<InputFile> list_input_files(
    std::span<const std::string> paths, const std::function<bool(const std::filesystem::path&)>& is_stored_directory);

// For InputFile::may_be_empty. It looks beside the file, and above its partition directories.
[[nodiscard]] bool has_success_marker(const std::filesystem::path& file);

// Compares runs of digits by value, so that "part-2" precedes "part-10".
[[nodiscard]] bool is_natural_less(std::string_view left, std::string_view right) noexcept;

// A directory named `name=value` gives each row of the files below it a further column.
struct PathSegment {
  std::string name;
  std::string value;
};
[[nodiscard]] std::vector<PathSegment> parse_path_segments(const std::filesystem::path& path);

}  // namespace rankscan::replay
