// Finds the extents of ascending steps in the files of one rank.
#pragma once

#include <span>
#include <utility>
#include <vector>

#include "storage/format/part_reader.hpp"

namespace rankscan::storage {

struct PartCursor {
  explicit PartCursor(PartReader part_reader) : reader(std::move(part_reader)), block(reader.read_next_block()) {
    if (block) partition = {block->header.partition_count, block->header.partition};
  }

  void advance_to_step(const Manifest& manifest, std::uint64_t step);

  PartReader reader;
  std::optional<StoredBlock> block;                   // The first that ends after the latest step.
  std::pair<std::uint32_t, std::uint32_t> partition;  // The count and index in the first block. It skips any other's.
  std::vector<Extent> extents;                        // Of `block`.
  bool has_read_index = false;
  std::optional<std::uint64_t> end_step;  // If it is set, no output from this step on is read ahead.
};

struct FoundExtent {
  PartReader* reader = nullptr;  // Null if no file has the extent.
  Extent extent;
};

// Returns the first copy of the extent of `step`, or the first intact one. `step` must not decrease between calls.
[[nodiscard]] FoundExtent find_extent(std::span<PartCursor> cursors, const Manifest& manifest, std::uint64_t step,
                                      bool must_be_intact);

}  // namespace rankscan::storage
