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
struct FileIdentity {
  // A file system such as sshfs numbers its files again in each mount, and has no time but the modification time. That
  // stands for the birth time there, so a copy that preserves it is recognised only by is_superseded.
  static constexpr std::uint64_t kNoInode = 0;

  std::uint64_t inode = kNoInode;
  std::int64_t birth_time_ns = 0;  // 0 if the file system has none.

  bool operator==(const FileIdentity&) const = default;
};

// Returns `result` unless it is negative.
int check_result(file_io::Result result, std::string_view operation, const std::filesystem::path& path);

// For a new state file. restore_identity must follow the fsync of its last write.
[[nodiscard]] FileIdentity assign_identity(const FileDescriptor& file, const std::filesystem::path& path);
void restore_identity(const FileDescriptor& file, const FileIdentity& identity);
[[nodiscard]] bool has_identity(const FileDescriptor& file, const FileIdentity& identity,
                                const std::filesystem::path& path);

// Of the locked file beside a state file. It changes if that is deleted and created again.
[[nodiscard]] FileIdentity read_lock_identity(const FileDescriptor& lock, const FileIdentity& state_identity,
                                              const std::filesystem::path& path);
// A backup of hard links preserves the identity of a state file that has since been replaced. It shares the lock file,
// which holds the birth time of the latest state file. After a crash or a failed write that time can be an earlier one.
void record_latest_identity(const FileDescriptor& lock, const FileIdentity& identity);
[[nodiscard]] bool is_superseded(const FileIdentity& identity, const FileDescriptor& lock);

}  // namespace rankscan::launcher
