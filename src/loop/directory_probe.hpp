// The file operations by which a host finds out whether it has the output directory of a finished loop.
#pragma once

#include <chrono>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "loop/storage/io_watchdog.hpp"
#include "rankscan/communicator.hpp"
#include "system/holder_file.hpp"

namespace rankscan::loop {

// No method throws for a file that is missing or unreadable.
class DirectoryProbe {
 public:
  explicit DirectoryProbe(std::shared_ptr<storage::IoWatchdog> watchdog) : watchdog_(std::move(watchdog)) {}

  // The token covers the directory's id, and the names and sizes of its part files. It is 0 if they are unreadable.
  [[nodiscard]] HeldDirectory read_directory(const std::string& path) const;
  [[nodiscard]] bool has_manifest(const std::string& path) const;
  // True if mount.path no longer has that file system.
  [[nodiscard]] bool is_replaced(const Mount& mount) const;

 private:
  [[nodiscard]] Mount find_mount(const std::string& path) const;

  std::shared_ptr<storage::IoWatchdog> watchdog_;
};

using ProbeTask = std::function<std::vector<HolderEntry>(const DirectoryProbe&)>;

// Runs `task`, which may be null, on a thread. Returns no entries if one of its operations blocks for longer than
// io_timeout; the task may then outlive the call. Collective unless `communicator` is null, so that no call times out.
std::vector<HolderEntry> run_probe_task(Communicator* communicator, std::chrono::nanoseconds io_timeout,
                                        ProbeTask task);

}  // namespace rankscan::loop
