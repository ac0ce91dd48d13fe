// Turns the rows of one CSV file into events. Throws InputError.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "replay/input/csv_header.hpp"
#include "replay/input/csv_options.hpp"
#include "replay/input/csv_tokenizer.hpp"
#include "replay/input/event.hpp"
#include "replay/input/number_reader.hpp"
#include "replay/input/symbol_table.hpp"

namespace rankscan::replay {

class RowParser {
 public:
  RowParser(const CsvHeader& header, const CsvOptions& options);

  // The first row is the header. Returns nullopt for it and its repetitions, as in concatenated files.
  [[nodiscard]] std::optional<Event> parse_row(const CsvRow& row);
  // Returns the symbols, after the checks that need the whole file.
  [[nodiscard]] const std::vector<std::string>& finish() const;

  // 0 until the header is parsed, and increases whenever a row changes the state. A row that leaves the state
  // unchanged has the same event in every later state.
  [[nodiscard]] std::size_t get_revision() const noexcept {
    return header_fields_.empty() ? 0 : 1 + numbers_.get_revision() + symbols_.get_symbols().size();
  }

 private:
  [[nodiscard]] std::string_view get_field(const CsvRow& row, Column column) const;
  void check_field_count(const CsvRow& row) const;
  std::int64_t read_value(const CsvRow& row, Column column, bool is_used);
  std::int64_t read_quantity(const CsvRow& row, EventKind kind, bool is_sale);

  CsvHeader header_;
  std::vector<std::string> header_fields_;
  NumberReader numbers_;
  SymbolTable symbols_;
};

}  // namespace rankscan::replay
