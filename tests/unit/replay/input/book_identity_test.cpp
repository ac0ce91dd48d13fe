// The name of a book stands for one instrument and one account.
#include "unit/replay/input/csv_conversion.hpp"

namespace rankscan::replay {
namespace {

using testing::SizeIs;

const std::string kHeader = "symbol,side,quantity,price\n";

TEST(BookIdentityTest, TheTradesOfABookHaveOneSecurityIdentifier) {
  const std::string first = "ISIN," + kHeader + "XS0000000001,A,buy,100,4\n";
  const std::string text = first + "XS0000000002,A,sell,100,90\n";
  expect_error(text, "line 3: column \"ISIN\"");
  EXPECT_THAT(convert_texts({text}, {.symbol_column = "ISIN"}).book_names, SizeIs(2));
  EXPECT_THAT(convert_texts({text}, {.ignored_columns = {"ISIN"}}).book_names, SizeIs(1));
  EXPECT_THAT(convert_text(first + ",A,buy,1,4\nN/A,A,buy,1,4\nXS0000000002,B,buy,1,4\n"), SizeIs(4));
  EXPECT_THAT(convert_text("CUSIP," + kHeader + "012345678,A,buy,1,4\n12345678,A,buy,2,4\n"), SizeIs(2));
}

TEST(BookIdentityTest, APlaceholderOrARoundedNumberIsNoName) {
  for (const char* symbol : {"#N/A", "#REF!", "N/A", "NULL", "1.23457E+11"}) {
    expect_error(kHeader + symbol + ",buy,1,1\n", "may stand for several books");
  }
  expect_error("account," + kHeader + "1.23457E+11,A,buy,1,1\n", "rounded number", {.account_column = "account"});
  expect_error(kHeader + "0700,buy,1,1\n'0700,buy,1,1\n", "spell both alike");
  EXPECT_THAT(convert_text(kHeader + "NA,buy,1,1\nNAN,buy,1,1\n#A,buy,1,1\n12345E109,buy,1,1\n"), SizeIs(4));
}

TEST(BookIdentityTest, APlaceholderIsNoPartOfASymbol) {
  const CsvOptions options{.symbol_column = "symbol", .extra_symbol_columns = {"Expiry", "Venue"}};
  const std::string text =
      "Expiry,Venue," + kHeader + "NULL,NULL,A,buy,1,1\nNA,nan,A,buy,2,1\nNaT,,A,split,2,\n,NA,A,buy,1,1\n";
  EXPECT_THAT(convert_texts({text}, options).book_names, testing::ElementsAre("A", "A NA"));
}

TEST(BookIdentityTest, AFilterDoesNotMissAnotherSpellingOfItsNumber) {
  for (const char* account : {"1001", "1001.0", "'001001"}) {
    const std::string text = "account," + kHeader + "001001,A,buy,5,1\n10010,C,buy,1,1\n" + account + ",B,buy,2,1\n";
    for (const bool is_excluding : {false, true}) {
      expect_error(text, "may be another spelling", {.filters = {{"account", "001001", is_excluding}}});
      EXPECT_THAT(convert_text(text, {.filters = {{"account", "001001"}, {"account", account, is_excluding}}}),
                  SizeIs(is_excluding ? 1 : 2));
    }
  }
}

TEST(BookIdentityTest, ADataFrameMayWriteASecurityIdentifierAsAFloat) {
  EXPECT_THAT(convert_text("CUSIP," + kHeader + "037833100,A,buy,1,4\n37833100.0,A,buy,2,4\n"), SizeIs(2));
}

}  // namespace
}  // namespace rankscan::replay
