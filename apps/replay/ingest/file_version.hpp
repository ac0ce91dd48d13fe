// Identifies the contents of a trade file, so that no two tasks read different contents under one name: neither the
// copies of two hosts, nor a file before and after a change.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <mutex>
#include <string>
#include <tuple>
#include <vector>

#include "base/bytes.hpp"

namespace rankscan::replay {

// From statfs::f_type and stat::st_dev. It is equal on two machines only if they are known to share the file system.
[[nodiscard]] std::uint64_t identify_file_system(std::uint32_t type, std::uint64_t device);
// A hash of the file's size, inode, times and file system. Two equal signatures show one file that has not changed, on
// any hosts. The time of the last change of its attributes counts only if `has_hashes`, which can then show that the
// contents are the same.
[[nodiscard]] std::uint64_t read_file_signature(const std::filesystem::path& path, bool has_hashes);
// Whether no other machine can have this file, and its signature.
[[nodiscard]] bool is_on_local_file_system(const std::filesystem::path& path);

// Called after each read, if it is not empty.
using ReadObserver = std::function<void()>;

// Computes hash_file_range from the bytes that a parser reads anyway.
class RangeHasher {
 public:
  explicit RangeHasher(std::uint64_t begin = 0) noexcept : offset_(begin) {}

  // Only the last call has no multiple of kInputPieceBytes.
  void append_bytes(Bytes bytes) noexcept;
  // Reads the bytes before `end` that have not been appended.
  [[nodiscard]] std::uint64_t finish_range(const std::filesystem::path& path, std::uint64_t end,
                                           const ReadObserver& on_read = {});

 private:
  std::uint64_t offset_;
  std::uint64_t hash_ = 0;
};

[[nodiscard]] std::uint64_t hash_file_range(const std::filesystem::path& path, std::uint64_t begin, std::uint64_t end);
// Throws InputError.
[[noreturn]] void throw_changed_file(const std::string& name);

struct RangeVersion {
  std::uint64_t begin = 0;
  std::uint64_t end = 0;
  std::uint64_t hash = 0;       // 0 without hashes.
  std::uint64_t signature = 0;  // Of the copy from which the range was read.

  static auto get_fields(auto& self) { return std::tie(self.begin, self.end, self.hash, self.signature); }
};

// Calls `read_range`, which returns the bounds of what it has read, and adds the hash and the signature. It calls it
// again if the file's attributes change meanwhile. Throws InputError if the contents do.
[[nodiscard]] RangeVersion identify_range(const std::string& name, const std::filesystem::path& path, bool has_hashes,
                                          const std::function<RangeVersion()>& read_range);

struct FileVersion {
  std::uint64_t size = 0;
  std::vector<RangeVersion> ranges;  // They cover the file, once it has been parsed.

  // Of all ranges.
  [[nodiscard]] std::uint64_t combine_hashes() const noexcept;
  static auto get_fields(auto& self) { return std::tie(self.size, self.ranges); }
};

// This host's copy of a file. Thread-safe.
class CopyVerifier {
 public:
  // Throws InputError unless the whole copy has `version`. It reads the ranges that are from another copy, but only
  // once for each signature and version. Returns the copy's signature.
  std::uint64_t verify_copy(const std::string& name, const std::filesystem::path& path, const FileVersion& version,
                            bool has_hashes, const ReadObserver& on_read = {});

 private:
  std::mutex mutex_;
  std::uint64_t verified_signature_ = 0;
  std::uint64_t verified_version_hash_ = 0;
};

}  // namespace rankscan::replay
