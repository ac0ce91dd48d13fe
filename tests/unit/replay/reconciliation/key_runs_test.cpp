#include "replay/reconciliation/key_runs.hpp"

#include <fmt/format.h>

#include <random>
#include <set>

#include "replay/reconciliation/hash_filter.hpp"
#include "unit/replay/reconciliation/converted_files.hpp"

namespace rankscan::replay::test {
namespace {

// The error, or else the notices and the events with their lines.
std::string describe_conversion(TradeInput input) {
  std::string description;
  input.on_notice = [&](std::string_view notice) { description += fmt::format("{}\n", notice); };
  try {
    const EventBatch batch = convert_input(input).batch;
    for (std::size_t index = 0; index < batch.events.size(); ++index) {
      description += fmt::format("{} {}\n", batch.annotations.source_rows[index].line, batch.events[index].quantity);
    }
    return description;
  } catch (const InputError& error) {
    return fmt::format("refused: {}", error.what());
  }
}

// Runs of equal or different trades with few keys, each of which may be followed by amendments.
std::string make_runs(std::mt19937& random) {
  std::string text = "trade id,exec ref id,status,account,symbol,side,quantity,price\n";
  const bool has_different_values = random() % 3 == 0;
  for (std::size_t run = 0, run_count = 1 + random() % 3; run < run_count; ++run) {
    const std::string key = fmt::format("K{}", random() % 2);
    const char* const side = random() % 4 == 0 ? "sell" : "buy";
    std::uint64_t quantity = 1 + random() % 2;
    for (std::size_t row = 0, row_count = 1 + random() % 9; row < row_count; ++row) {
      if (has_different_values && random() % 2 == 0) ++quantity;
      text += fmt::format("{},,,A,X,{},{},1\n", key, side, quantity);
      if (random() % 8 == 0) text += fmt::format("L{}-{},,,A,X,buy,5,1\n", run, row);
    }
    std::string reference = key;
    for (std::size_t row = 0, row_count = random() % 3; row < row_count; ++row) {
      const std::string own_key = random() % 2 == 0 ? reference : fmt::format("C{}-{}", run, row);
      const char* const status = random() % 2 == 0 ? "Trade Cancel" : "Trade Correct";
      text += fmt::format("{},{},{},{},X,{},{},1\n", own_key, std::exchange(reference, own_key), status,
                          random() % 8 == 0 ? 'B' : 'A', side, quantity);
    }
  }
  return text;
}

// A block of one row has no run.
TEST(KeyRuns, OmittedRowsChangeNoEventCountOrMessage) {
  const int seed_count = std::getenv("RANKSCAN_WHOLE_SWEEP") != nullptr ? 2000 : 80;
  int refusal_count = 0;
  for (int seed = 0; seed < seed_count; ++seed) {
    std::mt19937 random(seed);
    Schema schema = with_policy(std::array{DuplicatePolicy::kRefuse, DuplicatePolicy::kKeep, DuplicatePolicy::kSkip,
                                           DuplicatePolicy::kSkip}[seed % 4]);
    schema.reinstates_cancelled_trades = random() % 2 == 0;
    if (random() % 2 == 0) schema.declare_column("trade id", Role::kKey);
    if (random() % 2 == 0) schema.filters = {{"account", "A"}};
    const InputDirectory directory;
    const std::string text = make_runs(random);
    TradeInput input{.paths = directory.write_files({text}), .schema = schema, .limits = {.thread_count = 1}};
    const std::string description = describe_conversion(input);
    input.limits = {.thread_count = 1, .chunk_bytes = 1, .block_row_count = 1, .range_bytes = 1 << 20};
    ASSERT_EQ(description, describe_conversion(input)) << seed << '\n' << text;
    refusal_count += description.starts_with("refused") ? 1 : 0;
  }
  EXPECT_GT(refusal_count, seed_count / 4);
  EXPECT_LT(refusal_count, seed_count * 7 / 8);
}

TEST(KeyRuns, AnOmittedTradeStillStandsForTheCheckOfFilters) {
  std::string text = "trade id,status,account,symbol,side,quantity,price\n";
  for (int row = 0; row < 6; ++row) text += "K,,A,X,buy,1,1\n";
  text += "K,Trade Cancel,B,X,buy,1,1\n";
  for (int row = 0; row < 4; ++row) text += "K,Trade Cancel,A,X,buy,1,1\n";
  expect_refusal({text}, "line 8: a filter omits",
                 with_policy(DuplicatePolicy::kSkip, {.filters = {{"account", "A"}}}));
}

TEST(KeyRuns, TheSentRowsOfAKeyDoNotGrowWithItsRows) {
  constexpr std::uint64_t kRowCount = 1000;
  constexpr std::uint64_t kAmendmentCount = 1;
  for (const DuplicatePolicy policy : {DuplicatePolicy::kRefuse, DuplicatePolicy::kSkip, DuplicatePolicy::kKeep}) {
    for (const bool has_different_values : {false, true}) {
      std::vector<std::uint64_t> sent_indices;
      std::uint64_t omitted_row_count = 0;
      std::uint64_t skipped_row_count = 0;
      KeyRunFilter filter(with_policy(policy), kAmendmentCount,
                          {[&](const Row& row, std::uint32_t row_count) {
                             sent_indices.push_back(row.index);
                             omitted_row_count += row_count;
                           },
                           [&](std::uint64_t) { ++skipped_row_count; }});
      for (std::uint64_t index = 0; index < kRowCount; ++index) {
        filter.add_row({.index = index,
                        .event = make_whole_trade(has_different_values ? static_cast<std::int64_t>(index) : 1, 1),
                        .action = index == kRowCount / 2 ? RowAction::kCancel : RowAction::kBook,
                        .key = "K"});
      }
      filter.finish_block();
      EXPECT_THAT(sent_indices, testing::IsSupersetOf({0, 1, 499, 500, 501, 502, 999}));
      EXPECT_LE(sent_indices.size(), 13);
      EXPECT_EQ(sent_indices.size() + omitted_row_count, kRowCount);
      EXPECT_EQ(skipped_row_count, policy == DuplicatePolicy::kSkip && !has_different_values ? omitted_row_count : 0);
    }
  }
}

TEST(KeyRuns, TheHashesOfAFrequentKeyAreDividedAmongThePartitions) {
  constexpr std::uint32_t kBlockCount = 64;
  constexpr std::uint32_t kRowCount = 100;
  std::vector<std::vector<std::byte>> partitions(16);
  HashWriter writer(partitions.size(), [&](std::size_t partition, Bytes run) {
    partitions[partition].insert(partitions[partition].end(), run.begin(), run.end());
  });
  for (std::uint32_t block = 0; block <= kBlockCount; ++block) {
    writer.begin_block(block, kRowCount);
    for (std::uint32_t row = 0; row < (block < kBlockCount ? kRowCount : 1); ++row) writer.add_hash({7, 1, 2}, row);
    writer.finish_block();
  }
  std::set<std::pair<std::uint32_t, std::uint32_t>> reported_rows;
  for (const std::vector<std::byte>& runs : partitions) {
    EXPECT_LT(runs.size(), sizeof(std::uint64_t) * kBlockCount * kRowCount / 4);
    find_repeated_hashes({[&](const auto& visit_runs) { visit_runs(runs); },
                          [&](std::uint32_t block, std::uint32_t row) { reported_rows.emplace(block, row); }});
  }
  EXPECT_EQ(reported_rows.size(), kBlockCount * kRowCount + 1);
}

}  // namespace
}  // namespace rankscan::replay::test
