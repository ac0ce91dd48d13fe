// The memory in which a block is assembled. The program writes its output there, and the disk reads it from there.
#pragma once

#include <span>
#include <vector>

#include "storage/format/part_format.hpp"
#include "storage/format/step_set.hpp"

namespace rankscan::storage {

// It holds the closed extents of get_steps(), then the open extent of the next step.
class BlockBuffer {
 public:
  explicit BlockBuffer(std::size_t capacity_bytes = kBlockAlignment);
  BlockBuffer(const BlockBuffer&) = delete;
  BlockBuffer& operator=(const BlockBuffer&) = delete;
  ~BlockBuffer();

  void reset(std::uint64_t first_step) noexcept;

  [[nodiscard]] StepRange get_steps() const noexcept { return {first_step_, first_step_ + index_.size()}; }
  // The size of the closed extents' block in a file.
  [[nodiscard]] std::size_t get_encoded_bytes() const noexcept { return get_block_bytes(closed_bytes_, index_.size()); }
  // Of the closed extents and their index.
  [[nodiscard]] std::size_t get_used_bytes() const noexcept { return closed_bytes_ + std::span(index_).size_bytes(); }
  [[nodiscard]] std::span<const std::byte> get_open_extent() const noexcept {
    return {data_ + sizeof(BlockHeader) + closed_bytes_, open_bytes_};
  }
  // True if the open extent can grow by byte_count and be closed within the present capacity.
  [[nodiscard]] bool has_capacity_for(std::size_t byte_count) const noexcept {
    return byte_count <= capacity_bytes_ && index_.size() < kMaxBlockStepCount &&
           get_block_bytes(closed_bytes_ + open_bytes_ + byte_count, index_.size() + 1) <= capacity_bytes_;
  }

  // Extends the open extent, and the capacity if necessary. Returns the new bytes, the last `input_bytes` of which are
  // the step's cell of the input.
  [[nodiscard]] std::span<std::byte> extend_extent(std::size_t byte_count, std::size_t input_bytes = 0);
  void close_extent();
  // Moves the closed extents from `step` on into `tail`, and discards the open extent. `step` is one of get_steps().
  void split_at(std::uint64_t step, BlockBuffer& tail);

  // Returns the block of the closed extents. `header` supplies the run, the partition and the partition count.
  [[nodiscard]] std::span<const std::byte> encode_block(BlockHeader header, std::uint64_t file_offset) noexcept;
  [[nodiscard]] std::uint64_t compute_index_checksum() const noexcept;

 private:
  void reserve_capacity(std::size_t byte_count);

  std::byte* data_;
  std::size_t capacity_bytes_;
  std::size_t closed_bytes_ = 0;
  std::size_t open_bytes_ = 0;
  std::size_t open_input_bytes_ = 0;
  std::uint64_t first_step_ = 0;
  std::vector<IndexEntry> index_;
};

}  // namespace rankscan::storage
