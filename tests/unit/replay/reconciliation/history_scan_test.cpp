#include "replay/reconciliation/history_scan.hpp"

#include <fmt/core.h>
#include <gtest/gtest.h>

namespace rankscan::replay {
namespace {

// Resetting every book for every file would take minutes.
TEST(BookScanner, AMergeOfManyFilesAndBooksChecksEachFileAlone) {
  constexpr std::uint32_t kFileCount = 400'000;
  InputLayout layout;
  layout.schema.merges_by_time = true;
  for (std::size_t book = 0; book < kMaxBookCount; ++book) {
    static_cast<void>(layout.books.find_or_add_book(fmt::format("S{}", book)));
  }
  layout.files.resize(kFileCount);
  layout.blocks.resize(kFileCount + 1);
  for (std::uint32_t block = 0; block <= kFileCount; ++block) {
    layout.blocks[block].file_index = std::min(block, kFileCount - 1);
  }
  const std::set<std::size_t> accepted_blocks;
  BookScanner scanner(layout, {}, layout.blocks.size(), accepted_blocks);
  // Each block is earlier than the previous one. Only the last two are in one file.
  for (std::uint32_t block = 0; block <= kFileCount; ++block) {
    BookRange range{block, {std::min(block, kFileCount - 1) % 3, {}}};
    range.book.history.times.first = {.nanoseconds = kFileCount - block, .base = TimeBase::kUtc};
    range.book.history.times.last = range.book.history.times.first;
    scanner.append_range(range);
  }
  EXPECT_EQ(scanner.finish_scan().end_block, kFileCount);
}

}  // namespace
}  // namespace rankscan::replay
