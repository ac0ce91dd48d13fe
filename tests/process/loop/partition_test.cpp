// The `step` function and partition counts, in what the generated programs omit: long vectors, the range functions,
// many partitions on one rank, and a `step` that depends on its state.
#include <fmt/core.h>
#include <gmock/gmock.h>
#include <sys/resource.h>

#include "collectives/rank_job.hpp"
#include "harness/subprocess.hpp"
#include "loop/model_program.hpp"
#include "simulation/random.hpp"

namespace rankscan::test {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

constexpr const char* kDirectoryVariable = "RANKSCAN_TEST_DIRECTORY";

struct Line {
  std::uint64_t slope = 1;
  std::uint64_t offset = 0;

  bool operator==(const Line&) const = default;
};

Line compose_lines(const Line& lower, const Line& upper) noexcept {
  return {lower.slope * upper.slope, upper.slope * lower.offset + upper.offset};
}

const auto kLineOperator = make_operator("line", Line{}, &compose_lines, {.is_exact = true});

// Changes every element, and returns a hash of the results.
std::uint64_t apply_events(const StepContext& context, std::span<Line> lines) {
  simulation::Random random(context.step << 20U | context.partition);
  std::uint64_t hash = 0;
  for (Line& line : lines) {
    line = compose_lines(line, {random.draw_bits() | 1U, random.draw_bits()});
    hash = simulation::mix_bits(hash + line.offset);
  }
  return hash;
}

void run_step(const StepContext& context, std::span<Line> state, StepOutput& output) {
  output.append_record(apply_events(context, state));
}

// Returns the output.
std::vector<std::uint64_t> run_sequential_steps(const StepLoopOptions& options, std::span<Line> state) {
  std::vector<std::uint64_t> records;
  for (StepContext context; context.step < options.step_count; ++context.step) {
    for (context.partition = 0; context.partition < options.partition_count; ++context.partition) {
      records.push_back(apply_events(context, state));
    }
  }
  return records;
}

// A directory whose path all processes of the test know.
class SharedDirectory {
 public:
  SharedDirectory() {
    if (!is_rank_process()) setenv(kDirectoryVariable, directory_.emplace().get_path().c_str(), 1);
  }
  [[nodiscard]] static OutputOptions get_options() {
    return {.directory = std::getenv(kDirectoryVariable), .resume = true, .identity = {{"input", "lines"}}};
  }

 private:
  std::optional<TemporaryDirectory> directory_;
};

using StepApplications = LayoutTest;

TEST_P(StepApplications, StayNearTwoForEachLaneWithDefaultOptions) {
  run_on_ranks(GetParam() + " --timeout 60s", [](Communicator& communicator) {
    constexpr std::size_t kElementCount = 16;
    const double lane_count = 4;
    std::array<std::uint64_t, 1> application_count{};
    const auto compose_slowly = [&](const Line& lower, const Line& upper) noexcept {
      ++application_count[0];
      for (int count = 0; count < 2000; ++count) asm volatile("");
      return compose_lines(lower, upper);
    };
    const StepLoopOptions options{.step_count = 6000, .partition_count = 12};
    std::vector<Line> expected(kElementCount, {3, 5});
    StepLoop loop(communicator, make_operator("line", Line{}, compose_slowly, {.is_exact = true}), options);
    const auto result = loop.run(expected, run_step);
    run_sequential_steps(options, expected);
    EXPECT_TRUE(result.carry == expected);
    communicator.all_reduce(application_count, application_count, make_sum_operator<std::uint64_t>()).throw_if_failed();
    EXPECT_LE(static_cast<double>(application_count[0]) /
                  (lane_count * kElementCount * static_cast<double>(options.step_count)),
              2.2);
  });
}

INSTANTIATE_TEST_SUITE_P(FourLanes, StepApplications,
                         testing::Values("-n 4 --cores 4", "-n 12 --cores 4", "-n 12 --virtual-nodes 2 --cores 2",
                                         "-n 4 --virtual-nodes 4 --cores 1"),
                         make_layout_name);

using Partitions = LayoutTest;

// Each withdrawal is covered, but only by what the earlier partitions have deposited.
void run_withdrawal(const StepContext& context, std::span<std::int64_t> balance, StepOutput& output) {
  balance[0] += context.partition % 2 == 0 ? 10 : -9;
  if (context.step == 4 && context.partition == 7) balance[0] -= 1000;
  if (balance[0] < 0) throw std::runtime_error(fmt::format("an overdraft of {}", -balance[0]));
  output.add_to_digest(static_cast<std::uint64_t>(balance[0]));
}

TEST_P(Partitions, AStepThatThrowsOnTheIdentityFailsOnlyOnItsTrueState) {
  run_on_ranks("-n 5 --timeout 60s " + GetParam(), [](Communicator& communicator) {
    const auto run_steps = [&](std::uint64_t step_count) {
      return StepLoop(communicator, make_sum_operator<std::int64_t>(),
                      {.step_count = step_count, .partition_count = 14})
          .run({0}, run_withdrawal);
    };
    const auto result = run_steps(4);
    EXPECT_EQ(result.carry[0], 28);
    EXPECT_EQ(result.digest, 2 * (27 * 28 / 2) + 28 * 11);
    const Status failure = catch_error([&] { run_steps(9); });
    EXPECT_EQ(failure.message(), "step 4: step failed on partition 7: an overdraft of 968");
    EXPECT_THAT(failure.failed_ranks(), testing::ElementsAre(2));
  });
}

TEST_P(Partitions, AStepWhoseChangeDependsOnItsStateIsRefused) {
  run_on_ranks("-n 5 --timeout 60s " + GetParam(), [](Communicator& communicator) {
    StepLoop loop(communicator, make_sum_operator<std::int64_t>(), {.step_count = 50, .partition_count = 14});
    const Status failure = catch_error([&] {
      loop.run({0}, [](const StepContext& /*context*/, std::span<std::int64_t> balance, StepOutput& /*output*/) {
        if (balance[0] < 100) ++balance[0];
      });
    });
    EXPECT_EQ(failure.code(), StatusCode::kInvalidArgument);
    EXPECT_THAT(failure.message(),
                StartsWith("step 7: verification failed on partition 2: element 0: what step makes"));
    EXPECT_THAT(failure.message(), HasSubstr("belongs in get_parameters"));
  });
}

// Element 1 pays a fee from the 101st partition on, which no run on the identity shows.
void run_deposit(const StepContext& /*context*/, std::span<double> balances, StepOutput& /*output*/) {
  if (balances[1] > 9.95) balances[1] -= 0.01;
  for (double& balance : balances) balance += 0.1;
}

TEST_P(Partitions, ARoundingStepWhoseChangeDependsOnItsStateIsRefused) {
  run_on_ranks("-n 5 --timeout 60s " + GetParam(), [](Communicator& communicator) {
    for (const std::uint64_t partition_count : {5, 14}) {
      const auto run_steps = [&](std::uint64_t step_count) {
        return StepLoop(communicator, make_sum_operator<double>(),
                        {.step_count = step_count, .partition_count = partition_count},
                        [](double expected, double actual) { return std::abs(expected - actual) < 1e-9; })
            .run({0, 0}, run_deposit);
      };
      EXPECT_NEAR(run_steps(7).carry[1], 0.7 * static_cast<double>(partition_count), 1e-9);
      const Status failure = catch_error([&] { run_steps(50); });
      EXPECT_EQ(failure.code(), StatusCode::kInvalidArgument);
      EXPECT_THAT(failure.message(),
                  StartsWith(fmt::format("step {}: verification failed on partition {}: element 1: are_close is false",
                                         100 / partition_count, 100 % partition_count)));
    }
  });
}

TEST(StepFunction, NeedsAnExactOperatorOrATolerance) {
  run_on_ranks("-n 2 --timeout 60s", [](Communicator& communicator) {
    StepLoop loop(communicator, make_operator("line", Line{}, &compose_lines), {.step_count = 1});
    const Status failure = catch_error([&] { loop.run({Line{}}, run_step); });
    EXPECT_EQ(failure.code(), StatusCode::kInvalidArgument);
    EXPECT_THAT(failure.message(), HasSubstr("operator \"line\" is not declared exact; set its is_exact or"));
  });
}

class RangeProgram final : public StepProgram {
 public:
  std::uint64_t failing_step = UINT64_MAX;

  Parameters get_parameters(std::uint64_t /*step*/, std::span<const std::byte> /*carry*/,
                            const Parameters& /*candidate*/) override {
    return parameters_;
  }
  bool are_equal(const void* /*first_parameters*/, const void* /*second_parameters*/) override { return true; }
  ProgramTraits get_traits() override { return {.has_step_function = true, .has_range_functions = true}; }
  void fold(const StepContext& /*context*/, const void* /*parameters*/, std::span<std::byte> /*input*/) override {
    ADD_FAILURE() << "fold was called";
  }
  void apply(const StepContext& /*context*/, const void* /*parameters*/, std::span<std::byte> /*state*/,
             StepOutput& /*output*/) override {
    ADD_FAILURE() << "apply was called";
  }
  void fold_range(std::span<const StepContext> contexts, const void* /*parameters*/,
                  std::span<std::byte> input) override {
    for (const StepContext& context : contexts) apply_events(context, detail::cast_elements<Line>(input));
  }
  void apply_range(std::span<const StepContext> contexts, const void* /*parameters*/, std::span<std::byte> state,
                   RangeOutput& output) override {
    for (std::size_t index = 0; index < contexts.size(); ++index) {
      output.select_partition(index);
      if (contexts[index].step == failing_step && contexts[index].partition >= 9) throw std::runtime_error("refused");
      run_step(contexts[index], detail::cast_elements<Line>(state), output);
    }
  }

 private:
  Parameters parameters_ = std::make_shared<int>();
};

TEST_P(Partitions, RangeFunctionsGetAllPartitionsOfARank) {
  const SharedDirectory directory;
  const StepLoopOptions options{.step_count = 40, .partition_count = 23, .output = SharedDirectory::get_options()};
  std::vector<Line> expected(3);
  const std::vector<std::uint64_t> records = run_sequential_steps(options, expected);
  run_on_ranks("-n 5 --timeout 60s " + GetParam(), [&](Communicator& communicator) {
    RangeProgram program;
    std::vector<Line> carry(3);
    const auto run_steps = [&](const StepLoopOptions& loop_options) {
      run_step_loop(communicator, kLineOperator.get_view(), program, std::as_writable_bytes(std::span(carry)),
                    loop_options);
    };
    run_steps(options);
    EXPECT_TRUE(carry == expected);
    program.failing_step = 3;
    EXPECT_EQ(catch_error([&] { run_steps({.step_count = 5, .partition_count = 21}); }).message(),
              "step 3: step failed on partition 9: refused");
  });
  EXPECT_TRUE(read_output(options.output.directory) == records);
}

INSTANTIATE_TEST_SUITE_P(Layouts, Partitions, testing::ValuesIn(list_layouts()), make_layout_name);

TEST(PartitionCount, OneRankStoresMorePartitionsThanItHasDescriptors) {
  const SharedDirectory directory;
  const StepLoopOptions options{.step_count = 20, .partition_count = 600, .output = SharedDirectory::get_options()};
  run_on_ranks("-n 2 --timeout 60s", [&](Communicator& communicator) {
    const rlimit limit{160, 160};
    ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &limit), 0);
    StepLoop(communicator, kLineOperator, options).run({Line{}}, run_step);
  });
  Line state;
  EXPECT_TRUE(read_output(options.output.directory) == run_sequential_steps(options, {&state, 1}));
}

TEST(PartitionCount, ARunWithoutItResumesOnOtherRanksOnlyWithItsRankCount) {
  const SharedDirectory directory;
  StepLoopOptions options{.step_count = 3000, .window = 1, .output = SharedDirectory::get_options()};
  run_on_ranks("-n 3 --timeout 60s", [&](Communicator& communicator) {
    options.is_stop_requested = [call_count = 0]() mutable { return ++call_count > 20; };
    EXPECT_TRUE(StepLoop(communicator, kLineOperator, options).run({Line{}}, run_step).is_stopped);
  });
  options.window = kAutoWindow;
  run_on_ranks("-n 2 --timeout 60s", [&](Communicator& communicator) {
    const Status refusal = catch_error([&] { StepLoop(communicator, kLineOperator, options).run({Line{}}, run_step); });
    EXPECT_THAT(refusal.message(), HasSubstr("its rank count is 3, not 2; a loop whose partition_count is"));
  });
  options.partition_count = 3;
  run_on_ranks("-n 5 --timeout 60s", [&](Communicator& communicator) {
    options.on_start = [](std::uint64_t first_step) { EXPECT_GT(first_step, 0U); };
    StepLoop(communicator, kLineOperator, options).run({Line{}}, run_step);
  });
  Line state;
  EXPECT_TRUE(read_output(options.output.directory) == run_sequential_steps(options, {&state, 1}));
}

// Its result depends on the whole parenthesisation.
std::uint64_t hash_operands(std::uint64_t lower, std::uint64_t upper) {
  if (upper == 13) throw std::domain_error("an unlucky operand");
  return simulation::mix_bits(3 * lower + upper) | 16U;
}

// With 11 ranks the result comes from an ordinary scan, and with the others from blocks of nodes. The longest vector
// fits no batch.
TEST(PartitionCount, ARoundingOperatorHasTheSameBitsOnAnyRanksAndForAnyLength) {
  const auto run_loops = [](Communicator& communicator) {
    for (const std::size_t element_count : {3, 9'000, 300'000}) {
      std::uint64_t failing_step = UINT64_MAX;
      StepLoop loop(communicator, make_operator("hash", std::uint64_t{0}, &hash_operands),
                    {.step_count = 3, .partition_count = 11}, [](std::uint64_t, std::uint64_t) { return true; });
      const auto step = [&](const StepContext& context, std::span<std::uint64_t> state, StepOutput& output) {
        output.add_to_digest(simulation::mix_bits(state.front() + state.back() + context.partition));
        for (std::size_t index = 0; index < state.size(); ++index) state[index] = 100 + context.partition + index;
        if (context.step == failing_step && context.partition == 5) state.back() = 13;
      };
      const auto result = loop.run(std::vector<std::uint64_t>(element_count, 7), step);
      print_record(fmt::format("{} {} {}", result.digest, result.carry.front(), result.carry.back()));
      failing_step = 1;
      EXPECT_EQ(catch_error([&] { loop.run(result.carry, step); }).message(),
                "step 1: the operator of the scan failed: an unlucky operand");
    }
  };
  Records expected = run_on_ranks("-n 11 --timeout 60s", run_loops);
  for (const char* launch : {"-n 1", "-n 3 --virtual-nodes 3", "-n 4 --cores 1", "-n 7 --virtual-nodes 2", "-n 13"}) {
    for (const auto& [rank, records] : run_on_ranks(fmt::format("{} --timeout 60s", launch), run_loops)) {
      EXPECT_EQ(records, expected[0]) << launch << ", rank " << rank;
    }
  }
}

TEST(PartitionCount, MustBeEqualOnAllRanksAndWithinItsLimit) {
  run_on_ranks("-n 2 --timeout 60s", [](Communicator& communicator) {
    const std::uint64_t count = 5 + communicator.rank();
    EXPECT_THAT(
        catch_error([&] {
          StepLoop(communicator, kLineOperator, {.step_count = 1, .partition_count = count}).run({Line{}}, run_step);
        }).message(),
        HasSubstr("the partition count is 5 on rank 0, but 6 on rank 1"));
  });
  run_on_ranks("-n 1", [](Communicator& communicator) {
    const std::uint64_t count = std::uint64_t{1} << 32U;
    EXPECT_THAT(
        catch_error([&] {
          StepLoop(communicator, kLineOperator, {.step_count = 1, .partition_count = count}).run({Line{}}, run_step);
        }).message(),
        HasSubstr("partition_count is 4294967296; expected at most 1048576"));
  });
}

}  // namespace
}  // namespace rankscan::test
