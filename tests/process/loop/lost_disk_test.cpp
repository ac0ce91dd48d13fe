// Each host has its own output directory. The output of a lost one is recomputed by the ranks that had it.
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
    return {.output = {.directory = root / std::to_string(communicator.rank() / kRanksPerDisk), .resume = true}};
  }

  // Completes the run in one job, calls `damage`, and resumes the run in another job.
  void resume_after(const std::function<void()>& damage, const std::function<void(Communicator&, Callback)>& on_call) {
    run_on_ranks(fmt::format("-n {} --virtual-nodes 4 --timeout 30s", kRankCount), [&](Communicator& communicator) {
      EXPECT_EQ(run_on_loop(communicator, program, make_options(communicator)).result, expected.result);
    });
    if (!is_rank_process()) damage();
    const Records records =
        run_on_ranks(fmt::format("-n {} --virtual-nodes 4 --max-restarts 20 --timeout 30s", kRankCount),
                     [&](Communicator& communicator) {
                       StepLoopOptions options = make_options(communicator);
                       if (!resumed_disks.empty())
                         options.output.directory = root / std::to_string(resumed_disks[communicator.rank()]);
                       bool has_folded = false;
                       program.repairs_output = true;
                       const auto observe_call = [&](Callback callback) {
                         if (callback == Callback::kFold && !std::exchange(has_folded, true)) print_record("fold");
                         on_call(communicator, callback);
                       };
                       EXPECT_EQ(run_on_loop(communicator, program, options, observe_call).result, expected.result);
                     });
    check_resumed_run(records);
  }

  void check_resumed_run(const Records& records) {
    for (const auto& entry : records) {
      if (!entry.second.empty()) folding_ranks.push_back(entry.first);
    }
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
  std::vector<int> folding_ranks;  // In the resumed run.
};

TEST_F(LostDisk, OnlyItsRanksAndTheirPredecessorFoldAgain) {
  resume_without({"2"});
  EXPECT_THAT(folding_ranks, testing::ElementsAre(5, 6, 7, 8));
}

TEST_F(LostDisk, ALaterLoopOfTheSameJobRepairsIt) {
  const auto run_rank = [&](Communicator& communicator) {
    const StepLoopOptions options = make_options(communicator);
    EXPECT_EQ(run_on_loop(communicator, program, options).result, expected.result);
    if (communicator.rank() == 0) std::filesystem::remove_all(root / "2");
    communicator.barrier().throw_if_failed();
    program.repairs_output = true;
    bool has_folded = false;
    const auto observe_call = [&](Callback callback) {
      if (callback == Callback::kFold && !std::exchange(has_folded, true)) print_record("fold");
    };
    EXPECT_EQ(run_on_loop(communicator, program, options, observe_call).result, expected.result);
  };
  check_resumed_run(run_on_ranks(fmt::format("-n {} --virtual-nodes 4 --timeout 30s", kRankCount), run_rank));
  EXPECT_THAT(folding_ranks, testing::ElementsAre(5, 6, 7, 8));
}

TEST_F(LostDisk, TheFirstAndAnotherDiskAreRepairedSeparately) {
  resume_without({"0", "2"});
  EXPECT_THAT(folding_ranks, testing::ElementsAre(0, 1, 2, 5, 6, 7, 8, 11));
}

TEST_F(LostDisk, TheRanksOfAResumedJobUseTheFilesOfOtherRanks) {
  resumed_disks = {3, 3, 3, 3, 2, 2, 2, 2, 0, 0, 0, 0};
  resume_without({"1"});
  EXPECT_THAT(folding_ranks, testing::ElementsAre(2, 3, 4, 5));
}

TEST_F(LostDisk, WithoutItsStateLogAnEarlierOneIsUsed) {
  resume_without({"2", "1/states2-00005"});
  EXPECT_THAT(folding_ranks, testing::ElementsAre(2, 3, 4, 5, 6, 7, 8));
}

TEST_F(LostDisk, TheLastAndTheFirstDiskAreRepairedTogether) {
  resume_without({"0", "3"});
  EXPECT_THAT(folding_ranks, testing::ElementsAre(0, 1, 2, 8, 9, 10, 11));
}

TEST_F(LostDisk, WithoutAnyStateLogAllRanksFoldAgain) {
  resume_without({"0", "3", "1/states2-00005", "2/states2-00008"});
  EXPECT_THAT(folding_ranks, testing::SizeIs(kRankCount));
}

TEST_F(LostDisk, AnExceptionInTheRepairMakesAllRanksFoldAgain) {
  int apply_count = 0;
  resume_without({"2"}, [&](Communicator& communicator, Callback callback) {
    if (communicator.rank() == 7 && callback == Callback::kApply && ++apply_count == 100)
      throw std::runtime_error("once");
  });
  EXPECT_THAT(folding_ranks, testing::SizeIs(kRankCount));
}

TEST_F(LostDisk, ARepairSurvivesKilledMembersAndAKilledReader) {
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

// Rank 11 has the state log for the first disk, and runs nothing before step 0.
TEST_F(LostDisk, TheRepairOfTheFirstStepDoesNotCombineAPlaceholderIdentity) {
  constexpr std::int64_t kInitial = -1000;
  constexpr std::uint64_t kStepCount = 5;
  const auto maximum =
      make_operator("maximum", std::int64_t{0},
                    [](std::int64_t lower, std::int64_t upper) { return std::max(lower, upper); }, {.is_exact = true});
  run_on_ranks(fmt::format("-n {} --virtual-nodes 4 --timeout 30s", kRankCount), [&](Communicator& communicator) {
    StepLoopOptions options = make_options(communicator);
    options.step_count = kStepCount;
    const auto get_state = [&](std::uint64_t step) {
      return kInitial + static_cast<std::int64_t>(step) * kRankCount + communicator.rank();
    };
    for (const bool is_repair : {false, true}) {
      bool has_applied = false;
      std::ignore =
          StepLoop(communicator, maximum, options)
              .run(
                  {kInitial}, [](auto&&...) { return 0; },
                  [&](std::uint64_t step, int /*parameters*/, std::span<std::int64_t> input) {
                    input[0] = get_state(step) + 1;
                  },
                  [&](std::uint64_t step, int /*parameters*/, std::span<std::int64_t> state, StepOutput& output) {
                    has_applied = true;
                    EXPECT_EQ(state[0], get_state(step));
                    output.append_record(state[0]);
                  });
      EXPECT_EQ(has_applied, !is_repair || communicator.rank() < kRanksPerDisk);
      if (!is_repair && communicator.rank() == 0) std::filesystem::remove_all(root / "0");
      communicator.barrier().throw_if_failed();
    }
  });
}

}  // namespace
}  // namespace rankscan::test
