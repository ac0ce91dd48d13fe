// The first pass of a join: finds the rows whose hash also occurs elsewhere in the input. A hash and its row take eight
// bytes, and go to the partition that the hash selects. Only 50 bits are compared, so the result is a superset of the
// rows with equal keys.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <vector>

#include "replay/reconciliation/limits.hpp"
#include "replay/reconciliation/ordered_tasks.hpp"
#include "replay/reconciliation/spill_store.hpp"

namespace rankscan::replay {

struct RowHash {
  std::uint64_t hash;
  std::uint64_t row;  // Within its batch.
};

class HashFilter {
 public:
  HashFilter(SpillStore& store, const ReconciliationLimits& limits);

  // Takes the hashes of one batch. The batches ascend, and each has fewer than 2^23 rows.
  void add_hashes(std::uint64_t first_row, std::vector<RowHash> hashes);
  // Ends the additions. Calls `on_row` from several threads, in any order, once for each entry with a repeated hash.
  void find_repeated_hashes(const std::function<void(std::uint64_t row)>& on_row);

 private:
  struct Batch {
    std::uint64_t first_row = 0;
    std::vector<RowHash> hashes;
  };
  struct Run {
    std::uint64_t first_row = 0;
    SpilledBlock entries;
    std::vector<std::uint32_t> partition_offsets;  // Of each partition's entries, and of their end.
  };

  void submit_pending_hashes();
  [[nodiscard]] Run write_run(const std::vector<Batch>& batches) const;
  void search_partition(std::size_t partition, const std::function<void(std::uint64_t row)>& on_row) const;

  SpillStore& store_;
  ReconciliationLimits limits_;
  std::vector<Batch> pending_batches_;  // None is empty.
  std::size_t pending_count_ = 0;
  std::vector<Run> runs_;
  OrderedTasks<Run> writers_;
};

}  // namespace rankscan::replay
