// Finds the header and the dialect of a table in the first bytes of a file.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "replay/csv/tokenizer.hpp"
#include "replay/schema/schema.hpp"

namespace rankscan::replay::csv {

// Detection sees only these first bytes, so it does not depend on how a file is divided into chunks.
inline constexpr std::size_t kHeadBytes = 256 << 10;
inline constexpr std::uint64_t kMaxHeaderLine = 100;

// The first wins a tie. The comma is last, since values in files with the other delimiters often contain one.
inline constexpr std::string_view kDelimiters = "\t;|,";

struct TablePosition {
  std::size_t offset = 0;
  std::uint64_t line = 1;
};

struct TableStart {
  Dialect dialect;
  std::vector<std::string> title_lines;
  std::vector<std::string> first_row;  // The header, if the table has one.
  TablePosition first_row_position;
  TablePosition second_row_position;
};

// Returns the first line with the highest score above 0, under the best delimiter. No line after one that reaches
// `sufficient_score` is tried. `schema` may declare the line and the dialect. Throws InputError if `head` is no text.
[[nodiscard]] std::optional<TableStart> find_table_start(std::string_view head, const Schema& schema,
                                                         const std::function<std::size_t(const Fields&)>& get_score,
                                                         std::size_t sufficient_score);

// The fields of one line. If its quotes are misplaced, as those of a title may be, they are ordinary characters.
[[nodiscard]] std::vector<std::string> split_line(std::string_view line, char delimiter);

}  // namespace rankscan::replay::csv
