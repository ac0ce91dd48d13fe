#include "storage/format/part_cursor.hpp"

#include <algorithm>
#include <utility>

namespace rankscan::storage {

void PartCursor::advance_to_step(const Manifest& manifest, std::uint64_t step) {
  while (block && (block->get_steps().end <= step || !block->belongs_to(manifest) ||
                   std::pair(block->header.partition_count, block->header.partition) != partition)) {
    block = reader.read_next_block();
    has_read_index = false;
  }
}

FoundExtent find_extent(std::span<PartCursor> cursors, const Manifest& manifest, std::uint64_t step,
                        bool must_be_intact) {
  for (PartCursor& cursor : cursors) {
    cursor.advance_to_step(manifest, step);
    if (!cursor.block || cursor.block->header.first_step > step) continue;
    const StoredBlock& block = *cursor.block;
    if (!std::exchange(cursor.has_read_index, true)) cursor.extents = cursor.reader.read_index(block);
    if (cursor.extents.empty()) continue;
    if (cursor.end_step && block.header.version == kFormatVersion) {
      const Extent& last =
          cursor.extents[std::clamp(*cursor.end_step, step + 1, block.get_steps().end) - 1 - block.header.first_step];
      cursor.reader.limit_read_ahead(last.file_offset + last.byte_count);
    }
    const Extent& extent = cursor.extents[step - block.header.first_step];
    if (!must_be_intact || cursor.reader.verify_extent(block, extent)) return {&cursor.reader, extent};
  }
  return {};
}

}  // namespace rankscan::storage
