// Identifies the file system that stores a directory, so that its replacement can be told from a program's changes to
// its files. Nothing here depends on a file or a directory below the mount point.
#pragma once

#include <cstdint>
#include <filesystem>
#include <tuple>

namespace rankscan {

// An entry of one process's /proc/self/mountinfo.
struct MountKey {
  std::uint32_t mount_id = 0;  // Another mount namespace has another one for the same file system.
  std::uint32_t device = 0;    // Equal in all mount namespaces. 0 if the mount is unknown.

  bool operator==(const MountKey&) const = default;
  bool operator<(const MountKey& other) const {
    return std::tie(device, mount_id) < std::tie(other.device, other.mount_id);
  }
};

// These block while a file system does.

// Returns an unknown mount if `directory` cannot be opened.
[[nodiscard]] MountKey find_mount(const std::filesystem::path& directory);
// `key` may be that of another process. Returns 0 if this process has no mount of its device. The result changes if the
// device is formatted, or another file system takes its number or its mount point.
[[nodiscard]] std::uint64_t read_disk_id(const MountKey& key);
// Whether read_disk_id would still return `disk_id` for any mount.
[[nodiscard]] bool is_disk_mounted(std::uint64_t disk_id);

}  // namespace rankscan
