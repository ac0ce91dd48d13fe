// A program whose apply keeps its own position gets the right output when the loop recomputes lost output.
#include "loop/deposit_loop.hpp"

namespace rankscan::test {
namespace {

using Recomputation = DepositLoopTest;

TEST_F(Recomputation, OnStartPrecedesTheRepeatedSteps) {
  run_on_ranks("-n 2 --timeout 30s", [&](Communicator& communicator) {
    DepositLoop loop;
    loop.options.output = {.directory = directory / "output", .resume = true, .identity = {{"input", "test"}}};
    loop.run_and_check(communicator);
    if (communicator.rank() == 0) std::filesystem::remove(directory / "output/part-00001");
    communicator.barrier().throw_if_failed();

    std::vector<std::uint64_t> first_steps;
    std::uint64_t next_step = UINT64_MAX;
    loop.options.on_start = [&](std::uint64_t step) { next_step = first_steps.emplace_back(step); };
    loop.on_apply = [&](std::uint64_t step) { EXPECT_EQ(step, next_step++); };
    loop.run_and_check(communicator);
    EXPECT_THAT(first_steps, testing::ElementsAre(DepositLoop::kStepCount, 0));
    EXPECT_EQ(next_step, DepositLoop::kStepCount);
  });
}

}  // namespace
}  // namespace rankscan::test
