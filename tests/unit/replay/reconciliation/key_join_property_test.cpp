// Compares the join with a sequential oracle, under any division into files and batches and with colliding hashes.
#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <optional>
#include <random>

#include "unit/replay/reconciliation/converted_files.hpp"

namespace rankscan::replay::test {
namespace {

struct FeedRow {
  std::string key;
  std::string reference;  // Empty if `key` names the trade.
  char action = 'N';
  int time = 0;
  int symbol = 0;
  int quantity = 0;

  friend bool operator==(const FeedRow&, const FeedRow&) = default;
};

struct Outcome {
  std::vector<std::pair<int, int>> trades;  // The symbol and the quantity.
  std::optional<std::size_t> refused_row;
};

// Applies the rows one by one, and remembers everything.
class Oracle {
 public:
  explicit Oracle(bool skips_duplicates) : skips_duplicates_(skips_duplicates) {}

  Outcome apply_rows(const std::vector<FeedRow>& rows) {
    Outcome outcome;
    for (std::size_t index = 0; index < rows.size() && !outcome.refused_row; ++index) {
      if (!apply_row(rows[index])) outcome.refused_row = index;
    }
    for (const Trade& trade : trades_) {
      if (trade.latest.action != 'X') outcome.trades.emplace_back(trade.latest.symbol, trade.latest.quantity);
    }
    return outcome;
  }

 private:
  struct Trade {
    FeedRow original;
    FeedRow latest;
  };
  struct Definition {
    char action;
    std::size_t trade;
  };

  bool apply_row(const FeedRow& row) {
    if (skips_duplicates_ && std::ranges::count(applied_rows_, row) > 0) return true;
    applied_rows_.push_back(row);
    if (row.action == 'N') {
      trades_.push_back({row, row});
      return definitions_.emplace(row.key, Definition{'N', trades_.size() - 1}).second;
    }
    const auto target = definitions_.find(row.reference.empty() ? row.key : row.reference);
    if (target == definitions_.end() || target->second.action == 'X') return false;
    Trade& trade = trades_[target->second.trade];
    const auto has_values = [&](const FeedRow& other) {
      return other.symbol == row.symbol && other.quantity == row.quantity;
    };
    if (trade.latest.action == 'X' || (row.action == 'X' && !has_values(trade.latest) && !has_values(trade.original))) {
      return false;
    }
    trade.latest = row;
    return row.reference.empty() || row.reference == row.key ||
           definitions_.emplace(row.key, Definition{row.action, target->second.trade}).second;
  }

  bool skips_duplicates_;
  std::vector<FeedRow> applied_rows_;
  std::vector<Trade> trades_;
  std::map<std::string, Definition> definitions_;
};

// One row in about `fault_interval` is random, and so probably invalid. Without `has_chains`, no correction has a key
// of its own, so that each block joins its keys unless one repeats.
std::vector<FeedRow> make_feed(std::mt19937& random, std::size_t row_count, unsigned fault_interval, bool has_chains) {
  std::vector<FeedRow> rows;
  std::vector<std::vector<FeedRow>> live_trades;  // The rows of each.
  const auto draw = [&](std::size_t count) { return static_cast<int>(random() % count); };
  while (rows.size() < row_count) {
    const auto index = static_cast<int>(rows.size());
    FeedRow row{fmt::format("K{}", index), "", 'N', index, draw(3), 1 + draw(1000)};
    if (draw(fault_interval) == 0) {
      row.action = "NXC"[draw(3)];
      (row.action == 'N' || draw(2) == 0 ? row.key : row.reference) = fmt::format("K{}", draw(row_count));
      if (!has_chains && row.action == 'C' && !row.reference.empty()) row.key = row.reference;
    } else if (live_trades.empty() || draw(5) < 2) {
      live_trades.push_back({row});
    } else {
      // The first trades get long chains.
      const auto trade = live_trades.begin() + draw(1 + draw(live_trades.size()));
      const std::string target = (draw(4) == 0 ? (*trade)[draw(trade->size())] : trade->back()).key;
      (draw(4) == 0 ? row.key : row.reference) = target;
      row.action = draw(6) == 0 ? 'X' : 'C';
      if (!has_chains && row.action == 'C') row.key = target;
      if (row.action == 'X') {
        row.symbol = trade->back().symbol;
        row.quantity = trade->back().quantity;
        live_trades.erase(trade);
      } else {
        trade->push_back(row);
      }
    }
    rows.push_back(row);
  }
  return rows;
}

struct Delivery {
  std::vector<FeedRow> rows;
  std::vector<std::string> texts;
  std::vector<std::string> locations;  // Of each row.
};

// With `overlaps`, a file may begin with the last rows of the previous one.
Delivery divide_into_files(std::mt19937& random, const std::vector<FeedRow>& feed, bool overlaps) {
  Delivery delivery;
  for (std::size_t begin = 0, end = 0; end < feed.size(); begin = overlaps ? random() % (end + 1) : end) {
    end = std::min(feed.size(), end + 1 + feed.size() / 8 + random() % feed.size());
    std::string& text = delivery.texts.emplace_back("id,ref,action,sequence number,symbol,side,quantity,price\n");
    for (std::size_t index = begin; index < end; ++index) {
      const FeedRow& row = delivery.rows.emplace_back(feed[index]);
      text += fmt::format("{},{},{},{},S{},buy,{},1\n", row.key, row.reference, row.action, row.time, row.symbol,
                          row.quantity);
      delivery.locations.push_back(
          fmt::format("/{}: line {}: ", static_cast<char>('a' + delivery.texts.size() - 1), index - begin + 2));
    }
  }
  return delivery;
}

ReconciliationLimits draw_limits(std::mt19937& random) {
  const auto choose = [&](std::initializer_list<std::uint64_t> values) {
    return values.begin()[random() % values.size()];
  };
  return {.thread_count = choose({1, 2, 5}),
          .chunk_bytes = choose({1, 300, 1 << 16}),
          .block_row_count = choose({5, 30, 0}),
          .range_bytes = choose({400, 0}),
          .partition_bytes = choose({2000, 1 << 20}),
          .spill_memory_bytes = choose({0, 2000, 1 << 20}),
          .sort_run_length = choose({1, 3, 1024}),
          .merge_fan_in = choose({2, 64}),
          .hash_mask = choose({0, 3, 0xf000'0000'0000'0003, UINT64_MAX})};
}

TEST(KeyJoinProperty, AgreesWithASequentialOracle) {
  int refusal_count = 0;
  constexpr int kSeedCount = 450;
  for (int seed = 0; seed < kSeedCount; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    const bool skips_duplicates = seed % 2 == 0;
    const std::vector<FeedRow> feed = make_feed(random, 1 + random() % 120, seed % 3 == 0 ? 25 : 100'000, seed < 300);
    const Delivery delivery = divide_into_files(random, feed, skips_duplicates);
    const Outcome expected = Oracle(skips_duplicates).apply_rows(delivery.rows);
    const Schema schema =
        with_policy(skips_duplicates ? DuplicatePolicy::kSkip : DuplicatePolicy::kRefuse, make_amendment_schema());
    const ReconciliationLimits limits = draw_limits(random);
    if (expected.refused_row) {
      ++refusal_count;
      EXPECT_THAT([&] { convert_files(delivery.texts, schema, limits); },
                  is_refused_with("^[^ ]*" + delivery.locations[*expected.refused_row]));
      continue;
    }
    const ConvertedFiles converted = convert_files(delivery.texts, schema, limits);
    std::vector<std::pair<int, int>> trades;
    trades.reserve(converted.batch.events.size());
    for (const Event& event : converted.batch.events) {
      trades.emplace_back(converted.metadata.book_names[event.book][1] - '0', event.quantity / kQuantityScale);
    }
    ASSERT_EQ(trades, expected.trades);
  }
  EXPECT_GT(refusal_count, kSeedCount / 10);
  EXPECT_LT(refusal_count, kSeedCount / 2);
}

}  // namespace
}  // namespace rankscan::replay::test
