#include "input/set_claim.hpp"

namespace rankscan::input {

struct SetClaim::LockedFile {
  storage::Directory directory;
  std::optional<storage::DirectoryFile> file{};
};

// It opens the file again each time, because the claim of an earlier call may have been removed and created again.
bool SetClaim::acquire_lock(const storage::Directory& directory) {
  const auto locked = std::make_shared<LockedFile>(LockedFile{directory});
  do {
    locked->file = locked->directory.open_file(name_);
    if (!locked->file) return false;
  } while (locked->file->lock_shared() && locked->file->is_removed());
  std::shared_ptr<const LockedFile> previous = locked;
  const std::scoped_lock lock(mutex_);
  file_.swap(previous);
  return true;
}

std::optional<storage::DirectoryFile> lock_abandoned_claim(const storage::Directory& directory,
                                                           const std::string& name) {
  std::optional<storage::DirectoryFile> file = directory.reopen_file(name);  // NFS needs write access for the lock.
  if (file && (!file->try_lock_exclusive() || file->is_removed())) file.reset();
  return file;
}

}  // namespace rankscan::input
