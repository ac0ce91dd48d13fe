#include "replay/migration/legacy_books.hpp"

#include <algorithm>
#include <array>
#include <cmath>

#include "replay/input/book_name.hpp"
#include "replay/input/text.hpp"

namespace rankscan::replay {
namespace {

constexpr double kSumTolerance = 1e-4;  // Relative. A spreadsheet rounds its sums.

bool has_total_label(const BookRow& book) {
  const BookName name = split_book_name(book.name);
  return std::ranges::any_of(std::array{name.account, name.symbol},
                             [](std::string_view part) { return is_total_label(part) || is_subtotal_label(part); });
}

// Whether the position and the cash of the last row are the sums of some rows directly above it.
bool is_sum_of_preceding_rows(std::span<const BookRow> books) {
  const AffineState& total = books.back().state;
  if (total[kPosition] == 0 && total[kCash] == 0) return false;
  std::array<double, 2> sums{};
  const auto add_and_compare = [&](const BookRow& book, std::size_t index) {
    sums[index] += static_cast<double>(book.state[index]);
    const auto expected = static_cast<double>(total[index]);
    return std::abs(sums[index] - expected) <= kSumTolerance * std::abs(expected);
  };
  return std::any_of(books.rbegin() + 1, books.rend(), [&](const BookRow& book) {
    const bool has_position = add_and_compare(book, kPosition);
    return add_and_compare(book, kCash) && has_position;
  });
}

}  // namespace

std::optional<std::size_t> find_edited_legacy_row(std::span<const BookRow> books) {
  const auto has_comment_mark = [](const BookRow& book) { return book.name.starts_with('#'); };
  const bool is_mark_usual = books.size() > 1 && std::ranges::all_of(books, has_comment_mark);
  for (std::size_t row = 0; row < books.size(); ++row) {
    if ((has_comment_mark(books[row]) && !is_mark_usual) ||
        (has_total_label(books[row]) && is_sum_of_preceding_rows(books.first(row + 1)))) {
      return row;
    }
  }
  return std::nullopt;
}

}  // namespace rankscan::replay
