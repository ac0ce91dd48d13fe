// A part file holds output of one partition, or of a few consecutive ones, in blocks of ascending steps for each. One
// process creates it and appends to it, and no other ever writes to it. docs/reference/stored-formats.md specifies the
// format.
#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "storage/format/manifest.hpp"
#include "storage/format/partition_groups.hpp"

namespace rankscan::storage {

static_assert(std::endian::native == std::endian::little, "headers are stored in native byte order");

// Direct I/O needs it, a write never touches a sector of an earlier block, and a reader finds the block that follows a
// corrupt one.
inline constexpr std::size_t kBlockAlignment = 4096;
inline constexpr std::uint32_t kMaxBlockStepCount = 1024;
inline constexpr std::uint32_t kMaxPartitionCount = 1U << 20U;

// Describes an extent: one partition's output of one step.
class IndexEntry {
 public:
  IndexEntry() = default;
  // The extent's last `input_bytes` are said to be its cell of the loop's input. A huge extent does not record that.
  IndexEntry(std::uint64_t byte_count, std::uint64_t input_bytes, std::uint64_t checksum) noexcept
      : sizes_(input_bytes != 0 && byte_count <= INT32_MAX ? kHasInput | input_bytes << 32U | byte_count : byte_count),
        checksum_(checksum) {}

  [[nodiscard]] std::uint64_t get_byte_count() const noexcept { return has_input() ? sizes_ & UINT32_MAX : sizes_; }
  [[nodiscard]] std::uint64_t get_input_bytes() const noexcept { return has_input() ? (sizes_ ^ kHasInput) >> 32U : 0; }
  [[nodiscard]] std::uint64_t get_checksum() const noexcept { return checksum_; }

 private:
  static constexpr std::uint64_t kHasInput = std::uint64_t{1} << 63U;

  [[nodiscard]] bool has_input() const noexcept { return sizes_ >= kHasInput; }

  std::uint64_t sizes_ = 0;
  std::uint64_t checksum_ = 0;
};

// A block is this header, the extents of consecutive steps, an IndexEntry for each, and padding. Earlier versions also
// wrote blocks without steps, which have no meaning now.
struct BlockHeader {
  std::array<char, 8> magic{'R', 'S', 'O', 'U', 'T', 'P', 'U', 'T'};
  std::uint32_t version = kFormatVersion;
  std::uint16_t step_count = 0;
  std::uint16_t group_host_count = 0;  // As in the manifest.
  std::uint64_t run_id = 0;
  std::uint32_t partition = 0;
  std::uint32_t partition_count = 0;
  std::uint64_t first_step = 0;
  std::uint64_t payload_bytes = 0;  // Of all extents.
  std::uint64_t index_checksum = 0;
  std::uint64_t checksum = 0;

  // The file offset is the seed, so that a header inside a program's own output is not taken for one.
  [[nodiscard]] std::uint64_t compute_header_checksum(std::uint64_t file_offset) const noexcept;
  [[nodiscard]] bool is_valid(std::uint64_t file_offset) const noexcept;
};
static_assert(sizeof(BlockHeader) == 64);

[[nodiscard]] constexpr std::uint64_t get_block_bytes(std::uint64_t payload_bytes, std::uint64_t step_count) noexcept {
  const std::uint64_t used_bytes = sizeof(BlockHeader) + payload_bytes + step_count * sizeof(IndexEntry);
  return (used_bytes + kBlockAlignment - 1) / kBlockAlignment * kBlockAlignment;
}

// A file of kReplica has blocks that another machine has sent. Only earlier versions wrote kRecomputed, which is named
// after the rank that wrote it, and holds blocks of any partitions and steps. A file of kCombined has computed or
// received blocks of those partitions whose quotient by kCombinedPartitionCount equals that of the one in its name.
enum class PartKind : std::uint32_t { kOutput, kReplica, kRecomputed, kCombined };
inline constexpr std::uint32_t kCombinedPartitionCount = 256;

// part-PARTITION in generation 0, and part-PARTITION.GENERATION otherwise; the other kinds have "replica",
// "recomputed" and "combined" in place of "part". Only the first attempt of a new run has generation 0. Every other
// file has a random generation, so that its name differs from those on all disks. Earlier releases counted generations
// from 1.
struct PartName {
  std::uint32_t partition = 0;
  std::uint64_t generation = 0;
  PartKind kind = PartKind::kOutput;

  // Those whose blocks the file can hold.
  [[nodiscard]] PartitionGroup get_partitions() const noexcept;
};

// Returns a generation that no other call returns.
[[nodiscard]] std::uint64_t generate_part_generation();

[[nodiscard]] std::string format_part_name(PartName part);
[[nodiscard]] std::optional<PartName> parse_part_name(std::string_view name);

}  // namespace rankscan::storage
