// Converts chunks of one file into row batches: the usual rows by column, and all others one at a time.
// It has caches, so each thread has its own.
#pragma once

#include <string_view>

#include "replay/csv/column_converter.hpp"
#include "replay/csv/file_layout.hpp"
#include "replay/csv/row_batch.hpp"
#include "replay/csv/value_reader.hpp"
#include "replay/schema/book_dictionary.hpp"
#include "replay/schema/code_reader.hpp"
#include "replay/schema/key_reader.hpp"

namespace rankscan::replay::csv {

class RowConverter {
 public:
  // All outlive the converter. `layout` has passed check_binding().
  RowConverter(const FileLayout& layout, const Schema& schema, BookDictionary& books);

  // Replaces the rows of `batch` by those of `text`, which has whole rows, and advances `state`. Throws InputError for
  // the first invalid row, and leaves the rows before it in `batch`.
  void convert_chunk(std::string_view text, ParseState& state, RowBatch& batch);
  // Of all chunks: the rows that ColumnConverter has accepted.
  [[nodiscard]] std::uint64_t get_accepted_row_count() const noexcept { return accepted_row_count_; }

 private:
  // Each converts at most `max_row_count` rows, and removes them from `text`.
  void convert_block(std::string_view& text, std::size_t max_row_count, ParseState& state, RowBatch& batch);
  void convert_rows(std::string_view& text, std::size_t max_row_count, ParseState& state, RowBatch& batch);
  // Reads and checks what ColumnConverter omits of a row that it has accepted. Returns false in place of an error.
  [[nodiscard]] bool complete_block_row(std::size_t row, ParseState& state, RowBatch& batch);
  void check_booked_row(const EventTime& time, std::string_view key);

  // Both return false if the row is skipped.
  [[nodiscard]] bool convert_or_skip_row(std::string_view row_text, ParseState& state, RowBatch& batch);
  [[nodiscard]] bool convert_row(std::string_view row_text, ParseState& state, RowBatch& batch);
  void add_omitted_key(const RowMeaning& meaning, RowBatch& batch);
  void add_skipped_key(RowBatch& batch);
  // For make_skipped_key. A skipped row need not state a side.
  [[nodiscard]] std::uint64_t hash_book_of_key() const {
    return schema_.has_global_keys() ? 0 : hash_omitted_scope(false);
  }
  // Whether the trade of an omitted row is a sale, or nullopt if the row does not state it.
  [[nodiscard]] std::optional<bool> read_omitted_side(const RowMeaning& meaning) const;
  [[nodiscard]] std::uint64_t hash_omitted_scope(bool is_sale) const;
  [[nodiscard]] std::string_view get_value(Role role) const;
  void read_time(EventTime& time);
  [[nodiscard]] EventTime read_other_time(const TimeFields& fields);
  void check_date(const EventTime& time);
  [[nodiscard]] std::int64_t read_sequence_number() const;
  [[nodiscard]] Amendment read_amendment(const RowMeaning& meaning, const RowValues& values, bool has_book);
  // Returns false if the row names no trade.
  [[nodiscard]] bool append_hidden_amendment(const RowMeaning& meaning, ParseState& state, RowBatch& batch);
  void append_row(const RowValues& values, RowAction action, std::string_view key, const EventTime& time,
                  std::int64_t sequence_number, const ParseState& state, RowBatch& batch) const;
  void check_repeated_path_values();
  void check_new_event(std::string_view key);
  // Whether a longer valid value in the current row's last field, that of `column_index`, could change the result.
  // `event` is the row's, or null if the row is skipped.
  [[nodiscard]] bool may_hide_truncation(std::size_t column_index, const Event* event) const;

  const FileLayout& layout_;
  const ColumnBinding& binding_;
  const Schema& schema_;
  BookDictionary& books_;
  CodeReader codes_;
  KeyReader keys_;
  KeyReader references_;
  TimeParser times_;
  std::optional<TimeParser> dates_;  // For the date column alone, if check_date() applies.
  std::string_view default_zone_;
  std::optional<std::string> original_time_zone_;  // Of that column, once a row has needed it.
  bool nets_accounts_;
  bool needs_event_check_;  // Whether check_new_event() can fail.
  Fields fields_;           // Of the current row, and then the values of the path.
  ColumnConverter columns_;
  std::uint64_t accepted_row_count_ = 0;
};

// The state before the first chunk.
[[nodiscard]] ParseState make_initial_state(const FileLayout& layout);
// After the last chunk. Throws InputError.
void check_file_end(const FileLayout& layout, const Schema& schema, const ParseState& state);

}  // namespace rankscan::replay::csv
