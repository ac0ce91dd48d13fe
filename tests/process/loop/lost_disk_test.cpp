// Each host has its own output directory. Virtual nodes keep one copy, so the output of a lost one is recomputed.
#include <fmt/core.h>
#include <gmock/gmock.h>

#include <csignal>
#include <cstdlib>
#include <optional>

#include "collectives/rank_job.hpp"
#include "harness/subprocess.hpp"
#include "loop/model_program.hpp"

namespace rankscan::test {
namespace {

constexpr const char* kDirectoryVariable = "RANKSCAN_TEST_DISKS";
constexpr int kRankCount = 12;
constexpr int kRanksPerDisk = 3;

class LostDisk : public testing::Test {
 protected:
  void SetUp() override {
    if (!is_rank_process()) setenv(kDirectoryVariable, directory.emplace().get_path().c_str(), 1);
    root = std::getenv(kDirectoryVariable);
  }

  [[nodiscard]] StepLoopOptions make_options(const Communicator& communicator) const {
    return {.output = {.directory = root / std::to_string(communicator.rank() / kRanksPerDisk),
                       .resume = true,
                       .identity = {{"input", "test"}}}};
  }

  // Completes the run in one job, calls `damage`, and resumes the run in another job.
  void resume_after(const std::function<void()>& damage, const std::function<void(Communicator&, Callback)>& on_call) {
    run_on_ranks(fmt::format("-n {} --virtual-nodes 4 --timeout 30s", kRankCount), [&](Communicator& communicator) {
      EXPECT_EQ(run_on_loop(communicator, program, make_options(communicator)).result, expected.result);
    });
    if (!is_rank_process()) damage();
    run_on_ranks(fmt::format("-n {} --virtual-nodes 4 --max-restarts 20 --timeout 30s", kRankCount),
                 [&](Communicator& communicator) {
                   StepLoopOptions options = make_options(communicator);
                   if (!resumed_disks.empty())
                     options.output.directory = root / std::to_string(resumed_disks[communicator.rank()]);
                   program.repairs_output = true;
                   const auto observe_call = [&](Callback callback) { on_call(communicator, callback); };
                   EXPECT_EQ(run_on_loop(communicator, program, options, observe_call).result, expected.result);
                 });
    check_output();
  }

  void check_output() {
    const std::vector<std::filesystem::path> directories(std::filesystem::directory_iterator(root), {});
    std::vector<std::uint64_t> output(expected.output.size() + 1);
    output.resize(OutputReader(directories).read(std::as_writable_bytes(std::span(output))) / sizeof(std::uint64_t));
    EXPECT_TRUE(output == expected.output);
  }

  void resume_without(
      const std::vector<const char*>& paths,
      const std::function<void(Communicator&, Callback)>& on_call = [](Communicator&, Callback) {}) {
    resume_after(
        [&] {
          for (const char* path : paths) EXPECT_GT(std::filesystem::remove_all(root / path), 0) << path;
        },
        on_call);
  }

  std::optional<TemporaryDirectory> directory;
  std::filesystem::path root;
  ModelProgram program{.step_count = 1000, .change_percent = 5};
  SequentialRun expected = run_sequentially(program, kRankCount);
  std::vector<int> resumed_disks;  // By rank, if the ranks move.
};

TEST_F(LostDisk, OnlyItsOutputIsWrittenAgain) {
  resume_without({"0", "2"});
  for (const auto& entry : std::filesystem::directory_iterator(root / "1"))
    EXPECT_THAT(entry.path().filename(), testing::Not(testing::ContainsRegex("^part-.*[.]")));
}

TEST_F(LostDisk, ALaterLoopOfTheSameJobRepairsIt) {
  run_on_ranks(fmt::format("-n {} --virtual-nodes 4 --timeout 30s", kRankCount), [&](Communicator& communicator) {
    const StepLoopOptions options = make_options(communicator);
    EXPECT_EQ(run_on_loop(communicator, program, options).result, expected.result);
    if (communicator.rank() == 0) std::filesystem::remove_all(root / "2");
    communicator.barrier().throw_if_failed();
    program.repairs_output = true;
    EXPECT_EQ(run_on_loop(communicator, program, options).result, expected.result);
  });
  check_output();
}

TEST_F(LostDisk, TheRanksOfAResumedJobUseTheFilesOfOtherRanks) {
  resumed_disks = {3, 3, 3, 3, 2, 2, 2, 2, 0, 0, 0, 0};
  resume_without({"1"});
  EXPECT_THAT(std::vector<std::filesystem::path>(std::filesystem::directory_iterator(root / "3"), {}),
              testing::Not(testing::Contains(testing::ContainsRegex("part-0000[0-2]"))));
}

TEST_F(LostDisk, ARepairSurvivesKilledRanks) {
  constexpr std::array kKilledRanks{7, 5, 8, 6};
  std::map<std::uint64_t, int> fold_counts;  // By epoch.
  resume_without({"2"}, [&](Communicator& communicator, Callback callback) {
    const std::uint64_t epoch = communicator.get_recovery_count();
    if (epoch < kKilledRanks.size() && communicator.rank() == kKilledRanks.at(epoch) && callback == Callback::kFold &&
        ++fold_counts[epoch] == 200) {
      std::raise(SIGKILL);
    }
  });
}

TEST_F(LostDisk, AStopInterruptsARepairAndAResumeCompletesIt) {
  const auto stop_repair = [&](Communicator& communicator, StepLoopOptions options) {
    std::uint64_t missing_count = 0;
    std::uint64_t apply_count = 0;
    options.window = 1;
    options.on_progress = [&](const StepLoopProgress& progress) { missing_count = progress.missing_output_count; };
    options.is_stop_requested = [&] { return communicator.rank() == 7 && apply_count >= 200; };
    const auto count_calls = [&](Callback callback) { apply_count += callback == Callback::kApply ? 1 : 0; };
    EXPECT_TRUE(run_on_loop(communicator, program, options, count_calls).summary.is_stopped);
    EXPECT_EQ(missing_count, (program.step_count - apply_count) * kRanksPerDisk);
    EXPECT_GT(missing_count, 0U);
    return missing_count;
  };
  run_on_ranks(fmt::format("-n {} --virtual-nodes 4 --timeout 30s", kRankCount), [&](Communicator& communicator) {
    StepLoopOptions options = make_options(communicator);
    EXPECT_EQ(run_on_loop(communicator, program, options).result, expected.result);
    if (communicator.rank() == 0) std::filesystem::remove_all(root / "2");
    communicator.barrier().throw_if_failed();
    program.repairs_output = true;
    const std::uint64_t remaining_count = stop_repair(communicator, options);
    EXPECT_ANY_THROW(check_output());
    std::uint64_t max_missing_count = 0;
    options.on_progress = [&](const StepLoopProgress& progress) {
      max_missing_count = std::max(max_missing_count, progress.missing_output_count);
    };
    communicator.barrier().throw_if_failed();
    EXPECT_EQ(run_on_loop(communicator, program, options).result, expected.result);
    EXPECT_LE(max_missing_count, remaining_count) << "the stop has not saved the repaired steps";
  });
  check_output();
}

}  // namespace
}  // namespace rankscan::test
