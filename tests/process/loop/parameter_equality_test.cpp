// A prediction of the parameters counts as true only if fold cannot tell it from them.
#include "loop/deposit_loop.hpp"

namespace rankscan::test {
namespace {

struct Fee {
  std::uint64_t tier = 0;
  std::uint64_t amount = 0;

  bool operator==(const Fee& other) const { return tier == other.tier; }
};

Fee compute_fee(std::uint64_t balance) { return {0, 1 + balance % 5}; }

TEST(ParameterEquality, AFieldThatTheirOperatorIgnoresIsCompared) {
  constexpr std::uint64_t kStepCount = 200;
  run_on_ranks("-n 3 --timeout 30s", [&](Communicator& job) {
    StepLoop loop(job, make_sum_operator<std::uint64_t>(), {.step_count = kStepCount, .window = 8});
    const auto result = loop.run(
        {0}, [](std::uint64_t /*step*/, std::span<const std::uint64_t> carry) { return compute_fee(carry[0]); },
        [](std::uint64_t /*step*/, const Fee& fee, std::span<std::uint64_t> input) { input[0] = fee.amount; },
        [](std::uint64_t /*step*/, const Fee& /*fee*/, std::span<std::uint64_t> /*state*/, StepOutput& /*output*/) {});
    std::uint64_t expected = 0;
    for (std::uint64_t step = 0; step < kStepCount; ++step) expected += compute_fee(expected).amount * job.size();
    EXPECT_EQ(result.carry[0], expected);
  });
}

}  // namespace
}  // namespace rankscan::test
