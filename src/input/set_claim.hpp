// A claim is a file which says that the files of its origin are not committed. It exists before any of them, and the
// processes that rely on them hold a shared lock on it. Nobody does while such a process is being replaced, so the
// claim also names its job's agent. An exclusive lock and the end of that agent prove that the files are abandoned.
#pragma once

#include <memory>
#include <mutex>
#include <string>

#include "storage/io/directory.hpp"

namespace rankscan::input {

// Thread-safe. The lock lasts as long as the object. Without support for locks, no process can prove abandonment.
class SetClaim {
 public:
  explicit SetClaim(std::string name) : name_(std::move(name)) {}

  // Does nothing if the claim exists.
  void create_file(const storage::Directory& directory, int agent_process_id) const;
  // Waits while another process removes the origin's files. Returns false if the directory has no such claim.
  bool acquire_lock(const storage::Directory& directory);

 private:
  struct LockedFile;

  std::string name_;
  std::mutex mutex_;  // It is not held during a file operation.
  std::shared_ptr<const LockedFile> file_;
};

// Returns the claim `name` with an exclusive lock, or nullopt if it is missing or in use.
[[nodiscard]] std::optional<storage::DirectoryFile> lock_abandoned_claim(const storage::Directory& directory,
                                                                         const std::string& name);
// False unless the claim `name` names an agent that runs on this machine.
[[nodiscard]] bool has_running_agent(const storage::Directory& directory, const std::string& name);

}  // namespace rankscan::input
