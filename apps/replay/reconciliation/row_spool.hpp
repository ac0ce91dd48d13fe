// All rows of an input, numbered and in temporary storage, for the stages that need more than one pass.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "replay/csv/row_batch.hpp"
#include "replay/reconciliation/book_numbering.hpp"
#include "replay/reconciliation/external_sorter.hpp"
#include "replay/reconciliation/hash_filter.hpp"
#include "replay/reconciliation/input_history.hpp"
#include "replay/reconciliation/packed_batch.hpp"
#include "replay/reconciliation/row.hpp"

namespace rankscan::replay {

struct SpooledFile {
  std::string path;
  std::vector<std::string> key_names;  // Empty if the file has no keys.
  // Only of a stored input, with the books and the source files of this one.
  std::optional<InputHistory> stored_history;
  std::uint32_t first_source_file = 0;
  std::size_t first_batch = 0;
  std::size_t end_batch = 0;
  bool may_name_owners = false;  // As in FileDescription.
  bool is_complete = false;      // All its rows have been read.
};

struct SpooledBatch {
  SpilledBlock block;
  std::uint64_t first_row_index = 0;
  std::uint64_t first_line = 0;
  std::uint32_t row_count = 0;
  std::uint32_t file_index = 0;
  std::uint32_t parser_index = 0;
  bool has_keyless_row = false;
  bool has_other_event = false;  // One that is no trade.
};

using RowIndexSorter = ExternalSorter<std::uint64_t>;

// Files are added one at a time, in order. Only prepare_batch may run concurrently, once for each parser. After
// finish_input(), all const methods are thread-safe.
class RowSpool {
 public:
  // `schema` must outlive the spool. Parser indices are below `parser_count`.
  RowSpool(const Schema& schema, const ReconciliationLimits& limits, std::size_t parser_count);

  void begin_file(std::string path, std::vector<std::string> key_names, bool may_name_owners = false);
  // `parser_index` has no books yet, and gets `book_names`. Throws InputError.
  void begin_stored_file(std::string path, const InputMetadata& metadata, InputHistory history,
                         std::uint32_t parser_index);
  // Does all work for each row, and discards a batch that its parser has prepared but not appended. `source_rows` is as
  // in pack_batch.
  void prepare_batch(const RowBatch& batch, std::span<const SourceRow> source_rows = {});
  // Appends the batch that its parser has just prepared. Throws InputError for a book that is refused, after appending
  // the rows before it.
  void append_batch(const RowBatch& batch);
  void finish_file() { files_.back().is_complete = true; }
  // Throws as append_batch does.
  void finish_input();

  // Adds the indices of all rows that have another's key or amend a trade, and of a few more.
  [[nodiscard]] RowIndexSorter& find_join_candidates();
  // Takes all of `row_indices`, and calls `visit` from several threads, once for each distinct row.
  void fetch_rows(RowIndexSorter& row_indices, const std::function<void(Row)>& visit) const;

  [[nodiscard]] PackedBatch load_batch(const SpooledBatch& batch) const { return {store_, batch.block}; }
  // The index in this input of each book of a PackedBatch.
  [[nodiscard]] std::span<const std::uint32_t> get_books(const SpooledBatch& batch) const noexcept {
    return parsers_[batch.parser_index].books;
  }
  [[nodiscard]] SourceRow get_source_row(const SpooledBatch& batch, const PackedBatch& rows,
                                         std::size_t row) const noexcept {
    const SourceRow relative = rows.get_source_row(row);
    return {files_[batch.file_index].first_source_file + relative.file_index, batch.first_line + relative.line};
  }
  // Of the event and the time of a row, without its key. It does not depend on how the books are numbered.
  [[nodiscard]] std::uint64_t hash_values(const SpooledBatch& batch, const PackedBatch& rows, std::size_t row) const;

  [[nodiscard]] const Schema& get_schema() const noexcept { return schema_; }
  [[nodiscard]] const ReconciliationLimits& get_limits() const noexcept { return limits_; }
  [[nodiscard]] SpillStore& get_store() noexcept { return store_; }
  [[nodiscard]] const std::vector<SpooledFile>& get_files() const noexcept { return files_; }
  [[nodiscard]] const std::vector<SpooledBatch>& get_batches() const noexcept { return batches_; }
  [[nodiscard]] const std::vector<std::string>& get_book_names() const noexcept { return numbering_.get_names(); }
  [[nodiscard]] const std::vector<std::string>& get_source_files() const noexcept { return source_files_; }
  // For messages: "day.csv: line 7".
  [[nodiscard]] std::string describe_row(const SourceRow& source) const {
    return describe_source_row(source, source_files_);
  }

 private:
  static constexpr std::uint32_t kUnnumbered = UINT32_MAX;

  // What numbering and joining the rows of a batch needs. Rows count from the batch's first.
  struct BatchIndex {
    std::vector<std::pair<std::uint32_t, std::uint32_t>> new_books;  // The first row and the parser's book.
    std::vector<RowHash> key_hashes;
    std::vector<std::uint32_t> amendment_rows;
  };
  struct Parser {
    std::vector<std::string> book_names;
    std::vector<std::uint64_t> name_hashes;
    std::vector<std::uint32_t> books;     // kUnnumbered until a row has used the book.
    std::size_t appended_name_count = 0;  // Later names are of the prepared batch.
    SpooledBatch prepared_batch;
    BatchIndex prepared_index;
  };

  static void add_book_names(Parser& parser, std::span<const std::string> names);
  template <typename Rows>
  [[nodiscard]] BatchIndex index_rows(const Rows& rows, SpooledBatch& batch);
  void number_rows(SpooledBatch batch, BatchIndex index);
  [[nodiscard]] Row get_row(const SpooledBatch& batch, const PackedBatch& rows, std::size_t row) const;

  const Schema& schema_;
  ReconciliationLimits limits_;
  bool has_global_keys_;
  SpillStore store_;
  HashFilter key_filter_;
  RowIndexSorter join_candidates_;
  BookNumbering numbering_;
  std::vector<Parser> parsers_;
  std::vector<SpooledFile> files_;
  std::vector<std::string> source_files_;
  std::vector<SpooledBatch> batches_;
  std::vector<SpooledBatch> reversed_batches_;  // With RowOrder::kReverse, until finish_input().
  std::uint64_t row_count_ = 0;
};

// A sorter of row indices, whose runs take about as much memory as one partition's run of rows.
[[nodiscard]] inline RowIndexSorter make_row_index_sorter(SpillStore& store, const ReconciliationLimits& limits) {
  return {store, 64 * limits.sort_run_length, limits.merge_fan_in};
}

}  // namespace rankscan::replay
