// A lane's leader applies the operator for all ranks of its core, and must not finish that work after a failure.
#include <thread>

#include "collectives/rank_job.hpp"

namespace rankscan::test {
namespace {

TEST(SlowOperator, LeaderStopsItsApplicationsAtTheTimeout) {
  constexpr int kRankCount = 32;
  const Records records = run_on_ranks("-n 32 --cores 1 --timeout 1s", [](Communicator& communicator) {
    int application_count = 0;
    const auto add_slowly = [&application_count](int lower, int upper) {
      ++application_count;
      std::this_thread::sleep_for(std::chrono::milliseconds(500));
      return lower + upper;
    };
    const auto operation = make_operator("slow sum", 0, add_slowly, {.is_exact = true});
    std::array value{1};
    EXPECT_NE(communicator.exclusive_scan(value, value, operation).code(), StatusCode::kOk);
    EXPECT_EQ(value.front(), 1);
    EXPECT_LT(application_count, kRankCount - 2);  // The minimum of a complete scan.
    print_record("failed");
  });
  expect_equal_records(records, kRankCount);
}

}  // namespace
}  // namespace rankscan::test
