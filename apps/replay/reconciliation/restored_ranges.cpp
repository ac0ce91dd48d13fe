#include "replay/reconciliation/restored_ranges.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "replay/reconciliation/final_block.hpp"

namespace rankscan::replay {

RestoredRange make_restored_range(const Row& trade, const Row& reinstatement) noexcept {
  const auto [first_ns, last_ns] = std::minmax(trade.time.nanoseconds, reinstatement.time.nanoseconds);
  return {0, trade.index, reinstatement.index, first_ns, last_ns, reinstatement.source};
}

void add_restored_range(std::vector<RestoredRange>& ranges, std::uint32_t book, RestoredRange range) {
  range.book = book;
  const auto total = std::ranges::lower_bound(ranges, book, {}, &RestoredRange::book);
  if (total == ranges.end() || total->book != book) {
    ranges.insert(total, range);
    return;
  }
  if (range.last_row_index > total->last_row_index) total->source = range.source;
  total->first_row_index = std::min(total->first_row_index, range.first_row_index);
  total->last_row_index = std::max(total->last_row_index, range.last_row_index);
  total->first_ns = std::min(total->first_ns, range.first_ns);
  total->last_ns = std::max(total->last_ns, range.last_ns);
}

EarliestError check_restored_ranges(const EditedBlock& block, const std::vector<RestoredRange>& ranges) {
  const InputLayout& layout = block.rows.get_layout();
  EarliestError error;
  for (const BlockIndex::Batch& batch : block.rows.get_batches()) {
    const PackedBatch rows = block.rows.load_batch(batch);
    const FinalRows selected = select_final_rows(block, batch, rows);
    for (const std::uint32_t row : selected.event_rows) {
      const Event event = block.rows.get_event(rows, row);  // Only a trade can have an edit.
      if (!depends_on_position(event) && event.kind != EventKind::kFeeSettlement) continue;
      const auto range = std::ranges::lower_bound(ranges, event.book, {}, &RestoredRange::book);
      if (range == ranges.end() || range->book != event.book) continue;
      const std::uint64_t row_index = block.rows.get_entry().rows.begin + batch.first_row + row;
      const std::int64_t nanoseconds = rows.get_time(row).nanoseconds;
      const bool is_in_range = layout.schema.merges_by_time
                                   ? nanoseconds >= range->first_ns && nanoseconds <= range->last_ns
                                   : row_index >= range->first_row_index && row_index < range->last_row_index;
      if (!is_in_range) continue;
      error.report_error(row_index, [&] {
        return fmt::format(
            "{}: the event lies between a cancelled trade and its reinstatement in a later file ({}), but a replay "
            "that "
            "begins with that file would book the trade after the event; give the reinstatement a key of its own, or "
            "put it in the trade's file to restore the trade before the event",
            layout.describe_row(block.rows.get_source_row(rows, row)), layout.describe_row(range->source));
      });
      return error;
    }
  }
  return error;
}

}  // namespace rankscan::replay
