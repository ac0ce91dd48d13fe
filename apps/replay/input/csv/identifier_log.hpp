// Finds a repeated identifier at any distance. It keeps the identifiers in a temporary file, divided by their hash into
// partitions that are sorted one at a time.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <utility>
#include <vector>

#include "replay/input/file.hpp"

namespace rankscan::replay {

class IdentifierLog {
 public:
  // With 96 bits of hash, a false repetition among 2^32 rows has a probability of 2^-33.
  struct Entry {
    std::uint64_t hash = 0;
    std::uint32_t second_hash = 0;
    std::uint32_t file_index = 0;
    std::uint64_t line = 0;
  };

  void add_entry(const Entry& entry);
  // Returns two entries with equal hashes, the earlier one first.
  [[nodiscard]] std::optional<std::pair<Entry, Entry>> find_repetition() const;

 private:
  static constexpr std::size_t kPartitionCount = 1024;
  static constexpr std::size_t kBlockEntryCount = 512;

  struct Partition {
    std::vector<std::uint32_t> blocks;  // Indices in the file.
    std::vector<Entry> unwritten_entries;
  };

  std::vector<Partition> partitions_;
  std::optional<File> file_;  // Created for the first full block.
  std::uint32_t block_count_ = 0;
};

}  // namespace rankscan::replay
