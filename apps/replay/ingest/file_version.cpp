#include "replay/ingest/file_version.hpp"

#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/statfs.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <system_error>

#include "replay/hash.hpp"
#include "replay/input/input_error.hpp"
#include "replay/input/input_stream.hpp"
#include "system/io_deadline.hpp"
#include "system/process_info.hpp"

namespace rankscan::replay {

// Disks that are cloned from one image have equal inodes and times, so a file system is identified by its machine and
// device. A network file system has another device number on each machine, so only its type counts.
std::uint64_t identify_file_system(std::uint32_t type, std::uint64_t device) {
  static const std::uint64_t boot_hash = hash_bytes(std::as_bytes(std::span(get_boot_id())));
  return is_network_file_system_type(type) ? type : hash_object(device, boot_hash);
}

std::uint64_t read_file_signature(const std::filesystem::path& path, bool has_hashes) {
  const WatchedOperation operation("look up", path);
  struct stat status {};
  struct statfs file_system {};
  if (::stat(path.c_str(), &status) != 0 || ::statfs(path.c_str(), &file_system) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot open " + path.string());
  }
  const timespec change_time = has_hashes ? status.st_ctim : timespec();
  return hash_object(
      std::array<std::int64_t, 6>{status.st_size, static_cast<std::int64_t>(status.st_ino), status.st_mtim.tv_sec,
                                  status.st_mtim.tv_nsec, change_time.tv_sec, change_time.tv_nsec},
      identify_file_system(static_cast<std::uint32_t>(file_system.f_type), status.st_dev));
}

bool is_on_local_file_system(const std::filesystem::path& path) {
  const WatchedOperation operation("look up", path);
  struct statfs file_system {};
  return ::statfs(path.c_str(), &file_system) == 0 &&
         !is_network_file_system_type(static_cast<std::uint32_t>(file_system.f_type));
}

void RangeHasher::append_bytes(Bytes bytes) noexcept {
  offset_ += bytes.size();
  while (!bytes.empty()) {
    const Bytes piece = bytes.first(std::min(bytes.size(), kInputPieceBytes));
    hash_ = hash_object(hash_long_bytes(piece), hash_);
    bytes = bytes.subspan(piece.size());
  }
}

std::uint64_t RangeHasher::finish_range(const std::filesystem::path& path, std::uint64_t end,
                                        const ReadObserver& on_read) {
  if (offset_ >= end) return hash_;
  const File file = File::open_for_reading(path);
  WindowReader reader(file);
  for (std::uint64_t offset = offset_; offset < end; offset += kIoWindowBytes) {
    append_bytes(reader.read_range(offset, std::min<std::uint64_t>(kIoWindowBytes, end - offset)));
    if (on_read) on_read();
  }
  return hash_;
}

std::uint64_t hash_file_range(const std::filesystem::path& path, std::uint64_t begin, std::uint64_t end) {
  return RangeHasher(begin).finish_range(path, end);
}

void throw_changed_file(const std::string& name) {
  throw InputError(fmt::format(
      "{} has changed while it was read, or its copies on two hosts differ; run the command again once all its copies "
      "are complete and equal",
      name));
}

RangeVersion identify_range(const std::string& name, const std::filesystem::path& path, bool has_hashes,
                            const std::function<RangeVersion()>& read_range) {
  const std::uint64_t content_signature = read_file_signature(path, false);
  const std::uint64_t signature = read_file_signature(path, has_hashes);
  const auto read_and_hash = [&] {
    RangeVersion range = read_range();
    range.hash = has_hashes ? hash_file_range(path, range.begin, range.end) : 0;
    range.signature = signature;
    return range;
  };
  const RangeVersion range = read_and_hash();
  if (read_file_signature(path, has_hashes) == signature) return range;
  // A chmod changes only the change time, but so does a write that restores the modification time. The second read lies
  // between two hashes, which tell them apart.
  if (read_and_hash().hash != range.hash || read_file_signature(path, false) != content_signature) {
    throw_changed_file(name);
  }
  return range;
}

std::uint64_t FileVersion::combine_hashes() const noexcept {
  std::uint64_t hash = size;
  for (const RangeVersion& range : ranges) hash = hash_object(range.hash, hash);
  return hash;
}

std::uint64_t CopyVerifier::verify_copy(const std::string& name, const std::filesystem::path& path,
                                        const FileVersion& version, bool has_hashes, const ReadObserver& on_read) {
  const std::scoped_lock lock(mutex_);
  const std::uint64_t content_signature = read_file_signature(path, false);
  const std::uint64_t signature = read_file_signature(path, has_hashes);
  const std::uint64_t version_hash = version.combine_hashes();
  if (signature == verified_signature_ && version_hash == verified_version_hash_) return signature;
  const auto is_equal = [&](const RangeVersion& range) {
    return range.signature == signature ||
           (has_hashes && RangeHasher(range.begin).finish_range(path, range.end, on_read) == range.hash);
  };
  // If only the attributes change meanwhile, `signature` is outdated, and the next call hashes the ranges again.
  if (run_file_operation("look up", path, [&] { return std::filesystem::file_size(path); }) != version.size ||
      !std::ranges::all_of(version.ranges, is_equal) || read_file_signature(path, false) != content_signature) {
    throw_changed_file(name);
  }
  verified_signature_ = signature;
  verified_version_hash_ = version_hash;
  return signature;
}

}  // namespace rankscan::replay
