// With default options, a loop relies neither on the equality of parameters nor on the promise of is_in_place.
#include <fmt/core.h>

#include <cmath>
#include <thread>

#include "loop/deposit_loop.hpp"

namespace rankscan::test {
namespace {

using testing::HasSubstr;
using testing::StartsWith;
using Step = std::uint64_t;
using Vector = std::span<std::uint64_t>;
using Carry = std::span<const std::uint64_t>;

constexpr Step kStepCount = 200;
constexpr int kRankCount = 6;
constexpr const char* kTwoLanes = "-n 6 --virtual-nodes 2 --cores 1 --timeout 30s";
const auto kSum = make_sum_operator<std::uint64_t>();

int get_no_parameters(Step /*step*/, Carry /*carry*/) { return 0; }

// The output that a loop with one record of each state has saved. It must be that of adding 1 on each rank.
void expect_counting_output(const std::filesystem::path& directory) {
  std::vector<std::uint64_t> records(kStepCount * kRankCount);
  ASSERT_EQ(OutputReader(directory).read(std::as_writable_bytes(std::span(records))), std::span(records).size_bytes());
  for (std::size_t index = 0; index < records.size(); ++index) ASSERT_EQ(records[index], index);
}

using DefaultChecks = DepositLoopTest;

// operator== ignores the field that only `apply` reads.
struct Opening {
  std::uint64_t balance = 0;

  friend bool operator==(const Opening& /*first*/, const Opening& /*second*/) { return true; }
};

void run_opening_loop(Communicator& communicator, const StepLoopOptions& options) {
  const auto apply = [&](Step step, const Opening& opening, Vector /*state*/, StepOutput& output) {
    EXPECT_EQ(opening.balance, step * kRankCount);
    output.append_record(opening.balance + communicator.rank());
  };
  StepLoop(communicator, kSum, options)
      .run(
          {0}, [](Step /*step*/, Carry carry) { return Opening{carry[0]}; },
          [](Step /*step*/, const Opening& /*opening*/, Vector input) { ++input[0]; }, apply);
}

TEST_F(DefaultChecks, ApplyGetsTheParametersOfItsOwnStepsTrueCarry) {
  for (const char* layout :
       {"--cores 1", "--virtual-nodes 6", "--virtual-nodes 3 --cores 1 --algorithm chained-tree"}) {
    run_on_ranks(fmt::format("-n 6 --timeout 30s {}", layout), [](Communicator& communicator) {
      for (const Step window : {1, 32}) run_opening_loop(communicator, {.step_count = kStepCount, .window = window});
    });
  }
}

TEST_F(DefaultChecks, RecomputedOutputHasThoseParametersToo) {
  const auto run_job = [&] {
    run_on_ranks("-n 6 --virtual-nodes 3 --timeout 30s", [&](Communicator& communicator) {
      const std::filesystem::path output_directory = directory / std::to_string(communicator.rank() / 2);
      run_opening_loop(communicator,
                       {.step_count = kStepCount,
                        .output = {.directory = output_directory, .resume = true, .identity = {{"input", "test"}}}});
    });
  };
  run_job();
  if (!is_rank_process()) std::filesystem::remove_all(directory / "1");
  run_job();
  const std::array directories{directory / "0", directory / "1", directory / "2"};
  std::vector<std::uint64_t> records(kStepCount * kRankCount);
  EXPECT_EQ(OutputReader(directories).read(std::as_writable_bytes(std::span(records))),
            std::span(records).size_bytes());
  for (std::size_t index = 0; index < records.size(); ++index) ASSERT_EQ(records[index], index);
}

TEST_F(DefaultChecks, ParametersThatDifferFromThemselvesAreNoDivergence) {
  run_on_ranks(kTwoLanes, [](Communicator& communicator) {
    const auto result =
        StepLoop(communicator, kSum, {.step_count = 50, .window = 8})
            .run(
                {0}, [](Step /*step*/, Carry /*carry*/) { return std::nan(""); },
                [](Step /*step*/, double /*parameters*/, Vector input) { ++input[0]; }, [](auto&&... /*arguments*/) {});
    EXPECT_EQ(result.carry[0], 50U * kRankCount);
  });
}

TEST_F(DefaultChecks, AFollowerFoldsWithItsOwnParametersOfEachStep) {
  run_on_ranks(kTwoLanes, [](Communicator& communicator) {
    const auto get_amount = [&](Step step, Carry /*carry*/) {
      return step == 100 && communicator.rank() == 4 ? 7U : 0U;
    };
    const auto result =
        StepLoop(communicator, kSum, {.step_count = kStepCount, .window = 64})
            .run(
                {0}, get_amount, [](Step /*step*/, unsigned amount, Vector input) { input[0] += amount; },
                [](auto&&... /*arguments*/) {});
    EXPECT_EQ(result.carry[0], 7U);
  });
}

// One rank's parameter differs only for the true carry of step 100, so no prediction shows the difference.
TEST_F(DefaultChecks, ParametersThatDifferForOneCarryFailAllRanksAndStoreNothingWrong) {
  const Records records =
      run_on_ranks(std::string(kTwoLanes) + " --algorithm chained-tree", [&](Communicator& communicator) {
        for (const int deviating_rank : {0, 1, 3}) {
          const auto run_loop = [&](Step window) {
            const auto get_amount = [&](Step step, Carry carry) {
              return step == 100 && carry[0] == 100 * kRankCount && communicator.rank() == deviating_rank ? 2U : 1U;
            };
            const OutputOptions output{.directory = directory / std::to_string(deviating_rank),
                                       .resume = true,
                                       .identity = {{"input", "test"}},
                                       .checkpoint_interval = std::chrono::milliseconds(1)};
            return StepLoop(communicator, kSum, {.step_count = kStepCount, .window = window, .output = output})
                .run(
                    {0}, get_amount, [](Step /*step*/, unsigned amount, Vector input) { input[0] += amount; },
                    [](Step /*step*/, unsigned /*amount*/, Vector state, StepOutput& out) {
                      out.append_record(state[0]);
                    });
          };
          const Status status = catch_error([&] { run_loop(64); });
          EXPECT_EQ(status.code(), StatusCode::kMismatch) << status.message();
          print_record(describe_status(status));
          communicator.recover().throw_if_failed();
          // In lockstep every rank folds with its true parameters.
          EXPECT_EQ(run_loop(1).carry[0], kStepCount * kRankCount + 1);
        }
      });
  expect_equal_records(records, kRankCount);
  for (const int deviating_rank : {0, 1, 3}) {
    std::vector<std::uint64_t> states(kStepCount * kRankCount);
    EXPECT_EQ(OutputReader(directory / std::to_string(deviating_rank)).read(std::as_writable_bytes(std::span(states))),
              std::span(states).size_bytes());
    for (std::size_t index = 0; index < states.size(); ++index) {
      ASSERT_EQ(states[index], index + (index > 100U * kRankCount + deviating_rank ? 1 : 0));
    }
  }
}

// Adds 1 on each rank, but `break_promise` may change what `fold` or `apply` has made of a vector in step 5.
template <typename View>
void check_false_promise(Communicator& communicator, const std::filesystem::path& directory, bool is_in_fold,
                         const std::function<void(std::uint64_t&)>& break_promise) {
  const auto run_loop = [&](bool keeps_promise) {
    const auto fold = [&](Step step, int /*parameters*/, View input) {
      ++input[0];
      if (step == 5 && is_in_fold && !keeps_promise) break_promise(input[0]);
    };
    const auto apply = [&](Step step, int /*parameters*/, View state, StepOutput& output) {
      output.append_record(state[0]++);
      if (step == 5 && !is_in_fold && !keeps_promise) break_promise(state[0]);
    };
    StepLoop(communicator, kSum,
             {.step_count = kStepCount,
              .output = {.directory = directory, .resume = true, .identity = {{"input", "test"}}},
              .is_in_place = true})
        .run({0, 0}, get_no_parameters, fold, apply);
  };
  const Status status = catch_error([&] { run_loop(false); });
  EXPECT_EQ(status.code(), StatusCode::kInvalidArgument);
  EXPECT_THAT(status.message(),
              StartsWith("step 5: verification failed on rank 1: element 0: is_in_place = true does not hold"));
  communicator.recover().throw_if_failed();
  run_loop(true);
  expect_counting_output(directory);
}

TEST_F(DefaultChecks, ErrorsOfApplyThatCancelAcrossLanesFailTheLoopAndStoreNothingWrong) {
  run_on_ranks(kTwoLanes, [&](Communicator& communicator) {
    const auto add_error = [&](std::uint64_t& value) {
      if (communicator.rank() == 1) ++value;
      if (communicator.rank() == 3) --value;
    };
    check_false_promise<Vector>(communicator, directory / "dense", false, add_error);
    check_false_promise<SparseView<std::uint64_t>>(communicator, directory / "sparse", false, add_error);
  });
}

TEST_F(DefaultChecks, AFoldThatOverwritesItsVectorFailsTheLoopAndStoresNothingWrong) {
  run_on_ranks(kTwoLanes, [&](Communicator& communicator) {
    const auto overwrite = [&](std::uint64_t& value) {
      if (communicator.rank() == 1) value = 1;
    };
    check_false_promise<Vector>(communicator, directory / "dense", true, overwrite);
    check_false_promise<SparseView<std::uint64_t>>(communicator, directory / "sparse", true, overwrite);
  });
}

// The carry and the first rank's input are the identity, so one lane's prediction is right, but not that of two.
TEST_F(DefaultChecks, FunctionsThatBothOverwriteAnElementFailTheLoop) {
  run_on_ranks(kTwoLanes, [](Communicator& communicator) {
    const auto overwrite = [](Step step, int /*parameters*/, Vector vector, auto&... /*output*/) {
      if (step == 5) vector[0] = 1;
    };
    StepLoop loop(communicator, kSum, {.step_count = 10, .is_in_place = true});
    EXPECT_THAT(catch_error([&] { loop.run({0}, get_no_parameters, overwrite, overwrite); }).message(),
                HasSubstr("step 5: verification failed on rank 1: element 0"));
  });
}

// Two calls of `fold` would exceed the timeout.
TEST_F(DefaultChecks, TheVerificationOfASlowFoldCausesNoTimeout) {
  run_on_ranks("-n 4 --cores 2 --timeout 3s", [](Communicator& communicator) {
    const auto fold = [&](Step step, int /*parameters*/, Vector input) {
      if (step == 5 && communicator.rank() == 1) std::this_thread::sleep_for(std::chrono::milliseconds(1600));
      ++input[0];
    };
    const auto apply = [](Step /*step*/, int /*parameters*/, Vector state, StepOutput& /*output*/) { ++state[0]; };
    StepLoop loop(communicator, kSum, {.step_count = 10, .is_in_place = true});
    EXPECT_EQ(loop.run({0}, get_no_parameters, fold, apply).carry[0], 40U);
  });
}

}  // namespace
}  // namespace rankscan::test
