#include "input/fragment.hpp"

#include <array>
#include <cstring>

#include "base/assert.hpp"
#include "storage/format/checksum.hpp"

namespace rankscan::input {

PartitionSet list_partitions(std::span<const ChunkRange> ranges) {
  PartitionSet partitions;
  for (const ChunkRange& range : ranges) partitions.insert(range.partitions);
  return partitions;
}

bool FragmentHeader::is_valid() const noexcept {
  return !range.partitions.is_empty() && range.partitions.end <= kMaxDataSetPartitionCount &&
         byte_count <= kMaxChunkBytes;
}

std::uint64_t FragmentHeader::count_encoded_bytes() const noexcept {
  return sizeof(FragmentHeader) + range.partitions.get_length() * sizeof(PieceEntry) + byte_count;
}

std::optional<Bytes> FragmentView::get_piece(std::uint64_t partition) const noexcept {
  PieceEntry entry;
  std::memcpy(&entry, &bytes[sizeof header + (partition - header.range.partitions.begin) * sizeof entry], sizeof entry);
  return find_piece(header.range.chunk_id, partition, entry, bytes.last(header.byte_count));
}

bool FragmentView::is_intact() const noexcept {
  for (std::uint64_t partition = header.range.partitions.begin; partition < header.range.partitions.end; ++partition) {
    if (!get_piece(partition)) return false;
  }
  return true;
}

std::uint64_t compute_piece_checksum(std::uint64_t chunk_id, std::uint64_t partition,
                                     std::uint64_t content_hash) noexcept {
  const std::array words{chunk_id, partition, content_hash};
  return storage::compute_checksum(std::as_bytes(std::span(words)));
}

std::optional<Bytes> find_piece(std::uint64_t chunk_id, std::uint64_t partition, const PieceEntry& entry, Bytes bytes,
                                std::uint64_t first_offset) noexcept {
  if (entry.offset < first_offset || entry.offset - first_offset + entry.byte_count > bytes.size()) return std::nullopt;
  const Bytes piece = bytes.subspan(entry.offset - first_offset, entry.byte_count);
  if (compute_piece_checksum(chunk_id, partition, storage::compute_checksum(piece)) != entry.checksum) {
    return std::nullopt;
  }
  return piece;
}

void append_fragment(const ChunkRange& range, std::span<const Piece> pieces, std::vector<std::byte>& output) {
  RANKSCAN_ASSERT(pieces.size() == range.partitions.get_length());
  FragmentHeader header{range};
  std::size_t offset = output.size();
  output.resize(offset + header.count_encoded_bytes());
  std::byte* const first = &output[offset];
  offset = sizeof header;
  for (const Piece& piece : pieces) {
    const PieceEntry entry{piece.checksum, static_cast<std::uint32_t>(header.byte_count),
                           static_cast<std::uint32_t>(piece.bytes.size())};
    std::memcpy(first + offset, &entry, sizeof entry);
    offset += sizeof entry;
    header.byte_count += piece.bytes.size();
  }
  std::memcpy(first, &header, sizeof header);
  for (const Piece& piece : pieces) output.insert(output.end(), piece.bytes.begin(), piece.bytes.end());
}

std::optional<std::vector<FragmentView>> split_fragments(Bytes bytes) {
  std::vector<FragmentView> fragments;
  while (!bytes.empty()) {
    FragmentHeader header;
    if (bytes.size() < sizeof header) return std::nullopt;
    std::memcpy(&header, bytes.data(), sizeof header);
    if (!header.is_valid() || header.count_encoded_bytes() > bytes.size()) return std::nullopt;
    fragments.push_back({header, bytes.first(header.count_encoded_bytes())});
    bytes = bytes.subspan(header.count_encoded_bytes());
  }
  return fragments;
}

}  // namespace rankscan::input
