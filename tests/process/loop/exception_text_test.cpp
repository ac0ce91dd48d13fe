// The text of a program's exception has no effect on what the loop does with it.
#include "context/overrun_error.hpp"
#include "loop/deposit_loop.hpp"

namespace rankscan::test {
namespace {

TEST(ExceptionText, TheMessageOfAnOverrunCausesNoRecovery) {
  run_on_ranks("-n 2", [](Communicator& communicator) {
    const std::string text = OverrunError().what();
    const DepositLoop in_apply{.on_apply = [&](std::uint64_t /*step*/) { throw std::runtime_error(text); }};
    EXPECT_EQ(catch_error([&] { in_apply.run_steps(communicator); }).code(), StatusCode::kOperatorFailed);
    DepositLoop in_callback;
    in_callback.options.on_progress = [&](auto&&...) {
      throw Error(Status(StatusCode::kTimeout, FailureCause::kOverrun, text));
    };
    EXPECT_EQ(catch_error([&] { in_callback.run_steps(communicator); }).code(), StatusCode::kInvalidArgument);
    EXPECT_EQ(communicator.get_recovery_count(), 0U);
  });
}

}  // namespace
}  // namespace rankscan::test
