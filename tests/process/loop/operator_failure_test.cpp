// An operator can throw in any partial result. All ranks reach one step decision, and `apply` sees true states only.
#include <fmt/core.h>
#include <gmock/gmock.h>

#include <algorithm>
#include <cstdlib>
#include <optional>
#include <random>

#include "collectives/rank_job.hpp"
#include "harness/subprocess.hpp"

namespace rankscan::test {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

constexpr std::int64_t kMaxSum = 100;
constexpr std::int64_t kLargeSum = 60;  // Two of them overflow.

// An affine map modulo 2^64, which does not commute, and a sum that can overflow.
struct BoundedMap {
  std::uint64_t scale = 1;
  std::uint64_t offset = 0;
  std::int64_t sum = 0;

  friend bool operator==(const BoundedMap&, const BoundedMap&) = default;
};

BoundedMap combine_unchecked(const BoundedMap& lower, const BoundedMap& upper) {
  return {upper.scale * lower.scale, upper.scale * lower.offset + upper.offset, lower.sum + upper.sum};
}

BoundedMap combine_bounded(const BoundedMap& lower, const BoundedMap& upper) {
  if (std::abs(lower.sum + upper.sum) > kMaxSum) throw std::overflow_error("the sum exceeds 100");
  return combine_unchecked(lower, upper);
}

// Only the last element of the vector changes.
struct BoundedProgram {
  int rank_count = 0;
  std::vector<std::int64_t> sums{};  // Of the inputs, by step and then by rank.
  std::size_t element_count = 2;
  bool is_exact = true;
  bool overwrites_input = false;  // `fold` breaks the promise of is_in_place.

  [[nodiscard]] std::uint64_t get_step_count() const { return sums.size() / rank_count; }

  [[nodiscard]] BoundedMap get_input(std::size_t position) const {
    return {2 * position + 3, position, sums.at(position)};
  }

  // The state before each input, and the final carry, as if there were no limit.
  [[nodiscard]] std::vector<BoundedMap> list_states() const {
    std::vector<BoundedMap> states(1);
    while (states.size() <= sums.size())
      states.push_back(combine_unchecked(states.back(), get_input(states.size() - 1)));
    return states;
  }
};

// Every state fits, but the sums of many ranges do not.
BoundedProgram draw_program(std::mt19937_64& random, int rank_count, std::uint64_t step_count,
                            std::int64_t max_input = kMaxSum) {
  BoundedProgram program{rank_count};
  for (std::int64_t state = 0; program.sums.size() < step_count * rank_count;) {
    const std::int64_t target = random() % 4 == 0 ? static_cast<std::int64_t>(random() % 201) - kMaxSum : state;
    state += program.sums.emplace_back(std::clamp(target - state, -max_input, max_input));
  }
  return program;
}

// The state of `first_rank` + 2 overflows in `step`, but the total of that step is 0.
BoundedProgram make_prefix_overflow(int rank_count, std::uint64_t step_count, std::uint64_t step, int first_rank) {
  BoundedProgram program{rank_count, std::vector<std::int64_t>(step_count * rank_count)};
  std::ranges::copy(std::array{kLargeSum, kLargeSum, -kLargeSum, -kLargeSum},
                    &program.sums.at(step * rank_count + first_rank));
  return program;
}

struct BoundedRun {
  Status status;
  StepLoopResult<BoundedMap> result;
  std::vector<std::uint64_t> applied_steps;
};

// Fails the test if `apply` gets a state that the sequential program does not have.
BoundedRun run_program(Communicator& communicator, const BoundedProgram& program, StepLoopOptions options) {
  const std::vector<BoundedMap> states = program.list_states();
  const auto get_position = [&](std::uint64_t step) { return step * program.rank_count + communicator.rank(); };
  BoundedRun run;
  const auto fold = [&](std::uint64_t step, int /*parameters*/, std::span<BoundedMap> input) {
    if (program.overwrites_input) input.back() = {};
    input.back() = combine_bounded(input.back(), program.get_input(get_position(step)));
  };
  const auto apply = [&](std::uint64_t step, int /*parameters*/, std::span<BoundedMap> state, StepOutput& output) {
    // Rank 1 is the first whose vector is not the identity, so the false promise has no effect up to it.
    const bool follows_false_promise = program.overwrites_input && options.is_in_place && get_position(step) > 1;
    EXPECT_TRUE(follows_false_promise || state.back() == states.at(get_position(step))) << "step " << step;
    run.applied_steps.push_back(step);
    output.append_record(state.back());
    if (options.is_in_place) fold(step, 0, state);
  };
  options.step_count = program.get_step_count();
  StepLoop loop(communicator, make_operator("bounded", BoundedMap{}, &combine_bounded, {.is_exact = program.is_exact}),
                options);
  run.status = catch_error([&] {
    run.result = loop.run(
        std::vector<BoundedMap>(program.element_count), [](auto /*step*/, auto /*carry*/) { return 0; }, fold, apply);
  });
  print_record(describe_status(run.status));
  return run;
}

// Returns the number of steps that ran rank after rank.
std::uint64_t expect_sequential_outcome(Communicator& communicator, const BoundedProgram& program,
                                        const StepLoopOptions& options) {
  SCOPED_TRACE(fmt::format("window {}", options.window));
  const std::vector<BoundedMap> states = program.list_states();
  const BoundedRun run = run_program(communicator, program, options);
  for (std::uint64_t step = 0; step < run.applied_steps.size(); ++step) EXPECT_EQ(run.applied_steps[step], step);
  const auto overflow =
      std::ranges::find_if(states, [](const BoundedMap& state) { return std::abs(state.sum) > kMaxSum; });
  if (overflow == states.end()) {
    EXPECT_EQ(run.status.message(), "");
    EXPECT_EQ(run.applied_steps.size(), program.get_step_count());
    EXPECT_TRUE(run.status.ok() && run.result.carry.back() == states.back());
  } else {
    EXPECT_EQ(run.status.code(), StatusCode::kOperatorFailed);
    EXPECT_THAT(run.status.message(),
                StartsWith(fmt::format("step {}: ", (overflow - states.begin() - 1) / program.rank_count)));
    EXPECT_THAT(run.status.message(), HasSubstr("the sum exceeds 100"));
  }
  EXPECT_EQ(communicator.get_recovery_count(), 0U);
  return run.result.statistics.sequential_step_count;
}

std::vector<StepLoopOptions> list_options() {
  return {{}, {.window = 1}, {.window = 3}, {.window = 128}, {.commit = Commit::kBlocking}};
}

class OperatorFailure : public LayoutTest {
 protected:
  static constexpr int kRankCount = 7;

  static void run_job(const std::function<void(Communicator&)>& body) {
    expect_equal_records(run_on_ranks(fmt::format("-n {} --timeout 30s {}", kRankCount, GetParam()), body), kRankCount);
  }
};

TEST_P(OperatorFailure, AnOverflowOfOneStateFailsAllRanksAlthoughTheTotalFits) {
  run_job([](Communicator& communicator) {
    for (int first_rank = 0; first_rank + 4 <= kRankCount; ++first_rank) {
      for (const std::uint64_t step : {0, 9, 19}) {
        BoundedProgram program = make_prefix_overflow(kRankCount, 20, step, first_rank);
        program.is_exact = step != 9;
        for (const StepLoopOptions& options : list_options()) expect_sequential_outcome(communicator, program, options);
      }
    }
  });
}

TEST_P(OperatorFailure, OverflowsOfPartialResultsChangeNoResult) {
  run_job([](Communicator& communicator) {
    std::mt19937_64 random(1);
    for (const StepLoopOptions& options : list_options()) {
      EXPECT_GT(expect_sequential_outcome(communicator, draw_program(random, kRankCount, 150), options), 0U);
    }
  });
}

TEST_P(OperatorFailure, AnInPlaceFoldFailsOnlyIfItFailsOnTheState) {
  run_job([](Communicator& communicator) {
    std::mt19937_64 random(2);
    BoundedProgram program = draw_program(random, kRankCount, 30, 2 * kMaxSum);
    EXPECT_THAT(run_program(communicator, program, {}).status.message(), HasSubstr("fold failed on rank"));
    for (StepLoopOptions options : list_options()) {
      options.is_in_place = true;
      EXPECT_GT(expect_sequential_outcome(communicator, program, options), 0U);
    }
    program.sums.at(20 * kRankCount + 4) = 3 * kMaxSum;
    EXPECT_EQ(run_program(communicator, program, {.is_in_place = true}).status.message(),
              "step 20: apply failed on rank 4: the sum exceeds 100");
  });
}

TEST_P(OperatorFailure, AFalseInPlacePromiseFailsTheLoop) {
  run_job([](Communicator& communicator) {
    std::mt19937_64 random(1);
    BoundedProgram program = draw_program(random, kRankCount, 50);
    program.overwrites_input = true;
    EXPECT_GT(expect_sequential_outcome(communicator, program, {}), 0U);
    const Status status = run_program(communicator, program, {.is_in_place = true}).status;
    EXPECT_EQ(status.code(), StatusCode::kInvalidArgument);
    EXPECT_THAT(status.message(), StartsWith("step 0: verification failed on rank 1: element 1:"));
  });
}

INSTANTIATE_TEST_SUITE_P(Layouts, OperatorFailure,
                         testing::Values("", "--cores 2", "--virtual-nodes 3", "--flat --max-ports 1",
                                         "--flat --algorithm circulant", "--flat --algorithm butterfly",
                                         "--flat --algorithm two-phase", "--virtual-nodes 4 --algorithm sliced-tree"),
                         make_layout_name);

TEST(OperatorFailureInLongVectors, HasTheSameStepDecisions) {
  const Records records = run_on_ranks("-n 4 --virtual-nodes 2 --timeout 30s", [](Communicator& communicator) {
    constexpr std::size_t kElementCount = 50'000;  // More than a batch holds.
    const BoundedProgram fitting{4, {-kLargeSum, 0, 0, 0, 0, 0, kLargeSum, kLargeSum, 0, 1, 2, 3}, kElementCount};
    EXPECT_EQ(expect_sequential_outcome(communicator, fitting, {}), 1U);
    for (const bool is_exact : {true, false}) {
      BoundedProgram overflowing = make_prefix_overflow(4, 3, 1, 0);
      overflowing.element_count = kElementCount;
      overflowing.is_exact = is_exact;
      expect_sequential_outcome(communicator, overflowing, {});
    }
  });
  expect_equal_records(records, 4);
}

class OperatorFailureWithOutput : public testing::Test {
 protected:
  static constexpr int kRankCount = 6;

  void SetUp() override {
    constexpr const char* kDirectoryVariable = "RANKSCAN_TEST_OUTPUT_ROOT";
    if (!is_rank_process()) setenv(kDirectoryVariable, directory.emplace().get_path().c_str(), 1);
    root = std::getenv(kDirectoryVariable);
  }

  // Each half of the ranks has its own directory.
  [[nodiscard]] StepLoopOptions make_options(const Communicator& communicator) const {
    return {.window = 4,
            .output = {.directory = root / std::to_string(communicator.rank() / 3),
                       .resume = true,
                       .identity = {{"input", "test"}},
                       .checkpoint_interval = std::chrono::milliseconds(1)}};
  }

  [[nodiscard]] std::vector<BoundedMap> read_states(std::size_t max_count) const {
    std::vector<BoundedMap> states(max_count);
    OutputReader reader(std::vector{root / "0", root / "1"}, {.allows_partial = true});
    states.resize(reader.read(std::as_writable_bytes(std::span(states))) / sizeof(BoundedMap));
    return states;
  }

  std::optional<TemporaryDirectory> directory;
  std::filesystem::path root;
  std::string launch = fmt::format("-n {} --virtual-nodes 2 --timeout 30s", kRankCount);
};

TEST_F(OperatorFailureWithOutput, TheLoopEndsAtOnceAndPublishesNothingOfTheFailedStep) {
  constexpr std::uint64_t kFailedStep = 100;
  const BoundedProgram program = make_prefix_overflow(kRankCount, 2000, kFailedStep, 2);
  run_on_ranks(launch, [&](Communicator& communicator) {
    StepLoopOptions options = make_options(communicator);
    std::uint64_t step_count = 0;
    std::uint64_t stop_step = kFailedStep / 2;
    options.on_progress = [&](const StepLoopProgress& progress) { step_count = progress.step_count; };
    options.is_stop_requested = [&] { return step_count >= stop_step; };
    EXPECT_TRUE(run_program(communicator, program, options).result.is_stopped);
    options.on_finish = [](auto&&... /*arguments*/) { ADD_FAILURE() << "on_finish was called"; };
    // A stop request after the failed step would save a checkpoint.
    for (const std::uint64_t step : {kFailedStep, program.get_step_count()}) {
      stop_step = step;
      step_count = 0;
      EXPECT_THAT(run_program(communicator, program, options).status.message(), StartsWith("step 100: "));
      EXPECT_LE(step_count, kFailedStep + 3 * options.window);
    }
  });
  const std::vector<BoundedMap> saved = read_states(program.sums.size());
  EXPECT_GE(saved.size(), kFailedStep / 2 * kRankCount);
  ASSERT_LE(saved.size(), kFailedStep * kRankCount);
  EXPECT_TRUE(std::equal(saved.begin(), saved.end(), program.list_states().begin()));
}

TEST_F(OperatorFailureWithOutput, ALostDiskIsRecomputedAlthoughPartialResultsOverflow) {
  std::mt19937_64 random(3);
  const BoundedProgram program = draw_program(random, kRankCount, 300);
  std::vector<BoundedMap> expected = program.list_states();
  expected.pop_back();
  const auto run_loop = [&](Communicator& communicator) {
    EXPECT_EQ(run_program(communicator, program, make_options(communicator)).status.message(), "");
  };
  run_on_ranks(launch, run_loop);
  if (!is_rank_process()) {
    EXPECT_TRUE(read_states(expected.size() + 1) == expected);
    std::filesystem::remove_all(root / "1");
  }
  run_on_ranks(launch + " --max-restarts 0", run_loop);
  EXPECT_TRUE(read_states(expected.size() + 1) == expected);
}

}  // namespace
}  // namespace rankscan::test
