// A later call writes the buffer from which a grouped scan took its initial value.
#include "collectives/rank_job.hpp"

namespace rankscan::test {
namespace {

TEST(GroupedInitialValue, IsThatOfTheStartOnAllRanks) {
  run_on_ranks("-n 3 --timeout 30s", [](Communicator& job) {
    const auto sum = make_sum_operator<int>();
    const std::vector input{1};
    std::vector carry{100};
    std::vector prefix{0};
    job.begin_group();
    Request request = job.start_exclusive_scan(input, prefix, sum, with_initial(carry));
    job.end_group();
    job.all_reduce(input, carry, sum).throw_if_failed();
    request.wait().throw_if_failed();
    EXPECT_EQ(prefix[0], 100 + job.rank());
  });
}

}  // namespace
}  // namespace rankscan::test
