// One bound ends the attempts of a loop or a stage that make no net progress, whatever fails them.
#include <atomic>
#include <thread>

#include "loop/deposit_loop.hpp"
#include "rankscan/recovery.hpp"

namespace rankscan::test {
namespace {

constexpr const char* kMessage = "50 consecutive attempts have made no net progress";
constexpr std::uint64_t kManyFailureCount = 55;

using NetProgress = DepositLoopTest;

// No process lives through more than three attempts.
TEST_F(NetProgress, ALoopEndsIfEachAttemptLosesAnotherRankAtTheSameStep) {
  const auto run_loop = [] {
    Communicator job = Communicator::connect();
    const auto kill_rank = [&](std::uint64_t step) {
      if (step == 40 && std::cmp_equal(job.get_recovery_count() % 3, job.rank())) std::raise(SIGKILL);
    };
    print_record(catch_error([&] { DepositLoop{.on_apply = kill_rank}.run_steps(job); }).message());
  };
  const Records records = run_processes("-n 3 --max-restarts 1000 --timeout 30s", run_loop);
  expect_equal_records(records, 3);
  EXPECT_THAT(records.at(0), testing::ElementsAre(testing::HasSubstr(kMessage)));
}

TEST_F(NetProgress, ALoopWhoseAttemptsStartAtLaterStepsHasNoBound) {
  run_on_ranks("-n 2 --timeout 30s", [&](Communicator& job) {
    DepositLoop loop{.options = {.step_count = 1'000'000, .window = 1}};
    std::uint64_t first_step = 0;
    loop.options.output = {.directory = directory / "output", .checkpoint_interval = {}};
    loop.options.is_stop_requested = [&] { return job.get_recovery_count() == kManyFailureCount; };
    loop.options.on_start = [&](std::uint64_t step) { first_step = step; };
    loop.options.on_progress = [&](const StepLoopProgress& progress) {
      if (job.rank() == 0 && progress.saved_step_count > first_step && job.get_recovery_count() < kManyFailureCount)
        throw RecoveryRequest("a planned failure");
    };
    EXPECT_TRUE(loop.run_steps(job).is_stopped);
  });
}

}  // namespace
}  // namespace rankscan::test
