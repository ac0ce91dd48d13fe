// The system calls of the storage layer. Tests substitute a model that loses unsynchronised data and injects faults.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

namespace rankscan::storage {

struct FileStatus {
  std::uint64_t inode = 0;
  std::uint64_t byte_count = 0;
  std::uint64_t change_time_ns = 0;

  friend bool operator==(const FileStatus&, const FileStatus&) = default;
};

// Each method returns what its system call returns, or the negated errno.
class FileSystem {
 public:
  using Result = std::int64_t;

  virtual ~FileSystem() = default;

  // Also opens a directory.
  virtual Result open_for_reading(const std::string& path) = 0;
  // Creates a file for appending. Fails with EEXIST if the path exists.
  virtual Result create_file(const std::string& path) = 0;
  // Opens a file that this process has created.
  virtual Result open_for_appending(const std::string& path) = 0;
  virtual void close_file(int descriptor) noexcept = 0;
  virtual Result read_at(int descriptor, std::uint64_t offset, std::span<std::byte> buffer) = 0;
  virtual Result append(int descriptor, std::span<const std::byte> bytes) = 0;
  virtual Result set_direct_io(int descriptor, bool is_enabled) = 0;
  virtual Result start_writeback(int descriptor, std::uint64_t offset, std::uint64_t byte_count) = 0;
  virtual Result sync_file(int descriptor) = 0;
  // A hint, which starts to read the bytes into the page cache.
  virtual void start_read(int /*descriptor*/, std::uint64_t /*offset*/, std::uint64_t /*byte_count*/) noexcept {}
  // Removes the file's clean pages from the page cache.
  virtual Result drop_cached_pages(int descriptor) = 0;

  virtual Result read_status(const std::string& path, FileStatus& status) = 0;
  // False unless the type of the file system proves that its data is on other machines.
  virtual bool is_network_file_system(const std::string& path) = 0;
  virtual Result list_directory(const std::string& path, std::vector<std::string>& names) = 0;
  virtual Result create_directory(const std::string& path) = 0;
  // Fails with EEXIST if new_path exists.
  virtual Result rename_exclusively(const std::string& old_path, const std::string& new_path) = 0;
  // Replaces new_path if it exists.
  virtual Result rename_file(const std::string& old_path, const std::string& new_path) = 0;
  virtual Result remove_file(const std::string& path) = 0;
};

[[nodiscard]] FileSystem& get_kernel_file_system();

// The second half of a rename by link(2). It keeps a file that another process has put at old_path since that link.
FileSystem::Result remove_linked_name(const std::string& old_path, const std::string& new_path);

}  // namespace rankscan::storage
