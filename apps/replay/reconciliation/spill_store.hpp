// Immutable blocks of bytes: the first ones in memory, and the others in an unnamed file in the temporary directory.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/bytes.hpp"
#include "system/file.hpp"

namespace rankscan::replay {

struct SpilledBlock {
  const std::byte* memory = nullptr;  // Null for a block in the file.
  std::uint64_t file_offset = 0;
  std::uint64_t byte_count = 0;
};

// Throws std::system_error.
class SpillStore {
 public:
  explicit SpillStore(std::size_t memory_bytes) : free_memory_bytes_(memory_bytes) {}

  [[nodiscard]] SpilledBlock append_block(Bytes bytes);
  [[nodiscard]] std::vector<std::byte> read_block(const SpilledBlock& block) const;

 private:
  std::size_t free_memory_bytes_;
  std::vector<std::vector<std::byte>> memory_blocks_;
  std::optional<File> file_;
  std::uint64_t file_size_ = 0;
};

}  // namespace rankscan::replay
