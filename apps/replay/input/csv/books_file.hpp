// The CSV file of --opening and --closing: one row for each book. Throws InputError or std::system_error.
#pragma once

#include <array>
#include <filesystem>
#include <span>
#include <string>
#include <vector>

#include "rankscan/affine.hpp"
#include "replay/input/book_table.hpp"
#include "replay/input/csv/csv_options.hpp"
#include "replay/input/event.hpp"

namespace rankscan::replay {

// In the order of AffineState.
inline constexpr std::array<const char*, kStateSize> kStateNames{"position", "cash", "fees"};
inline constexpr std::array<int, kStateSize> kStateDecimals{kQuantityDecimals, kMoneyDecimals, kMoneyDecimals};

struct NamedBook {
  std::string name;  // See book_name.hpp.
  AffineState state{};

  friend bool operator==(const NamedBook&, const NamedBook&) = default;
};

// What a file states about its books apart from their values.
struct BookDetails {
  std::vector<BookProperties> properties;  // By book.
  std::vector<OwnerColumn> owners;         // The columns that must equal the trades' columns of their names.
};

// The names are distinct. The formatting may vary as that of a trade file may. `trade_owners` determines which columns
// enter `details`.
[[nodiscard]] std::vector<NamedBook> read_books_file(const std::filesystem::path& path,
                                                     SymbolCase symbol_case = SymbolCase::kDistinct,
                                                     std::optional<char> decimal_separator = std::nullopt,
                                                     BookDetails* details = nullptr,
                                                     const OwnerTable& trade_owners = {});

[[nodiscard]] std::string format_books_file(std::span<const NamedBook> books);

// True for a pipe or a terminal, which is written directly.
[[nodiscard]] bool is_stream(const std::filesystem::path& path);
// Fails unless `path` is absent, empty or a closing file.
void check_is_replaceable(const std::filesystem::path& path);
// Fails unless `path` is a stream, or is replaceable and in a writable directory.
void check_books_file_destination(const std::filesystem::path& path);

}  // namespace rankscan::replay
