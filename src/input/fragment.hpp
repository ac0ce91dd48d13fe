// The bytes of a data set, on disks and in messages.
//
// A task's output is a sequence of chunks of bounded size. A piece is what one chunk has for one partition, and a
// fragment is the pieces of one chunk for a range of partitions. A chunk's id is a hash of its content and its
// position, and each piece's checksum covers that id. Pieces of another attempt or another input thus never pass for
// this one's.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/bytes.hpp"
#include "input/partition_set.hpp"
#include "rankscan/data_set.hpp"

namespace rankscan::input {

// Of all pieces. It determines where chunks end, so it is part of the format.
inline constexpr std::size_t kMaxChunkBytes = std::size_t{16} << 20U;
inline constexpr std::uint64_t kMaxStepCount = std::uint64_t{1} << 32U;

struct ChunkDescriptor {
  std::uint64_t id = 0;
  std::uint64_t byte_count = 0;  // Of the cells.
  StepRange steps;
  PartitionRange partitions;  // It has a piece, which may be empty, for each.
};

// A piece is a sequence of runs, in the order of the appends. A run begins with one byte: its step's distance from the
// previous run's step, or from 0. If that is kExplicitStep, a RunStep follows instead. Then come a RunLength and the
// run's bytes.
using RunStep = std::uint32_t;
using RunLength = std::uint16_t;
inline constexpr std::uint8_t kExplicitStep = UINT8_MAX;

struct Piece {
  std::uint64_t checksum = 0;
  Bytes bytes;
};

struct ChunkRange {
  std::uint64_t chunk_id = 0;
  PartitionRange partitions;
};

[[nodiscard]] PartitionSet list_partitions(std::span<const ChunkRange> ranges);

// A PieceEntry for each partition follows it, and then the pieces.
struct FragmentHeader {
  ChunkRange range;
  std::uint64_t byte_count = 0;  // Of the pieces.

  [[nodiscard]] bool is_valid() const noexcept;
  [[nodiscard]] std::uint64_t count_encoded_bytes() const noexcept;
};

struct PieceEntry {
  std::uint64_t checksum = 0;
  std::uint32_t offset = 0;  // From the first piece.
  std::uint32_t byte_count = 0;
};

struct FragmentView {
  FragmentHeader header;
  Bytes bytes;  // With the header.

  // Returns nullopt if the piece fails its checksum.
  [[nodiscard]] std::optional<Bytes> get_piece(std::uint64_t partition) const noexcept;
  [[nodiscard]] bool is_intact() const noexcept;
};

// `content_hash` is storage::compute_checksum of the piece.
[[nodiscard]] std::uint64_t compute_piece_checksum(std::uint64_t chunk_id, std::uint64_t partition,
                                                   std::uint64_t content_hash) noexcept;
// `bytes` begins at `first_offset` from the first piece. Returns nullopt unless it has the intact piece.
[[nodiscard]] std::optional<Bytes> find_piece(std::uint64_t chunk_id, std::uint64_t partition, const PieceEntry& entry,
                                              Bytes bytes, std::uint64_t first_offset = 0) noexcept;

// `pieces` has one for each partition of `range`.
void append_fragment(const ChunkRange& range, std::span<const Piece> pieces, std::vector<std::byte>& output);
// Returns nullopt unless `bytes` is a sequence of whole fragments. It does not verify the pieces.
[[nodiscard]] std::optional<std::vector<FragmentView>> split_fragments(Bytes bytes);

}  // namespace rankscan::input
