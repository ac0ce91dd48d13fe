// One bound ends the attempts of a loop or a stage that make no net progress, whatever fails them.
#include <unistd.h>

#include <atomic>
#include <thread>

#include "loop/deposit_loop.hpp"
#include "rankscan/recovery.hpp"

namespace rankscan::test {
namespace {

constexpr const char* kMessage = "50 consecutive attempts have made no net progress";
constexpr std::uint64_t kManyFailureCount = 55;

class NetProgress : public DepositLoopTest {
 protected:
  // Three ranks take turns to call `inject_fault`, so no process lives through more than three attempts.
  static void expect_bounded_attempts(const std::string& launch_options, const std::function<void()>& inject_fault) {
    const auto run_loop = [&] {
      Communicator job = Communicator::connect();
      const auto on_apply = [&](std::uint64_t step) {
        if (step == 40 && std::cmp_equal(job.get_recovery_count() % 3, job.rank())) inject_fault();
      };
      print_record(catch_error([&] { DepositLoop{.on_apply = on_apply}.run_steps(job); }).message());
    };
    const Records records = run_processes("-n 3 --max-restarts 1000 --timeout 30s" + launch_options, run_loop);
    expect_equal_records(records, 3);
    EXPECT_THAT(records.at(0), testing::ElementsAre(testing::HasSubstr(kMessage)));
  }
};

TEST_F(NetProgress, ALoopEndsIfEachAttemptLosesAnotherRankAtTheSameStep) {
  expect_bounded_attempts("", [] { std::raise(SIGKILL); });
}

// A restarted agent changes the set of hosts, which resets the count of timeouts.
TEST_F(NetProgress, ALoopEndsIfEachAttemptLosesAnotherHostAtTheSameStep) {
  expect_bounded_attempts(" --virtual-nodes 3", [] {
    ::kill(::getppid(), SIGKILL);
    while (true) ::pause();
  });
}

// Every fifth attempt lasts long enough for a snapshot. The others fail in their first step.
TEST_F(NetProgress, ALoopWhoseAttemptsStartAtLaterStepsHasNoBound) {
  run_on_ranks("-n 2 --timeout 30s", [&](Communicator& job) {
    constexpr std::uint64_t kLongAttemptStepCount = 150;
    DepositLoop loop{.options = {.step_count = kLongAttemptStepCount * kManyFailureCount, .window = 1}};
    std::uint64_t failing_step = 0;
    loop.options.on_start = [&](std::uint64_t step) {
      failing_step = step + (job.get_recovery_count() % 5 == 0 ? kLongAttemptStepCount : 0);
    };
    loop.on_apply = [&](std::uint64_t step) {
      if (job.rank() != 0 || job.get_recovery_count() >= kManyFailureCount) return;
      if (step >= failing_step) throw RecoveryRequest("a planned failure");
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
    };
    loop.run_and_check(job);
    EXPECT_GE(job.get_recovery_count(), kManyFailureCount);
  });
}

// Attempt 10 finishes the first task, and attempt 55 may finish the second.
TEST_F(NetProgress, AStageEndsUnlessItsAttemptsFinishMoreTasks) {
  for (const bool has_progress : {true, false}) {
    const auto run_stage = [&](Communicator& job) {
      const std::vector<Task> tasks(2, {.name = "task"});
      std::atomic<std::uint64_t> allowed_count = 0;
      std::atomic<std::uint64_t> started_count = 0;
      TaskOptions options{.stage = "tasks", .thread_count = 1};
      options.on_progress = [&](const StageProgress& progress) {
        const std::uint64_t attempt = job.get_recovery_count();
        allowed_count = attempt >= kManyFailureCount ? 2 : (has_progress && attempt >= 10 ? 1 : 0);
        if (job.rank() == 1 && progress.finished_task_count >= allowed_count && allowed_count < tasks.size())
          std::raise(SIGKILL);
      };
      const auto run_task = [&](const TaskContext& context) {
        while (started_count >= allowed_count && !context.stop_token.stop_requested())
          std::this_thread::sleep_for(std::chrono::milliseconds(1));
        if (!context.stop_token.stop_requested()) ++started_count;
        return std::vector<std::byte>();
      };
      const Status status = catch_error([&] { run_tasks(job, tasks, run_task, options); });
      EXPECT_EQ(status.ok(), has_progress) << status.message();
      EXPECT_THAT(status.message(), testing::HasSubstr(has_progress ? "" : kMessage));
    };
    run_on_ranks(has_progress ? "-n 2 --max-restarts 1000" : "-n 2 --max-restarts 999", run_stage);
  }
}

}  // namespace
}  // namespace rankscan::test
