// Shows that a command has kept the files that it does not own.
#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "harness/subprocess.hpp"

namespace rankscan::test {

using DirectoryContent = std::map<std::string, std::string>;  // The bytes of all regular files, by relative path.

inline DirectoryContent read_directory_content(const std::filesystem::path& directory) {
  DirectoryContent content;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(directory)) {
    if (entry.is_regular_file()) content[entry.path().lexically_relative(directory)] = read_file(entry.path());
  }
  return content;
}

// The files of `expected` that are missing from `directory`, or have other bytes there.
inline std::vector<std::string> list_changed_files(const DirectoryContent& expected,
                                                   const std::filesystem::path& directory) {
  std::vector<std::string> names;
  for (const auto& [name, bytes] : expected) {
    if (!std::filesystem::exists(directory / name) || read_file(directory / name) != bytes) names.push_back(name);
  }
  return names;
}

}  // namespace rankscan::test
