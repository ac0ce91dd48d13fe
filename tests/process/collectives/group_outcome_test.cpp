// The short calls of a group have one outcome, whatever runs between them.
#include <gmock/gmock.h>

#include <stdexcept>

#include "collectives/rank_job.hpp"

namespace rankscan::test {
namespace {

TEST(GroupOutcome, ALongCallBetweenTwoShortOnesDoesNotSeparateThem) {
  run_on_ranks("-n 4 --virtual-nodes 2 --timeout 30s", [](Communicator& communicator) {
    const auto sum = make_sum_operator<long>();
    const auto checked_sum = make_operator<long>("checked sum", 0L, [](const long& lower, const long& upper) {
      if (lower + upper > 100) throw std::overflow_error("the sum exceeds 100");
      return lower + upper;
    });
    for (const long credit : {1, 60}) {
      std::vector<long> debits{60};
      std::vector<long> credits{credit};
      std::vector<long> prices(4096, 1);
      communicator.begin_group();
      Request first = communicator.start_all_reduce(debits, debits, sum);
      Request long_call = communicator.start_all_reduce(prices, prices, sum);
      Request second = communicator.start_all_reduce(credits, credits, checked_sum);
      communicator.end_group();
      const StatusCode expected = credit == 1 ? StatusCode::kOk : StatusCode::kOperatorFailed;
      EXPECT_EQ(first.wait().code(), expected);
      EXPECT_EQ(second.wait().code(), expected);
      EXPECT_EQ(debits[0], credit == 1 ? 240 : 60);
      EXPECT_TRUE(long_call.wait().ok());
      EXPECT_THAT(prices, testing::Each(4));
    }
  });
}

TEST(GroupOutcome, RanksThatStartALongAndAShortCallInDifferentOrdersAreRefused) {
  run_on_ranks("-n 4 --virtual-nodes 2 --timeout 30s", [](Communicator& communicator) {
    const auto sum = make_sum_operator<long>();
    std::vector<long> first_values(communicator.rank() == 1 ? 4096 : 8, 1);
    std::vector<long> second_values(communicator.rank() == 1 ? 8 : 4096, 100);
    communicator.begin_group();
    Request first = communicator.start_all_reduce(first_values, first_values, sum);
    Request second = communicator.start_all_reduce(second_values, second_values, sum);
    communicator.end_group();
    EXPECT_EQ(first.wait().code(), StatusCode::kMismatch);
    EXPECT_EQ(second.wait().code(), StatusCode::kMismatch);
  });
}

}  // namespace
}  // namespace rankscan::test
