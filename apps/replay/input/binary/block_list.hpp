// A sequence of compressed and checksummed blocks in a file, for rows that are too many for memory. Its methods throw
// InputError or std::system_error.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "system/file.hpp"

namespace rankscan::replay {

// Identifies the contents of a list. The checksums of its stored blocks are valid only with it.
struct BlockDigest {
  std::uint64_t byte_count = 0;
  std::uint64_t checksum = 0;
};

// Copies share the file, and are read independently.
class BlockList {
 public:
  // An empty list, whose blocks are appended to a temporary file.
  BlockList() = default;
  // The list that copy_blocks() has written at `offset`.
  BlockList(std::shared_ptr<File> file, std::uint64_t offset, const BlockDigest& digest);

  void append_block(std::span<const std::byte> bytes);
  [[nodiscard]] const BlockDigest& get_digest() const noexcept { return digest_; }

  [[nodiscard]] bool has_next_block() const noexcept { return offset_ < end_offset_; }
  [[nodiscard]] std::vector<std::byte> read_next_block();
  // Writes the unread blocks to `file` at `offset`, and returns the offset of their end.
  std::uint64_t copy_blocks(File& file, std::uint64_t offset) const;

 private:
  // Advances `offset` to the next block.
  [[nodiscard]] std::vector<std::byte> read_compressed_block(std::uint64_t& offset) const;

  std::shared_ptr<File> file_;
  std::uint64_t offset_ = 0;  // Of the next block to read.
  std::uint64_t end_offset_ = 0;
  std::uint64_t checksum_key_ = 0;  // 0 in a temporary file.
  BlockDigest digest_;
};

}  // namespace rankscan::replay
