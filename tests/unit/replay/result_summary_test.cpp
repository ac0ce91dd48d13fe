#include <fmt/format.h>
#include <gtest/gtest.h>

#include <random>

#include "replay/worker/launcher_closing.hpp"

namespace rankscan::replay::test {
namespace {

// The summary of books whose hashes are random.
ResultSummary summarize_books(std::size_t book_count, std::size_t reversal_count) {
  std::mt19937_64 generator(book_count);
  std::vector<BookRow> books;
  for (std::size_t index = 0; index < book_count; ++index) {
    BookRow& book = books.emplace_back(
        BookRow{.name = fmt::format("S{}", index), .last_event_hash = generator(), .last_trade_hash = generator()});
    while (book.reversal_ids.size() < reversal_count) book.reversal_ids.push_back(generator());
  }
  return summarize_result({}, ClosingBooks(std::move(books)), false, 1);
}

TEST(ResultSummary, TradeAndReversalHashesHaveTheirOwnLimit) {
  const ResultSummary summary = summarize_books(300, 12);
  EXPECT_GT(summary.compressed_books.size(), 2 * kMaxSummaryBaseBooksBytes);
  EXPECT_EQ(parse_result_summary(format_result_summary(summary)).value().compressed_books, summary.compressed_books);
  EXPECT_TRUE(summarize_books(300, kMaxReversalIdCount).compressed_books.empty());
  EXPECT_TRUE(summarize_books(2000, 0).compressed_books.empty());
}

}  // namespace
}  // namespace rankscan::replay::test
