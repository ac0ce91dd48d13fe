// Tells a host's latest state file from a copy or a backup of it, which may lack later votes. `path` is for messages,
// and failures are std::system_error.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string_view>

#include "system/file_descriptor.hpp"
#include "system/file_io.hpp"

namespace rankscan::launcher {

// A rename and a reboot preserve it, and a copy does not.
struct FileId {
  // A file system such as sshfs numbers its files again in each mount, and has no time but the modification time. That
  // stands for the birth time there, so a copy that preserves it is recognised only by is_superseded.
  static constexpr std::uint64_t kNoInode = 0;

  std::uint64_t inode = kNoInode;
  std::int64_t birth_time_ns = 0;  // 0 if the file system has none.

  bool operator==(const FileId&) const = default;
};

// Returns `result` unless it is negative.
int check_result(file_io::Result result, std::string_view operation, const std::filesystem::path& path);

// For a new state file. restore_file_id must follow the fsync of its last write.
[[nodiscard]] FileId assign_file_id(const FileDescriptor& file, const std::filesystem::path& path);
void restore_file_id(const FileDescriptor& file, const FileId& file_id);
[[nodiscard]] bool has_file_id(const FileDescriptor& file, const FileId& file_id, const std::filesystem::path& path);

// Of the locked file beside a state file. It changes if that is deleted and created again.
[[nodiscard]] FileId read_lock_file_id(const FileDescriptor& lock, const FileId& state_file_id,
                                       const std::filesystem::path& path);
// A backup of hard links preserves the FileId of a state file that has since been replaced. It shares the lock file,
// which holds the birth time of the latest state file. After a crash or a failed write that time can be an earlier one.
void record_latest_file_id(const FileDescriptor& lock, const FileId& file_id);
[[nodiscard]] bool is_superseded(const FileId& file_id, const FileDescriptor& lock);

}  // namespace rankscan::launcher
