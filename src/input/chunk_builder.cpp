#include "input/chunk_builder.hpp"

#include <algorithm>
#include <cstring>
#include <limits>

#include "storage/format/checksum.hpp"

namespace rankscan::input {
namespace {

// Buffers keep their memory for the next chunk, unless chunks fill different ones.
constexpr std::size_t kMaxStorageBytes = 3 * kMaxChunkBytes;
constexpr std::size_t kMaxRunBytes = std::numeric_limits<RunLength>::max();

constexpr std::uint32_t count_header_bytes(bool is_step_explicit) {
  return 1 + (is_step_explicit ? sizeof(RunStep) : 0) + sizeof(RunLength);
}

void extend_range(storage::StepRange& range, std::uint64_t index) {
  range = {std::min(range.begin, index), std::max(range.end, index + 1)};
}

}  // namespace

std::vector<std::byte> Chunk::encode_fragments(const PartitionSet& partitions, BufferPool& pool) const {
  const auto select_pieces = [this](PartitionRange range) {
    return std::span(pieces).subspan(range.begin - descriptor.partitions.begin, range.get_length());
  };
  std::size_t byte_count = 0;
  visit_intersection(descriptor.partitions, partitions, [&](PartitionRange range) {
    byte_count += sizeof(FragmentHeader);
    for (const Piece& piece : select_pieces(range)) byte_count += sizeof(PieceEntry) + piece.bytes.size();
  });
  if (byte_count == 0) return {};
  std::vector<std::byte> fragments = pool.take_buffer(byte_count);
  visit_intersection(descriptor.partitions, partitions, [&](PartitionRange range) {
    append_fragment({descriptor.id, range}, select_pieces(range), fragments);
  });
  return fragments;
}

void ChunkBuilder::Buffer::end_run() {
  if (byte_count == 0) return;
  const auto length = static_cast<RunLength>(byte_count - run_offset);
  std::memcpy(&storage[run_offset - sizeof length], &length, sizeof length);
}

void ChunkBuilder::Buffer::begin_run(RunStep step, bool is_step_explicit) {
  end_run();
  storage[byte_count] = static_cast<std::byte>(is_step_explicit ? kExplicitStep : step - run_step);
  if (is_step_explicit) std::memcpy(&storage[byte_count + 1], &step, sizeof step);
  run_offset = byte_count + count_header_bytes(is_step_explicit);
  run_step = step;
}

std::size_t ChunkBuilder::append(std::uint64_t step, std::uint64_t partition, Bytes bytes) {
  std::size_t byte_count = 0;
  while (byte_count < bytes.size()) {
    const std::size_t run_bytes = append_to_run(static_cast<RunStep>(step), partition, bytes.subspan(byte_count));
    if (run_bytes == 0) break;
    byte_count += run_bytes;
  }
  return byte_count;
}

inline std::size_t ChunkBuilder::append_to_run(RunStep step, std::uint64_t partition, Bytes bytes) {
  Buffer& buffer = buffers_[partition];
  const std::size_t run_bytes = buffer.byte_count - buffer.run_offset;
  const bool is_new_run = buffer.byte_count == 0 || buffer.run_step != step || run_bytes == kMaxRunBytes;
  const bool is_step_explicit = step < buffer.run_step || step - buffer.run_step >= kExplicitStep;
  const std::size_t header_bytes = is_new_run ? count_header_bytes(is_step_explicit) : 0;
  if (piece_bytes_ + header_bytes >= kMaxChunkBytes) return 0;
  const std::size_t byte_count = std::min(
      {bytes.size(), kMaxChunkBytes - piece_bytes_ - header_bytes, kMaxRunBytes - (is_new_run ? 0 : run_bytes)});
  const std::size_t end_offset = buffer.byte_count + header_bytes + byte_count;
  if (end_offset > buffer.storage.size()) {
    const std::size_t size = std::min(end_offset + end_offset / 2, kMaxChunkBytes);
    buffer.storage.reserve(size);
    storage_bytes_ += size - buffer.storage.size();
    buffer.storage.resize(size);
  }
  if (is_new_run) {
    buffer.begin_run(step, is_step_explicit);
    extend_range(descriptor_.steps, step);
    extend_range(descriptor_.partitions, partition);
  }
  std::memcpy(&buffer.storage[end_offset - byte_count], bytes.data(), byte_count);
  buffer.byte_count = static_cast<std::uint32_t>(end_offset);
  piece_bytes_ += header_bytes + byte_count;
  descriptor_.byte_count += byte_count;
  return byte_count;
}

Chunk ChunkBuilder::finish_chunk(std::uint64_t task_index, std::uint64_t chunk_index) {
  const PartitionRange partitions = descriptor_.partitions;
  Chunk chunk{descriptor_};
  std::vector<std::uint64_t> words{task_index, chunk_index, partitions.begin};
  for (std::uint64_t partition = partitions.begin; partition < partitions.end; ++partition) {
    Buffer& buffer = buffers_[partition];
    buffer.end_run();
    const Bytes bytes(buffer.storage.data(), buffer.byte_count);
    words.push_back(storage::compute_checksum(bytes));
    chunk.pieces.push_back({words.back(), bytes});
  }
  chunk.descriptor.id = storage::compute_checksum(std::as_bytes(std::span(words)));
  std::uint64_t partition = partitions.begin;
  for (Piece& piece : chunk.pieces) {
    piece.checksum = compute_piece_checksum(chunk.descriptor.id, partition++, piece.checksum);
  }
  return chunk;
}

void ChunkBuilder::clear() {
  if (storage_bytes_ > kMaxStorageBytes) {
    buffers_ = std::vector<Buffer>(buffers_.size());
    storage_bytes_ = 0;
  }
  for (std::uint64_t partition = descriptor_.partitions.begin; partition < descriptor_.partitions.end; ++partition) {
    Buffer& buffer = buffers_[partition];
    buffer.byte_count = buffer.run_offset = buffer.run_step = 0;
  }
  descriptor_ = {.steps = {UINT64_MAX, 0}, .partitions = {UINT64_MAX, 0}};
  piece_bytes_ = 0;
}

}  // namespace rankscan::input
