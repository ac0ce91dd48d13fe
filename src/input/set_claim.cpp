#include "input/set_claim.hpp"

#include <fmt/core.h>

#include <cstdlib>

#include "system/process_info.hpp"

namespace rankscan::input {
namespace {

// It differs for a later process with the same identifier, and for one of another machine or PID namespace.
std::string describe_process(pid_t process) {
  return fmt::format("{} {} {}\n", process, read_start_time(process), get_boot_id());
}

}  // namespace

struct SetClaim::LockedFile {
  storage::Directory directory;
  std::optional<storage::DirectoryFile> file{};
};

void SetClaim::create_file(const storage::Directory& directory, int agent_process_id) const {
  std::optional<storage::DirectoryFile> file = directory.create_file(name_);
  if (!file || agent_process_id == 0) return;
  const std::string text = describe_process(agent_process_id);
  file->append(std::as_bytes(std::span(text)));
}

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

bool has_running_agent(const storage::Directory& directory, const std::string& name) {
  const std::vector<std::byte> bytes = directory.read_file(name).value_or(std::vector<std::byte>());
  const std::string text(reinterpret_cast<const char*>(bytes.data()), bytes.size());
  const auto process = static_cast<pid_t>(std::strtol(text.c_str(), nullptr, 10));
  return process > 0 && text == describe_process(process) && !has_process_exited(process);
}

}  // namespace rankscan::input
