#include "storage/io/file_system.hpp"

#include <dirent.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstdio>
#include <filesystem>

#include "system/file.hpp"
#include "system/file_io.hpp"
#include "system/random_id.hpp"

namespace rankscan::storage {
namespace {

using file_io::retry_on_interrupt;

class KernelFileSystem final : public FileSystem {
 public:
  Result open_for_reading(const std::string& path) override { return file_io::open_file(path.c_str(), O_RDONLY); }

  Result create_file(const std::string& path) override {
    const Result result = file_io::open_file(path.c_str(), O_WRONLY | O_APPEND | O_CREAT | O_EXCL);
    // SFTP has no EEXIST, so sshfs reports EPERM if another host has created the file.
    return result == -EPERM && ::access(path.c_str(), F_OK) == 0 ? -EEXIST : result;
  }
  Result open_for_appending(const std::string& path) override {
    return file_io::open_file(path.c_str(), O_WRONLY | O_APPEND);
  }

  void close_file(int descriptor) noexcept override { ::close(descriptor); }

  Result read_at(int descriptor, std::uint64_t offset, std::span<std::byte> buffer) override {
    return file_io::read_at(descriptor, offset, buffer);
  }

  Result append(int descriptor, std::span<const std::byte> bytes) override {
    return file_io::write_next(descriptor, bytes);
  }

  Result set_direct_io(int descriptor, bool is_enabled) override {
    return retry_on_interrupt([&] { return ::fcntl(descriptor, F_SETFL, O_APPEND | (is_enabled ? O_DIRECT : 0)); });
  }

  Result start_writeback(int descriptor, std::uint64_t offset, std::uint64_t byte_count) override {
    return file_io::start_writeback(descriptor, offset, byte_count);
  }

  Result sync_file(int descriptor) override { return file_io::sync_file(descriptor); }

  void start_read(int descriptor, std::uint64_t offset, std::uint64_t byte_count) noexcept override {
    // Linux ignores what exceeds the device's read-ahead size, which is 128 KiB by default.
    constexpr std::uint64_t kMaxHintBytes = 128 << 10U;
    for (const std::uint64_t end = offset + byte_count; offset < end;) {
      const std::uint64_t hint_bytes = std::min(end - offset, kMaxHintBytes - offset % kMaxHintBytes);
      ::posix_fadvise(descriptor, static_cast<off_t>(offset), static_cast<off_t>(hint_bytes), POSIX_FADV_WILLNEED);
      offset += hint_bytes;
    }
  }

  Result drop_cached_pages(int descriptor) override { return -::posix_fadvise(descriptor, 0, 0, POSIX_FADV_DONTNEED); }

  Result read_status(const std::string& path, FileStatus& status) override {
    struct stat fields {};
    const Result result = retry_on_interrupt([&] { return ::stat(path.c_str(), &fields); });
    status = {fields.st_ino, static_cast<std::uint64_t>(fields.st_size),
              static_cast<std::uint64_t>(fields.st_ctim.tv_sec) * 1'000'000'000 + fields.st_ctim.tv_nsec};
    return result;
  }

  bool is_network_file_system(const std::string& path) override {
    struct statfs fields {};
    return retry_on_interrupt([&] { return ::statfs(path.c_str(), &fields); }) == 0 &&
           is_network_file_system_type(static_cast<std::uint32_t>(fields.f_type));
  }
  Result list_directory(const std::string& path, std::vector<std::string>& names) override {
    DIR* const stream = ::opendir(path.c_str());
    if (stream == nullptr) return -errno;
    while (true) {
      errno = 0;
      const dirent* const entry = ::readdir(stream);
      if (entry == nullptr) break;
      names.emplace_back(entry->d_name);
    }
    const Result result = -errno;
    ::closedir(stream);
    return result;
  }

  Result create_directory(const std::string& path) override {
    return retry_on_interrupt([&] { return ::mkdir(path.c_str(), 0777); });
  }

  Result rename_exclusively(const std::string& old_path, const std::string& new_path) override {
    Result result = retry_on_interrupt(
        [&] { return ::renameat2(AT_FDCWD, old_path.c_str(), AT_FDCWD, new_path.c_str(), RENAME_NOREPLACE); });
    if (result != -EINVAL && result != -ENOSYS) return result;
    // NFS has no RENAME_NOREPLACE, but its link is exclusive.
    result = retry_on_interrupt([&] { return ::link(old_path.c_str(), new_path.c_str()); });
    if (result == 0) return remove_linked_name(old_path, new_path);
    if (result != -EPERM && result != -EOPNOTSUPP && result != -ENOSYS) return result;
    // Some FUSE file systems have neither. A job that loses this race fails when it checks the manifest again.
    if (::access(new_path.c_str(), F_OK) == 0) return -EEXIST;
    return rename_file(old_path, new_path);
  }

  Result rename_file(const std::string& old_path, const std::string& new_path) override {
    return retry_on_interrupt([&] { return ::rename(old_path.c_str(), new_path.c_str()); });
  }

  Result remove_file(const std::string& path) override {
    return retry_on_interrupt([&] { return ::unlink(path.c_str()); });
  }
};

}  // namespace

// Only a rename takes a name atomically, so the file is examined afterwards.
FileSystem::Result remove_linked_name(const std::string& old_path, const std::string& new_path) {
  FileSystem& file_system = get_kernel_file_system();
  const std::string taken_path = fmt::format("{}.{:016x}.tmp", new_path, generate_random_id());
  if (const FileSystem::Result result = file_system.rename_file(old_path, taken_path); result < 0)
    return result == -ENOENT ? 0 : result;
  std::error_code error;
  // If yet another file has taken the name meanwhile, this one stays under the temporary name.
  if (!std::filesystem::equivalent(taken_path, new_path, error) && ::link(taken_path.c_str(), old_path.c_str()) != 0)
    return 0;
  return file_system.remove_file(taken_path);
}

FileSystem& get_kernel_file_system() {
  // Never destroyed, because a thread that is blocked in a system call can outlive main().
  static auto* const file_system = new KernelFileSystem;
  return *file_system;
}

}  // namespace rankscan::storage
