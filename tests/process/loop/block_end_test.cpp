// run_with_recovery has one outcome on all ranks, and a bound on its attempts.
#include <array>

#include "loop/deposit_loop.hpp"
#include "rankscan/rankscan.hpp"

namespace rankscan::test {
namespace {

using testing::HasSubstr;

constexpr const char* kLaunch = "-n 3 --virtual-nodes 3 --max-restarts 3 --timeout 30s";

class RunWithRecovery : public DepositLoopTest {
 protected:
  // Rank 1 continues only after rank 0 has reported its `failure_count`-th failure.
  void delay_second_rank(const Communicator& job, int failure_count) const {
    if (job.rank() == 1) {
      EXPECT_TRUE(wait_until([&] { return exists(directory / std::to_string(failure_count)); }));
    }
  }
  [[nodiscard]] std::function<bool(const Status&)> make_failure_reporter(const Communicator& job) const {
    return [this, &job, count = 0](const Status& /*failure*/) mutable {
      if (job.rank() == 0) create_directory(directory / std::to_string(++count));
      return true;
    };
  }
};

TEST_F(RunWithRecovery, AnExceptionAfterTheLastCallFailsAllRanks) {
  run_on_ranks(kLaunch, [&](Communicator& job) {
    const Status status = run_with_recovery(job, [&] {
      job.barrier().throw_if_failed();
      if (job.rank() == 1) throw std::runtime_error("cannot write the output");
    });
    EXPECT_THAT(status.message(), HasSubstr("cannot write the output"));
  });
}

TEST_F(RunWithRecovery, AStageErrorFailsAllRanksIfAnyRankRethrowsIt) {
  run_on_ranks(kLaunch, [&](Communicator& job) {
    const auto fail_task = [](const TaskContext&) -> std::vector<std::byte> {
      throw std::runtime_error("invalid row");
    };
    for (int rethrowing_rank_count = 0; rethrowing_rank_count <= job.size(); ++rethrowing_rank_count) {
      Status stage_status;
      const Status status = run_with_recovery(job, [&] {
        stage_status = catch_error([&] {
          run_tasks(job, std::vector<Task>{{"file"}}, fail_task,
                    {.stage = "check" + std::to_string(rethrowing_rank_count)});
        });
        if (job.rank() < rethrowing_rank_count) stage_status.throw_if_failed();
      });
      EXPECT_THAT(stage_status.message(), HasSubstr("invalid row"));
      EXPECT_EQ(describe_status(status), describe_status(rethrowing_rank_count == 0 ? Status() : stage_status));
      EXPECT_EQ(run_with_recovery(job, [] {}).message(), "");
    }
  });
}

TEST_F(RunWithRecovery, AKillAfterTheDeclarationOfCompletionFailsNoSurvivor) {
  for (const char* launch : {"-n 3 --timeout 30s", kLaunch}) {
    const Records records = run_on_ranks(launch, [&](Communicator& job) {
      const auto get_marker_path = [&](int rank) {
        return directory / (std::to_string(job.get_host_count()) + "-" + std::to_string(rank));
      };
      const Status status = run_with_recovery(job, [&] {
        job.barrier().throw_if_failed();
        create_directory(get_marker_path(job.rank()));
        if (job.rank() != 1) return;
        EXPECT_TRUE(wait_until([&] { return exists(get_marker_path(0)) && exists(get_marker_path(2)); }));
        job.declare_job_complete();
        std::raise(SIGKILL);
      });
      print_record(status.ok() ? "success" : status.message());
    });
    if (is_rank_process()) continue;
    for (const int rank : {0, 2}) EXPECT_THAT(records.at(rank), testing::ElementsAre("success"));
  }
}

TEST_F(RunWithRecovery, TheJobsBlockRecoversIfASubgroupsBlockLosesAMember) {
  run_on_ranks(kLaunch, [&](Communicator& job) {
    const Status status = run_with_recovery(job, [&] {
      restore_mark(job);
      Communicator subgroup = job.split(0).value();
      run_with_recovery(subgroup, [&] {
        restore_mark(subgroup);
        kill_once(job, 1);
        subgroup.barrier().throw_if_failed();
      }).throw_if_failed();
    });
    EXPECT_EQ(status.message(), "");
    EXPECT_GE(job.get_recovery_count(), 1U);
  });
}

// The attempt is not idempotent.
TEST_F(RunWithRecovery, ARankThatReturnsAfterTheTimeoutMakesNoRankRepeatItsAttempt) {
  run_on_ranks("-n 2 --timeout 500ms", [&](Communicator& job) {
    int attempt_count = 0;
    const auto attempt = [&] {
      ++attempt_count;
      delay_second_rank(job, 1);
    };
    run_with_recovery(job, attempt, make_failure_reporter(job)).throw_if_failed();
    EXPECT_EQ(attempt_count, 1);
    EXPECT_GE(job.get_recovery_count(), 1U);
  });
}

TEST_F(RunWithRecovery, ARestartedRankPassesBlocksAndLoopsThatTheOthersHaveFinished) {
  run_on_ranks(kLaunch, [&](Communicator& job) {
    run_with_recovery(job, [] {}).throw_if_failed();
    for (std::uint64_t day = 0; day < 3; ++day) {
      run_with_recovery(job, [&] {
        const DepositLoop loop{.deposit = day + 1, .on_apply = make_killer(job, day == 1 ? 1 : -1)};
        loop.add_identity(day).run_and_check(job);
        if (day == 2) kill_once(job, 2);
      }).throw_if_failed();
    }
    job.barrier().throw_if_failed();
    EXPECT_EQ(job.get_recovery_count(), 2U);
  });
}

TEST_F(RunWithRecovery, ABlockWithoutCallsMayPrecedeRestoreMark) {
  run_on_ranks(kLaunch, [&](Communicator& job) {
    run_with_recovery(job, [] {}).throw_if_failed();
    run_with_recovery(job, [&] {
      restore_mark(job);
      job.barrier().throw_if_failed();
      kill_once(job, 1);
    }).throw_if_failed();
    EXPECT_EQ(job.get_recovery_count(), 1U);
  });
}

// The new process omits day 0, which its predecessor has recorded as finished.
TEST_F(RunWithRecovery, ARestartedRankDoesNotGetTheResultOfALoopWithoutAnIdentity) {
  run_on_ranks(kLaunch, [&](Communicator& job) {
    const Status status = run_with_recovery(job, [&] {
      DepositLoop{.deposit = job.get_recovery_count() + 1}.run_and_check(job);
      kill_once(job, 1);
    });
    EXPECT_THAT(status.message(), HasSubstr("give each loop its own output.identity"));
  });
}

enum class RetriedWork : std::uint8_t { kFirstCall, kSecondCall, kRestoreMark, kRecoveryRequest };

class EndlessFailures : public RunWithRecovery, public testing::WithParamInterface<RetriedWork> {};

// Rank 1 leaves each epoch instead of making the call.
TEST_P(EndlessFailures, EndAfterTenAttempts) {
  run_on_ranks("-n 2 --timeout 30s", [&](Communicator& job) {
    int attempt_count = 0;
    const Status status = run_with_recovery(job, [&] {
      if (++attempt_count > 10) throw std::runtime_error("too many attempts");
      if (GetParam() == RetriedWork::kSecondCall) {
        job.barrier().throw_if_failed();
        return run_with_recovery(
                   job, [] { throw RecoveryRequest("injected"); }, [](const Status&) { return false; })
            .throw_if_failed();
      }
      if (job.rank() == 1 && GetParam() == RetriedWork::kRecoveryRequest) throw RecoveryRequest("injected");
      if (job.rank() == 1) throw Error(StatusCode::kTimeout, "injected");
      GetParam() == RetriedWork::kRestoreMark ? restore_mark(job) : job.barrier().throw_if_failed();
    });
    EXPECT_THAT(status.message(), HasSubstr("10 consecutive attempts failed"));
  });
}

INSTANTIATE_TEST_SUITE_P(Work, EndlessFailures,
                         testing::Values(RetriedWork::kFirstCall, RetriedWork::kSecondCall, RetriedWork::kRestoreMark,
                                         RetriedWork::kRecoveryRequest));

TEST_F(RunWithRecovery, ARecoveryRequestInACallGroupOrBesideADeferredCallOfASubgroupIsNoMismatch) {
  run_on_ranks("-n 3 --timeout 30s", [&](Communicator& job) {
    for (const bool is_grouped : {true, false}) {
      bool must_throw = job.rank() == 1;
      run_with_recovery(job, [&] {
        restore_mark(job);
        Communicator subgroup = job.split(0).value();
        Communicator& communicator = is_grouped ? job : subgroup;
        std::array<std::array<int, 1>, 3> values{};
        std::vector<Request> requests;
        if (is_grouped) job.begin_group();
        for (std::array<int, 1>& value : values) {
          if (requests.size() == 2 && std::exchange(must_throw, false)) throw RecoveryRequest("injected");
          requests.push_back(communicator.start_all_reduce(value, value, make_sum_operator<int>(),
                                                           is_grouped ? Commit::kBlocking : Commit::kDeferred));
        }
        if (is_grouped) job.end_group();
        for (Request& request : requests) request.wait().throw_if_failed();
      }).throw_if_failed();
      job.recover().throw_if_failed();
    }
  });
}

}  // namespace
}  // namespace rankscan::test
