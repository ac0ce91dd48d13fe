// A loop that is called inside a call group, or inside another loop.
#include "loop/deposit_loop.hpp"

namespace rankscan::test {
namespace {

using EnclosedLoop = DepositLoopTest;

TEST_F(EnclosedLoop, ARestartedRankRejoinsIfOnlyAnEarlierLoopIsInACallGroup) {
  run_on_ranks("-n 3 --max-restarts 1 --timeout 20s", [&](Communicator& communicator) {
    communicator.begin_group();
    DepositLoop{}.run_and_check(communicator);
    communicator.end_group();
    DepositLoop{.deposit = 2, .on_apply = make_killer(communicator, 1)}.add_identity(2).run_and_check(communicator);
  });
}

TEST_F(EnclosedLoop, ALoopInsideAnotherLoopOfItsCommunicatorIsRefused) {
  run_on_ranks("-n 3 --timeout 20s", [&](Communicator& communicator) {
    DepositLoop outer;
    outer.options.on_finish = [&](auto&&...) {
      Communicator subgroup = *communicator.split(0);
      DepositLoop{.deposit = 2}.run_and_check(subgroup);
    };
    outer.run_and_check(communicator);
    outer.options.on_finish = [&](auto&&...) { DepositLoop{.deposit = 3}.run_and_check(communicator); };
    const Status status = catch_error([&] { outer.run_steps(communicator); });
    EXPECT_EQ(status.code(), StatusCode::kInvalidArgument);
    EXPECT_THAT(status.message(), testing::HasSubstr("inside another"));
  });
}

}  // namespace
}  // namespace rankscan::test
