#include "system/mount_table.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <sstream>
#include <string>
#include <vector>

#include "system/file_descriptor.hpp"

namespace rankscan {
namespace {

constexpr unsigned kMinorBits = 20;       // As in the kernel's 32-bit device numbers.
constexpr unsigned kDiskHashBits = 32;    // A disk id has the device above them.
constexpr std::size_t kEscapeLength = 4;  // A backslash and three octal digits.

struct Mount {
  MountKey key;
  std::string path;
};

std::string unescape_path(std::string path) {
  constexpr int kOctalBase = 8;
  for (std::size_t index = 0; (index = path.find('\\', index)) != std::string::npos; ++index) {
    const int character = std::stoi(path.substr(index + 1, kEscapeLength - 1), nullptr, kOctalBase);
    path.replace(index, kEscapeLength, 1, static_cast<char>(character));
  }
  return path;
}

// See proc_pid_mountinfo(5).
std::vector<Mount> list_mounts() {
  std::vector<Mount> mounts;
  std::ifstream table("/proc/self/mountinfo");
  for (std::string line; std::getline(table, line);) {
    std::uint32_t mount_id = 0;
    std::uint32_t parent_id = 0;
    std::uint32_t major_number = 0;
    std::uint32_t minor_number = 0;
    char colon = 0;
    std::string root;
    std::string path;
    if (std::istringstream(line) >> mount_id >> parent_id >> major_number >> colon >> minor_number >> root >> path)
      mounts.push_back({{mount_id, major_number << kMinorBits | minor_number}, unescape_path(std::move(path))});
  }
  return mounts;
}

FileDescriptor open_path(const std::string& path) { return FileDescriptor(::open(path.c_str(), O_PATH | O_CLOEXEC)); }

// statx returns it only since Linux 5.8.
std::uint32_t read_mount_id(const FileDescriptor& file) {
  std::ifstream fields(fmt::format("/proc/self/fdinfo/{}", file.get()));
  std::uint32_t mount_id = 0;
  for (std::string word; fields >> word;) {
    if (word == "mnt_id:" && fields >> mount_id) break;
  }
  return mount_id;
}

// Returns 0 if another mount hides this one, or if its root cannot be examined. XFS derives f_fsid from the device's
// number, so there only the root's birth time shows that it was formatted.
std::uint64_t compute_disk_id(const Mount& mount) {
  const FileDescriptor root = open_path(mount.path);
  struct statx status {};
  struct statvfs file_system {};
  if (!root.is_open() || read_mount_id(root) != mount.key.mount_id ||
      ::statx(root.get(), "", AT_EMPTY_PATH, STATX_INO | STATX_BTIME, &status) != 0 ||
      ::fstatvfs(root.get(), &file_system) != 0) {
    return 0;
  }
  if ((status.stx_mask & STATX_BTIME) == 0) status.stx_btime = {};
  const std::array<std::uint64_t, 4> words{file_system.f_fsid, status.stx_ino,
                                           static_cast<std::uint64_t>(status.stx_btime.tv_sec),
                                           status.stx_btime.tv_nsec};
  return std::uint64_t{mount.key.device} << kDiskHashBits | XXH3_64bits(words.data(), sizeof words) >> kDiskHashBits;
}

}  // namespace

// st_dev would differ from the mount's device in a Btrfs subvolume.
MountKey find_mount(const std::filesystem::path& directory) {
  const FileDescriptor file = open_path(directory);
  if (!file.is_open()) return {};
  const std::uint32_t mount_id = read_mount_id(file);
  for (const Mount& mount : list_mounts()) {
    if (mount.key.mount_id == mount_id) return mount.key;
  }
  return {};
}

std::uint64_t read_disk_id(const MountKey& key) {
  std::vector<Mount> mounts = list_mounts();
  std::stable_partition(mounts.begin(), mounts.end(), [&](const Mount& mount) { return mount.key == key; });
  for (const Mount& mount : mounts) {
    const std::uint64_t disk_id = mount.key.device == key.device ? compute_disk_id(mount) : 0;
    if (disk_id != 0) return disk_id;
  }
  return 0;
}

bool is_disk_mounted(std::uint64_t disk_id) {
  return std::ranges::any_of(list_mounts(), [disk_id](const Mount& mount) {
    return mount.key.device == disk_id >> kDiskHashBits && compute_disk_id(mount) == disk_id;
  });
}

}  // namespace rankscan
