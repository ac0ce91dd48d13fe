// A loop on the job's communicator whose element has unused bytes in a union. See
// journal/bugs/loop/union-in-the-initial-carry.md.
#include <gmock/gmock.h>

#include "loop/deposit_loop.hpp"

namespace rankscan::test {
namespace {

// It has the layout of std::optional, whose unused bytes a test cannot set.
struct OptionalPrice {
  union {
    std::uint64_t unused = 0;
    std::int64_t price;
  };
  std::uint64_t has_price = 0;
};

using UnionElement = DepositLoopTest;

// In another program, these bytes are another opening balance.
TEST_F(UnionElement, AResumeComparesAllBytesOfAUnionInTheInitialCarry) {
  const auto run_job = [&](int timeout_seconds, std::uint64_t unused) {
    return run_on_ranks("-n 1 --timeout " + std::to_string(timeout_seconds) + "s", [&](Communicator& job) {
      const auto select_last = [](const OptionalPrice& lower, const OptionalPrice& upper) noexcept {
        return upper.has_price != 0 ? upper : lower;
      };
      StepLoop loop(job, make_operator("last", OptionalPrice{}, select_last),
                    {.step_count = 1,
                     .output = {.directory = directory / "output", .resume = true, .identity = {{"input", "test"}}}});
      std::vector<OptionalPrice> initial(1);
      initial[0].unused = unused;
      print_record(describe_status(catch_error([&] {
        loop.run(
            initial, [](std::uint64_t, std::span<const OptionalPrice>) { return 0; },
            [](std::uint64_t, int, std::span<OptionalPrice>) {},
            [](std::uint64_t, int, std::span<OptionalPrice>, StepOutput&) {});
      })));
    });
  };
  const Records first = run_job(30, 1);
  const Records resumed = run_job(31, 2);
  const Records repeated = run_job(32, 1);
  if (is_rank_process()) return;
  ASSERT_EQ(first.at(0).at(0), describe_status({}));
  EXPECT_THAT(resumed.at(0).at(0), testing::HasSubstr("initial carry's checksum"));
  EXPECT_EQ(repeated.at(0).at(0), describe_status({}));
}

}  // namespace
}  // namespace rankscan::test
