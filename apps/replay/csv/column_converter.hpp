// Converts a block of rows one column at a time. It accepts only a new trade whose values are spelled as earlier ones
// were, and that shows nothing new about its file. It never fails: RowConverter reads each row that it rejects.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "replay/csv/field_index.hpp"
#include "replay/csv/file_layout.hpp"
#include "replay/csv/row_batch.hpp"
#include "replay/schema/book_dictionary.hpp"
#include "replay/schema/code_reader.hpp"
#include "replay/schema/field_block.hpp"
#include "replay/schema/time_column.hpp"

namespace rankscan::replay::csv {

// The results for one block. Those of a rejected row have no meaning.
struct BlockResults {
  BlockValues<int> side_signs{};  // As in CodeReader::read_trade_sides().
  BlockValues<std::uint32_t> books{};
  BlockValues<Event> events{};
  BlockValues<EventTime> times{};
  BlockValues<Currency> currencies{};
  BlockValues<std::int64_t> sequence_numbers{};
  KeyColumn keys;
};

class ColumnConverter {
 public:
  // All outlive the converter. RowConverter fills `codes` and `books`, which are only looked up here.
  ColumnConverter(const FileLayout& layout, const Schema& schema, const CodeReader& codes, const BookDictionary& books,
                  std::string_view default_zone);

  // Converts the regular rows at the start of `text`, at most `max_row_count`, and returns their count. An accepted row
  // is valid after `state`, and after any later one that TableShape::expects_data_row().
  std::size_t convert_block(std::string_view text, std::size_t max_row_count, const ParseState& state);

  // Whether the caller must supply the events and the currencies, because their columns depend on each other. It always
  // supplies the sequence numbers, and each book that is absent.
  [[nodiscard]] bool omits_values() const noexcept { return omits_values_; }
  [[nodiscard]] const FieldBlock& get_block() const noexcept { return block_; }
  [[nodiscard]] BlockResults& get_results() noexcept { return results_; }
  [[nodiscard]] std::size_t get_row_offset(std::size_t row) const noexcept { return index_.get_row_offset(row); }

  // `index` is that in FileLayout::repeated_path_values. A field is accepted if it is that value, or the last other
  // spelling that RowConverter has accepted.
  [[nodiscard]] bool is_path_spelling(std::size_t index, std::string_view field) const noexcept {
    return field == path_spellings_[index] || field == layout_.repeated_path_values[index].second;
  }
  void set_path_spelling(std::size_t index, std::string_view field) { path_spellings_[index] = field; }

  // Appends the accepted rows [begin, end). The first is in the line `line`.
  void append_rows(std::size_t begin, std::size_t end, std::uint64_t line, RowBatch& batch) const;

 private:
  void load_fields(bool has_trailing_delimiter, const ParseState& state);
  void read_events(const ParseState& state);
  void read_currencies(std::size_t column);

  const FileLayout& layout_;
  const ColumnBinding& binding_;
  const Schema& schema_;
  const CodeReader& codes_;
  const BookDictionary& books_;
  bool omits_values_;
  std::vector<std::size_t> loaded_columns_;    // Of the file's own.
  std::vector<std::size_t> nullable_columns_;  // Whose readers do not know the declared null markers.
  std::string path_text_;                      // The values of the path, padded, with their offsets as in FieldColumn.
  std::vector<std::uint32_t> path_offsets_{0};
  std::vector<std::string> path_spellings_;

  FieldIndex index_;
  FieldBlock block_;
  KeyReader keys_;
  TimeColumnReader times_;
  TextIndex currency_indices_;  // Into currencies_, by text.
  std::vector<Currency> currencies_;
  BlockResults results_;
};

}  // namespace rankscan::replay::csv
