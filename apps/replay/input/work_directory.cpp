#include "replay/input/work_directory.hpp"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstdlib>
#include <fstream>
#include <string>
#include <string_view>
#include <system_error>

namespace rankscan::replay {
namespace {

constexpr std::string_view kNamePrefix = "rankscan-work-";

FileDescriptor open_directory(const std::filesystem::path& path) {
  return FileDescriptor(::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
}

// Returns false unless it is a directory of this user that nobody else has locked.
bool try_lock_directory(const FileDescriptor& directory) {
  struct stat status {};
  return ::fstat(directory.get(), &status) == 0 && status.st_uid == ::geteuid() &&
         ::flock(directory.get(), LOCK_EX | LOCK_NB) == 0;
}

// This file proves that a WorkDirectory has created the directory: a copy has another inode, and a user another file.
std::string format_marker_name(const FileDescriptor& directory) {
  struct stat status {};
  ::fstat(directory.get(), &status);
  return ".created-" + std::to_string(status.st_ino);
}

// The marker goes last, so that a later process can finish the removal.
void remove_directory(const std::filesystem::path& path, const FileDescriptor& directory) {
  const std::string marker_name = format_marker_name(directory);
  std::error_code error;
  for (std::filesystem::directory_iterator entry(path, error); entry != std::filesystem::directory_iterator();
       entry.increment(error)) {
    if (entry->path().filename() != marker_name) remove_all(entry->path(), error);
  }
  remove_all(path, error);
}

void remove_abandoned_directories(const std::filesystem::path& parent) {
  std::error_code ignored;
  for (const auto& entry : std::filesystem::directory_iterator(parent, ignored)) {
    if (!entry.path().filename().native().starts_with(kNamePrefix)) continue;
    // One without a marker may be about to be locked by its creator.
    const FileDescriptor directory = open_directory(entry.path());
    if (directory.is_open() && exists(entry.path() / format_marker_name(directory), ignored) &&
        try_lock_directory(directory)) {
      remove_directory(entry.path(), directory);
    }
  }
}

}  // namespace

WorkDirectory::WorkDirectory() {
  const std::filesystem::path parent = std::filesystem::absolute(std::filesystem::temp_directory_path());
  remove_abandoned_directories(parent);
  std::string path = parent / (std::string(kNamePrefix) + "XXXXXX");
  if (::mkdtemp(path.data()) == nullptr) {
    throw std::system_error(errno, std::generic_category(), "cannot create a directory in " + parent.native());
  }
  path_ = path;
  lock_ = open_directory(path_);
  // Without both, no other process removes it.
  if (try_lock_directory(lock_)) std::ofstream(path_ / format_marker_name(lock_)).close();
}

WorkDirectory::~WorkDirectory() { remove_directory(path_, lock_); }

}  // namespace rankscan::replay
