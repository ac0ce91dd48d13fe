// Format version 1 of an output directory, which only `rankscan replay` wrote: part files, one file named `checkpoint`,
// and no manifest. A migration adds a manifest and a converted checkpoint, and changes none of the old files.
#pragma once

#include <array>
#include <optional>

#include "storage/format/checkpoint_file.hpp"
#include "storage/format/checksum.hpp"
#include "storage/format/manifest.hpp"

namespace rankscan::storage {

inline constexpr std::string_view kVersion1CheckpointName = "checkpoint";
inline constexpr std::size_t kVersion1RecordBytes = 64;

// The last field is the rank count. The others are opaque to the storage layer.
using Version1Identity = std::array<std::uint64_t, 6>;

template <typename Header>
[[nodiscard]] bool has_valid_checksum(const Header& header) noexcept {
  return header.checksum == compute_checksum(std::as_bytes(std::span(&header, 1)).first(offsetof(Header, checksum)));
}

// A part file has this header, then for each step an extent header and records.
struct Version1PartHeader {
  std::array<char, 8> magic{'R', 'S', 'R', 'E', 'C', 'O', 'R', 'D'};
  std::uint64_t version = 1;
  Version1Identity identity{};
  std::uint64_t rank = 0;
  std::array<std::uint64_t, 6> reserved{};
  std::uint64_t checksum = 0;

  [[nodiscard]] bool is_valid() const noexcept {
    return magic == Version1PartHeader().magic && version == 1 && has_valid_checksum(*this);
  }
};

struct Version1ExtentHeader {
  std::uint64_t step = 0;
  std::uint64_t first_record_index = 0;  // Among all ranks' records.
  std::uint64_t record_count = 0;
  std::uint64_t records_checksum = 0;  // The sum of the records' checksums, each seeded with the record's index.
  std::array<std::uint64_t, 3> reserved{};
  std::uint64_t checksum = 0;
};

// See Version1ExtentHeader::records_checksum.
[[nodiscard]] std::uint64_t sum_version_1_checksums(std::span<const std::byte> records,
                                                    std::uint64_t first_record_index) noexcept;

struct Version1Run {
  Version1Identity identity{};
  std::optional<Checkpoint> checkpoint;  // Its state is all that follows the step in the file.

  [[nodiscard]] Version1Parts get_parts() const noexcept {
    return {compute_checksum(std::as_bytes(std::span(identity))), checkpoint ? checkpoint->step : 0};
  }
};

// Returns nullopt if the directory has no file of format version 1. Throws if its checkpoint is corrupt.
[[nodiscard]] std::optional<Version1Run> read_version_1_run(const Directory& directory);

// Turns a directory without a manifest into one of the run that `manifest` describes. The caller has compared the
// identity of `run`, and has converted its checkpoint's state. The manifest comes last, so a migration that is
// interrupted can be repeated, and several processes may migrate one directory at once.
void migrate_version_1_run(const Directory& directory, const Version1Run& run, Manifest manifest);

}  // namespace rankscan::storage
