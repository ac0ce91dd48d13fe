#include "replay/output/part_format.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "replay/bytes.hpp"
#include "replay/input/input_error.hpp"

namespace rankscan::replay {

std::filesystem::path get_part_path(const std::filesystem::path& directory, std::uint64_t rank) {
  return directory / fmt::format("part-{:05}", rank);
}

bool check_part_header(const File& file, const RunIdentity& identity, std::uint64_t rank) {
  const PartHeader expected;
  PartHeader header;
  const std::size_t byte_count = file.read_at(0, get_writable_bytes(header));
  // After a power loss a file can have its new size and zeros in place of its content.
  if (std::ranges::all_of(get_bytes(header).first(byte_count), [](std::byte value) { return value == std::byte{0}; })) {
    return false;
  }
  if (header.magic != expected.magic) {
    throw InputError(fmt::format("{} is not a part file of a replay", file.get_name()));
  }
  if (byte_count < sizeof(header)) {
    return false;
  }
  if (header.version != expected.version) {
    throw InputError(fmt::format("{} has format version {}, and this program reads {}", file.get_name(), header.version,
                                 expected.version));
  }
  if (header.checksum != compute_checksum(header) || header.rank != rank) {
    throw InputError(fmt::format("{} has no valid header for rank {}. Delete it and use --resume to recompute it",
                                 file.get_name(), rank));
  }
  check_same_run(header.identity, identity, file.get_name());
  return true;
}

std::optional<ExtentHeader> read_extent_header(const File& file, std::uint64_t file_offset, std::uint64_t step) {
  ExtentHeader extent;
  const bool is_intact = file.read_at(file_offset, get_writable_bytes(extent)) == sizeof(extent) &&
                         extent.checksum == compute_checksum(extent) && extent.step == step &&
                         extent.record_count <= UINT64_MAX / 2 / sizeof(Record);
  return is_intact ? std::optional(extent) : std::nullopt;
}

}  // namespace rankscan::replay
