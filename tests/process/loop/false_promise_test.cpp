// Each option of a loop, when it is false, gives the result of the sequential program or one failure on all ranks.
// The generated programs combine such options with mispredictions, exceptions and faults.
#include <fmt/core.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <cmath>
#include <cstring>
#include <optional>

#include "collectives/rank_job.hpp"

namespace rankscan::test {
namespace {

using testing::HasSubstr;
using testing::StartsWith;
using Step = std::uint64_t;
using Vector = std::span<std::int64_t>;
using Carry = std::span<const std::int64_t>;

constexpr int kRankCount = 6;
constexpr Step kStepCount = 200;
const auto kSum = make_sum_operator<std::int64_t>();

const auto kGetNoParameters = [](Step /*step*/, auto /*carry*/) { return 0; };
const auto kIgnoreState = [](auto&&... /*arguments*/) {};
void add_one(Step /*step*/, int /*parameters*/, Vector input) { ++input[0]; }

// The library omits applications only if that is faster than the operator.
void spin_briefly() {
  const auto end_time = std::chrono::steady_clock::now() + std::chrono::microseconds(3);
  while (std::chrono::steady_clock::now() < end_time) {
  }
}

class FalsePromise : public LayoutTest {
 protected:
  static void run_job(const std::function<void(Communicator&)>& body) {
    expect_equal_records(run_on_ranks(fmt::format("-n {} --timeout 30s {}", kRankCount, GetParam()), body), kRankCount);
  }

  // `run_loop` checks its own result, if it gets one.
  static Status run_and_record(Communicator& communicator, const std::function<void()>& run_loop) {
    Status status = catch_error(run_loop);
    print_record(describe_status(status));
    communicator.recover().throw_if_failed();
    return status;
  }
};

// Rank 1 leaves an error in its state, which rank 2 sees and removes.
TEST_P(FalsePromise, ErrorsThatCancelArePartOfTheResultOrFailTheLoop) {
  run_job([](Communicator& communicator) {
    const int rank = communicator.rank();
    const auto run_loop = [&]<typename View>() {
      const auto apply = [&](Step step, int /*parameters*/, View state, StepOutput& output) {
        output.add_to_digest(state[0]);
        state[0] += step == 5 && (rank == 1 || rank == 2) ? 4 - 2 * rank : 1;
      };
      const auto fold = [](Step /*step*/, int /*parameters*/, View input) { ++input[0]; };
      StepLoop loop(communicator, kSum, {.step_count = 10, .is_in_place = true});
      const Status status = run_and_record(
          communicator, [&] { EXPECT_EQ(loop.run({0}, kGetNoParameters, fold, apply).digest, 59U * 60 / 2 + 1); });
      EXPECT_THAT(status.message(), testing::AnyOf("", StartsWith("step 5: verification failed")));
    };
    run_loop.operator()<Vector>();
    run_loop.operator()<SparseView<std::int64_t>>();
  });
}

// All states but that of rank 3, which only reads its element, and the next carry are right.
TEST_P(FalsePromise, AWrongStateOfARankThatOnlyReadsItFailsTheLoop) {
  run_job([](Communicator& communicator) {
    const int rank = communicator.rank();
    const auto fold = [&](Step step, int /*parameters*/, SparseView<std::int64_t> input) {
      input[1] += step == 150 && (rank == 2 || rank == 4) ? 3 - rank : 0;
    };
    const auto apply = [&](Step /*step*/, int /*parameters*/, SparseView<std::int64_t> state, StepOutput& output) {
      output.add_to_digest(state[1]);
    };
    StepLoop loop(communicator, kSum, {.step_count = kStepCount, .has_uniform_parameters = true});
    const Status status = run_and_record(communicator, [&] {
      EXPECT_EQ(loop.run({0, 0}, kGetNoParameters, fold, apply).digest, 0U);
    });
    EXPECT_THAT(status.message(), testing::AnyOf("", StartsWith("step 150: verification failed")));
  });
}

TEST_P(FalsePromise, AnOperatorThatIsNotAssociativeFailsTheLoop) {
  run_job([](Communicator& communicator) {
    for (const std::size_t element_count : {1, 150'000}) {
      StepLoop loop(communicator, make_operator<std::int64_t>("subtract", 0, std::minus<>(), {.is_exact = true}),
                    {.step_count = 1});
      const Status status = run_and_record(communicator, [&] {
        loop.run(std::vector<std::int64_t>(element_count), kGetNoParameters, add_one, kIgnoreState);
      });
      EXPECT_EQ(status.code(), StatusCode::kInvalidArgument);
      EXPECT_THAT(
          status.message(),
          testing::AllOf(StartsWith("step 0: verification failed on rank 1: element 0: is_exact = true does not hold"),
                         HasSubstr("subtract")));
    }
  });
}

// The identity 0 is neutral for the values of the first steps, which the library samples, but not for -5.
TEST_P(FalsePromise, AnIdentityThatIsNotNeutralIsApplied) {
  run_job([](Communicator& communicator) {
    const auto select_maximum = [](std::int64_t lower, std::int64_t upper) noexcept {
      spin_briefly();
      return std::max(lower, upper);
    };
    const auto fold = [&](Step step, int /*parameters*/, Vector input) {
      input[step % 7] = 5;
      input[7] = step == kStepCount - 1 && communicator.rank() == 1 ? 0 : -5;
    };
    for (const bool is_exact : {true, false}) {
      const auto run_loop = [&](bool has_exact_identity) {
        const OperatorOptions options{.is_exact = is_exact, .has_exact_identity = has_exact_identity};
        return StepLoop(communicator, make_operator<std::int64_t>("max", 0, select_maximum, options),
                        {.step_count = kStepCount})
            .run(std::vector<std::int64_t>{0, 0, 0, 0, 0, 0, 0, -5}, kGetNoParameters, fold,
                 [](Step /*step*/, int /*parameters*/, Vector state, StepOutput& output) {
                   for (const std::int64_t value : state) output.add_to_digest(value);
                 });
      };
      const Status status = run_and_record(communicator, [&] {
        const auto result = run_loop(true);
        const auto expected = run_loop(false);
        EXPECT_EQ(result.carry, expected.carry);
        EXPECT_EQ(result.digest, expected.digest);
        EXPECT_THAT(expected.carry, testing::ElementsAre(5, 5, 5, 5, 5, 5, 5, 0));
      });
      EXPECT_TRUE(status.ok() ||
                  (is_exact &&
                   status.message().starts_with(
                       "step 199: verification failed on rank 0: element 7: has_exact_identity = true does not hold")))
          << status.message();
    }
  });
}

// The operator is associative, but element 0 of its result counts the products of the operands' other elements.
TEST_P(FalsePromise, AnOperatorThatIsNotElementWiseGetsWholeVectors) {
  run_job([](Communicator& communicator) {
    const auto combine = [](Carry lower, Carry upper, Vector result) {
      for (std::size_t index = 0; index < result.size(); ++index) {
        spin_briefly();
        result[index] = lower[index] + upper[index];
      }
      if (result.size() > 2) result[0] += lower[1] * upper[2];
    };
    const auto fold = [&](Step /*step*/, int /*parameters*/, Vector input) { input[1 + communicator.rank() % 2] = 1; };
    for (const bool is_exact : {true, false}) {
      const OperatorOptions options{.is_exact = is_exact, .is_element_wise = true, .has_exact_identity = true};
      StepLoop loop(communicator, make_operator<std::int64_t>("triangular", 0, combine, options), {.step_count = 40});
      const Status status = run_and_record(communicator, [&] {
        EXPECT_EQ(loop.run(std::vector<std::int64_t>(8), kGetNoParameters, fold, kIgnoreState).carry[0], 120 * 121 / 2);
      });
      EXPECT_TRUE(status.ok() ||
                  (is_exact && status.message().find("is_element_wise = true does not hold") != std::string::npos))
          << status.message();
    }
  });
}

// The operator adds the last element of its lower operand to the first of its result, and depends on the grouping.
TEST_P(FalsePromise, ARoundingOperatorGetsWholeVectorsOfAnyLength) {
  run_job([](Communicator& communicator) {
    const auto run_loop = [&](std::size_t element_count) {
      const auto combine = [](Carry lower, Carry upper, Vector result) {
        std::ranges::transform(lower, upper, result.begin(), [](auto left, auto right) { return 3 * left - right; });
        result.front() += lower.back();
      };
      const auto fold = [&](Step step, int /*parameters*/, Vector input) {
        input.front() = 10 * communicator.rank();
        input.back() = 1 + static_cast<std::int64_t>(step) + communicator.rank();
      };
      const auto apply = [&](Step /*step*/, int /*parameters*/, Vector state, StepOutput& output) {
        output.add_to_digest((state.front() + 7 * state.back()) * (communicator.rank() + 1));
      };
      const auto result =
          StepLoop(communicator, make_operator<std::int64_t>("coupled", 0, combine, {.is_element_wise = true}),
                   {.step_count = 2})
              .run(std::vector<std::int64_t>(element_count), kGetNoParameters, fold, apply);
      return std::tuple(result.carry.front(), result.carry.back(), result.digest);
    };
    EXPECT_EQ(run_loop(140'000), run_loop(2));
    print_record("done");
  });
}

// -0.0 + 0.0 is 0.0, so a copy of the lower operand has the wrong sign.
TEST_P(FalsePromise, AnIdentityThatChangesOnlyTheSignOfAZeroIsApplied) {
  run_job([](Communicator& communicator) {
    const auto add = [](double lower, double upper) noexcept {
      spin_briefly();
      return lower + upper;
    };
    const auto fold = [&](Step step, int /*parameters*/, std::span<double> input) {
      input[step % 7] = 1;
      input[7] = step == kStepCount - 1 && communicator.rank() == 1 ? 0.0 : -0.0;
    };
    StepLoop loop(communicator, make_operator<double>("add", 0, add, {.is_exact = true, .has_exact_identity = true}),
                  {.step_count = kStepCount});
    const Status status = run_and_record(communicator, [&] {
      EXPECT_FALSE(std::signbit(loop.run({0, 0, 0, 0, 0, 0, 0, -0.0}, kGetNoParameters, fold, kIgnoreState).carry[7]));
    });
    EXPECT_THAT(status.message(), testing::AnyOf("", HasSubstr("element 7: has_exact_identity = true does not hold")));
  });
}

// The function has no captures, and differs only for the true carry, so no prediction shows the difference.
TEST_P(FalsePromise, Rank0ChecksTheParametersOfAChainedStepEvenIfItsFunctionHasNoCaptures) {
  static Step deviating_step = 0;
  run_job([](Communicator& communicator) {
    const auto get_amount = [](Step step, Carry carry) {
      return step == deviating_step && std::cmp_equal(carry[0], step * kRankCount) ? 2 : 1;
    };
    const auto run_loops = [&]<typename View>() {
      const auto add_amount = [](Step /*step*/, int amount, View input) { input[0] += amount; };
      const auto apply = [&](Step step, int amount, View state, StepOutput& /*output*/) {
        add_amount(step, amount, state);
      };
      StepLoop loop(communicator, kSum, {.step_count = kStepCount, .window = 64, .has_uniform_parameters = true});
      const std::vector<std::int64_t> initial(512);  // Other hosts own slices only of a long batch.
      for (Step step = 10; step < kStepCount; step += 20) {
        deviating_step = communicator.rank() == 0 ? step : kStepCount;
        const Status status = catch_error([&] {
          EXPECT_EQ(loop.run(initial, get_amount, add_amount, apply).carry[0], (kStepCount + 1) * kRankCount);
        });
        EXPECT_THAT(status.code(), testing::AnyOf(StatusCode::kOk, StatusCode::kMismatch));
        communicator.recover().throw_if_failed();
      }
    };
    run_loops.operator()<Vector>();
    run_loops.operator()<SparseView<std::int64_t>>();
    print_record("done");
  });
}

TEST_P(FalsePromise, UniformParametersAreThoseOfRank0OrFailTheLoop) {
  run_job([](Communicator& communicator) {
    const auto fold = [](Step /*step*/, int amount, Vector input) { input[0] += amount; };
    const auto run_loop = [&](auto get_amount, std::int64_t expected) {
      StepLoop loop(communicator, kSum, {.step_count = kStepCount, .window = 64, .has_uniform_parameters = true});
      const Status status =
          catch_error([&] { EXPECT_EQ(loop.run({0}, get_amount, fold, kIgnoreState).carry[0], expected); });
      print_record(describe_status(status));
      communicator.recover().throw_if_failed();
      return status.code();
    };
    for (const int rank : {0, 1, 3}) {
      const bool deviates = communicator.rank() == rank;
      EXPECT_EQ(run_loop([&](Step /*step*/, Carry /*carry*/) { return deviates ? 7 : 0; }, 0), StatusCode::kMismatch);
      EXPECT_THAT(run_loop([&](Step step, Carry /*carry*/) { return step == 100 && deviates ? 7 : 0; },
                           rank == 0 ? 7 * kRankCount : 0),
                  testing::AnyOf(StatusCode::kOk, StatusCode::kMismatch));
    }
  });
}

// operator== ignores the field that `apply` reads.
template <typename Balance>
struct Opening {
  Balance balance{};

  friend bool operator==(const Opening& /*first*/, const Opening& /*second*/) { return true; }
};

TEST_P(FalsePromise, UniformParametersAreReusedOnlyIfTheirBytesAreEqual) {
  run_job([](Communicator& communicator) {
    const auto run_loop = [&]<typename Balance>() {
      StepLoop loop(communicator, kSum, {.step_count = 40, .has_uniform_parameters = true});
      loop.run(
          {0}, [](Step /*step*/, Carry carry) { return Opening<Balance>{carry[0]}; },
          [](Step /*step*/, const auto& /*opening*/, Vector input) { ++input[0]; },
          [](Step step, const auto& opening, Vector /*state*/, StepOutput& /*output*/) {
            EXPECT_EQ(opening.balance, static_cast<std::int64_t>(step * kRankCount));
          });
    };
    run_loop.operator()<std::int64_t>();
    run_loop.operator()<std::optional<std::int64_t>>();  // Its bytes are not its value, so the option has no effect.
    print_record("done");
  });
}

// The scan adds 0.0 to -0.0, which `apply` leaves as it is.
TEST_P(FalsePromise, AStateThatDiffersOnlyInTheSignOfAZeroIsNotAccepted) {
  run_job([](Communicator& communicator) {
    const auto add = make_operator<double>("add", 0, std::plus<>(), {.is_exact = true});
    const auto fold = [](Step /*step*/, int /*parameters*/, std::span<double> input) { input.back() += 1; };
    const auto apply = [](Step /*step*/, int /*parameters*/, std::span<double> state, StepOutput& output) {
      output.add_to_digest(std::signbit(state[0]) ? 1 : 0);
      state.back() += 1;
    };
    StepLoop loop(communicator, add, {.step_count = 20, .is_in_place = true});
    EXPECT_EQ(loop.run({0.0, -std::nan("1"), 0}, kGetNoParameters, fold, apply).carry.back(), 20 * kRankCount);
    const Status status = run_and_record(communicator, [&] {
      const auto result = loop.run({-0.0, 0}, kGetNoParameters, fold, apply);
      EXPECT_EQ(result.digest, 20U * kRankCount);
      EXPECT_TRUE(std::signbit(result.carry[0]));
    });
    EXPECT_THAT(status.message(),
                testing::AnyOf("", testing::AllOf(HasSubstr("is_in_place = true does not hold"), HasSubstr("-0.0"))));
  });
}

// Each process fills an empty value with other bytes.
TEST_P(FalsePromise, EqualStatesWithDifferentUnusedBytesAreNoFailure) {
  run_job([](Communicator& communicator) {
    using Price = std::optional<std::int64_t>;
    const auto select_last = [garbage = std::make_shared<std::int64_t>(communicator.rank())](const Price& lower,
                                                                                             const Price& upper) {
      Price result = upper ? upper : lower;
      if (!result) std::memcpy(static_cast<void*>(&result), &++*garbage, sizeof(*garbage));
      return result;
    };
    const auto fold = [](Step step, int /*parameters*/, std::span<Price> input) { input[1] = step; };
    const auto prices =
        StepLoop(communicator, make_operator("last", Price(), select_last, {.is_exact = true}), {.step_count = 20})
            .run(std::vector<Price>(2), kGetNoParameters, fold, kIgnoreState);
    EXPECT_THAT(prices.carry, testing::ElementsAre(std::nullopt, 19));
    print_record("done");
  });
}

INSTANTIATE_TEST_SUITE_P(Layouts, FalsePromise,
                         testing::Values("--cores 1", "--virtual-nodes 2 --cores 1", "--virtual-nodes 6",
                                         "--virtual-nodes 3 --cores 1 --algorithm chained-tree"),
                         make_layout_name);

// A plain call has no rounds or applications left for a verification. The result depends on the layout.
TEST(KnownIssueFalsePromise, APlainCallTakesAnExactOperatorForAssociative) {
  const auto reduce_on_layout = [](const std::string& layout) {
    return run_on_ranks("-n 6 --timeout 30s " + layout, [](Communicator& communicator) {
      std::array<std::int64_t, 1> value{1 << communicator.rank()};
      communicator
          .all_reduce(value, value, make_operator<std::int64_t>("subtract", 0, std::minus<>(), {.is_exact = true}))
          .throw_if_failed();
      print_record(std::to_string(value[0]));
    });
  };
  const Records one_host = reduce_on_layout("--cores 1");
  const Records two_hosts = reduce_on_layout("--cores 1 --virtual-nodes 2");
  ASSERT_NO_FATAL_FAILURE(expect_equal_records(one_host, 6));
  ASSERT_NO_FATAL_FAILURE(expect_equal_records(two_hosts, 6));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(one_host.at(0), two_hosts.at(0)), "two_hosts");
}

}  // namespace
}  // namespace rankscan::test
