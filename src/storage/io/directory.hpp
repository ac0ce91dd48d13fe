// Files in an output directory. There is no way to overwrite or truncate one, or to write to another process's file.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <system_error>
#include <vector>

#include "storage/io/file_system.hpp"
#include "system/file_io.hpp"
#include "system/io_watchdog.hpp"
#include "system/mount_table.hpp"

namespace rankscan::storage {

class Directory;

enum class ExistingFile : std::uint8_t { kKeep, kReplace };

// Unlike a File, it can only append, and each operation passes through the FileSystem and the watchdog of its
// Directory, which must outlive it.
class DirectoryFile {
 public:
  DirectoryFile(const Directory& directory, std::string path, int descriptor);
  DirectoryFile(DirectoryFile&& other) noexcept;
  DirectoryFile& operator=(DirectoryFile&& other) noexcept;
  ~DirectoryFile();

  [[nodiscard]] const std::string& get_path() const noexcept { return path_; }
  // Returns the byte count, which is less than buffer.size() only at the end of the file.
  [[nodiscard]] std::size_t read_at(std::uint64_t offset, std::span<std::byte> buffer) const;
  // A hint, which starts to read the bytes into the page cache.
  void start_read(std::uint64_t offset, std::uint64_t byte_count) const noexcept;
  // Lets later operations bypass the page cache. Returns false if the file system cannot. A read must then be aligned,
  // whereas an append falls back to the page cache.
  bool request_direct_io();
  // For a file that is never synchronised, and may be removed before it reaches the disk.
  void disable_writeback() noexcept { writeback_offset_ = UINT64_MAX; }
  void append(std::span<const std::byte> bytes);
  void sync() const;
  // An advisory lock, which lasts until the file is closed. Both return false if the file system has no such locks.
  [[nodiscard]] bool lock_shared() const;
  [[nodiscard]] bool try_lock_exclusive() const;
  // True unless the path still names this file.
  [[nodiscard]] bool is_removed() const;

 private:
  friend class Directory;

  [[nodiscard]] bool apply_lock(int operation) const;

  const Directory* directory_;
  std::string path_;
  int descriptor_;
  bool is_direct_ = false;
  std::uint64_t appended_bytes_ = 0;
  std::uint64_t writeback_offset_ = 0;  // Write-back has been started for the bytes before it.
};

// Every failure is a std::system_error that names the file. The directory need not exist.
class Directory {
 public:
  Directory(FileSystem& file_system, const std::filesystem::path& path, std::shared_ptr<IoWatchdog> watchdog = {});

  [[nodiscard]] std::string get_path() const { return path_; }
  [[nodiscard]] std::string get_path(std::string_view name) const { return path_ / name; }

  // A missing directory is empty, and a missing file gives nullopt.
  [[nodiscard]] std::vector<std::string> list_files() const;
  [[nodiscard]] std::optional<FileStatus> read_status(std::string_view name) const;
  [[nodiscard]] std::optional<DirectoryFile> open_file(std::string_view name) const;
  [[nodiscard]] std::optional<std::vector<std::byte>> read_file(std::string_view name) const;

  [[nodiscard]] bool is_on_network_file_system() const;
  [[nodiscard]] MountKey find_mount() const;

  // Creates the directory and its ancestors, durably.
  void create() const;
  // The same, but a power failure may undo it.
  void create_temporary() const;
  // Returns nullopt if the file exists.
  [[nodiscard]] std::optional<DirectoryFile> create_file(std::string_view name) const;
  // For a file that this process has created. Returns nullopt if it is missing.
  [[nodiscard]] std::optional<DirectoryFile> reopen_file(std::string_view name) const;
  // Atomically and durably creates a file with this content.
  void publish_file(std::string_view name, std::span<const std::byte> content,
                    ExistingFile existing = ExistingFile::kKeep) const;
  // Durably. It does nothing if `name` is missing or `new_name` exists.
  void rename_exclusively(std::string_view name, std::string_view new_name) const;
  void remove_file(std::string_view name) const;
  // Makes the directory's entries durable.
  void sync() const;
  // Makes the entries of the directory and of all its ancestors durable.
  void sync_with_ancestors() const;
  // Makes a file durable, whoever wrote it, and lets the next read come from the device. Returns false if the file is
  // missing, if it cannot be opened because it is damaged, or if a write-back has failed, so that data may be lost.
  bool flush_file(std::string_view name) const;

 private:
  friend class DirectoryFile;

  void sync_existing_file(const DirectoryFile& file) const;

  // Returns the result of call(file_system_), which is negative only if it is -allowed_error.
  template <typename Call>
  FileSystem::Result run_operation(const char* verb, const std::string& path, int allowed_error, Call&& call) const;

  FileSystem* file_system_;
  std::filesystem::path path_;
  std::shared_ptr<IoWatchdog> watchdog_;
};

// True if the device or the file system cannot return what one file holds. Readers treat such a file as corrupt.
[[nodiscard]] bool is_file_damaged(const std::system_error& error) noexcept;

// Calls `read_file`. Returns false if this user may not read a file that it opens, which a reader then does without.
bool run_if_permitted(const std::function<void()>& read_file);

// True if the file system is read-only, or this user may not write to the directory.
[[nodiscard]] bool is_write_forbidden(const std::system_error& error) noexcept;

// On the kernel's file system, without a watchdog.
[[nodiscard]] std::vector<Directory> make_directories(std::span<const std::filesystem::path> paths);

}  // namespace rankscan::storage
