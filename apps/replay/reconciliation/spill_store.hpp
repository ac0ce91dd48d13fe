// Immutable blocks of bytes: the first ones in memory, and the others in unnamed files in the temporary directory.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <mutex>
#include <optional>
#include <span>
#include <vector>

#include "base/bytes.hpp"
#include "replay/input/file.hpp"

namespace rankscan::replay {

struct SpilledBlock {
  const std::byte* memory = nullptr;  // Null for a block in a file.
  std::uint64_t file_offset = 0;
  std::uint32_t byte_count = 0;
  std::uint32_t file_index = 0;
};

// Thread-safe. Throws std::system_error.
class SpillStore {
 public:
  explicit SpillStore(std::size_t memory_bytes) : memory_bytes_(memory_bytes) {}

  [[nodiscard]] SpilledBlock append_block(Bytes bytes);
  // Reads buffer.size() bytes, from `offset` within `block`.
  void read_bytes(const SpilledBlock& block, std::size_t offset, std::span<std::byte> buffer) const;

 private:
  // The kernel serializes the buffered writes to one file.
  static constexpr std::size_t kFileCount = 8;

  std::size_t memory_bytes_;
  std::mutex mutex_;  // Guards all members below, except a File once it is open.
  std::vector<std::vector<std::byte>> memory_blocks_;
  std::uint64_t total_byte_count_ = 0;
  std::size_t file_block_count_ = 0;
  std::array<std::optional<File>, kFileCount> files_;
  std::array<std::uint64_t, kFileCount> file_sizes_{};
};

}  // namespace rankscan::replay
