// Turns the rows of a block and their edits into final events, and summarises them. It depends on no other block.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "replay/input/binary/fingerprint.hpp"
#include "replay/reconciliation/earliest_error.hpp"
#include "replay/reconciliation/file_checks.hpp"
#include "replay/reconciliation/key_join.hpp"

namespace rankscan::replay {

struct EditedBlock {
  NumberedBlock rows;
  std::vector<RowEdit> edits;  // By ascending row.
  JoinSummary join_summary{};  // Of the keys that were joined in order to find the edits, if any.
};

// The rows of a batch that become events.
struct FinalRows {
  struct EditedEvent {
    std::size_t event_index = 0;
    const Row* replacement = nullptr;  // Null for a reversal.
  };

  std::vector<std::uint32_t> event_rows;
  RowSelection selection;  // The same rows.
  std::vector<EditedEvent> edited_events;
  std::vector<std::uint32_t> special_rows;  // The amendments that are not hidden, and the rows with an edit.
};

[[nodiscard]] FinalRows select_final_rows(const EditedBlock& block, const BlockIndex::Batch& batch,
                                          const PackedBatch& rows);

struct BlockHistory {
  std::vector<IndexedHistory> books;
  FileHistory file;
  Fingerprinter fingerprinter;
  EarliestError error;  // The other members are then incomplete.
};

// If `earlier_books` is not empty, each history continues the one there, which locates a conflict with earlier blocks.
[[nodiscard]] BlockHistory summarize_block(const EditedBlock& block, std::span<const BookHistory> earlier_books = {});

// Replaces the events and annotations of `result` by those of one batch of `block`. Its patterns refer to `rows`.
void unpack_final_events(const EditedBlock& block, const BlockIndex::Batch& batch, const PackedBatch& rows,
                         Scaling scaling, EventColumns& result);

}  // namespace rankscan::replay
