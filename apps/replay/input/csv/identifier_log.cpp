#include "replay/input/csv/identifier_log.hpp"

#include <algorithm>
#include <filesystem>
#include <span>
#include <tuple>

#include "replay/input/binary/event_buffer.hpp"

namespace rankscan::replay {

void IdentifierLog::add_entry(const Entry& entry) {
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

std::optional<std::pair<IdentifierLog::Entry, IdentifierLog::Entry>> IdentifierLog::find_repetition() const {
  std::vector<Entry> entries;
  for (const Partition& partition : partitions_) {
    entries.resize(partition.blocks.size() * kBlockEntryCount);
    for (std::size_t index = 0; file_ && index < partition.blocks.size(); ++index) {
      read_exactly(*file_, partition.blocks[index] * kBlockEntryCount * sizeof(Entry),
                   std::as_writable_bytes(std::span(entries).subspan(index * kBlockEntryCount, kBlockEntryCount)));
    }
    entries.insert(entries.end(), partition.unwritten_entries.begin(), partition.unwritten_entries.end());
    std::ranges::sort(entries, {}, [](const Entry& entry) {
      return std::tie(entry.hash, entry.second_hash, entry.file_index, entry.line);
    });
    const auto first = std::ranges::adjacent_find(entries, [](const Entry& left, const Entry& right) {
      return left.hash == right.hash && left.second_hash == right.second_hash;
    });
    if (first != entries.end()) {
      return std::pair(first[0], first[1]);
    }
  }
  return std::nullopt;
}

}  // namespace rankscan::replay
