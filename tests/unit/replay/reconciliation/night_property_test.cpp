// Feeds with all kinds of events and amendments, against an oracle that knows which trade each amendment names.
#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <optional>
#include <random>

#include "unit/replay/reconciliation/night_replay.hpp"

namespace rankscan::replay::test {
namespace {

using Books = std::map<std::string, AffineState>;  // Without those that are zero.

struct FeedRow {
  std::string key;
  std::string reference{};
  char action = 'N';
  std::size_t minute = 0;
  std::optional<std::size_t> original_minute{};
  std::string account{};
  std::string symbol{};
  std::string side{};
  std::int64_t quantity = 0;
  std::int64_t price = 0;
  std::size_t trade_index = 0;  // Of the row that it amends, or its own.

  [[nodiscard]] bool is_trade() const { return side == "buy" || side == "sell"; }
};
using Feed = std::vector<FeedRow>;

std::string format_minute(std::size_t minute) {
  return fmt::format("2031-03-{}T{:02}:{:02}Z", 10 + minute / 1440, minute / 60 % 24, minute % 60);
}

std::string format_rows(std::span<const FeedRow> rows) {
  std::string text = "id,ref,action,time,traded,account,symbol,side,quantity,price\n";
  for (const FeedRow& row : rows) {
    text += fmt::format("{},{},{},{},{},{},{},{},{},{}\n", row.key, row.reference, row.action,
                        format_minute(row.minute), row.original_minute ? format_minute(*row.original_minute) : "",
                        row.account, row.symbol, row.side, row.quantity, row.price);
  }
  return text;
}

void apply_event(const FeedRow& row, AffineState& book) {
  auto& [position, cash, fees] = book;
  const Int128 price = Int128{row.price} * kPriceScale;
  if (row.is_trade()) {
    const Int128 quantity = Int128{row.side == "buy" ? row.quantity : -row.quantity} * kQuantityScale;
    position += quantity;
    cash -= quantity * price;
    fees += row.quantity * price * kQuantityScale / 100;
  } else if (row.side == "split") {
    position *= row.quantity;
  } else if (row.side == "dividend") {
    cash += position * price;
  } else if (row.side == "financing") {
    fees += position * price;
  } else if (row.side == "close-out") {
    cash += std::exchange(position, 0) * price;
  } else {
    cash -= std::exchange(fees, 0);
  }
}

Books compute_books(const Feed& feed) {
  std::map<std::size_t, const FeedRow*> events;
  for (const FeedRow& row : feed) events[row.trade_index] = &row;
  Books books;
  for (const auto& [index, row] : events) {
    if (row->action == 'N' || row->action == 'C') apply_event(*row, books[row->account + '\x1F' + row->symbol]);
  }
  std::erase_if(books, [](const auto& book) { return book.second == AffineState{}; });
  return books;
}

Books parse_books(const std::string& closing) {
  Books books;
  for (const BookRow& row : parse_closing_text(closing)) {
    if (row.state != AffineState{}) books[row.name] = row.state;
  }
  return books;
}

template <typename Function>
std::optional<std::string> try_replay(const Function& replay, std::string* message = nullptr) try {
  return replay();
} catch (const InputError& error) {
  if (message != nullptr) *message = error.what();
  return std::nullopt;
}

class FeedGenerator {
 public:
  explicit FeedGenerator(unsigned seed) : random_(seed) {}

  std::size_t draw_index(std::size_t count) { return random_() % count; }

  // It is valid as one input. Each letter of `actions` is equally likely.
  Feed make_feed(std::string_view actions, bool has_chains = true) {
    const std::size_t other_event_interval = 3 + draw_index(40);
    Feed feed;
    std::vector<FeedRow> standing_trades;  // The latest row of each.
    for (const std::size_t row_count = 4 + draw_index(24); feed.size() < row_count;) {
      const char action = standing_trades.empty() ? 'N' : actions[draw_index(actions.size())];
      FeedRow row{.key = fmt::format("K{}", feed.size()), .minute = 100 * feed.size(), .trade_index = feed.size()};
      draw_trade(row);
      if (action != 'N') {
        const auto trade =
            standing_trades.end() - 1 - static_cast<std::ptrdiff_t>(draw_index(1 + draw_index(standing_trades.size())));
        row = make_amendment(action, row, *trade, feed[trade->trade_index].minute, has_chains);
        standing_trades.erase(trade);
      } else if (draw_index(other_event_interval) == 0) {
        row.side = std::array{"split", "dividend", "financing", "close-out", "fee-settlement"}[draw_index(5)];
        row.quantity = row.side == "split" ? 2 : 0;
        if (row.side == "split" || row.side == "fee-settlement") row.price = 0;
      }
      if (row.is_trade() && (action == 'N' || action == 'C')) standing_trades.push_back(row);
      feed.push_back(row);
    }
    return feed;
  }

  std::vector<std::span<const FeedRow>> divide_rows(std::span<const FeedRow> rows) {
    std::vector<std::span<const FeedRow>> parts;
    for (const std::size_t max_count = rows.size(); !rows.empty(); rows = rows.subspan(parts.back().size())) {
      parts.push_back(rows.first(std::min(rows.size(), 1 + draw_index(max_count))));
    }
    return parts;
  }

  ReconciliationLimits draw_limits() {
    return {.thread_count = 1, .chunk_bytes = 1 + draw_index(3) * 300, .block_row_count = draw_index(3) * 4};
  }

 private:
  void draw_trade(FeedRow& row) {
    row.account = draw_index(2) == 0 ? "NORTH" : "SOUTH";
    row.symbol = draw_index(3) == 0 ? "A" : "B";
    row.side = draw_index(3) == 0 ? "sell" : "buy";
    row.quantity = static_cast<std::int64_t>(1 + draw_index(3));
    row.price = static_cast<std::int64_t>(1 + draw_index(3));
  }

  FeedRow make_amendment(char action, const FeedRow& new_row, const FeedRow& trade, std::size_t trade_minute,
                         bool has_chains) {
    FeedRow row = action == 'C' ? new_row : trade;
    const bool has_own_key = (has_chains || action == 'X') && draw_index(2) == 0;
    row.key = has_own_key ? new_row.key : trade.key;
    row.reference = has_own_key ? trade.key : "";
    row.action = action;
    row.minute = new_row.minute;
    row.trade_index = trade.trade_index;
    if (action == 'R' && draw_index(3) != 0) {
      row.original_minute = trade_minute;
      if (draw_index(2) == 0) row.minute = trade_minute;
    }
    return row;
  }

  std::mt19937 random_;
};

const Schema kSchema = make_amendment_schema();
constexpr std::array<std::string_view, 4> kActionMixes{"N", "NNNR", "NNNNNNXCR", "NNXCR"};

// RANKSCAN_SEED_FACTOR multiplies the count.
unsigned get_seed_count(unsigned count) {
  const char* const factor = std::getenv("RANKSCAN_SEED_FACTOR");
  return count * (factor != nullptr ? std::stoi(factor) : 1);
}

TEST(NightProperty, AnyDivisionEqualsTheWholeOrIsRefused) {
  const unsigned seed_count = get_seed_count(48);
  unsigned accepted_count = 0;
  for (unsigned seed = 0; seed < seed_count; ++seed) {
    FeedGenerator generator(seed);
    const Feed feed = generator.make_feed(kActionMixes[seed % kActionMixes.size()]);
    SCOPED_TRACE(fmt::format("seed {}\n{}", seed, format_rows(feed)));
    const std::string whole = replay_night("", {format_rows(feed)}, kSchema, generator.draw_limits());
    ASSERT_TRUE(parse_books(whole) == compute_books(feed)) << whole;
    const bool converts_files = generator.draw_index(2) == 0;
    bool has_divided_trade = false;
    std::string refusal;
    const std::optional<std::string> divided = try_replay(
        [&] {
          std::string books;
          for (const std::span<const FeedRow> night : generator.divide_rows(feed)) {
            std::vector<std::string> texts;
            for (const std::span<const FeedRow> file : generator.divide_rows(night)) {
              const FeedRow* const first_row = converts_files ? file.data() : night.data();
              has_divided_trade |= std::ranges::any_of(file, [&](const FeedRow& row) {
                return &feed[row.trade_index] < first_row || (converts_files && row.action == 'R');
              });
              texts.push_back(format_rows(file));
              if (converts_files && generator.draw_index(2) == 0) texts.back() = store_files({texts.back()}, kSchema);
            }
            books = replay_night(books, texts, kSchema, generator.draw_limits());
          }
          return books;
        },
        &refusal);
    ASSERT_TRUE(divided || has_divided_trade) << refusal;
    if (!divided) continue;
    ++accepted_count;
    ASSERT_TRUE(parse_books(*divided) == compute_books(feed)) << *divided;
    ASSERT_TRUE(converts_files || *divided == whole) << *divided << whole;
  }
  EXPECT_GT(accepted_count, seed_count / 2);
}

TEST(NightProperty, ARedeliveryChangesNothingOrIsRefused) {
  for (unsigned seed = 0; seed < get_seed_count(48); ++seed) {
    FeedGenerator generator(seed);
    Feed feed = generator.make_feed(kActionMixes[seed % kActionMixes.size()]);
    const std::size_t begin = generator.draw_index(feed.size());
    const std::size_t count = 1 + generator.draw_index(1 + generator.draw_index(feed.size() - begin));
    const std::string first_text = format_rows(feed);
    Feed second_rows(&feed[begin], &feed[begin] + count);
    // New trades follow in all books, so that the night does not end as the opening books do.
    for (const char* const account : {"NORTH", "SOUTH"}) {
      for (const char* const symbol : {"A", "B"}) {
        feed.push_back({fmt::format("K{}", feed.size()), "", 'N', 100 * feed.size(), std::nullopt, account, symbol,
                        "buy", 7, 7, feed.size()});
        second_rows.push_back(feed.back());
      }
    }
    const std::string second_text = format_rows(second_rows);
    SCOPED_TRACE(fmt::format("seed {}\n{}{}", seed, first_text, second_text));
    const Schema schema = with_policy(seed % 3 == 0 ? DuplicatePolicy::kSkip : DuplicatePolicy::kRefuse, kSchema);
    for (const std::optional<std::string>& closing :
         {try_replay([&] {
            return replay_night("", {first_text, second_text}, schema);
          }),
          try_replay([&] {
            return replay_night("", {store_files({first_text}, schema), second_text}, schema);
          }),
          try_replay([&] { return replay_night(replay_night("", {first_text}, schema), {second_text}, schema); })}) {
      ASSERT_TRUE(!closing || parse_books(*closing) == compute_books(feed)) << closing.value_or("");
    }
  }
}

TEST(NightProperty, AFilteredReplayHasTheBooksOfTheWholeOrIsRefused) {
  const unsigned seed_count = get_seed_count(48);
  unsigned accepted_count = 0;
  for (unsigned seed = 0; seed < seed_count; ++seed) {
    FeedGenerator generator(seed);
    const Feed feed = generator.make_feed(kActionMixes[seed % kActionMixes.size()]);
    SCOPED_TRACE(fmt::format("seed {}\n{}", seed, format_rows(feed)));
    const std::array<RowFilter, 4> filters{
        {{"account", "north"}, {"account", "SOUTH", true}, {"symbol", "B"}, {"symbol", "a", true}}};
    Schema schema = kSchema;
    schema.filters = {filters[generator.draw_index(filters.size())]};
    Books expected = compute_books(feed);
    std::erase_if(expected, [&](const auto& book) {
      return schema.filters[0].column == "account" ? book.first.starts_with("SOUTH") : book.first.ends_with('A');
    });
    const std::optional<std::string> closing = try_replay([&] {
      std::string books;
      for (const std::span<const FeedRow> night :
           generator.draw_index(2) == 0 ? generator.divide_rows(feed) : std::vector{std::span(feed)}) {
        books = replay_night(books, {format_rows(night)}, schema, generator.draw_limits());
      }
      return books;
    });
    accepted_count += closing ? 1 : 0;
    ASSERT_TRUE(!closing || parse_books(*closing) == expected) << schema.filters[0].value << closing.value_or("");
  }
  EXPECT_GT(accepted_count, seed_count / 3);
}

// Each block joins its own keys if they ascend and no amendment is indirect. One reversal makes the join partition all
// rows by their keys.
TEST(NightProperty, BothKeyJoinsHaveOneOutcome) {
  const unsigned seed_count = get_seed_count(60);
  unsigned refused_count = 0;
  for (unsigned seed = 0; seed < seed_count; ++seed) {
    FeedGenerator generator(seed);
    Feed feed = generator.make_feed("NNNXC", false);
    const Books expected = compute_books(feed);
    const bool has_fault = seed % 2 == 0;
    if (FeedRow& row = feed[generator.draw_index(feed.size())]; has_fault && row.action != 'N') {
      const FeedRow original = row;
      if (generator.draw_index(2) == 0) ++row.price;
      if (generator.draw_index(2) == 0)
        (row.reference.empty() ? row.key : row.reference) = feed[generator.draw_index(feed.size())].key;
      if (generator.draw_index(2) == 0) feed.push_back(original);
    }
    Schema schema = with_policy(static_cast<DuplicatePolicy>(generator.draw_index(3)), kSchema);
    schema.reinstates_cancelled_trades = generator.draw_index(3) == 0;
    const ReconciliationLimits limits = generator.draw_limits();
    const InputDirectory directory;
    const auto describe_outcome = [&](char last_action) {
      Feed rows = feed;
      for (const char action : {'N', last_action})
        rows.push_back({"K99", "", action, 9999, {}, "WEST", "Z", "buy", 1, 1});
      try {
        const EventBatch batch =
            convert_input({.paths = directory.write_files({format_rows(rows)}), .schema = schema, .limits = limits})
                .batch;
        return std::tuple(std::string(), batch.events, batch.annotations);
      } catch (const InputError& error) {
        return std::tuple(std::string(error.what()), std::vector<Event>(), EventAnnotations());
      }
    };
    SCOPED_TRACE(fmt::format("seed {}\n{}", seed, format_rows(feed)));
    const auto by_block = describe_outcome('X');
    ASSERT_EQ(by_block, describe_outcome('R'));
    refused_count += std::get<0>(by_block).empty() ? 0 : 1;
    ASSERT_TRUE(has_fault || parse_books(replay_night("", {format_rows(feed)}, schema, limits)) == expected);
  }
  EXPECT_GT(refused_count, seed_count / 20);
}

}  // namespace
}  // namespace rankscan::replay::test
