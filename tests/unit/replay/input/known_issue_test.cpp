// Inputs that give wrong books, and that are equal to valid inputs with another meaning. See
// journal/truncated-and-dropped-input.md, journal/repeated-and-cancelled-rows.md and journal/amount-check.md.
#include <gtest/gtest-spi.h>

#include "unit/replay/input/csv_conversion.hpp"

namespace rankscan::replay {
namespace {

TEST(KnownIssueInputTest, PlainCsvThatIsTruncatedWithoutAnExpectedEventCountIsAccepted) {
  const std::string text = "symbol,side,quantity,price\nA,buy,100,10\nA,buy,10,187.25\n";
  const std::vector<Event> expected = convert_text(text);
  for (const std::size_t size : {text.rfind("A,buy"), text.rfind("7.25")}) {
    const std::vector<Event> events = convert_text(text.substr(0, size));
    EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(events == expected), "events == expected");
  }
}

// The row cancels a purchase of an earlier night, but may as well negate the quantity of the sale.
TEST(KnownIssueInputTest, ASignedCancellationWithoutIdentifiersRemovesAnOppositeTrade) {
  const std::vector<Event> events = convert_text("exec type,symbol,quantity,price\nTrade,A,-8,3\nTrade Cancel,A,8,3\n");
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(events.empty()), "events.empty()");
}

// The amount fits 500 units at 4.8 cents, and 5 units at 4.8.
TEST(KnownIssueInputTest, ADividendWithoutAQuantityMayHaveItsPriceInCents) {
  const std::vector<Event> events = convert_text("amount,symbol,side,quantity,price\n24,A,dividend,,4.8\n");
  ASSERT_EQ(events.size(), 1U);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(events[0].price, 4'800'000), "480000000");
}

// The second row reverses the first, but the column could as well name a venue.
TEST(KnownIssueInputTest, AColumnWithAnUnknownNameAndUnknownValuesIsNotChecked) {
  const std::vector<Event> events =
      convert_text("Laji,symbol,side,quantity,price\nKauppa,A,buy,8,3\nPeruutus,A,buy,8,3\n");
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(events.empty()), "events.empty()");
}

}  // namespace
}  // namespace rankscan::replay
