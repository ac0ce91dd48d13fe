// Entries in a temporary file, divided by their member `hash` into partitions that are read one at a time.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <span>
#include <vector>

#include "replay/input/binary/checked_read.hpp"
#include "replay/input/file.hpp"

namespace rankscan::replay {

template <typename Entry>
class HashPartitions {
 public:
  void add_entry(const Entry& entry) {
    partitions_.resize(kPartitionCount);
    Partition& partition = partitions_[entry.hash % kPartitionCount];
    partition.unwritten_entries.push_back(entry);
    if (partition.unwritten_entries.size() < kBlockEntryCount) {
      return;
    }
    if (!file_) {
      file_.emplace(File::create_unnamed(std::filesystem::temp_directory_path()));
    }
    file_->write_next(std::as_bytes(std::span(partition.unwritten_entries)));
    partition.blocks.push_back(block_count_++);
    partition.unwritten_entries.clear();
  }

  [[nodiscard]] std::size_t get_partition_count() const noexcept { return partitions_.size(); }

  // Replaces the contents of `entries`.
  void read_partition(std::size_t partition_index, std::vector<Entry>& entries) const {
    const Partition& partition = partitions_[partition_index];
    entries.resize(partition.blocks.size() * kBlockEntryCount);
    for (std::size_t index = 0; file_ && index < partition.blocks.size(); ++index) {
      read_block(*file_, partition.blocks[index],
                 std::span(entries).subspan(index * kBlockEntryCount, kBlockEntryCount));
    }
    entries.insert(entries.end(), partition.unwritten_entries.begin(), partition.unwritten_entries.end());
  }

  // Holds one block in memory.
  void visit_partition(std::size_t partition_index, const auto& visit_entry) const {
    const Partition& partition = partitions_[partition_index];
    std::vector<Entry> entries(partition.blocks.empty() ? 0 : kBlockEntryCount);
    for (std::size_t index = 0; file_ && index < partition.blocks.size(); ++index) {
      read_block(*file_, partition.blocks[index], entries);
      std::ranges::for_each(entries, visit_entry);
    }
    std::ranges::for_each(partition.unwritten_entries, visit_entry);
  }

 private:
  static constexpr std::size_t kPartitionCount = 1024;
  static constexpr std::size_t kBlockEntryCount = (12 << 10) / sizeof(Entry);

  struct Partition {
    std::vector<std::uint32_t> blocks;  // Indices in the file.
    std::vector<Entry> unwritten_entries;
  };

  static void read_block(const File& file, std::size_t block_index, std::span<Entry> entries) {
    read_exactly(file, block_index * kBlockEntryCount * sizeof(Entry), std::as_writable_bytes(entries));
  }

  std::vector<Partition> partitions_;
  std::optional<File> file_;  // Created for the first full block.
  std::uint32_t block_count_ = 0;
};

}  // namespace rankscan::replay
