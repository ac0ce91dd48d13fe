// Turns the rows of one CSV file into events. Throws InputError.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "replay/input/csv/amount_check.hpp"
#include "replay/input/csv/book_reader.hpp"
#include "replay/input/csv/column_agreement.hpp"
#include "replay/input/csv/csv_header.hpp"
#include "replay/input/csv/csv_options.hpp"
#include "replay/input/csv/csv_tokenizer.hpp"
#include "replay/input/csv/number_reader.hpp"
#include "replay/input/csv/recent_events.hpp"
#include "replay/input/csv/row_selector.hpp"
#include "replay/input/csv/row_time.hpp"
#include "replay/input/csv/side.hpp"
#include "replay/input/csv/symbol_table.hpp"
#include "replay/input/csv/table_shape.hpp"
#include "replay/input/event.hpp"

namespace rankscan::replay {

struct ParsedRow {
  Event event;
  RowDetails details;
};

// A copy continues from the same state, and can parse a later chunk of the file with a symbol table of its own.
class RowParser {
 public:
  // `header` outlives the parser. `currency_sign` is that of the preceding files.
  RowParser(const CsvHeader& header, const CsvOptions& options, std::string_view currency_sign);

  // Returns nullopt for a filtered row, an unexecuted order, a footer, and the header and its repetitions, as in
  // concatenated files.
  [[nodiscard]] std::optional<ParsedRow> parse_row(const CsvRow& row, SymbolTable& symbols);
  // Runs the checks that need the whole file.
  void finish() const;

  // Increases whenever a row settles a convention of the file, such as the decimal separator. A row that leaves it
  // unchanged gives the same event in every later state without a footer.
  [[nodiscard]] std::size_t get_revision() const noexcept;
  // The first line of the text below the table, or 0.
  [[nodiscard]] std::uint64_t get_footer_line() const noexcept { return shape_.get_footer_line(); }
  [[nodiscard]] std::uint64_t get_filtered_row_count() const noexcept { return filtered_row_count_; }
  [[nodiscard]] std::string_view get_currency_sign() const noexcept { return numbers_.get_currency_sign(); }
  [[nodiscard]] AmountSigns& get_amount_signs() noexcept { return amounts_.get_signs(); }

 private:
  [[nodiscard]] std::string_view get_value(const CsvRow& row, Column column) const;
  [[nodiscard]] const Side* read_side(const CsvRow& row) const;
  void check_is_no_other_header(const CsvRow& row) const;
  void check_comment_mark(const CsvRow& row);
  [[nodiscard]] bool skip_footer(const CsvRow& row);
  [[noreturn]] void throw_unknown_side(const CsvRow& row) const;
  std::int64_t read_value(const CsvRow& row, Column column);
  void check_is_unused(const CsvRow& row, Column column, std::string_view advice);
  Event read_event(const CsvRow& row);
  Event read_trade(const CsvRow& row, std::optional<bool> is_sale);
  Event read_dividend(const CsvRow& row);
  Event read_split(const CsvRow& row);
  ParsedRow read_cancellation(const CsvRow& row);
  void check_event(const CsvRow& row, const ParsedRow& parsed, SymbolTable& symbols);
  [[nodiscard]] RowTime read_time(const CsvRow& row) const;

  const CsvHeader& header_;
  const CsvColumns& columns_;
  TableShape shape_;
  NumberReader numbers_;
  RowSelector selector_;
  ColumnAgreement agreement_;
  AmountChecker amounts_;
  BookReader books_;
  RowOrder row_order_;
  std::uint64_t filtered_row_count_ = 0;
  // The conventions of the file. Each is set once.
  std::optional<bool> has_bare_marks_;  // The first field is only "#" or "//".
  std::optional<bool> has_comment_marks_;
  std::optional<bool> has_negative_sales_;
  bool has_signed_quantities_;  // Without a side column: an option or a negative quantity has confirmed it.
};

}  // namespace rankscan::replay
