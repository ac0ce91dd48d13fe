// Numbers the symbols of a CSV file in order of first appearance.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <unordered_map>
#include <vector>

#include "replay/input/csv_options.hpp"

namespace rankscan::replay {

class SymbolTable {
 public:
  explicit SymbolTable(SymbolCase symbol_case) : symbol_case_(symbol_case) {}

  // Returns the book index. `line` is for the message of InputError.
  [[nodiscard]] std::uint32_t find_or_add_book(std::string_view symbol, std::uint64_t line);
  [[nodiscard]] const std::vector<std::string>& get_symbols() const noexcept { return symbols_; }
  [[nodiscard]] SymbolCase get_symbol_case() const noexcept { return symbol_case_; }

 private:
  SymbolCase symbol_case_;
  std::vector<std::string> symbols_;
  std::unordered_map<std::string, std::uint32_t> books_;  // Keys are in upper case, except under kDistinct.
  std::string key_;                                       // Reused, so that a lookup does not allocate.
};

}  // namespace rankscan::replay
