#include "replay/input/symbol_table.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "replay/input/event.hpp"
#include "replay/input/input_error.hpp"
#include "replay/input/text.hpp"

namespace rankscan::replay {
namespace {

// Symbols are printed in tables and JSON.
void check_symbol(std::string_view symbol, std::uint64_t line) {
  if (symbol.empty() || symbol.size() > kMaxSymbolBytes || !is_printable_utf8(symbol)) {
    throw InputError(
        fmt::format("line {}: symbol {} is invalid; expected 1 to {} bytes of UTF-8 without control characters", line,
                    quote_value(symbol), kMaxSymbolBytes));
  }
}

}  // namespace

std::uint32_t SymbolTable::find_or_add_book(std::string_view symbol, std::uint64_t line) {
  key_ = symbol;
  if (symbol_case_ != SymbolCase::kDistinct) {
    std::ranges::transform(key_, key_.begin(), to_upper);
  }
  if (const auto entry = books_.find(key_); entry != books_.end()) {
    if (symbol_case_ == SymbolCase::kConsistent && symbols_[entry->second] != symbol) {
      throw InputError(fmt::format(
          "line {}: symbol {} differs from {} only in letter case; pass --symbol-case upper for one book, or "
          "--symbol-case distinct for two",
          line, quote_value(symbol), quote_value(symbols_[entry->second])));
    }
    return entry->second;
  }
  check_symbol(symbol, line);
  if (symbols_.size() == kMaxBookCount) {
    throw InputError(fmt::format("line {}: symbol {} exceeds the limit of {} books; split the file by symbol", line,
                                 quote_value(symbol), kMaxBookCount));
  }
  symbols_.emplace_back(symbol_case_ == SymbolCase::kUpper ? key_ : symbol);
  return books_[key_] = static_cast<std::uint32_t>(symbols_.size() - 1);
}

}  // namespace rankscan::replay
