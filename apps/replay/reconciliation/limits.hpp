// The resources of a reconciliation. No result or error message depends on them.
#pragma once

#include <cstddef>
#include <cstdint>

namespace rankscan::replay {

struct ReconciliationLimits {
  std::size_t thread_count = 0;                             // 0 for the cores that this process may use.
  std::size_t chunk_bytes = 256 << 10;                      // Of the text of one batch.
  std::size_t spill_memory_bytes = std::size_t{16} << 20U;  // Later blocks go to temporary files.
  std::size_t hash_run_length = std::size_t{1} << 19U;      // Hashes that are partitioned together.
  std::size_t hash_table_length = std::size_t{1} << 19U;    // Hashes that one thread compares at once.
  std::size_t sort_run_length = 1024;                       // Rows that one partition of a sorter holds in memory.
  std::size_t merge_fan_in = 64;                            // Sorted runs that are merged at once. At least 2.
  std::uint64_t hash_mask = UINT64_MAX;                     // Tests truncate the hashes to cause collisions.
};

// Replaces a thread_count of 0.
[[nodiscard]] ReconciliationLimits resolve_thread_count(ReconciliationLimits limits);

}  // namespace rankscan::replay
