// Turns a batch of rows and their edits into final events, and summarises them. It depends on no other batch.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "replay/reconciliation/file_checks.hpp"
#include "replay/reconciliation/row_spool.hpp"

namespace rankscan::replay {

struct RowError {
  std::uint64_t row_index = 0;
  std::string message;
};

struct FinalBatch {
  EventBatch events;  // Without its first_index.
  std::vector<IndexedHistory> books;
  FileHistory file;
  std::optional<RowError> error;  // The first. The other members are then incomplete.
};

// Not thread-safe.
class BatchFinalizer {
 public:
  // `name_hashes` has a hash of each book's name.
  BatchFinalizer(const RowSpool& spool, std::span<const std::uint64_t> name_hashes, std::size_t kept_column_count)
      : spool_(spool), name_hashes_(name_hashes), kept_column_count_(kept_column_count), slots_(name_hashes.size()) {}

  // `edits` are those of the batch, by ascending row. If `earlier_books` is not empty, each history continues the one
  // there, which locates a conflict with the earlier batches.
  [[nodiscard]] FinalBatch finalize_batch(const SpooledBatch& batch, std::span<const RowEdit> edits,
                                          std::span<const BookHistory> earlier_books = {});

 private:
  // Indices into the final events of a batch.
  struct BookEvents {
    std::uint32_t first = 0;
    std::uint32_t last = 0;
    std::optional<std::uint32_t> last_trade;
  };
  // An event that is not simply its row.
  struct EditedEvent {
    std::size_t event_index = 0;
    const Row* replacement = nullptr;  // Null for a reversal.
  };

  void select_rows(const SpooledBatch& batch, const PackedBatch& rows, std::span<const RowEdit> edits,
                   FileHistory& file);
  [[nodiscard]] EventBatch unpack_events(const SpooledBatch& batch, const PackedBatch& rows) const;
  [[nodiscard]] TextColumn unpack_kept_column(const PackedBatch& rows, std::size_t column) const;
  void summarize_events(const SpooledBatch& batch, const PackedBatch& rows, std::span<const BookHistory> earlier_books,
                        FinalBatch& result);
  void finish_summaries(FinalBatch& result);

  const RowSpool& spool_;
  std::span<const std::uint64_t> name_hashes_;
  std::size_t kept_column_count_;
  // The remaining members are of the current batch.
  std::vector<std::uint32_t> event_rows_;  // The row of each final event.
  std::vector<EditedEvent> edited_events_;
  std::vector<std::uint32_t> slots_;     // By book: 1 + its index in FinalBatch::books, or 0.
  std::vector<BookEvents> book_events_;  // As FinalBatch::books.
};

}  // namespace rankscan::replay
