// Loops whose ranks share cores: the operator's applications, and the checks of is_in_place.
#include <fmt/core.h>
#include <gmock/gmock.h>

#include <csignal>
#include <cstdlib>
#include <cstring>
#include <numeric>
#include <optional>
#include <set>
#include <thread>

#include "collectives/rank_job.hpp"
#include "harness/subprocess.hpp"

namespace rankscan::test {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

// An affine map modulo 2^64, which does not commute. The type has padding.
struct PaddedMap {
  std::uint64_t scale = 1;
  std::uint64_t offset = 0;
  std::uint8_t event_count = 0;

  friend bool operator==(const PaddedMap&, const PaddedMap&) = default;
};

PaddedMap combine_padded(const PaddedMap& lower, const PaddedMap& upper) noexcept {
  return {upper.scale * lower.scale, upper.scale * lower.offset + upper.offset,
          static_cast<std::uint8_t>(lower.event_count + upper.event_count)};
}

using VectorHook = std::function<void(std::uint64_t step, std::span<PaddedMap> vector)>;

// In each step, a rank touches one of the elements.
struct LaneProgram {
  static constexpr std::uint64_t kElementCount = 4;

  StepLoopOptions options{.step_count = 300, .is_in_place = true, .has_uniform_parameters = true};
  OperatorOptions operator_options{.is_exact = true};
  VectorHook before_fold = [](std::uint64_t /*step*/, std::span<PaddedMap> /*vector*/) {};
  VectorHook after_apply = [](std::uint64_t /*step*/, std::span<PaddedMap> /*vector*/) {};
  std::uint64_t application_count = 0;

  // Returns the event's record. It writes `padding` into the element's padding bytes.
  static std::uint64_t add_event(std::uint64_t step, int rank, std::span<PaddedMap> vector, int padding) {
    PaddedMap& element = vector[(step + rank) % kElementCount];
    element = combine_padded(element, {3, step * 100 + rank, 1});
    constexpr std::size_t kValueBytes = offsetof(PaddedMap, event_count) + 1;
    std::memset(reinterpret_cast<std::byte*>(&element) + kValueBytes, padding, sizeof(element) - kValueBytes);
    return element.offset;
  }

  [[nodiscard]] std::vector<std::uint64_t> list_records(int rank_count, std::vector<PaddedMap>& carry) const {
    std::vector<std::uint64_t> records;
    for (std::uint64_t step = 0; step < options.step_count; ++step) {
      for (int rank = 0; rank < rank_count; ++rank) records.push_back(add_event(step, rank, carry, 0));
    }
    return records;
  }

  // Fails the test if the loop succeeds with a wrong result.
  Status run_and_check(Communicator& communicator) {
    const auto combine = [this](const PaddedMap& lower, const PaddedMap& upper) noexcept {
      ++application_count;
      // The library looks for identities only if that is faster than the operator.
      const auto end_time = std::chrono::steady_clock::now() + std::chrono::microseconds(5);
      while (std::chrono::steady_clock::now() < end_time) {
      }
      return combine_padded(lower, upper);
    };
    const auto fold = [&](std::uint64_t step, int /*parameters*/, std::span<PaddedMap> input) {
      before_fold(step, input);
      add_event(step, communicator.rank(), input, 1);
    };
    const auto apply = [&](std::uint64_t step, int /*parameters*/, std::span<PaddedMap> state, StepOutput& output) {
      const std::uint64_t record = add_event(step, communicator.rank(), state, 2);
      after_apply(step, state);
      output.append_record(record);
      output.add_to_digest(record);
    };
    return catch_error([&] {
      std::vector<PaddedMap> carry(kElementCount);
      StepLoop loop(communicator, make_operator("padded", PaddedMap{}, combine, operator_options), options);
      const auto result = loop.run(
          carry, [](auto /*step*/, auto /*carry*/) { return 0; }, fold, apply);
      const std::vector<std::uint64_t> records = list_records(communicator.size(), carry);
      EXPECT_EQ(result.digest, std::accumulate(records.begin(), records.end(), std::uint64_t{0}));
      EXPECT_TRUE(result.carry == carry);
    });
  }
};

// For each rank, step and element.
double measure_applications(Communicator& communicator, LaneProgram program) {
  EXPECT_EQ(program.run_and_check(communicator).message(), "");
  const std::span count(&program.application_count, 1);
  communicator.all_reduce(count, count, make_sum_operator<std::uint64_t>()).throw_if_failed();
  return static_cast<double>(count[0]) /
         static_cast<double>(program.options.step_count * LaneProgram::kElementCount * communicator.size());
}

// A quarter of the elements are touched.
TEST(SharedLane, TheOperatorRunsOnlyForTouchedElementsOrOnlyForLanes) {
  run_on_ranks("-n 32 --cores 1 --timeout 30s", [](Communicator& communicator) {
    const StepLoopOptions without_promise{.step_count = 300};
    EXPECT_LE(measure_applications(communicator, {.options = without_promise}), 4.0 / 4 + 3.0 / 32);
    EXPECT_LE(measure_applications(communicator, {without_promise, {.is_exact = true, .has_exact_identity = true}}),
              3.0 / 4 + 2.0 / 32);
    EXPECT_LE(measure_applications(communicator, {without_promise, {.has_exact_identity = true}}), 2.0);
    EXPECT_LE(measure_applications(communicator, {}), 2.0 / 32);
  });
}

// Its states are separate from the batch's memory, so their addresses show how many a rank holds at once.
TEST(SharedLane, ARoundingOperatorKeepsFewStatesOfALargeWindow) {
  run_on_ranks("-n 8 --virtual-nodes 2 --cores 1 --timeout 30s", [](Communicator& communicator) {
    constexpr std::uint64_t kFailedStep = 211;
    std::set<const double*> state_addresses;
    std::uint64_t next_step = 0;
    const auto apply = [&](std::uint64_t step, int parameters, std::span<double> state, StepOutput& /*output*/) {
      EXPECT_EQ(step, next_step++);
      EXPECT_EQ(parameters, static_cast<int>(step / 50));
      EXPECT_EQ(state.back(), static_cast<double>(8 * step + communicator.rank()));
      state_addresses.insert(state.data());
      if (step == kFailedStep && communicator.rank() == 6) throw std::runtime_error("an injected failure");
    };
    StepLoop loop(communicator, make_sum_operator<double>(), {.step_count = 300, .window = 64});
    const Status status = catch_error([&] {
      loop.run(
          std::vector<double>(1024), [](auto /*step*/, auto carry) { return static_cast<int>(carry.back() / 400); },
          [](auto /*step*/, int /*parameters*/, std::span<double> input) { input.back() = 1; }, apply);
    });
    EXPECT_EQ(status.message(), "step 211: apply failed on rank 6: an injected failure");
    EXPECT_GE(next_step, kFailedStep);
    // The backlog of rank 6 keeps the later states of its lane.
    if (communicator.rank() < 4) {
      EXPECT_LE(state_addresses.size(), 8U);
    }
  });
}

// Corrupts the vector of one rank in one step.
VectorHook make_corruption(const Communicator& communicator, int rank, std::uint64_t corrupt_step) {
  return [=, &communicator](std::uint64_t step, std::span<PaddedMap> vector) {
    if (step == corrupt_step && communicator.rank() == rank) std::ranges::fill(vector, PaddedMap{});
  };
}

constexpr const char* kTwoLanes = "-n 8 --virtual-nodes 2 --cores 1 --timeout 30s";

TEST(SharedLane, ABrokenPromiseInAnyStepFailsAllRanksBeforeOnFinish) {
  const Records records = run_on_ranks(kTwoLanes, [](Communicator& communicator) {
    for (const std::uint64_t window : {kAutoWindow, std::uint64_t{1}, std::uint64_t{256}}) {
      for (const std::uint64_t step : {1, 77, 299}) {
        for (VectorHook LaneProgram::*hook : {&LaneProgram::before_fold, &LaneProgram::after_apply}) {
          LaneProgram program;
          program.*hook = make_corruption(communicator, 6, step);
          program.options.window = window;
          program.options.on_finish = [](auto&&... /*arguments*/) { ADD_FAILURE() << "on_finish was called"; };
          const Status status = program.run_and_check(communicator);
          EXPECT_EQ(status.code(), StatusCode::kInvalidArgument);
          EXPECT_THAT(status.message(), StartsWith(fmt::format("step {}: verification failed on rank ", step)));
          EXPECT_THAT(status.message(), HasSubstr("is_in_place"));
          print_record(describe_status(status));
        }
      }
    }
  });
  expect_equal_records(records, 8);
}

TEST(SharedLane, AfterAFailedVerificationRanksRepeatStepsOnlyFromOnStart) {
  run_on_ranks(kTwoLanes, [](Communicator& communicator) {
    LaneProgram program;
    std::uint64_t next_step = 0;
    int start_count = 0;
    program.options.on_start = [&](std::uint64_t first_step) {
      EXPECT_LE(++start_count, 2);
      next_step = first_step;
    };
    program.after_apply = [&](std::uint64_t step, std::span<PaddedMap> state) {
      EXPECT_EQ(step, next_step++);
      make_corruption(communicator, 2, 128)(step, state);
    };
    EXPECT_THAT(program.run_and_check(communicator).message(),
                StartsWith("step 128: verification failed on rank 2: element"));
  });
}

TEST(SharedLane, AResumeKeepsNoOutputThatABrokenPromiseHasProduced) {
  constexpr const char* kDirectoryVariable = "RANKSCAN_TEST_OUTPUT_DIRECTORY";
  std::optional<TemporaryDirectory> directory;
  if (!is_rank_process()) setenv(kDirectoryVariable, directory.emplace().get_path().c_str(), 1);
  LaneProgram program;
  program.options.window = 16;
  program.options.output = {.directory = std::filesystem::path(std::getenv(kDirectoryVariable)) / "output",
                            .resume = true,
                            .identity = {{"input", "test"}},
                            .checkpoint_interval = std::chrono::milliseconds(1)};
  run_on_ranks(kTwoLanes, [&](Communicator& communicator) {
    LaneProgram broken = program;
    broken.before_fold = make_corruption(communicator, 2, 200);
    EXPECT_THAT(broken.run_and_check(communicator).message(), StartsWith("step 200: verification failed"));
    EXPECT_EQ(program.run_and_check(communicator).message(), "");
  });
  std::vector<PaddedMap> carry(LaneProgram::kElementCount);
  const std::vector<std::uint64_t> expected = program.list_records(8, carry);
  std::vector<std::uint64_t> records(expected.size() + 1);
  records.resize(OutputReader(program.options.output.directory).read(std::as_writable_bytes(std::span(records))) /
                 sizeof(std::uint64_t));
  EXPECT_TRUE(records == expected);
}

TEST(SharedLane, ParametersThatDependOnTheRankFailAllRanksAlike) {
  const Records records = run_on_ranks(kTwoLanes, [](Communicator& communicator) {
    // Rank 4 is a leader, and rank 6 a follower.
    for (const int deviating_rank : {4, 6}) {
      // Each leader mispredicts one step of the first batch, so the next batches still have equal lengths.
      const auto get_parameters = [&](std::uint64_t step, std::span<const std::uint64_t> carry) {
        if (communicator.rank() != deviating_rank) return carry[0] > 0 && step == 5;
        return carry[0] > 0 && (deviating_rank == 4 ? step == 6 : step >= 100);
      };
      StepLoop loop(communicator, make_sum_operator<std::uint64_t>(),
                    {.step_count = deviating_rank == 4 ? 8U : 300U, .window = 8, .has_uniform_parameters = true});
      const Status status = catch_error([&] {
        loop.run(
            {0}, get_parameters, [](auto /*step*/, bool /*parameters*/, std::span<std::uint64_t> input) { ++input[0]; },
            [](auto /*step*/, bool /*parameters*/, std::span<std::uint64_t> /*state*/, StepOutput& /*output*/) {});
      });
      EXPECT_THAT(status.message(), HasSubstr("returned different values on different ranks"));
      print_record(describe_status(status));
    }
  });
  expect_equal_records(records, 8);
}

TEST(SharedLane, TheLastSurvivorOfASmallJobHasASnapshotOfALongCarry) {
  run_on_ranks("-n 4 --cores 1 --timeout 30s --max-restarts 5", [](Communicator& communicator) {
    std::uint64_t first_step = 0;
    const auto fold = [&](std::uint64_t step, int /*parameters*/, std::span<std::uint64_t> input) {
      if (step == 2) std::this_thread::sleep_for(std::chrono::milliseconds(100));  // Makes a snapshot due.
      if (step == 10 && communicator.get_recovery_count() == 0 && communicator.rank() < 3) {
        std::this_thread::sleep_for(std::chrono::milliseconds(200));  // Lets the others get here before one has died.
        std::raise(SIGKILL);
      }
      ++input.back();
    };
    StepLoop loop(communicator, make_sum_operator<std::uint64_t>(),
                  {.step_count = 20, .window = 1, .on_start = [&](std::uint64_t step) { first_step = step; }});
    const auto result = loop.run(
        std::vector<std::uint64_t>(4096), [](auto /*step*/, auto /*carry*/) { return 0; }, fold,
        [](auto /*step*/, int /*parameters*/, std::span<std::uint64_t> /*state*/, StepOutput& /*output*/) {});
    EXPECT_EQ(result.carry.back(), 80U);
    EXPECT_GE(first_step, 3U);
  });
}

// In rank order, one step would take longer than the timeout.
TEST(SharedLane, FunctionsThatBlockOnEveryRankCauseNoTimeout) {
  run_on_ranks("-n 16 --cores 1 --timeout 3s", [](Communicator& communicator) {
    for (const std::uint64_t window : {kAutoWindow, std::uint64_t{1}}) {
      LaneProgram program;
      program.options.window = window;
      (window == 1 ? program.after_apply : program.before_fold) = [](std::uint64_t step,
                                                                     std::span<PaddedMap> /*vector*/) {
        if (step == 200 || step == 201) std::this_thread::sleep_for(std::chrono::milliseconds(200));
      };
      EXPECT_EQ(program.run_and_check(communicator).message(), "");
    }
    EXPECT_EQ(communicator.get_recovery_count(), 0U);
  });
}

}  // namespace
}  // namespace rankscan::test
