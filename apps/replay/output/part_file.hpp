// Appends to one rank's part file, after the longest intact prefix that an earlier process left.
#pragma once

#include <cstdint>
#include <filesystem>
#include <span>

#include "replay/output/part_format.hpp"

namespace rankscan::replay {

class PartFile {
 public:
  // Creates the directory and the file if they are missing. The records of steps before `trusted_step` are known to
  // be durable, so only their extent headers are checked. With `must_be_new` it fails if the file exists.
  PartFile(const std::filesystem::path& directory, const RunIdentity& identity, std::uint64_t rank,
           std::uint64_t trusted_step, bool must_be_new);

  // The number of intact steps that the constructor found.
  [[nodiscard]] std::uint64_t get_initial_step_count() const noexcept { return initial_step_count_; }

  void append(std::span<const std::byte> bytes);
  // Makes the content and the path durable.
  void sync();
  // Removes any bytes after the last extent.
  void trim() { file_.truncate(end_offset_); }

 private:
  void find_intact_prefix(std::uint64_t trusted_step);

  std::filesystem::path directory_;
  File file_;
  std::uint64_t end_offset_ = sizeof(PartHeader);
  std::uint64_t initial_step_count_ = 0;
  bool is_path_durable_ = false;
};

}  // namespace rankscan::replay
