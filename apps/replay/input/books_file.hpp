// The CSV file of --opening and --closing: one row for each book. Throws InputError or std::system_error.
#pragma once

#include <array>
#include <filesystem>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "replay/input/book_row.hpp"
#include "replay/input/event.hpp"
#include "replay/schema/schema.hpp"

namespace rankscan::replay {

inline constexpr std::size_t kMaxBooksFileBytes = kMaxBookCount * 2048;
// In the order of AffineState.
inline constexpr std::array<int, kStateSize> kStateDecimals{kQuantityDecimals, kMoneyDecimals, kMoneyDecimals};

struct BooksFileOptions {
  SymbolCase symbol_case = SymbolCase::kDistinct;
  std::optional<char> decimal_separator{};  // It does not apply to a file that is as a replay has written it.
  std::optional<DateLayout> date_layout{};
  std::vector<std::string> ignored_columns{};
  std::vector<std::string> null_markers{};
  bool allows_missing_line_end = false;
};

// The names are distinct. The formatting may vary as that of a trade file may, but each column must be known or
// ignored.
[[nodiscard]] std::vector<BookRow> read_books_file(const std::filesystem::path& path,
                                                   const BooksFileOptions& options = {});

// Release 0.4.0 has not recorded fee settlements, so any event that it has closed or converted may have been one.
void assume_final_settlement(BookRow& book) noexcept;

// Renames each book whose name `input_names` has only in the Unicode form NFC, which the reader of trades produces.
void adopt_composed_names(std::span<BookRow> books, std::span<const std::string> input_names);

[[nodiscard]] std::string format_books_file(std::span<const BookRow> books);

// Whether `text` is a whole closing file of this or an earlier release, with its numbers as that release wrote them.
[[nodiscard]] bool is_closing_text(std::string_view text);

}  // namespace rankscan::replay
