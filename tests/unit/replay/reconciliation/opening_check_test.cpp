#include "replay/reconciliation/opening_check.hpp"

#include <fmt/format.h>

#include <random>

#include "replay/input/trade_input.hpp"
#include "replay/reconciliation/input_history.hpp"
#include "replay/schema/time_text.hpp"
#include "unit/replay/reconciliation/converted_files.hpp"

namespace rankscan::replay::test {
namespace {

const std::string kHeader = "date,symbol,side,quantity,price,currency\n";
const std::string kUntimedHeader = "symbol,side,quantity,price\n";

// Without their values.
std::vector<BookRow> make_closing_rows(const std::vector<std::string>& texts, const Schema& schema = {}) {
  const InputMetadata metadata = convert_files(texts, schema).metadata;
  std::vector<BookRow> rows;
  for (const auto& [book, history] : load_input_history(metadata).books) {
    merge_book_history(rows.emplace_back(BookRow{metadata.book_names[book]}), history);
  }
  return rows;
}

auto open_night(const std::vector<BookRow>& opening, const std::vector<std::string>& texts, const Schema& schema = {}) {
  return [=] {
    const InputDirectory directory;
    const auto reader = open_stored_events(directory.write_file("events", store_files(texts, schema)));
    if (const auto search = check_opening_books(opening, reader->read_metadata(), schema)) {
      search->check_events(*reader, {0, reader->get_summary().event_count});
    }
  };
}

std::vector<BookRow> make_opening_position(std::int64_t position) {
  return {{"A", {Int128{position} * kQuantityScale, 0, 0}}};
}

TEST(OpeningCheck, ANightIsNotAppliedToItsOwnClosingBooks) {
  const std::string first = kUntimedHeader + "A,buy,1,10\nA,settle fees,,\n";
  const std::string second = kUntimedHeader + "B,buy,2,10\nA,buy,3,10\nA,settle fees,,\n";
  const std::vector<BookRow> closing = make_closing_rows({first, second});
  EXPECT_THAT(open_night(closing, {first, second}), is_refused_with("applied twice"));
  EXPECT_THAT(open_night(closing, {second}), is_refused_with("applied twice"));
  EXPECT_THAT(open_night(closing, {store_files({second})}, with_order(RowOrder::kFile)),
              is_refused_with("applied twice"));
  EXPECT_NO_THROW(open_night(closing, {second}, with_policy(DuplicatePolicy::kKeep))());
  EXPECT_NO_THROW(
      open_night(closing, {kUntimedHeader + "A,buy,4,10\nA,settle fees,,\n"}, with_order(RowOrder::kFile))());
  EXPECT_NO_THROW(open_night(closing, {kUntimedHeader})());
}

TEST(OpeningCheck, ANightContinuesAClosingFileOnlyWithDatesOrOnRequest) {
  const std::string delivery = kUntimedHeader + "A,buy,1,10\nA,buy,2,10\n";
  const std::string redelivery = kUntimedHeader + "A,buy,1,10\nA,buy,3,10\n";
  const Schema monday{.date = "2031-03-17"};
  EXPECT_THAT(open_night(make_closing_rows({delivery}), {redelivery}), is_refused_with("trades without a date"));
  EXPECT_THAT(open_night(make_closing_rows({delivery}), {redelivery}, monday),
              is_refused_with("events without a date"));
  EXPECT_NO_THROW(open_night(make_closing_rows({delivery}), {kUntimedHeader + "B,buy,1,10\n"})());
  EXPECT_NO_THROW(open_night(make_opening_position(5), {redelivery})());

  const std::vector<BookRow> closing = make_closing_rows({delivery}, monday);
  EXPECT_THAT(open_night(closing, {redelivery}), is_refused_with("trades without a date"));
  EXPECT_THAT(open_night(closing, {redelivery}, monday), is_refused_with("until 2031-03-17"));
  EXPECT_THAT(open_night(closing, {"time," + kUntimedHeader + "09:30,A,buy,1,10\n"}, monday),
              is_refused_with("until 2031-03-17"));
  EXPECT_NO_THROW(open_night(closing, {redelivery}, {.date = "2031-03-18"})());
  EXPECT_THAT(open_night(closing, {kHeader + "2031-03-16,A,buy,5,10,USD\n"}, {.date = "2031-03-18"}),
              is_refused_with("begin at 2031-03-16"));
  EXPECT_THAT(open_night(closing, {redelivery}, {.date = "03/04/2031"}), is_refused_with("--date is"));
}

TEST(OpeningCheck, ANightBeginsAfterTheLastTimeOfEachBook) {
  const std::string monday = kHeader + "2031-03-14,A,buy,1,10,USD\n2031-03-14,A,buy,2,10,USD\n";
  const std::vector<BookRow> closing = make_closing_rows({monday});
  EXPECT_NO_THROW(open_night(
      closing, {kHeader + "2031-03-15,A,buy,2,10,USD\n2031-03-13,B,buy,2,10,USD\n2031-03-16,B,buy,2,10,USD\n"})());
  EXPECT_THAT(open_night(closing, {kHeader + "2031-03-13,A,buy,5,10,USD\n"}), is_refused_with("until 2031-03-14"));
  EXPECT_THAT(open_night(closing, {monday + "2031-03-15,A,buy,5,10,USD\n"}), is_refused_with("applied twice"));
  const Schema unordered = with_order(RowOrder::kFile);
  EXPECT_NO_THROW(open_night(closing, {kHeader + "2031-03-14,A,buy,5,10,USD\n"}, unordered)());
  EXPECT_THAT(open_night(closing, {kHeader + "2031-03-14,A,buy,2,10,USD\n2031-03-14,A,buy,5,10,USD\n"}, unordered),
              is_refused_with("its first event"));
  const std::string header = "time," + kUntimedHeader;
  EXPECT_NO_THROW(open_night(make_closing_rows({header + "16:00,A,buy,1,10\n"}, {.date = "2031-03-14"}),
                             {header + "09:30,A,buy,1,10\n"}, {.date = "2031-03-15"})());
}

TEST(OpeningCheck, ABatchBeginsAtTheLastTimeOnlyOnRequestAndWithoutTheLastEvent) {
  const auto make_rows = [](std::initializer_list<int> quantities, const char* time = "2031-03-14") {
    std::string text = kHeader;
    for (const int quantity : quantities) text += fmt::format("{},A,buy,{},10,USD\n", time, quantity);
    return text;
  };
  const std::vector<BookRow> closing = make_closing_rows({make_rows({1, 2, 3})});
  const Schema unordered = with_order(RowOrder::kFile);
  for (const std::string& text : {make_rows({4, 5}), make_rows({1, 2, 4}), make_rows({1, 2}), make_rows({2, 3, 4})}) {
    EXPECT_THAT(open_night(closing, {text}), is_refused_with("until 2031-03-14.*applied twice"));
  }
  EXPECT_NO_THROW(open_night(closing, {make_rows({4, 5})}, unordered)());
  EXPECT_THAT(open_night(closing, {make_rows({2, 3, 4})}, unordered), is_refused_with("line 3: .*applied twice"));
  EXPECT_NO_THROW(open_night(closing, {make_rows({2, 3, 4})}, with_policy(DuplicatePolicy::kKeep))());
  EXPECT_THAT(open_night(closing, {make_rows({2, 3, 4}, "2031-03-14 09:00")}), is_refused_with("until 2031-03-14"));
  EXPECT_THAT(
      [&] {
        check_opening_books(closing, convert_files({make_rows({4, 5})}).metadata, {});
      },
      is_refused_with("until 2031-03-14"));

  EXPECT_THAT(
      open_night(closing, {"Trade ID," + kHeader + "2,2031-03-14,A,buy,2,10,USD\n3,2031-03-14,A,buy,3,10,USD\n"},
                 unordered),
      is_refused_with("line 3: .*applied twice"));

  const auto make_keyed_rows = [](int last_price) {
    return fmt::format("Trade ID,{0}1,2031-03-14,A,buy,1,10,USD\n2,2031-03-14,A,buy,2,{1},USD\n", kHeader, last_price);
  };
  EXPECT_THAT(open_night(make_closing_rows({make_keyed_rows(10)}), {make_keyed_rows(11)}, unordered),
              is_refused_with("applied twice"));
}

TEST(OpeningCheck, AnotherFormOfTheLastTimeIsNotLater) {
  const auto open_at = [](const char* last_time, const char* first_time) {
    const auto make_text = [](const char* time, int quantity) {
      return fmt::format("time,{}2031-03-{},A,buy,{},1\n", kUntimedHeader, time, quantity);
    };
    return open_night(make_closing_rows({make_text(last_time, 1)}), {make_text(first_time, 2)});
  };
  for (const auto& [last_time, first_time] : {std::pair{"14 11:00:00", "14 11:00:00.250"},
                                              {"14 11:00:00.750", "14 11:00:01"},
                                              {"14 11:00:00", "14 15:00:00Z"},
                                              {"14 11:00:00Z", "14 20:00:00"}}) {
    EXPECT_THAT(open_at(last_time, first_time), is_refused_with("applied twice")) << first_time;
  }
  EXPECT_NO_THROW(open_at("14 11:00:00", "14 11:00:01")());
  EXPECT_NO_THROW(open_at("14 11:00:00.250", "14 11:00:00.251")());
  EXPECT_NO_THROW(open_at("14 16:00:00", "15 09:30:00Z")());
}

TEST(OpeningCheck, ABookKeepsItsCurrencyAndItsSpelling) {
  const std::vector<BookRow> closing = make_closing_rows({kHeader + "2031-03-14,A,buy,1,10,USD\n"});
  EXPECT_THAT(open_night(closing, {kHeader + "2031-03-15,A,buy,1,10,JPY\n"}), is_refused_with("JPY.*USD"));
  EXPECT_THAT(open_night(closing, {kUntimedHeader + "a,buy,1,10\n"}), is_refused_with("letter case"));
  EXPECT_THAT(open_night(closing, {"account," + kUntimedHeader + "7,A,buy,1,10\n"}),
              is_refused_with("its books have none"));
  EXPECT_THAT(open_night({{"A NULL NULL"}}, {kUntimedHeader + "A,buy,1,10\n"}), is_refused_with("placeholders"));
  EXPECT_THAT(open_night({{"1.23457E+11"}}, {kUntimedHeader + "123456789012,buy,1,10\n"}), is_refused_with("rounded"));
}

TEST(OpeningCheck, AReversalFollowsTheEarlierEventsThatDependOnThePosition) {
  const auto reverse_trade = [](const std::vector<BookRow>& opening, const char* trade_date) {
    return open_night(
        opening,
        {fmt::format("id,ref,action,date,traded,{}R1,T1,R,2031-03-17,{},A,buy,1,10\n", kUntimedHeader, trade_date)},
        make_amendment_schema());
  };
  const std::string trade = "2031-03-14,A,buy,1,10,USD\n";
  EXPECT_NO_THROW(reverse_trade(make_closing_rows({kHeader + trade}), "")());
  const std::vector<BookRow> after_split = make_closing_rows({kHeader + "2031-03-13,A,split,2,,USD\n" + trade});
  EXPECT_NO_THROW(reverse_trade(after_split, "2031-03-14")());
  for (const char* const date : {"", "2031-03-12", "2031-03-13"}) {
    EXPECT_THAT(reverse_trade(after_split, date), is_refused_with("line 2: the reversal .*2031-03-13"));
  }
  EXPECT_THAT(reverse_trade(make_closing_rows({kUntimedHeader + "A,split,2,\n"}), "2031-03-14"),
              is_refused_with("the reversal"));
  EXPECT_THAT(reverse_trade(make_closing_rows({kHeader + "2031-03-18,A,buy,1,10,USD\n"}), ""),
              is_refused_with("applied twice"));
  EXPECT_NO_THROW(reverse_trade(make_closing_rows({kHeader + "2031-03-18,A,buy,1,10,USD\n"}), "2031-03-17")());
  EXPECT_THAT(reverse_trade({}, "2031-03-14"), is_refused_with("no opening book"));
}

Schema make_amount_schema(SignConvention sign = SignConvention::kUnsigned) {
  Schema schema;
  schema.declare_column("amount", Role::kAmount).sign = sign;
  return schema;
}

TEST(OpeningCheck, AnAmountIsThePositionTimesThePrice) {
  const std::string header = "symbol,side,quantity,price,amount\n";
  const std::string first = header + "A,buy,10,1,\nA,split,2,,\n";
  const std::string second = header + "A,dividend,,0.5,15\nA,close-out,,2,60\nA,buy,1,1,\nA,financing,,3,3\n";
  const Schema schema = make_amount_schema();
  for (const std::vector<std::string>& texts :
       {std::vector{first, second}, {store_files({first}, schema), store_files({second}, schema)}}) {
    EXPECT_NO_THROW(open_night(make_opening_position(5), texts, schema)());
    EXPECT_NO_THROW(open_night(make_opening_position(-25), texts, schema)());
    EXPECT_THAT(open_night(make_opening_position(6), texts, schema),
                is_refused_with("line 2: the amount .*position 6"));
    EXPECT_THAT(open_night({}, texts, schema), is_refused_with("line 2: the amount"));
  }
  const std::string dividend = header + "A,dividend,,0.5,15\n";
  EXPECT_NO_THROW(open_night(make_opening_position(30), {dividend}, make_amount_schema(SignConvention::kCash))());
  EXPECT_THAT(open_night(make_opening_position(-30), {dividend}, make_amount_schema(SignConvention::kCash)),
              is_refused_with("the amount"));
}

// The oracle follows the position row by row.
TEST(OpeningCheck, ReportsTheFirstWrongAmountUnderAnyDivisionIntoBatches) {
  for (unsigned seed = 0; seed < 200; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    const auto draw = [&](int least, int greatest) {
      return least + static_cast<std::int64_t>(random() % (greatest - least + 1));
    };
    const std::int64_t opening_position = draw(-20, 20);
    std::int64_t position = opening_position;
    std::string text = "symbol,side,quantity,price,amount\n";
    int wrong_line = 0;
    for (int line = 2; line < 25; ++line) {
      const std::int64_t kind = draw(0, 11);
      const std::int64_t value = draw(1, 3);
      if (kind < 6) {
        text += fmt::format("A,{},{},{},\n",
                            kind == 0  ? "split"
                            : kind < 3 ? "sell"
                                       : "buy",
                            value, kind == 0 ? "" : "1");
        position = kind == 0 ? position * value : position + (kind < 3 ? -value : value);
        continue;
      }
      const std::int64_t price = draw(0, 1) == 0 ? value : -value;
      const std::int64_t error = draw(0, 20) == 0 ? 1 : 0;
      const std::int64_t amount = (kind == 7 ? -position : position) * price;
      text += fmt::format("A,{},,{},{}\n",
                          kind == 6   ? "close-out"
                          : kind == 7 ? "financing"
                                      : "dividend",
                          price, (seed % 2 == 0 ? amount : std::abs(amount)) + error);
      wrong_line = wrong_line == 0 && error != 0 ? line : wrong_line;
      position = kind == 6 ? 0 : position;
    }
    const Schema schema = make_amount_schema(seed % 2 == 0 ? SignConvention::kCash : SignConvention::kUnsigned);
    const InputMetadata metadata =
        convert_files({text}, schema, {.thread_count = 2, .chunk_bytes = 1 + random() % 300}).metadata;
    const auto check_books = [&] { check_opening_books(make_opening_position(opening_position), metadata, schema); };
    if (wrong_line == 0) {
      EXPECT_NO_THROW(check_books()) << text;
    } else {
      EXPECT_THAT(check_books, is_refused_with(fmt::format("line {}: the amount", wrong_line))) << text;
    }
  }
}

}  // namespace
}  // namespace rankscan::replay::test
