// An open file. Every failure is a std::system_error that names the file, and every call is a WatchedOperation.
#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "system/file_descriptor.hpp"
#include "system/file_io.hpp"

namespace rankscan {

struct FileTimes {
  std::int64_t modification_ns = 0;  // Of the contents. A program can set it.
  std::int64_t change_ns = 0;        // Of the contents, the attributes or the link count.
};

class File {
 public:
  [[nodiscard]] static File open_for_reading(const std::filesystem::path& path);
  // Creates the file if it does not exist, and keeps its contents if it does.
  [[nodiscard]] static File open_for_writing(const std::filesystem::path& path);
  // The file has no directory entry, so a process that is killed leaves nothing behind.
  [[nodiscard]] static File create_unnamed(const std::filesystem::path& directory);
  // Likewise in memory. `name` is for messages.
  [[nodiscard]] static File create_in_memory(std::string name);
  // Like create_unnamed, but try_link can name it. Not every file system has such files.
  [[nodiscard]] static File create_linkable(const std::filesystem::path& directory);
  // Opens a pipe or a device for writing.
  [[nodiscard]] static File open_stream(const std::filesystem::path& path);
  // Fails if `path` exists.
  [[nodiscard]] static File create_new(const std::filesystem::path& path);

  File(File&&) noexcept = default;
  File& operator=(File&&) noexcept = default;
  ~File();

  [[nodiscard]] const std::string& get_name() const noexcept { return name_; }
  [[nodiscard]] std::uint64_t get_size() const;
  [[nodiscard]] bool is_regular() const;
  [[nodiscard]] FileTimes get_times() const;
  // A path by which this user's other processes on this host can open the file while this object exists.
  [[nodiscard]] std::filesystem::path get_descriptor_path() const;

  // Both return the byte count, which is less than buffer.size() only at the end of the file.
  [[nodiscard]] std::size_t read_next(std::span<std::byte> buffer);
  [[nodiscard]] std::size_t read_at(std::uint64_t offset, std::span<std::byte> buffer) const;
  // Likewise past the page cache, if the file system can and everything is aligned to kDirectIoAlignment.
  [[nodiscard]] std::size_t read_at_directly(std::uint64_t offset, std::span<std::byte> buffer) const;
  // A read-only mapping, which may outlive this object. `offset` is a multiple of the page size.
  [[nodiscard]] std::shared_ptr<const std::byte> map_range(std::uint64_t offset, std::size_t size) const;
  // Whether the byte at `offset` is known to be in the page cache.
  [[nodiscard]] bool is_cached(std::uint64_t offset) const noexcept;
  void write_at(std::uint64_t offset, std::span<const std::byte> bytes);
  void write_next(std::span<const std::byte> bytes);
  // Likewise past the page cache, if the file system can and everything is aligned to kDirectIoAlignment.
  void write_next_directly(std::span<const std::byte> bytes);
  // Both are hints that start I/O without waiting for it. Its errors are reported by a later read or by sync().
  void prefetch_range(std::uint64_t offset, std::uint64_t size) const noexcept;
  void start_writeback(std::uint64_t offset, std::uint64_t size) const noexcept;
  void drop_cached_pages() const noexcept;  // A hint.
  // An advisory lock, until this object is destroyed. Returns false only if another has it.
  [[nodiscard]] bool try_lock() const noexcept;
  // Gives a file of create_linkable its first name. Returns false if the kernel refuses `path`.
  [[nodiscard]] bool try_link(const std::filesystem::path& path);
  void truncate(std::uint64_t size);
  // Synchronises a file, or a directory that was opened for reading, to disk.
  void sync() const;
  void sync_file_system() const;

 private:
  File(int descriptor, std::string name);
  [[nodiscard]] static File open_with_flags(const std::filesystem::path& path, int flags);

  FileDescriptor descriptor_;
  std::string name_;
};

[[nodiscard]] std::vector<std::byte> read_whole_file(const std::filesystem::path& path);

// Whether a file system with this statfs::f_type is known to show the same files to several machines.
[[nodiscard]] bool is_network_file_system_type(std::uint32_t type) noexcept;

// Makes the creation or renaming of `path` durable.
void sync_parent_directory(const std::filesystem::path& path);

}  // namespace rankscan
