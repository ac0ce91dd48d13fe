#include "replay/input/conversion.hpp"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <system_error>

#include "replay/input/binary/trade_file.hpp"
#include "replay/input/binary/trade_file_writer.hpp"
#include "replay/input/csv/csv_tokenizer.hpp"
#include "replay/input/input_error.hpp"
#include "unit/replay/input/csv_conversion.hpp"

namespace rankscan::replay {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

const std::string kHeader = "symbol,side,quantity,price\n";

TEST(ConversionTest, ReadsEverySpellingOfOneFile) {
  for (const char* text : {
           "symbol,side,quantity,price\nA,buy,1200,0.5\nB,sell,0.125,1402.25\n",
           "\uFEFF\"symbol\",side,quantity,price\r\nA,buy,1.2E3,5e-1\r\nB,sell,.125,1402.25",
           "Ticker;Buy/Sell;Qty;Unit Price\rA;B;1.200;0,5\rB;S;0,125;1.402,25\r",
           "sep=;\nsymbol;side;quantity;price\nA;buy;1200;0.5\nB;sell;0.125;1'402.25\n",
           "PRICE\tAMOUNT\tSIDE\tSYMBOL\tNOTE\n0,5\t1 200\tBUY\tA\t\n1\u202F402,25\t0,125\tSell\tB\t\n",
           "\"A title, by price\n\n,,,\nsymbol,side,qty,price\n\nA,buy,1200,0.5\n, ,,\nB,sell,0.125,1402.25\n\n",
           "\"a\nnote\",symbol,side,quantity,price\n\"x,\n\"\"y\",A,buy,\"1,200\",0.5\n,B,sell,0.125,\"1,402.25\"\n",
           "symbol | side | quantity | price |\n A\u00A0| buy | 1200 | 0.5\nB | sell | 0.125 | 1402.25 |\n",
           "symbol,side,quantity,price\nA,buy,1200,0.5\n\uFEFFsymbol,side,quantity,price\nB,sell,0.125,1402.25\n",
           "symbol,type,side,amount,quantity,price\nA,x,buy,600,1200,\"0,5\"\nB,y,sell,175,\"0,125\",\"1402,25\"\n",
       }) {
    EXPECT_THAT(convert_text(text),
                ElementsAre(Event{120'000'000'000, 50'000'000, 0}, Event{-12'500'000, 140'225'000'000, 1}))
        << text;
  }
}

TEST(ConversionTest, ReadsEveryEventKind) {
  EXPECT_THAT(
      convert_text(kHeader + "A,financing,,1e-8\nA,Dividend,0,2e-8\nA,split,3,\nA,fee settlement,,\nA,close-out,,-1\n"),
      ElementsAre(Event{0, 1, 0, EventKind::kFinancing}, Event{0, 2, 0, EventKind::kDividend},
                  Event{3, 0, 0, EventKind::kSplit}, Event{0, 0, 0, EventKind::kFeeSettlement},
                  Event{0, -kPriceScale, 0, EventKind::kCloseOut}));
}

TEST(ConversionTest, NamesTheLineAndValueOfAnInvalidField) {
  expect_error(kHeader + "A,hold,1,1\n", R"(line 2: side "hold")");
  expect_error(kHeader + "A,buy,-1,1\n", R"(line 2: quantity "-1" is negative)");
  expect_error(kHeader + "A,buy,1,0.123456789\n", R"(price "0.123456789" has more than 8 decimals)");
  expect_error(kHeader + "A,buy,1e11,1\n", R"(quantity "1e11" exceeds)");
  expect_error(kHeader + "A,buy,,1\n", R"(quantity "" is not a decimal)");
  expect_error(kHeader + "A,buy,1 2,1\n", R"(quantity "1 2" is not a decimal)");
  expect_error(kHeader + "A,split,1.5,\n", R"(split ratio "1.5")");
  expect_error(kHeader + "A,financing,100,1\n", "takes no quantity");
  expect_error(kHeader + ",buy,1,1\n", R"(symbol "" is invalid)");
  expect_error(kHeader + "\x1B[2J,buy,1,1\n", R"(symbol "\x1b[2J" is invalid)");
  expect_error(kHeader + "M\xFCller,buy,1,1\n", "UTF-8");
}

TEST(ConversionTest, RejectsRowsWhoseColumnsMayHaveShifted) {
  expect_error(kHeader + "A,buy,1,200,5\n", "has 5 fields, but the header has 4");
  expect_error("symbol,side,quantity,price,fee\nA,buy,1,5\n", "has 4 fields, but the header has 5");
  expect_error("symbol,side,quantity,price,\nA,buy,1,200,5\n", "has no header");
  expect_error("symbol,side,quantity,price,note\nA,buy,1,5,\"x\nA,buy,1,5,y\n",
               "line 2: field 5 has a stray or unclosed");
}

TEST(ConversionTest, CountsTitleEmptyAndQuotedLines) {
  expect_error("title\r\n\r\nsymbol,side,quantity,price,note\r\nA,buy,1,1,\"x\r\ny\"\r\n\r\nA,buy,z,1,\r\n", "line 7:");
}

TEST(ConversionTest, RequiresAnOptionForAnAmbiguousDecimalSeparator) {
  const std::string text = "symbol;side;quantity;price\nA;buy;1.234;5\n";
  expect_error(text, R"(line 2: quantity "1.234" could be 1234 or 1.234; pass --decimal-separator)");
  expect_error(text + "A;buy;1.5;5\n", "line 2: ");
  expect_error(kHeader + "A,buy,\"1,234\",5\n", "--decimal-separator");
  expect_error(kHeader + "A,buy,1.5,\"2,5\"\n", "does not use this file's decimal separator");
  EXPECT_EQ(convert_text(text, {.decimal_separator = '.'}).at(0).quantity, 123'400'000);
  EXPECT_EQ(convert_text(text, {.decimal_separator = ','}).at(0).quantity, 1234 * kQuantityScale);
  EXPECT_EQ(convert_text(kHeader + "A,buy,1.234,5\n").at(0).quantity, 123'400'000);
}

TEST(ConversionTest, RequiresAnOptionForAMissingOrAmbiguousColumn) {
  const std::string text = "symbol,side,size,volume,cost\nA,buy,1,2,3\n";
  expect_error(text, R"(both "size" and "volume")", {.price_column = "cost"});
  expect_error(text, "--price-column", {.quantity_column = "volume"});
  expect_error(text, "selected twice", {.quantity_column = "cost", .price_column = "cost"});
  EXPECT_THAT(convert_text(text, {.quantity_column = "Volume", .price_column = "cost"}),
              ElementsAre(Event{2 * kQuantityScale, 3 * kPriceScale}));
}

TEST(ConversionTest, RequiresAnOptionForSymbolsThatDifferInCase) {
  const std::string text = kHeader + "bp,buy,1,1\nBP,buy,1,1\n";
  expect_error(text, "--symbol-case");
  EXPECT_EQ(convert_text(text, {.symbol_case = SymbolCase::kUpper}).at(1).book, 0U);
  EXPECT_EQ(convert_text(text, {.symbol_case = SymbolCase::kDistinct}).at(1).book, 1U);
}

TEST(ConversionTest, RejectsFilesThatAreNotTradeTables) {
  expect_error("", "empty");
  expect_error("A,buy,1,1\n", "no header");
  expect_error(std::string("\xFF\xFEs\0y\0", 6), "UTF-8");
}

TEST(ConversionTest, RejectsEventsAboveTheHeader) {
  expect_error("A,buy,1,2\nB,sell,1,2\n" + kHeader, R"(line 1: the event "A,buy,1,2" precedes the header in line 3)");
  expect_error("title\r\nA;split;2;\r\nsymbol;side;qty;price\r\nZ;buy;1;2\r\n", "line 2: the event");
  EXPECT_EQ(convert_text("Report,buy\nDesk,7,Date,2024-01-02\n" + kHeader + "A,buy,1,2\n").size(), 1U);
}

TEST(ConversionTest, EnforcesTheLimits) {
  expect_error(kHeader + '"' + std::string(2 * kMaxRowBytes, 'x'), "line 2: the row exceeds the limit");
  expect_error(kHeader + std::string(2 * kMaxRowBytes, ','), "line 2: the row exceeds the limit");
  expect_error(kHeader + std::string(kMaxSymbolBytes + 1, 'A') + ",buy,1,1\n", "1 to 255 bytes");
  std::string text = kHeader;
  for (std::size_t book = 0; book < kMaxBookCount; ++book) {
    text += fmt::format("S{},buy,1,1\r\n", book);
  }
  EXPECT_EQ(convert_text(text).back().book, kMaxBookCount - 1);
  expect_error(text + "T,buy,1,1\n", R"(line 65538: symbol "T" exceeds the limit)");
}

TEST(ConversionTest, KeepsOrderAndLineNumbersAcrossChunks) {
  constexpr std::int64_t kRowCount = 300'000;
  std::string text = "symbol,side,quantity,price,note\n";
  std::vector<Event> expected;
  for (std::int64_t row = 0; row < kRowCount; ++row) {
    // A symbol appears late, and some notes hold a line that would be a valid row if a chunk began there.
    const std::uint32_t book = row > kRowCount / 2 && row % 2 == 1 ? 1 : 0;
    text += fmt::format("S{},buy,{},1,{}\r\n", book, row, row >= 200'000 ? "\"\nS0,sell,1,1,\n\"" : "");
    expected.push_back({row * kQuantityScale, kPriceScale, book});
  }
  EXPECT_TRUE(convert_text(text) == expected);
  expect_error(text + "S0,buy,x,1,\n", "line 500002:");
}

TEST(ConversionTest, NumbersBooksByFirstAppearanceAcrossChunksWithEveryLineEnd) {
  constexpr std::uint32_t kRowCount = 200'000;
  for (const char* line_end : {"\n", "\r\n", "\r"}) {
    std::string text = fmt::format("symbol,side,quantity,price{}", line_end);
    std::vector<Event> expected;
    for (std::uint32_t row = 0; row < kRowCount; ++row) {
      // Every 100th row has a new symbol, and the others have earlier ones in descending order.
      const std::uint32_t book = row / 100 - row % 100 % (row / 100 + 1);
      text += fmt::format("S{},buy,{},1{}", book, row, line_end);
      expected.push_back({row * kQuantityScale, kPriceScale, book});
    }
    EXPECT_TRUE(convert_text(text) == expected);
    expect_error(fmt::format("{0}T,buy,1,1{1}s7,buy,1,1{1}U,buy,1,1{1}", text, line_end),
                 R"(line 200003: symbol "s7" differs from symbol "S7")");
  }
}

TEST(ConversionTest, PassesOnAFailureOfTheSinkInAnyCall) {
  std::string text = kHeader;
  for (int row = 0; row < 140'000; ++row) {
    text += "A,buy,1,1\n";
  }
  const File file = make_temporary_file(text);
  for (const std::size_t failing_index : {0, 40'000, 139'999}) {
    std::size_t event_count = 0;
    const auto sink = [&](std::span<const Event> events) {
      const std::size_t first_index = std::exchange(event_count, event_count + events.size());
      if (first_index <= failing_index && failing_index < event_count) throw std::length_error("the disk is full");
    };
    EXPECT_THROW(std::ignore = read_trade_input({{file.get_descriptor_path()}}, sink), std::length_error);
  }
}

TEST(ConversionTest, NeverOverwritesOrLeavesAPartialOutput) {
  const std::filesystem::path output =
      std::filesystem::temp_directory_path() / fmt::format("rankscan-{}.trades", getpid());
  const auto convert_to_output = [&](const std::string& text) {
    const File csv = make_temporary_file(text);
    return write_trade_file(std::bind_front(read_trade_batches, TradeInput{{csv.get_descriptor_path()}}), output);
  };
  EXPECT_THROW(convert_to_output(kHeader + "x\n"), InputError);
  EXPECT_FALSE(std::filesystem::exists(output));
  const EventSummary summary = convert_to_output(kHeader + "A,buy,1,1\n");
  EXPECT_THROW(convert_to_output(kHeader), std::system_error);
  EXPECT_EQ(TradeFile(output).get_summary().fingerprint, summary.fingerprint);
  std::filesystem::remove(output);
}

}  // namespace
}  // namespace rankscan::replay
