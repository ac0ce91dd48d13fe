// Failures that meet a subgroup, a stop request or a callback.
#include <thread>

#include "loop/deposit_loop.hpp"
#include "rankscan/recovery.hpp"

namespace rankscan::test {
namespace {

using testing::HasSubstr;

using LoopFailure = DepositLoopTest;

TEST_F(LoopFailure, ASubgroupReportsALostRankAndRunsAgainAfterTheJobHasRecovered) {
  const Records records = run_on_ranks("-n 4 --max-restarts 1 --timeout 30s", [&](Communicator& job) {
    const auto run_attempt = [&] {
      restore_mark(job);
      std::optional<Communicator> group = job.split(job.rank() / 2);
      if (group) DepositLoop{.deposit = 1U + job.rank() / 2, .on_apply = make_killer(job, 1)}.run_and_check(*group);
      job.barrier().throw_if_failed();
    };
    run_with_recovery(job, run_attempt, [](const Status& failure) {
      print_record(describe_status(failure));
      return true;
    }).throw_if_failed();
  });
  EXPECT_THAT(records.at(0), testing::ElementsAre(HasSubstr("a step loop on a subgroup cannot replace a lost rank")));
}

TEST_F(LoopFailure, ARankThatHangsInASubgroupIsRestartedAndItsPeersAreNot) {
  const Records records =
      run_on_ranks("-n 4 --virtual-nodes 4 --max-restarts 1 --timeout 2s --kill-after 2s --recover-timeout 20s",
                   [&](Communicator& job) {
                     print_record("started");
                     const auto stop_last_rank = [&](std::uint64_t step) {
                       if (job.rank() == 3 && step == 1 && job.get_recovery_count() == 0) std::raise(SIGSTOP);
                     };
                     run_with_recovery(job, [&] {
                       restore_mark(job);
                       std::optional<Communicator> group = job.split(0);
                       if (group) DepositLoop{.on_apply = stop_last_rank}.run_and_check(*group);
                       job.barrier().throw_if_failed();
                     }).throw_if_failed();
                   });
  for (int rank = 0; rank < 4; ++rank) EXPECT_EQ(records.at(rank).size(), rank == 3 ? 2U : 1U) << "rank " << rank;
}

TEST_F(LoopFailure, APermanentErrorOfOneSubgroupFailsTheJobOnAllRanks) {
  const Records records = run_on_ranks("-n 4 --timeout 30s", [&](Communicator& job) {
    const auto throw_on_last_rank = [&](std::uint64_t /*step*/) {
      if (job.rank() == 3) throw std::runtime_error("injected");
    };
    const Status status = run_with_recovery(job, [&] {
      std::optional<Communicator> group = job.split(job.rank() / 2);
      if (group) DepositLoop{.on_apply = throw_on_last_rank}.run_steps(*group);
      job.barrier().throw_if_failed();
    });
    EXPECT_THAT(status.message(), HasSubstr("injected"));
    print_record(describe_status(status));
    EXPECT_FALSE(job.barrier().ok());
  });
  expect_equal_records(records, 4);
}

TEST_F(LoopFailure, APermanentErrorOfOneRankOutlastsTheTimeoutOfTheOthers) {
  run_on_ranks("-n 2 --timeout 1s", [&](Communicator& job) {
    int attempt_count = 0;
    const auto run_attempt = [&] {
      if (job.rank() == 0) job.barrier().throw_if_failed();
      if (job.rank() == 0) return;
      EXPECT_EQ(++attempt_count, 1);
      std::this_thread::sleep_for(std::chrono::milliseconds(attempt_count == 1 ? 1500 : 0));
      throw Error(StatusCode::kOperatorFailed, "injected");
    };
    EXPECT_THAT(run_with_recovery(job, run_attempt).message(), HasSubstr("injected"));
  });
}

TEST_F(LoopFailure, AnAgreedErrorIsReturnedUnchangedByRunWithRecovery) {
  run_on_ranks("-n 3 --timeout 30s", [&](Communicator& job) {
    const std::vector<std::function<void()>> attempts = {
        [&] { DepositLoop{.on_apply = [](std::uint64_t) { throw std::runtime_error("injected"); }}.run_steps(job); },
        [&] {
          job.fail_call({StatusCode::kResourceExhausted, "injected"}).throw_if_failed();
        }};
    for (const auto& attempt : attempts) {
      Status thrown;
      const Status returned = run_with_recovery(job, [&] { (thrown = catch_error(attempt)).throw_if_failed(); });
      EXPECT_THAT(returned.message(), HasSubstr("injected"));
      EXPECT_EQ(describe_status(returned), describe_status(thrown));
      job.recover().throw_if_failed();
    }
  });
}

TEST_F(LoopFailure, AStopRequestThatMeetsAKilledRankSavesACheckpoint) {
  run_on_ranks("-n 3 --max-restarts 1 --timeout 30s", [&](Communicator& communicator) {
    DepositLoop loop{.on_apply = make_killer(communicator, 1)};
    loop.options.window = 1;
    loop.options.output.directory = directory / "output";
    loop.options.is_stop_requested = [&] { return communicator.rank() == 2 && exists(directory / "kill1"); };
    const auto result = loop.run_steps(communicator);
    EXPECT_TRUE(result.is_stopped);
    EXPECT_EQ(result.carry[0], 3 * result.step_count);
    EXPECT_EQ(OutputReader(loop.options.output.directory, {.allows_partial = true}).get_saved_step_count(),
              result.step_count);
  });
}

TEST_F(LoopFailure, AnErrorInOneRanksCallbackFailsAllRanks) {
  run_on_ranks("-n 3 --timeout 30s", [&](Communicator& communicator) {
    const auto fail_rank = [&](auto&&...) {
      if (communicator.rank() == 1) throw Error(StatusCode::kTimeout, "of another communicator");
      return false;
    };
    for (StepLoopOptions options : std::vector<StepLoopOptions>{{.is_stop_requested = fail_rank},
                                                                {.on_start = fail_rank},
                                                                {.on_progress = fail_rank},
                                                                {.on_finish = fail_rank}}) {
      options.step_count = DepositLoop::kStepCount;
      const Status status = catch_error([&] { DepositLoop{.options = options}.run_steps(communicator); });
      EXPECT_EQ(status.code(), StatusCode::kInvalidArgument);
      EXPECT_THAT(status.message(), HasSubstr("of another communicator"));
      communicator.recover().throw_if_failed();
    }
  });
}

TEST_F(LoopFailure, AnErrorInOnFailureFailsTheJob) {
  run_on_ranks("-n 2", [&](Communicator& communicator) {
    const auto run_attempt = [&] {
      if (communicator.get_recovery_count() == 0) throw Error(StatusCode::kTimeout, "transient");
      communicator.barrier().throw_if_failed();
    };
    const Status status = run_with_recovery(communicator, run_attempt, [&](const Status& /*failure*/) {
      if (communicator.rank() == 1) throw Error(StatusCode::kInvalidArgument, "injected");
      return true;
    });
    EXPECT_THAT(status.message(), HasSubstr("injected"));
  });
}

}  // namespace
}  // namespace rankscan::test
