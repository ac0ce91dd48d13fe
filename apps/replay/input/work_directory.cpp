#include "replay/input/work_directory.hpp"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstdlib>
#include <string>
#include <string_view>
#include <system_error>

namespace rankscan::replay {
namespace {

constexpr std::string_view kNamePrefix = "rankscan-work-";

// Returns a closed descriptor unless `path` is a directory of this user that nobody else has locked.
FileDescriptor lock_directory(const std::filesystem::path& path) {
  FileDescriptor directory(::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
  struct stat status {};
  const bool is_locked = ::fstat(directory.get(), &status) == 0 && status.st_uid == ::geteuid() &&
                         ::flock(directory.get(), LOCK_EX | LOCK_NB) == 0;
  return is_locked ? std::move(directory) : FileDescriptor();
}

// An empty one may be about to be locked by its creator.
void remove_abandoned_directories(const std::filesystem::path& parent) {
  std::error_code ignored;
  for (const auto& entry : std::filesystem::directory_iterator(parent, ignored)) {
    if (!entry.path().filename().native().starts_with(kNamePrefix) || is_empty(entry.path(), ignored)) continue;
    if (const FileDescriptor lock = lock_directory(entry.path()); lock.get() >= 0) remove_all(entry.path(), ignored);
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
  lock_ = lock_directory(path_);
}

WorkDirectory::~WorkDirectory() {
  std::error_code ignored;
  remove_all(path_, ignored);
}

}  // namespace rankscan::replay
