#include "launcher/file_id.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <array>
#include <system_error>

#include "system/random_id.hpp"

namespace rankscan::launcher {
namespace {

namespace fs = std::filesystem;

constexpr std::int64_t kSecondNs = 1'000'000'000;
// In the lock file.
constexpr std::uint64_t kLatestTimeOffset = 0;
constexpr std::uint64_t kTokenOffset = 8;

struct FileStatus {
  FileId file_id;
  bool may_lack_file_id = false;  // FUSE need not keep inode numbers, and this one has no birth times.
  std::int64_t modification_time_ns = 0;
  std::int64_t change_time_ns = 0;
};

std::int64_t to_nanoseconds(const statx_timestamp& time) { return time.tv_sec * kSecondNs + time.tv_nsec; }

FileStatus read_status(const FileDescriptor& file, const fs::path& path) {
  struct statx status {};
  struct statfs file_system {};
  if (::statx(file.get(), "", AT_EMPTY_PATH, STATX_INO | STATX_BTIME | STATX_MTIME | STATX_CTIME, &status) != 0)
    check_result(-errno, "examine", path);
  const bool has_birth_time = (status.stx_mask & STATX_BTIME) != 0;
  return {{status.stx_ino, has_birth_time ? to_nanoseconds(status.stx_btime) : 0},
          !has_birth_time && ::fstatfs(file.get(), &file_system) == 0 && file_system.f_type == FUSE_SUPER_MAGIC,
          to_nanoseconds(status.stx_mtime),
          to_nanoseconds(status.stx_ctime)};
}

// After a failure the file counts as a copy.
void set_modification_time(const FileDescriptor& file, std::int64_t time_ns) {
  const timespec time{time_ns / kSecondNs, time_ns % kSecondNs};
  ::futimens(file.get(), std::array{time, time}.data());
}

// Returns 0 if the file is too short.
std::int64_t read_word(const FileDescriptor& file, std::uint64_t offset) {
  std::array<std::int64_t, 1> word{};
  return file_io::read_at(file.get(), offset, std::as_writable_bytes(std::span(word))) == sizeof word ? word[0] : 0;
}

file_io::Result write_word(const FileDescriptor& file, std::uint64_t offset, std::int64_t word) {
  return file_io::write_at(file.get(), offset, std::as_bytes(std::span(&word, 1)));
}

}  // namespace

int check_result(file_io::Result result, std::string_view operation, const fs::path& path) {
  if (result >= 0) return static_cast<int>(result);
  throw std::system_error(static_cast<int>(-result), std::generic_category(),
                          fmt::format("cannot {} '{}'", operation, path.string()));
}

// Only a file system without change times of its own lets one follow an earlier modification time.
FileId assign_file_id(const FileDescriptor& file, const fs::path& path) {
  const FileStatus created = read_status(file, path);
  if (!created.may_lack_file_id) return created.file_id;
  const std::int64_t time_ns = created.modification_time_ns - 2 * kSecondNs;
  set_modification_time(file, time_ns);
  const bool has_only_one_time = read_status(file, path).change_time_ns == time_ns;
  return has_only_one_time ? FileId{FileId::kNoInode, time_ns} : created.file_id;
}

void restore_file_id(const FileDescriptor& file, const FileId& file_id) {
  if (file_id.inode == FileId::kNoInode) set_modification_time(file, file_id.birth_time_ns);
}

bool has_file_id(const FileDescriptor& file, const FileId& file_id, const fs::path& path) {
  const FileStatus status = read_status(file, path);
  if (file_id.inode != FileId::kNoInode) return status.file_id == file_id;
  return status.may_lack_file_id && status.change_time_ns == file_id.birth_time_ns;
}

FileId read_lock_file_id(const FileDescriptor& lock, const FileId& state_file_id, const fs::path& path) {
  if (state_file_id.inode != FileId::kNoInode) return read_status(lock, path).file_id;
  std::int64_t token = read_word(lock, kTokenOffset);
  if (token == 0) {
    token = static_cast<std::int64_t>(generate_random_id() | 1U);
    // After a failure the next token differs, so the file has no votes.
    if (write_word(lock, kTokenOffset, token) > 0) std::ignore = file_io::sync_file(lock.get());
  }
  return {FileId::kNoInode, token};
}

void record_latest_file_id(const FileDescriptor& lock, const FileId& file_id) {
  write_word(lock, kLatestTimeOffset, file_id.birth_time_ns);
}

bool is_superseded(const FileId& file_id, const FileDescriptor& lock) {
  return file_id.birth_time_ns < read_word(lock, kLatestTimeOffset);
}

}  // namespace rankscan::launcher
