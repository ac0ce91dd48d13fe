#include <fmt/format.h>

#include <map>
#include <random>

#include "replay/reconciliation/key_folding.hpp"
#include "replay/reconciliation/row_block.hpp"
#include "unit/replay/reconciliation/converted_files.hpp"

namespace rankscan::replay::test {
namespace {

BlockKeys find_key_ranges(std::span<const std::string> keys, std::size_t batch_row_count) {
  BlockBuilder builder(Schema(), false, [](Bytes) {});
  for (; !keys.empty(); keys = keys.subspan(std::min(batch_row_count, keys.size()))) {
    RowBatch batch{.new_book_names = {"A"}};
    for (const std::string& key : keys.first(std::min(batch_row_count, keys.size()))) batch.keys.push_back(key);
    batch.events.resize(batch.keys.size());
    batch.actions.resize(batch.keys.size(), RowAction::kBook);
    builder.append_batch(batch);
  }
  return builder.finish_block().keys;
}

KeyRangeIndex index_blocks(const std::vector<BlockKeys>& blocks) {
  std::vector<const BlockKeys*> pointers(blocks.size());
  std::ranges::transform(blocks, pointers.begin(), [](const BlockKeys& block) { return &block; });
  return KeyRangeIndex(pointers);
}

TEST(KeyRanges, CountersOfSeveralVenuesNeedNoHashes) {
  std::vector<BlockKeys> blocks;
  for (int block = 0; block < 3; ++block) {
    std::vector<std::string> keys;
    for (int row = 900 * block; row < 900 * (block + 1); ++row) {
      keys.push_back(row % 4 == 0   ? fmt::format("XNYS-{:011}\x1f"
                                                    "2031-03-14",
                                                  row)
                     : row % 4 == 1 ? fmt::format("{}/B", 5000 - row)
                     : row % 4 == 2 ? std::to_string(row)
                                    : "");
    }
    blocks.push_back(find_key_ranges(keys, 448));
  }
  const KeyRangeIndex index = index_blocks(blocks);
  for (std::size_t block = 0; block < blocks.size(); ++block) EXPECT_FALSE(index.needs_hashes(block)) << block;
  EXPECT_EQ(index.find_block(fold_key("xnys00000001000", 1)), 1);
  EXPECT_EQ(index.find_block(fold_key("002002", 1)), 2);
  EXPECT_EQ(index.find_block(fold_key("4999/B", 1)), 0);
  EXPECT_EQ(index.find_block(fold_key("XNAS-00000001000", 1)), std::nullopt);
}

// Counters with rare steps back, in spellings that may fold to one value.
TEST(KeyRanges, EachKeyIsHashedOrIsUniqueAndCanBeLookedUp) {
  constexpr std::array kFormats{"{}",
                                "{:07}",
                                "T-{}",
                                "t{}",
                                "{}0",
                                "1{:05}",
                                "{}-A",
                                "{}\x1fX",
                                "{}\x1f"
                                "7",
                                "7\x1f{}",
                                "1.{}E6",
                                "{:030}",
                                "99999999999999999{:03}",
                                "{}ABCDEFGHIJKLMNOPQR"};
  std::mt19937_64 random(1);
  std::array<int, 2> block_counts{};  // Without and with hashes.
  for (int trial = 0; trial < 3000; ++trial) {
    const std::array formats{kFormats[random() % kFormats.size()], kFormats[random() % kFormats.size()]};
    std::vector<BlockKeys> blocks(1 + random() % 5);
    std::multimap<std::uint64_t, std::uint32_t> blocks_by_value;
    std::uint64_t counter = std::array{0, 980, 99'950}[random() % 3];
    for (std::uint32_t block = 0; block < blocks.size(); ++block) {
      std::vector<std::string> keys(1 + random() % 40);
      for (std::string& key : keys) {
        counter = random() % 100 == 0 ? counter - std::min(counter, random() % 30) : counter + 1;
        key = fmt::format(fmt::runtime(formats[random() % 2]), counter);
        blocks_by_value.emplace(fold_key(key, 1), block);
      }
      blocks[block] = find_key_ranges(keys, 1 + random() % 40);
    }
    const KeyRangeIndex index = index_blocks(blocks);
    for (const auto& [value, block] : blocks_by_value) {
      ++block_counts[index.needs_hashes(block) ? 1 : 0];
      if (index.needs_hashes(block)) continue;
      ASSERT_EQ(blocks_by_value.count(value), 1) << trial;
      ASSERT_EQ(index.find_block(value), block) << trial;
    }
  }
  EXPECT_GT(std::ranges::min(block_counts), 30'000);
}

TEST(KeyRanges, AmendmentsFindTradesInBlocksWithAndWithoutHashes) {
  const std::string header = "id,ref,action,sequence number,symbol,side,quantity,price\n";
  const std::vector<std::string> texts{header + "K1,,N,1,S,buy,1,1\nK2,,N,2,S,buy,2,1\nK3,,N,3,S,buy,3,1\n",
                                       header + "K7,,N,4,S,buy,7,1\nK5,,N,5,S,buy,5,1\nK6,,N,6,S,buy,6,1\n",
                                       header + "K8,,N,7,S,buy,8,1\nK2,,X,8,S,buy,2,1\nK9,K5,C,9,S,buy,50,1\n"};
  std::vector<std::int64_t> quantities;
  for (const Event& event : convert_files(texts, make_amendment_schema()).batch.events) {
    quantities.push_back(event.quantity / kQuantityScale);
  }
  EXPECT_EQ(quantities, (std::vector<std::int64_t>{1, 3, 7, 50, 6, 8}));
  for (const char* const key : {"K3", "K6"}) {
    const std::vector<std::string> repeating{texts[0], texts[1], header + key + ",K1,C,7,S,buy,9,1\n"};
    EXPECT_THAT([&] { convert_files(repeating, make_amendment_schema()); },
                is_refused_with("repeats that of an earlier row"));
  }
}

}  // namespace
}  // namespace rankscan::replay::test
