// Keeps a process away from the directories on a failed disk, on which any system call may block.
#pragma once

#include <filesystem>
#include <string_view>

namespace rankscan {

// All three are thread-safe, and apply to the whole process.

// Declares that `path` has only files that the job can do without.
void add_dispensable_directory(const std::filesystem::path& path);
// HostLayout::has_failed_disk() of the job's current epoch.
void set_disk_failed(bool has_failed) noexcept;
// True for the absolute path of a dispensable directory and all under it, while the disk counts as failed.
// A storage::Directory then makes no system call: a look-up finds nothing, and any other operation fails with EIO.
[[nodiscard]] bool is_path_hidden(std::string_view path);

}  // namespace rankscan
