#include "replay/csv/file_list.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>

#include "replay/csv/writer_marks.hpp"
#include "replay/input/input_error.hpp"
#include "replay/input/text.hpp"
#include "system/path_operations.hpp"

namespace rankscan::replay {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kSuccessMarker = "_SUCCESS";
constexpr std::string_view kNullPartition = "__HIVE_DEFAULT_PARTITION__";

void append_files(const fs::path& path, const std::function<bool(const fs::path&)>& is_stored_directory,
                  std::vector<InputFile>& files) {
  if (std::error_code error; !fs::is_directory(path, error) || is_stored_directory(path)) {
    files.push_back({path.string(), has_success_marker(path)});
    return;
  }
  std::vector<std::string> names;
  for (const fs::directory_entry& entry : fs::directory_iterator(path)) {
    names.push_back(entry.path().filename());
  }
  std::ranges::sort(names, is_natural_less);
  check_directory_is_complete(path, names);
  std::erase_if(names, [](const std::string& name) { return is_marker(name); });
  for (const std::string& name : names) {
    append_files(path / name, is_stored_directory, files);
  }
}

// Removes a run of digits without its leading zeros, or one other character.
std::string_view consume_token(std::string_view& text) {
  while (text.size() > 1 && text[0] == '0' && is_digit(text[1])) {
    text.remove_prefix(1);
  }
  const std::string_view token(text.begin(), std::max(text.begin() + 1, std::ranges::find_if_not(text, is_digit)));
  text.remove_prefix(token.size());
  return token;
}

std::string decode_percent_escapes(std::string_view text) {
  std::string decoded;
  for (; !text.empty(); text.remove_prefix(1)) {
    unsigned char byte = 0;
    const bool is_escape = text.size() >= 3 && text.front() == '%' &&
                           std::from_chars(text.begin() + 1, text.begin() + 3, byte, 16).ptr == text.begin() + 3;
    decoded += is_escape ? static_cast<char>(byte) : text.front();
    text.remove_prefix(is_escape ? 2 : 0);
  }
  return decoded;
}

}  // namespace

bool has_success_marker(const fs::path& file) {
  for (fs::path directory = file.parent_path();; directory = directory.parent_path()) {
    if (path_exists(directory / kSuccessMarker)) {
      return true;
    }
    if (directory.filename().string().find('=') == std::string::npos) {
      return false;
    }
  }
}

std::vector<InputFile> list_input_files(std::span<const std::string> paths,
                                        const std::function<bool(const fs::path&)>& is_stored_directory) {
  std::vector<InputFile> files;
  std::vector<fs::path> listed_paths;
  for (const std::string& path : paths) {
    const std::size_t earlier_count = files.size();
    if (is_marker(path) && paths.size() > 1) {
      continue;
    }
    append_files(path, is_stored_directory, files);
    if (files.size() == earlier_count) {
      throw InputError(fmt::format("{}: the directory has no trade file", path));
    }
    if (files.back().path == path) listed_paths.emplace_back(path);
  }
  check_listed_files(listed_paths);
  if (files.empty() && !paths.empty()) {
    throw InputError(fmt::format("{}: the paths name only markers, and no trade file", paths.front()));
  }
  return files;
}

bool is_natural_less(std::string_view left, std::string_view right) noexcept {
  std::string_view left_rest = left;
  std::string_view right_rest = right;
  while (!left_rest.empty() && !right_rest.empty()) {
    const std::string_view left_token = consume_token(left_rest);
    const std::string_view right_token = consume_token(right_rest);
    if (left_token != right_token) {
      const bool compares_sizes =
          is_digit(left_token.front()) && is_digit(right_token.front()) && left_token.size() != right_token.size();
      return compares_sizes ? left_token.size() < right_token.size() : left_token < right_token;
    }
  }
  return left_rest.empty() && right_rest.empty() ? left < right : left_rest.empty();
}

std::vector<PathSegment> parse_path_segments(const fs::path& path) {
  std::vector<PathSegment> segments;
  for (const fs::path& directory : path.parent_path().lexically_normal()) {
    const std::string_view text = directory.native();
    if (const std::size_t separator = text.find('='); separator != std::string_view::npos && separator > 0) {
      const std::string_view value = text.substr(separator + 1);
      segments.push_back({decode_percent_escapes(text.substr(0, separator)),
                          value == kNullPartition ? "" : std::string(trim_field(decode_percent_escapes(value)))});
    }
  }
  return segments;
}

}  // namespace rankscan::replay
