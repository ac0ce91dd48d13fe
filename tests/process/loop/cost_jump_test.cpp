// Steps suddenly take far more time or output than those from which the window was chosen.
#include <gmock/gmock.h>

#include <cstdlib>
#include <optional>
#include <thread>

#include "collectives/rank_job.hpp"
#include "harness/subprocess.hpp"

namespace rankscan::test {
namespace {

constexpr std::uint64_t kStepCount = 1024;

// An affine map modulo 2^64, and the step of its latest input.
struct SteppedMap {
  std::uint64_t scale = 1;
  std::uint64_t offset = 0;
  std::uint64_t step = 0;

  friend bool operator==(const SteppedMap&, const SteppedMap&) = default;
};

SteppedMap combine_stepped(const SteppedMap& lower, const SteppedMap& upper) {
  return {upper.scale * lower.scale, upper.scale * lower.offset + upper.offset, std::max(lower.step, upper.step)};
}

SteppedMap make_input(std::uint64_t step, int rank) { return {3, step * 10 + rank, step}; }

struct StepHooks {
  std::function<void(std::uint64_t)> on_fold = [](std::uint64_t /*step*/) {};
  std::function<void(std::uint64_t)> on_operator = [](std::uint64_t /*step*/) {};
  std::function<void(std::uint64_t, StepOutput&)> on_apply = [](std::uint64_t /*step*/, StepOutput& /*output*/) {};
};

// The window holds all steps from the start.
void expect_exact_result(Communicator& communicator, const StepHooks& hooks, StepLoopOptions options = {}) {
  const auto combine = [&](const SteppedMap& lower, const SteppedMap& upper) {
    hooks.on_operator(upper.step);
    return combine_stepped(lower, upper);
  };
  const auto fold = [&](std::uint64_t step, int /*parameters*/, std::span<SteppedMap> input) {
    hooks.on_fold(step);
    input[0] = make_input(step, communicator.rank());
  };
  const auto apply = [&](std::uint64_t step, int /*parameters*/, std::span<SteppedMap> state, StepOutput& output) {
    hooks.on_apply(step, output);
    output.add_to_digest(state[0].offset);
  };
  options.step_count = options.window = kStepCount;
  StepLoop loop(communicator, make_operator("stepped", SteppedMap{}, combine, {.is_exact = true}), options);
  const auto result = loop.run(
      {SteppedMap{}}, [](auto /*step*/, auto /*carry*/) { return 0; }, fold, apply);
  SteppedMap carry;
  std::uint64_t digest = 0;
  for (std::uint64_t step = 0; step < kStepCount; ++step) {
    for (int rank = 0; rank < communicator.size(); ++rank) {
      digest += std::exchange(carry, combine_stepped(carry, make_input(step, rank))).offset;
    }
  }
  EXPECT_TRUE(result.carry[0] == carry);
  EXPECT_EQ(result.digest, digest);
}

// 300 steps of one batch take 3 s, which is more than the timeout.
void sleep_in_costly_step(std::uint64_t step) {
  if (step >= 100 && step < 400) std::this_thread::sleep_for(std::chrono::milliseconds(10));
}

TEST(CostJump, ACostlyFoldOnOneRankCausesNoTimeout) {
  run_on_ranks("-n 3 --timeout 2s", [](Communicator& communicator) {
    StepHooks hooks;
    if (communicator.rank() == 1) hooks.on_fold = &sleep_in_costly_step;
    expect_exact_result(communicator, hooks);
    EXPECT_EQ(communicator.get_recovery_count(), 0U);
  });
}

TEST(CostJump, ACostlyApplyOnOneRankCausesNoTimeoutAndRunsOnce) {
  run_on_ranks("-n 3 --virtual-nodes 2 --timeout 2s", [](Communicator& communicator) {
    std::uint64_t next_step = 0;
    const auto on_apply = [&](std::uint64_t step, StepOutput& /*output*/) {
      EXPECT_EQ(step, next_step++);
      if (communicator.rank() == 1) sleep_in_costly_step(step);
    };
    expect_exact_result(communicator, {.on_apply = on_apply});
    EXPECT_EQ(communicator.get_recovery_count(), 0U);
  });
}

// The first batch would keep rank 0 in the operator for longer than --kill-after.
TEST(CostJump, ACostlyOperatorFinishesWithoutAKilledRank) {
  const char* const launch = "-n 4 --cores 1 --timeout 500ms --kill-after 2500ms --max-restarts 1";
  const Records records = run_on_ranks(launch, [](Communicator& communicator) {
    print_record("start");
    const auto on_operator = [](std::uint64_t step) {
      if (step < 220) sleep_in_costly_step(step);
    };
    expect_exact_result(communicator, {.on_operator = on_operator});
  });
  EXPECT_EQ(records, (Records{{0, {"start"}}, {1, {"start"}}, {2, {"start"}}, {3, {"start"}}}));
}

TEST(CostJump, TheOutputBetweenTwoCallsIsAtMostOneStepMoreThanItsLimit) {
  constexpr const char* kDirectoryVariable = "RANKSCAN_TEST_OUTPUT_DIRECTORY";
  std::optional<TemporaryDirectory> directory;
  if (!is_rank_process()) setenv(kDirectoryVariable, directory.emplace().get_path().c_str(), 1);
  const std::filesystem::path root = std::getenv(kDirectoryVariable);
  constexpr std::size_t kStepBytes = std::size_t{400} << 10U;
  const auto run_loop = [&](Communicator& communicator) {
    const std::size_t max_bytes = (std::size_t{1536} << 10U) + kStepBytes;
    std::size_t unreported_bytes = 0;
    const auto on_apply = [&](std::uint64_t step, StepOutput& output) {
      if (communicator.rank() == 1 && step >= 100 && step < 140) {
        output.append_text(std::string(kStepBytes, static_cast<char>(step)));
        unreported_bytes += kStepBytes;
      }
    };
    const auto on_progress = [&](const StepLoopProgress& /*progress*/) {
      EXPECT_LE(std::exchange(unreported_bytes, 0), max_bytes);
    };
    // A repair reports no progress, but each of its batches starts with a fold.
    const auto on_fold = [&](std::uint64_t /*step*/) { on_progress({}); };
    expect_exact_result(communicator, {.on_fold = on_fold, .on_apply = on_apply},
                        {.output = {.directory = root / std::to_string(communicator.rank()),
                                    .resume = true,
                                    .identity = {{"input", "test"}}},

                         .on_progress = on_progress});
  };
  run_on_ranks("-n 3 --timeout 30s", run_loop);
  // The repair of a lost disk has the same limit.
  if (!is_rank_process()) std::filesystem::remove_all(root / "1");
  run_on_ranks("-n 3 --timeout 30s --max-restarts 0", run_loop);
  OutputReader reader(std::vector{root / "0", root / "1", root / "2"});
  std::string text(kStepBytes, 0);
  for (std::uint64_t step = 100; step < 140; ++step) {
    ASSERT_EQ(reader.read(std::as_writable_bytes(std::span(text))), kStepBytes);
    EXPECT_TRUE(text == std::string(kStepBytes, static_cast<char>(step))) << "step " << step;
  }
}

}  // namespace
}  // namespace rankscan::test
