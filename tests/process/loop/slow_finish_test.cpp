// An on_finish that outlasts the timeout on one rank.
#include <thread>

#include "loop/deposit_loop.hpp"

namespace rankscan::test {
namespace {

using SlowFinish = DepositLoopTest;

TEST_F(SlowFinish, TheLoopSucceedsOnceAllRanksHaveReturnedFromIt) {
  run_on_ranks("-n 3 --timeout 3s", [&](Communicator& communicator) {
    DepositLoop loop;
    loop.options.output.directory = directory / "output";
    int finish_count = 0;
    loop.options.on_finish = [&](auto&&...) {
      if (++finish_count == 1 && communicator.rank() == 0) std::this_thread::sleep_for(std::chrono::seconds(4));
    };
    loop.run_and_check(communicator);
    EXPECT_EQ(finish_count, 1);
    DepositLoop{.deposit = 2}.run_and_check(communicator);
  });
}

}  // namespace
}  // namespace rankscan::test
