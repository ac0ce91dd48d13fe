// The commit record of a finished run, in files named commit-SEQUENCE.ID. It lists every stored range of every
// directory. docs/reference/stored-formats.md specifies the format.
#pragma once

#include <compare>

#include "storage/format/part_reader.hpp"

namespace rankscan::storage {

// Consecutive steps of one partition in one file.
struct CommittedRange {
  std::uint64_t directory_index = 0;
  std::uint32_t partition_count = 0;
  std::uint32_t partition = 0;
  std::uint64_t first_step = 0;
  std::uint64_t end_step = 0;
  std::uint64_t file_id = 0;   // hash_text of the file's name.
  std::uint64_t checksum = 0;  // The sum of hash_extent over the steps.

  auto operator<=>(const CommittedRange&) const = default;  // NOLINT(modernize-use-nullptr): a false positive.
};

struct CommitRecord {
  std::uint64_t run_id = 0;
  std::uint64_t step_count = 0;
  std::uint64_t directory_index = 0;  // Of the directory that has this file.
  std::vector<CommittedRange> ranges;

  friend bool operator==(const CommitRecord&, const CommitRecord&) = default;
};

[[nodiscard]] std::uint64_t hash_extent(std::uint64_t step, const Extent& extent) noexcept;

[[nodiscard]] std::vector<std::byte> encode_commit_record(const CommitRecord& record);
// Returns nullopt unless the content is an intact commit record.
[[nodiscard]] std::optional<CommitRecord> decode_commit_record(std::span<const std::byte> content);
// Returns the sequence number, if `name` is that of a commit record.
[[nodiscard]] std::optional<std::uint64_t> parse_commit_name(std::string_view name);

// The run's intact record with the highest sequence number, as the device has it.
[[nodiscard]] std::optional<CommitRecord> find_commit_record(const Directory& directory, std::uint64_t run_id);
// Returns once find_commit_record has returned `record`. Writes nothing if it does so at once.
void ensure_commit_record(const Directory& directory, const CommitRecord& record);

}  // namespace rankscan::storage
