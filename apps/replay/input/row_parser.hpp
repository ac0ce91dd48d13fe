// Turns the rows of one CSV file into events. Throws InputError.
#pragma once

#include <optional>
#include <span>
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

  // A parser in this state that has no symbols, for a later chunk of the file. Requires has_header().
  [[nodiscard]] RowParser make_chunk_parser() const;
  // Adds a chunk parser's symbols, and returns the index of each in this parser. If that fails, it returns nullopt,
  // and parsing the chunk with this parser throws the error.
  [[nodiscard]] std::optional<std::vector<std::uint32_t>> merge_symbols(std::span<const std::string> symbols);

  [[nodiscard]] bool has_header() const noexcept { return !header_fields_.empty(); }
  [[nodiscard]] const std::vector<std::string>& get_symbols() const noexcept { return symbols_.get_symbols(); }
  // Increases whenever a row changes the inference of the decimal separator. A row that leaves it unchanged has the
  // same quantity and price in every later state.
  [[nodiscard]] std::size_t get_revision() const noexcept { return numbers_.get_revision(); }

 private:
  RowParser(const CsvHeader& header, std::vector<std::string> header_fields, NumberReader numbers,
            SymbolCase symbol_case);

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
