// Finds the header row of a CSV file, its delimiter and the columns that a replay reads.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <string_view>

#include "replay/input/csv_options.hpp"

namespace rankscan::replay {

inline constexpr std::uint64_t kMaxHeaderLine = 100;

enum Column : std::size_t { kSymbolColumn, kSideColumn, kQuantityColumn, kPriceColumn, kColumnCount };

struct CsvHeader {
  char delimiter = ',';
  std::size_t offset = 0;  // Of the header row in the text.
  std::uint64_t line = 1;
  std::array<std::size_t, kColumnCount> field_indices{};
};

// The header is the first row that has all the columns under one of the delimiters. `text` is the start of the file.
// Throws InputError if there is none, if a column is ambiguous, or if an event precedes it.
[[nodiscard]] CsvHeader find_csv_header(std::string_view text, const CsvOptions& options);

}  // namespace rankscan::replay
