// Killed ranks, timeouts and stop requests change neither the loop's result nor its output.
#include <fmt/core.h>
#include <gmock/gmock.h>

#include <csignal>
#include <cstdlib>
#include <optional>
#include <random>
#include <thread>

#include "collectives/rank_job.hpp"
#include "context/lane.hpp"
#include "harness/subprocess.hpp"
#include "loop/model_program.hpp"

namespace rankscan::test {
namespace {

constexpr const char* kDirectoryVariable = "RANKSCAN_TEST_DIRECTORY";
constexpr int kRankCount = 4;

// The parameter is the window.
class LoopRecovery : public testing::TestWithParam<std::uint64_t> {
 protected:
  void SetUp() override {
    if (!is_rank_process()) {
      setenv(kDirectoryVariable, directory.emplace().get_path().c_str(), 1);
    }
    options.window = GetParam();
    options.output.directory = std::filesystem::path(std::getenv(kDirectoryVariable)) / "output";
    options.output.identity = {{"input", "model"}};
    options.output.checkpoint_interval = std::chrono::milliseconds(5);
  }

  static void run_job(const std::string& timeout, const std::function<void(Communicator&)>& body) {
    run_on_ranks(fmt::format("-n {} --virtual-nodes 2 --max-restarts 20 --timeout {}", kRankCount, timeout), body);
  }

  std::optional<TemporaryDirectory> directory;
  StepLoopOptions options;
  ModelProgram program{.step_count = 2000, .change_percent = 2, .fails_when_mispredicted = true};
  SequentialRun expected = run_sequentially(program, kRankCount);
};

TEST_P(LoopRecovery, RanksKilledInEveryFunctionLeaveTheSequentialOutput) {
  run_job("30s", [&](Communicator& communicator) {
    constexpr std::uint64_t kKillCount = 16;
    std::map<std::uint64_t, std::uint64_t> call_counts;
    std::map<std::uint64_t, std::uint64_t> apply_counts;
    // Each epoch kills another pair of a rank and a function, within 100 steps. A rank that shares a core can leave
    // get_parameters and the operator to its lane's leader, and then dies after those steps.
    const auto kill_rank = [&](Callback callback) {
      const std::uint64_t epoch = communicator.get_recovery_count();
      if (epoch >= kKillCount || std::cmp_not_equal(epoch % 4, communicator.rank())) return;
      if ((callback == static_cast<Callback>(epoch / 4) && call_counts[epoch]++ == (epoch * 37 + GetParam()) % 100) ||
          (callback == Callback::kApply && apply_counts[epoch]++ == 100 && !detail::Lane(communicator).is_leader())) {
        std::raise(SIGKILL);
      }
    };
    EXPECT_EQ(run_on_loop(communicator, program, options, kill_rank).result, expected.result);
    EXPECT_EQ(communicator.get_recovery_count(), kKillCount);
  });
  EXPECT_TRUE(read_output(options.output.directory) == expected.output);
}

TEST_P(LoopRecovery, ATimeoutRepeatsOnlyRecentSteps) {
  run_job("1s", [&](Communicator& communicator) {
    std::uint64_t apply_count = 0;
    const auto delay_rank = [&](Callback callback) {
      if (callback == Callback::kApply && ++apply_count % 100 == 0 && communicator.rank() == 3) {
        std::this_thread::sleep_for(std::chrono::milliseconds(apply_count == 1800 ? 1200 : 20));
      }
    };
    EXPECT_EQ(run_on_loop(communicator, program, options, delay_rank).result, expected.result);
    EXPECT_GE(communicator.get_recovery_count(), 1U);
    EXPECT_LT(apply_count, program.step_count + 1500 * communicator.get_recovery_count());
  });
  EXPECT_TRUE(read_output(options.output.directory) == expected.output);
}

TEST_P(LoopRecovery, AStopRequestOfOneRankSavesACheckpointFromWhichTheLoopResumes) {
  run_job("30s", [&](Communicator& communicator) {
    std::uint64_t apply_count = 0;
    const auto count_calls = [&](Callback callback) { apply_count += callback == Callback::kApply ? 1 : 0; };
    options.is_stop_requested = [&] { return communicator.rank() == 2 && apply_count >= 300; };
    const StepLoopSummary summary = run_on_loop(communicator, program, options, count_calls).summary;
    EXPECT_TRUE(summary.is_stopped);
    EXPECT_EQ(summary.step_count, apply_count);
    EXPECT_EQ(OutputReader(options.output.directory, {.allows_partial = true}).get_saved_step_count(),
              summary.step_count);

    options.is_stop_requested = nullptr;
    options.output.resume = true;
    options.window = 7;
    EXPECT_EQ(run_on_loop(communicator, program, options, count_calls).result, expected.result);
    EXPECT_EQ(apply_count, program.step_count);
  });
  EXPECT_TRUE(read_output(options.output.directory) == expected.output);
}

INSTANTIATE_TEST_SUITE_P(Windows, LoopRecovery, testing::Values(1, 12, 128, kAutoWindow));

}  // namespace
}  // namespace rankscan::test
