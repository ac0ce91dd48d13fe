// --verify against the results of kernels with a defect. A job of one rank runs the same tasks as a cluster.
#include "replay/worker/verification.hpp"

#include <gmock/gmock.h>

#include <functional>

#include "replay/kernel/step_kernel.hpp"
#include "replay/replay_rules.hpp"

namespace rankscan::replay {
namespace {

using testing::HasSubstr;
using testing::Optional;

struct KernelResult {
  std::optional<StateSamples> samples;
  Snapshot snapshot;
};

class RangeVerification : public testing::TestWithParam<std::uint32_t> {
 protected:
  [[nodiscard]] static KernelResult run_kernel(const ReplayConfig& config) {
    Communicator communicator = Communicator::connect();
    ReplayRules rules(config.input, config.surcharge);
    KernelResult result;
    result.samples.emplace(rules.get_source().make_partition(config.step_count, config.partition_count),
                           rules.get_source().get_book_count());
    InputFailureHandler input_handler(communicator);
    const auto on_finish = [&](const StepLoopSummary& summary, std::span<const std::byte> carry) {
      result.snapshot = make_snapshot(summary.step_count, summary.digest, carry);
    };
    rules.run_loop(communicator,
                   {.step_count = config.step_count, .partition_count = config.partition_count, .on_finish = on_finish},
                   input_handler, result.samples);
    return result;
  }

  [[nodiscard]] std::optional<std::string> verify_result(KernelResult result) const {
    Communicator communicator = Communicator::connect();
    return find_wrong_result(communicator, config_, result.samples.value(), result.snapshot, {});
  }

  // Changes the state with which the third range begins.
  [[nodiscard]] KernelResult run_with_wrong_sample(const std::function<void(SequentialState&)>& change_state) const {
    KernelResult result = run_kernel(config_);
    StateSamples& samples = result.samples.value();
    const std::uint64_t position = samples.list_positions().at(1);
    EXPECT_NE(position % config_.partition_count, 0U) << "the sample must be within a step";
    SequentialState state = samples.get_sample(position);
    change_state(state);
    samples.add_sample(position, state);
    return result;
  }

  const ReplayConfig config_{.input = {.event_count = 40'000, .book_count = GetParam(), .fee_rate = {25'000}},
                             .step_count = 9,
                             .partition_count = 13,
                             .surcharge = {300 * kQuantityScale, {10'000}}};
};

// The second count selects sparse vectors.
INSTANTIATE_TEST_SUITE_P(BookCounts, RangeVerification, testing::Values(5, 300));

TEST_P(RangeVerification, AcceptsTheKernelsResultFromAnySubsetOfItsSamples) {
  KernelResult result = run_kernel(config_);
  const StateSamples samples = result.samples.value();
  ASSERT_GE(samples.list_positions().size(), 8U);
  EXPECT_EQ(verify_result(result), std::nullopt);
  result.samples.emplace(Partition{config_.input.event_count, config_.step_count, config_.partition_count}, GetParam());
  EXPECT_EQ(verify_result(result), std::nullopt);
  const std::uint64_t position = samples.list_positions().at(4);
  result.samples.value().add_sample(position, samples.get_sample(position));
  EXPECT_EQ(verify_result(result), std::nullopt);
}

// Such a kernel agrees with itself, so the loop's own check of the handed-over states passes.
TEST_P(RangeVerification, RejectsAKernelThatChargesAnotherFee) {
  ReplayConfig defective = config_;
  defective.input.fee_rate.numerator += 1;
  EXPECT_THAT(verify_result(run_kernel(defective)), Optional(HasSubstr("of step 0, book 0 (BOOK-0) has position")));
}

TEST_P(RangeVerification, RejectsAKernelThatSurchargesOtherBooks) {
  ReplayConfig defective = config_;
  defective.surcharge.position_limit *= 2;
  EXPECT_NE(verify_result(run_kernel(defective)), std::nullopt);
}

TEST_P(RangeVerification, RejectsAWrongFinalBookOrDigest) {
  KernelResult result = run_kernel(config_);
  result.snapshot.books.back()[kCash] += 1;
  EXPECT_THAT(verify_result(result), Optional(HasSubstr("before the end, book " + std::to_string(GetParam() - 1))));
  result.snapshot.books.back()[kCash] -= 1;
  result.snapshot.digest += 1;
  EXPECT_THAT(verify_result(result), Optional(HasSubstr("the digest is")));
}

TEST_P(RangeVerification, RejectsAWrongStateBetweenTwoPartitions) {
  EXPECT_THAT(verify_result(run_with_wrong_sample([](SequentialState& state) { state.snapshot.books[3][kFees] -= 1; })),
              Optional(HasSubstr("book 3 (BOOK-3) has position")));
  EXPECT_THAT(verify_result(run_with_wrong_sample([](SequentialState& state) { ++state.snapshot.record_count; })),
              Optional(HasSubstr("records instead of")));
  EXPECT_THAT(verify_result(run_with_wrong_sample([](SequentialState& state) { state.is_surcharged[2].flip(); })),
              Optional(HasSubstr("book 2 (BOOK-2) has the wrong fee rate")));
}

}  // namespace
}  // namespace rankscan::replay
