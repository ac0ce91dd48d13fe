// Finds the book of a CSV row, and checks that all rows of a book belong together. Throws InputError.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "replay/input/csv/csv_columns.hpp"
#include "replay/input/csv/csv_row.hpp"
#include "replay/input/csv/symbol_table.hpp"
#include "replay/input/event.hpp"

namespace rankscan::replay {

// What a share has in the columns of an option. Its "expiration" may be the time in force of its order.
[[nodiscard]] bool is_placeholder(std::string_view column_name, std::string_view value);

// Fails, without a line number, if a spreadsheet has replaced a part of `name` by an error or a rounded number.
void check_name_is_intact(const BookName& name);

class BookReader {
 public:
  // `columns` outlives the reader.
  explicit BookReader(const CsvColumns& columns) : columns_(columns) {}

  // Returns the index in `symbols`.
  [[nodiscard]] std::uint32_t read_book(const CsvRow& row, const Event& event, SymbolTable& symbols);
  // The values of the ignored account columns, or empty.
  // Line feeds separate the nonempty values of several columns.
  [[nodiscard]] std::string read_netted_account(const CsvRow& row) const;

 private:
  [[nodiscard]] std::string_view read_symbol(const CsvRow& row);
  void check_properties(const CsvRow& row, const BookName& name, std::uint32_t book, bool is_trade,
                        SymbolTable& symbols) const;
  void check_security_ids(const CsvRow& row, const BookName& name, std::uint32_t book, SymbolTable& symbols) const;
  void check_contract(const CsvRow& row, const BookName& name, std::uint32_t book, SymbolTable& symbols);
  [[nodiscard]] std::string get_contract_advice() const;

  const CsvColumns& columns_;
  // Both are reused, so that a row does not allocate.
  std::string symbol_;
  std::string contract_;
};

}  // namespace rankscan::replay
