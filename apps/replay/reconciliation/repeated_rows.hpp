// Selects the rows of a spool that may equal another, by a hash of the compared values.
#pragma once

#include <functional>
#include <optional>
#include <utility>
#include <vector>

#include "replay/reconciliation/row_spool.hpp"

namespace rankscan::replay {

// Adds to `candidates` each row that books an event and has the hash of another, in the batches for which
// `selects_batch` is true. `hash_row(event, rows, row)` returns a hash, or nullopt to omit the row; `event` has the
// book's index in the input. It is called from several threads.
void find_repeated_rows(RowSpool& spool, const auto& selects_batch, const auto& hash_row, RowIndexSorter& candidates) {
  const ReconciliationLimits& limits = spool.get_limits();
  const auto hash_rows = [&](const SpooledBatch* batch) {
    const PackedBatch rows = spool.load_batch(*batch);
    std::vector<RowHash> hashes;
    for (std::uint32_t row = 0; row < batch->row_count; ++row) {
      if (rows.get_action(row) != RowAction::kBook) continue;
      Event event = rows.get_event(row);
      event.book = spool.get_books(*batch)[event.book];
      if (const std::optional<std::uint64_t> hash = hash_row(event, rows, row)) {
        hashes.push_back({*hash & limits.hash_mask, row});
      }
    }
    return std::pair(batch->first_row_index, std::move(hashes));
  };
  HashFilter filter(spool.get_store(), limits);
  OrderedTasks<std::pair<std::uint64_t, std::vector<RowHash>>> tasks(
      limits.thread_count, [&](auto result) { filter.add_hashes(result.first, std::move(result.second)); });
  for (const SpooledBatch& batch : spool.get_batches()) {
    if (selects_batch(batch)) tasks.submit_task(std::bind_front(hash_rows, &batch));
  }
  tasks.consume_all_results();
  filter.find_repeated_hashes([&](std::uint64_t row_index) { candidates.add_record(std::uint64_t{row_index}); });
}

}  // namespace rankscan::replay
