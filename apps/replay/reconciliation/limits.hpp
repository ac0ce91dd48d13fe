// The resources of a reconciliation. No result or error message depends on them.
#pragma once

#include <cstddef>
#include <cstdint>
#include <tuple>

namespace rankscan::replay {

struct ReconciliationLimits {
  std::size_t thread_count = 0;         // Of each host, or 0 for the cores that it may use.
  std::size_t chunk_bytes = 256 << 10;  // Of the text of one batch.
  // A block ends with the batch that reaches this count. 0 selects one by the input's size.
  std::uint64_t block_row_count = 0;
  std::uint64_t range_bytes = 0;                           // Of a plain file's tasks, or 0 for about one block.
  std::uint64_t partition_bytes = std::size_t{1} << 20U;   // That a task of a shuffle should at least read.
  std::size_t spill_memory_bytes = std::size_t{4} << 20U;  // A sorter's later runs go to temporary files.
  std::size_t sort_run_length = 16'384;                    // Rows that a sorter holds in memory.
  std::size_t merge_fan_in = 256;                          // Sorted runs that are merged at once. At least 2.
  std::uint64_t hash_mask = UINT64_MAX;                    // Tests truncate the hashes to cause collisions.

  // Those that determine the tasks and what they write.
  static auto get_fields(auto& self) {
    return std::tie(self.chunk_bytes, self.block_row_count, self.range_bytes, self.partition_bytes,
                    self.sort_run_length, self.hash_mask);
  }
};

// Replaces a thread_count of 0.
[[nodiscard]] ReconciliationLimits resolve_thread_count(ReconciliationLimits limits);

}  // namespace rankscan::replay
