// What all hosts know of a parsed input: its files, their blocks and the books, all numbered in the order in which the
// rows apply. After a read error it has the rows before that error.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "replay/reconciliation/book_numbering.hpp"
#include "replay/reconciliation/input_history.hpp"
#include "replay/reconciliation/limits.hpp"
#include "replay/reconciliation/row.hpp"
#include "replay/reconciliation/row_block.hpp"

namespace rankscan::replay {

struct LayoutFile {
  std::string path;
  std::vector<std::string> key_names{};  // Empty if the file has no keys.
  // Only of a stored input, with the books and the source files of this one.
  std::optional<InputHistory> stored_history{};
  std::uint32_t first_source_file = 0;
  std::size_t first_block = 0;
  std::size_t end_block = 0;
  EventRange rows{};
  bool may_name_owners = false;  // As in FileDescription.
  bool is_complete = false;      // All its rows have been read.

  // Whether it is a stored input that may lack the keys of some of its rows.
  [[nodiscard]] bool is_opaque() const noexcept { return stored_history && !stored_history->reveals_repetitions; }
};

struct LayoutBlock {
  BlockSummary summary;
  EventRange rows;  // Not empty. Only the last block may have fewer than its summary.
  std::uint32_t file_index = 0;
};

struct InputLayout {
  Schema schema;
  ReconciliationLimits limits;
  std::vector<LayoutFile> files{};
  std::vector<LayoutBlock> blocks{};
  std::vector<std::string> source_files{};
  std::size_t kept_column_count = 0;
  bool has_skipped_rows = false;  // In a complete file.
  BookNumbering books{schema.symbol_case};

  [[nodiscard]] bool may_omit_rows() const noexcept { return has_skipped_rows || !schema.filters.empty(); }
  [[nodiscard]] std::uint64_t get_row_count() const noexcept { return blocks.empty() ? 0 : blocks.back().rows.end; }
  [[nodiscard]] std::span<const LayoutBlock> get_blocks(const LayoutFile& file) const noexcept {
    return std::span(blocks).subspan(file.first_block, file.end_block - file.first_block);
  }
  [[nodiscard]] std::vector<std::size_t> list_block_indices() const;
  // That of the first block of `file` with a row that no filter omits, or nullptr if the file has no such row.
  [[nodiscard]] const BlockSummary* find_first_summary(const LayoutFile& file) const noexcept;
  [[nodiscard]] std::vector<const LayoutFile*> list_nonempty_files() const;
  // For messages: "day.csv: line 7".
  [[nodiscard]] std::string describe_row(const SourceRow& source) const {
    return describe_source_row(source, source_files);
  }
  // Gives a result of read_row all numbers of the whole input but that of its book.
  void number_row(const LayoutBlock& block, std::uint64_t block_row, Row& row) const;
  // Drops the rows from `row_index` on, and the files from `file_count` on. A file that loses rows is incomplete.
  void truncate_input(std::size_t file_count, std::uint64_t row_index);
};

// With the numbers of its block, and without an index.
[[nodiscard]] Row read_row(const PackedBatch& rows, std::size_t row);

// A block with the numbers that its rows, books and source files have in the whole input.
class NumberedBlock {
 public:
  // `layout` has all books, and outlives the block.
  NumberedBlock(const InputLayout& layout, std::size_t block_index, RowBlock block);

  [[nodiscard]] const InputLayout& get_layout() const noexcept { return layout_; }
  [[nodiscard]] const LayoutBlock& get_entry() const noexcept { return entry_; }
  // Without the rows that the layout has dropped.
  [[nodiscard]] std::span<const BlockIndex::Batch> get_batches() const noexcept { return batches_; }
  [[nodiscard]] PackedBatch load_batch(const BlockIndex::Batch& batch) const { return block_.load_batch(batch); }

  [[nodiscard]] Event get_event(const PackedBatch& rows, std::size_t row) const noexcept {
    Event event = rows.get_event(row);
    event.book = books_[event.book];
    return event;
  }
  [[nodiscard]] SourceRow get_source_row(const PackedBatch& rows, std::size_t row) const noexcept {
    SourceRow source = rows.get_source_row(row);
    source.file_index += first_source_file_;
    return source;
  }
  // As those of PackedBatch.
  void unpack_events(const PackedBatch& batch, const RowSelection& rows, Scaling scaling, EventColumns& result) const;
  void unpack_annotations(const PackedBatch& batch, const RowSelection& rows, EventColumns& result) const;
  // Of the event and the time of a row, without its key.
  [[nodiscard]] std::uint64_t hash_values(const PackedBatch& rows, std::size_t row) const noexcept;
  [[nodiscard]] Row get_row(const BlockIndex::Batch& batch, const PackedBatch& rows, std::size_t row) const;

 private:
  const InputLayout& layout_;
  const LayoutBlock& entry_;
  std::uint32_t first_source_file_;
  RowBlock block_;
  std::vector<BlockIndex::Batch> batches_;
  std::vector<std::uint32_t> books_;  // For each of the block's.
};

}  // namespace rankscan::replay
