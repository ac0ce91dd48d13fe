#include "system/hidden_directories.hpp"

#include <algorithm>
#include <atomic>
#include <mutex>
#include <set>
#include <string>

namespace rankscan {
namespace {

struct DispensableDirectories {
  std::mutex mutex;
  std::set<std::string> paths;
};

std::atomic<bool> has_failed_disk = false;

DispensableDirectories& get_dispensable_directories() {
  // Never destroyed, because a thread that is blocked in a system call can outlive main().
  static auto* const directories = new DispensableDirectories;
  return *directories;
}

}  // namespace

void add_dispensable_directory(const std::filesystem::path& path) {
  const std::filesystem::path absolute_path = std::filesystem::absolute(path);
  DispensableDirectories& directories = get_dispensable_directories();
  const std::scoped_lock lock(directories.mutex);
  directories.paths.insert(absolute_path.has_filename() ? absolute_path : absolute_path.parent_path());
}

void set_disk_failed(bool has_failed) noexcept { has_failed_disk = has_failed; }

bool is_path_hidden(std::string_view path) {
  if (!has_failed_disk) return false;
  DispensableDirectories& directories = get_dispensable_directories();
  const std::scoped_lock lock(directories.mutex);
  return std::ranges::any_of(directories.paths, [&](const std::string& directory) {
    return path.starts_with(directory) && (path.size() == directory.size() || path[directory.size()] == '/');
  });
}

}  // namespace rankscan
