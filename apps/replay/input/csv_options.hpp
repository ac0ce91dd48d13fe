#pragma once

#include <cstdint>
#include <optional>
#include <string>

namespace rankscan::replay {

enum class SymbolCase : std::uint8_t {
  kConsistent,  // Two symbols that differ only in letter case are an error.
  kUpper,       // They are one book, named in upper case.
  kDistinct,    // They are two books.
};

// What is left unset is inferred from the file, and is an error if the file is ambiguous.
struct CsvOptions {
  std::string symbol_column;
  std::string side_column;
  std::string quantity_column;
  std::string price_column;
  std::optional<char> decimal_separator;
  SymbolCase symbol_case = SymbolCase::kConsistent;
};

}  // namespace rankscan::replay
