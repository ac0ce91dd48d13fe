#include "unit/replay/reconciliation/converted_files.hpp"

namespace rankscan::replay::test {
namespace {

std::string make_dividend(const std::string& time, const std::string& quantity) {
  return "2031-03-14" + time + ",X,dividend," + quantity + ",1\n";
}

TEST(EqualRows, DividendsMatchIfNeitherTheirTimesNorTheirQuantitiesDiffer) {
  const std::string header = "time,symbol,side,quantity,price\n";
  const std::vector<std::string> times{"", "T10:00:00Z", "T11:00:00Z"};
  const std::vector<std::string> quantities{"", "1", "2"};
  const auto may_be_equal = [](const std::string& left, const std::string& right) {
    return left == right || left.empty() || right.empty();
  };
  for (std::size_t index = 0; index < 36; ++index) {
    const std::string& earlier_time = times[index % 2];
    const std::string& earlier_quantity = quantities[index / 2 % 2];
    const std::string& time = times[index / 4 % 3];
    const std::string& quantity = quantities[index / 12];
    // The trades make the files differ, and the first dividend matches only one without a time and a quantity.
    const std::vector texts{header + "2031-03-14T08:00:00Z,X,buy,1,1\n" + make_dividend("T09:00:00Z", "9") +
                                make_dividend(earlier_time, earlier_quantity),
                            header + "2031-03-14T12:00:00Z,Y,buy,1,1\n" + make_dividend(time, quantity)};
    SCOPED_TRACE(texts[0] + texts[1]);
    const auto convert_texts = [&] { return convert_events(texts, with_order(RowOrder::kFile)); };
    if (may_be_equal(earlier_time, time) && may_be_equal(earlier_quantity, quantity)) {
      EXPECT_THAT(convert_texts, is_refused_with("b: line 3: the row equals one of an earlier file"));
    } else {
      EXPECT_EQ(convert_texts().size(), 5);
    }
  }
}

TEST(EqualRows, AFileWithoutTimesDoesNotHideTheRepetitionOfALaterDay) {
  const std::string header = "date,symbol,side,quantity,price\n";
  expect_refusal(
      {header + "2031-03-13,X,buy,1,1\n2031-03-14,X,buy,1,1\n2031-03-14,X,buy,2,1\n",
       "trade id," + header + "K,2031-03-14,X,buy,1,1\n", "exec id,symbol,side,quantity,price\nL,Y,buy,1,1\n"},
      "b: line 2: the row equals one of an earlier file .*a: line 3");
}

}  // namespace
}  // namespace rankscan::replay::test
