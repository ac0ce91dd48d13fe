// A part file holds one rank's records: a PartHeader, then for each step an ExtentHeader and that step's records.
// Its bytes depend on the RunIdentity and the rank alone, so rewriting a range never changes it.
#pragma once

#include <array>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <span>
#include <vector>

#include "replay/input/file.hpp"
#include "replay/record.hpp"
#include "replay/run_identity.hpp"

namespace rankscan::replay {

struct PartHeader {
  std::array<char, 8> magic{'R', 'S', 'R', 'E', 'C', 'O', 'R', 'D'};
  std::uint64_t version = 1;
  RunIdentity identity;
  std::uint64_t rank = 0;
  std::array<std::uint64_t, 6> reserved{};
  std::uint64_t checksum = 0;  // Of the preceding bytes.
};
static_assert(sizeof(PartHeader) == 2 * sizeof(Record));

struct ExtentHeader {
  std::uint64_t step = 0;
  std::uint64_t first_offset = 0;  // The index of the first record among all ranks' records.
  std::uint64_t record_count = 0;
  std::uint64_t digest = 0;  // Of this extent's records.
  std::array<std::uint64_t, 3> reserved{};
  std::uint64_t checksum = 0;  // Of the preceding bytes.

  [[nodiscard]] std::uint64_t get_byte_count() const noexcept { return (1 + record_count) * sizeof(Record); }
};
static_assert(sizeof(ExtentHeader) == sizeof(Record), "a batch is an array of slots of one size");

template <typename Header>
[[nodiscard]] std::uint64_t compute_checksum(const Header& header) noexcept {
  return hash_bytes(std::as_bytes(std::span(&header, 1)).first(sizeof(Header) - sizeof(header.checksum)));
}

[[nodiscard]] std::filesystem::path get_part_path(const std::filesystem::path& directory, std::uint64_t rank);

// Returns false if the header is incomplete, as after a power loss. Throws InputError for any other file's header.
[[nodiscard]] bool check_part_header(const File& file, const RunIdentity& identity, std::uint64_t rank);

// Returns nullopt unless an intact header of `step` is at `file_offset`.
[[nodiscard]] std::optional<ExtentHeader> read_extent_header(const File& file, std::uint64_t file_offset,
                                                             std::uint64_t step);

// Calls visit(first_offset, records) for consecutive chunks of the extent at `file_offset`. Returns whether all
// records were present and matched the extent's digest.
template <typename Visitor>
[[nodiscard]] bool read_extent_records(const File& file, std::uint64_t file_offset, const ExtentHeader& extent,
                                       std::vector<Record>& buffer, Visitor&& visit) {
  constexpr std::uint64_t kMaxChunkCount = 4096;
  std::uint64_t digest = 0;
  for (std::uint64_t index = 0; index < extent.record_count;) {
    buffer.resize(std::min(kMaxChunkCount, extent.record_count - index));
    const std::span<std::byte> bytes = std::as_writable_bytes(std::span(buffer));
    if (file.read_at(file_offset + (1 + index) * sizeof(Record), bytes) != bytes.size()) {
      return false;
    }
    visit(extent.first_offset + index, std::span<const Record>(buffer));
    for (const Record& record : buffer) {
      digest += hash_record(record, extent.first_offset + index++);
    }
  }
  return digest == extent.digest;
}

}  // namespace rankscan::replay
