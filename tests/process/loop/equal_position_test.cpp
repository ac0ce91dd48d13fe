// Programs whose ranks reach different steps after equally many successful calls. No call may combine those steps.
#include <gtest/gtest-spi.h>

#include <array>
#include <limits>

#include "loop/deposit_loop.hpp"

namespace rankscan::test {
namespace {

using testing::HasSubstr;

constexpr const char* kLaunch = "-n 3 --timeout 30s";
constexpr const char* kLaunchWithRestarts = "-n 3 --max-restarts 3 --timeout 30s";

// Fails the test if the call succeeds with another rank at a different step.
Status sum_steps(Communicator& communicator, std::int64_t step) {
  std::array sum{step};
  Status status = communicator.all_reduce(sum, sum, make_sum_operator<std::int64_t>());
  if (status.ok()) {
    EXPECT_EQ(sum[0], step * communicator.size());
  }
  return status;
}

void expect_mismatch(const Status& status, const std::string& text) {
  EXPECT_EQ(status.code(), StatusCode::kMismatch) << status.message();
  EXPECT_THAT(status.message(), HasSubstr(text));
}

using EqualCallCounts = DepositLoopTest;

TEST_F(EqualCallCounts, ARestartAfterAPermanentFailureOfTheFirstCallIsRefused) {
  run_on_ranks(kLaunchWithRestarts, [&](Communicator& job) {
    if (job.get_recovery_count() == 0) {
      std::array sum{std::numeric_limits<std::int64_t>::max()};
      const auto add = [](std::int64_t, std::int64_t) -> std::int64_t { throw std::overflow_error("injected"); };
      EXPECT_EQ(job.all_reduce(sum, sum, make_operator("add", std::int64_t{0}, add)).code(),
                StatusCode::kOperatorFailed);
      job.recover().throw_if_failed();
      kill_once(job, 1);
      EXPECT_EQ(sum_steps(job, 1).code(), StatusCode::kRankFailed);
      job.recover().throw_if_failed();
    }
    expect_mismatch(sum_steps(job, job.rank() == 1 ? 0 : 1), "a permanent failure");
  });
}

// Rank 1 repeats step 0, and the others repeat step 1.
TEST_F(EqualCallCounts, AFurtherFailureDoesNotHideARecoveryOfOneRank) {
  run_on_ranks(kLaunch, [&](Communicator& job) {
    sum_steps(job, 0).throw_if_failed();
    if (job.rank() != 1) {
      EXPECT_EQ(sum_steps(job, 1).code(), StatusCode::kRankFailed);
    }
    for (int attempt = 0; attempt < 2; ++attempt) {
      job.recover().throw_if_failed();
      expect_mismatch(sum_steps(job, job.rank() == 1 ? 0 : 1), "recover() without a failed call");
    }
  });
}

// Rank 1 repeats step 2, and the others repeat step 3, in the same run_with_recovery.
TEST_F(EqualCallCounts, ARecoveryRequestAfterACallOfItsAttemptIsRefused) {
  run_on_ranks(kLaunch, [&](Communicator& job) {
    std::int64_t step = 0;
    const Status status = run_with_recovery(job, [&] {
      for (; step < 5; ++step) {
        sum_steps(job, step).throw_if_failed();
        if (step == 2 && job.rank() == 1 && job.get_recovery_count() == 0) throw RecoveryRequest("injected");
      }
    });
    expect_mismatch(status, "recover() without a failed call");
  });
}

// Rank 1 repeats day 0, while the others recover inside the loop of day 1.
TEST_F(EqualCallCounts, ARankThatRepeatsALoopDoesNotJoinTheNextOne) {
  run_on_ranks(kLaunch, [&](Communicator& job) {
    DepositLoop{}.run_and_check(job);
    if (job.rank() == 1) job.recover().throw_if_failed();
    const Status status = catch_error([&] { DepositLoop{.deposit = job.rank() == 1 ? 1U : 2U}.run_and_check(job); });
    EXPECT_THAT(status.message(), HasSubstr("give each loop its own output.identity"));
  });
}

TEST_F(EqualCallCounts, ARecoveryRequestAfterALoopMakesAllRanksRepeatItsDay) {
  run_on_ranks(kLaunch, [&](Communicator& job) {
    for (std::uint64_t day = 0; day < 2; ++day) {
      run_with_recovery(job, [&] {
        DepositLoop{.deposit = day + 1}.run_and_check(job);
        if (job.rank() == 1 && job.get_recovery_count() == 0) throw RecoveryRequest("injected");
      }).throw_if_failed();
    }
  });
}

// The other members leave the subgroup at step 1, and rank 0 repeats step 0.
TEST_F(EqualCallCounts, ARecoveryRequestAfterTheFailureOfASubgroupIsRefused) {
  run_on_ranks(kLaunch, [&](Communicator& job) {
    job.barrier().throw_if_failed();
    std::int64_t step = 0;
    const Status status = run_with_recovery(job, [&] {
      Communicator group = job.create_subgroup(std::array{0, 1, 2}, job.get_recovery_count());
      for (; step < 2; ++step) {
        const Status sum_status = sum_steps(group, step);
        if (!sum_status.is_transient()) sum_status.throw_if_failed();
        if (!sum_status.ok() || (job.rank() == 0 && job.get_recovery_count() == 0)) throw RecoveryRequest("injected");
      }
    });
    EXPECT_THAT(status.message(), HasSubstr("an unknown position after calls of subgroups"));
  });
}

// Rank 0 has started step 1, but repeats step 0 without having seen that call fail.
TEST_F(EqualCallCounts, AFailureThatTheProgramHasNotGotIsNoPosition) {
  run_on_ranks(kLaunch, [&](Communicator& job) {
    sum_steps(job, 0).throw_if_failed();
    Request request = job.start({.argument_error = "injected"});
    if (job.rank() != 0) {
      EXPECT_FALSE(request.wait().ok());
    }
    job.recover().throw_if_failed();
    expect_mismatch(sum_steps(job, job.rank() == 0 ? 0 : 1), "an unknown position");
  });
}

TEST_F(EqualCallCounts, AllRanksMayRepeatALoop) {
  run_on_ranks(kLaunchWithRestarts, [&](Communicator& job) {
    run_with_recovery(job, [&] {
      DepositLoop{}.run_and_check(job);
      if (job.rank() == 1 && job.get_recovery_count() < 2) throw RecoveryRequest("injected");
      job.barrier().throw_if_failed();
    }).throw_if_failed();
    EXPECT_EQ(job.get_recovery_count(), 2U);
  });
}

// A restart in the first loop's on_finish could not tell the two loops apart.
TEST_F(EqualCallCounts, ARestartableJobRefusesASecondLoopWithoutAnIdentityWithoutAnyFault) {
  for (const bool may_restart : {false, true}) {
    run_on_ranks(may_restart ? kLaunchWithRestarts : kLaunch, [&](Communicator& job) {
      DepositLoop{}.run_and_check(job);
      const Status status = catch_error([&] { DepositLoop{.deposit = 2}.run_and_check(job); });
      EXPECT_EQ(status.code(), may_restart ? StatusCode::kInvalidArgument : StatusCode::kOk) << status.message();
    });
  }
}

// If all ranks restart and omit the first loop, the second one would continue its finished run.
TEST_F(EqualCallCounts, ARestartableJobRefusesSubgroupLoopsThatResumeOnePathWithoutIdentities) {
  run_on_ranks(kLaunchWithRestarts, [&](Communicator& job) {
    DepositLoop loop;
    loop.options.output = {.directory = directory / "output", .resume = true};
    for (const StatusCode expected : {StatusCode::kOk, StatusCode::kInvalidArgument}) {
      Communicator group = job.split(0).value();
      EXPECT_EQ(catch_error([&] { loop.run_and_check(group); }).code(), expected);
    }
  });
}

// The new process reads a later day from its file. No call of the job follows, so no call compares the marks.
TEST_F(EqualCallCounts, ARestartedRankGetsTheInitialStateOfTheSurvivors) {
  run_on_ranks(kLaunchWithRestarts, [&](Communicator& job) {
    std::int64_t day = job.get_recovery_count() == 0 ? 3 : 5;
    run_with_recovery(job, [&] {
      restore_mark(job, day);
      Communicator group = job.create_subgroup(std::array{0, 1, 2}, job.get_recovery_count());
      sum_steps(group, day).throw_if_failed();
      kill_once(job, 1);
      group.barrier().throw_if_failed();
    }).throw_if_failed();
    EXPECT_EQ(day, 3);
  });
}

TEST_F(EqualCallCounts, UnequalInitialStatesAreRefusedBeforeACallOfASubgroup) {
  run_on_ranks(kLaunch, [&](Communicator& job) {
    std::int64_t day = job.rank() == 1 ? 5 : 3;
    const Status status = catch_error([&] {
      restore_mark(job, day);
      Communicator group = job.create_subgroup(std::array{0, 1, 2}, 0);
      sum_steps(group, day).throw_if_failed();
    });
    expect_mismatch(status, "the initial state of restore_mark() differs");
  });
}

// The new process makes the same call as the others, with the input of step 0.
TEST_F(EqualCallCounts, ARestartIsRefusedIfTheOthersSkipTheirFirstCallAfterATransientFailure) {
  for (const char* layout : {"", " --virtual-nodes 3"}) {
    run_on_ranks(kLaunchWithRestarts + std::string(layout), [&](Communicator& job) {
      if (job.get_recovery_count() == 0) {
        if (job.rank() == 1) std::raise(SIGKILL);
        EXPECT_EQ(sum_steps(job, 0).code(), StatusCode::kRankFailed);
        job.recover().throw_if_failed();
      }
      expect_mismatch(sum_steps(job, job.rank() == 1 ? 0 : 1), "[the start + 0 successful calls + recover()]");
    });
  }
}

TEST_F(EqualCallCounts, TheFirstCallMayBeSkippedIfNoRankRestarts) {
  run_on_ranks(kLaunchWithRestarts, [&](Communicator& job) {
    if (job.rank() != 1) {
      EXPECT_EQ(sum_steps(job, 0).code(), StatusCode::kRankFailed);
    }
    job.recover().throw_if_failed();
    EXPECT_TRUE(sum_steps(job, 1).ok());
  });
}

// The program omits day 1 once its on_finish has run. Without a fault, the second loop is refused.
TEST_F(EqualCallCounts, NewProcessesDoNotTakeAFinishedRunWithoutAnIdentityForTheNextLoop) {
  run_on_ranks(kLaunchWithRestarts, [&](Communicator& job) {
    const bool is_restarted = job.get_recovery_count() != 0;
    DepositLoop loop{.deposit = is_restarted ? 2U : 1U};
    loop.options.output.directory = directory / "output";
    if (!is_restarted) loop.options.on_finish = [](const auto&... /*result*/) { std::raise(SIGKILL); };
    loop.run_and_check(job);
  });
}

// The library gets the same calls and inputs as from a program that repeats its only scan without restore_mark().
TEST_F(EqualCallCounts, ARestartIsRefusedIfTheOthersSkipTheirFirstCallAndMakeAnEqualOne) {
  run_on_ranks(kLaunchWithRestarts, [&](Communicator& job) {
    kill_once(job, 1);
    if (job.get_recovery_count() == 0) {
      EXPECT_EQ(sum_steps(job, 0).code(), StatusCode::kRankFailed);
      job.recover().throw_if_failed();
    }
    expect_mismatch(sum_steps(job, 0), "restore_mark()");
  });
}

// Likewise, if run_with_recovery recovers from the failure of a call that precedes it.
TEST_F(EqualCallCounts, ARestartIsRefusedIfTheOthersSkipTheirFirstCallAndBeginABlock) {
  run_on_ranks(kLaunchWithRestarts, [&](Communicator& job) {
    kill_once(job, 1);
    Status status = sum_steps(job, 0);
    if (status.is_transient()) status = run_with_recovery(job, [&] { sum_steps(job, 1).throw_if_failed(); });
    expect_mismatch(status, "restore_mark()");
  });
}

// The survivors' second attempt begins with row 1, and the attempt of the new process with row 0.
TEST_F(EqualCallCounts, ARestartIsRefusedIfTheFirstBlockSkipsItsFailedCall) {
  run_on_ranks(kLaunchWithRestarts, [&](Communicator& job) {
    kill_once(job, 1);
    std::int64_t next_row = 0;
    const Status status = run_with_recovery(job, [&] {
      while (next_row < 3) sum_steps(job, next_row++).throw_if_failed();
    });
    expect_mismatch(status, "[the start + 0 successful calls + recover()]");
  });
}

// The survivors' rows 0 and 1 are equal, so the library gets the same calls as from a block that retries row 0.
TEST_F(EqualCallCounts, ARestartIsRefusedIfTheFirstBlockSkipsItsFailedCallAndMakesAnEqualOne) {
  run_on_ranks(kLaunchWithRestarts, [&](Communicator& job) {
    kill_once(job, 1);
    const std::array<std::int64_t, 2> rows{};
    std::size_t next_row = 0;
    expect_mismatch(run_with_recovery(job, [&] { sum_steps(job, rows.at(next_row++)).throw_if_failed(); }),
                    "restore_mark()");
  });
}

class ProvisionalValues : public EqualCallCounts {
 protected:
  // Starts the deferred scan of step 0. Rank 0 reads its provisional value, and rank 1 waits for report_failure().
  // Rank 1 starts first, so that it cannot finish the call before then.
  Request start_first_step(Communicator& job) {
    if (job.rank() == 0) {
      EXPECT_TRUE(wait_until([&] { return exists(directory / "started"); }));
    }
    Request request = job.start_exclusive_scan(input_, prefix_, make_sum_operator<std::int64_t>(), Commit::kDeferred);
    if (job.rank() == 0) {
      request.wait_provisional().status.throw_if_failed();
    } else {
      create_directory(directory / "started");
      EXPECT_TRUE(wait_until([&] { return exists(directory / "failed"); }));
    }
    return request;
  }
  void report_failure(const Status& failure) const {
    EXPECT_EQ(failure.code(), StatusCode::kTimeout) << failure.message();
    create_directory(directory / "failed");
  }

 private:
  std::array<std::int64_t, 1> input_{};
  std::array<std::int64_t, 1> prefix_{};
};

TEST_F(ProvisionalValues, RanksThatGetTheFailureAtDifferentCallsAreRefused) {
  run_on_ranks("-n 2 --virtual-nodes 2 --timeout 1s --recover-timeout 60s", [&](Communicator& job) {
    Request request = start_first_step(job);
    report_failure(job.rank() == 0 ? sum_steps(job, 1) : request.wait_provisional().status);
    job.recover().throw_if_failed();
    expect_mismatch(sum_steps(job, job.rank() == 0 ? 1 : 0), "provisional values of failed calls");
  });
}

TEST_F(ProvisionalValues, RanksThatGetTheFailureAtOneCallRetryIt) {
  run_on_ranks("-n 2 --virtual-nodes 2 --timeout 1s --recover-timeout 60s", [&](Communicator& job) {
    Request request = start_first_step(job);
    std::array<std::int64_t, 1> sum{1};
    const Request next_request =
        job.rank() == 0 ? job.start_all_reduce(sum, sum, make_sum_operator<std::int64_t>()) : Request();
    report_failure(job.rank() == 0 ? request.wait() : request.wait_provisional().status);
    job.recover().throw_if_failed();
    EXPECT_EQ(sum_steps(job, 0).message(), "");
  });
}

using KnownIssueEqualCallCounts = EqualCallCounts;

// The new process has omitted the loop that its predecessor has recorded as finished, and calls the next one. The
// library gets the same calls as from a program whose only loop must repeat on_finish.
TEST_F(KnownIssueEqualCallCounts, ARankThatOmitsALoopWithoutAnIdentityIsRefused) {
  const Records records = run_on_ranks(kLaunchWithRestarts, [&](Communicator& job) {
    DepositLoop loop{.deposit = job.get_recovery_count() + 1};
    loop.options.on_finish = [&](const auto&... /*result*/) { kill_once(job, 1); };
    print_record(catch_error([&] { loop.run_steps(job); }).ok() ? "accepted" : "refused");
  });
  if (is_rank_process()) return;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(records.at(1).at(0), "refused"), "accepted");
}

}  // namespace
}  // namespace rankscan::test
