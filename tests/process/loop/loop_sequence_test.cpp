// A program of several loops has the results of a run without faults, or fails on all ranks.
#include <fmt/core.h>

#include <thread>

#include "loop/deposit_loop.hpp"
#include "loop/model_program.hpp"

namespace rankscan::test {
namespace {

using testing::HasSubstr;

constexpr int kRankCount = 3;
constexpr const char* kLaunch = "-n 3 --virtual-nodes 3 --max-restarts 9 --timeout 30s";

class LoopSequence : public DepositLoopTest {
 protected:
  // Runs `loop` unless an earlier process of this rank has finished `day`.
  void run_unless_done(Communicator& communicator, int day, const DepositLoop& loop) const {
    const std::string marker = fmt::format("done-{}-{}", day, communicator.rank());
    if (exists(directory / marker)) return;
    loop.run_and_check(communicator);
    EXPECT_TRUE(claim_event(marker));
  }

  // Loops with one identity pass every run without faults, unlike loops without any.
  static DepositLoop add_constant_identity(const DepositLoop& loop) { return loop.add_identity(0); }

  static void expect_failure(const std::string& text, const std::function<void(Communicator&)>& run_program) {
    const Records records = run_on_ranks(kLaunch, [&](Communicator& communicator) {
      const Status status = catch_error([&] { run_program(communicator); });
      EXPECT_THAT(status.message(), HasSubstr(text));
      print_record(describe_status(status));
    });
    expect_equal_records(records, kRankCount);
  }

  // Rank 1 dies in the first loop's on_finish, and its new process begins with the second loop.
  void check_early_omission(const std::filesystem::path& output_root) const {
    expect_failure("the day is 0 on rank 0, but 1 on rank 1", [&](Communicator& communicator) {
      for (unsigned day = communicator.get_recovery_count() > 0 ? 1 : 0; day < 2; ++day) {
        DepositLoop loop{.deposit = 10 + day};
        if (!output_root.empty()) loop.options.output.directory = output_root / std::to_string(day);
        loop.options.on_finish = [&](auto&&...) { kill_once(communicator, 1); };
        loop.add_identity(day).run_and_check(communicator);
      }
    });
  }
};

TEST_F(LoopSequence, ARestartedRankGetsTheResultsOfEarlierLoops) {
  run_on_ranks(kLaunch, [&](Communicator& communicator) {
    DepositLoop{.deposit = 7}.run_and_check(communicator);
    // In the end no original process is left, so the results have passed from one restarted rank to the next.
    for (int rank = 0; rank < kRankCount; ++rank) {
      DepositLoop{.deposit = 1000U + rank, .on_apply = make_killer(communicator, rank)}
          .add_identity(rank)
          .run_and_check(communicator);
    }
    EXPECT_EQ(communicator.get_recovery_count(), kRankCount);
  });
}

TEST_F(LoopSequence, ARestartedRankGetsTheResultsOfLoopsOnEarlierConnections) {
  run_processes(kLaunch, [&] {
    for (int day = 0; day <= kRankCount; ++day) {
      Communicator communicator = Communicator::connect();
      DepositLoop{.deposit = 1000U + day, .on_apply = make_killer(communicator, day - 1)}
          .add_identity(day)
          .run_and_check(communicator);
    }
  });
}

TEST_F(LoopSequence, ARestartedRankMayListTheIdentityInAnotherOrder) {
  run_on_ranks(kLaunch, [&](Communicator& communicator) {
    const bool is_restarted = communicator.get_recovery_count() > 0;
    for (int day = 0; day < 2; ++day) {
      DepositLoop loop{.deposit = 1000U + day, .on_apply = make_killer(communicator, day == 1 ? 1 : -1)};
      loop.options.output.identity = {{"desk", "rates"}, {"day", std::to_string(day)}};
      if (is_restarted) std::ranges::reverse(loop.options.output.identity);
      loop.run_and_check(communicator);
    }
  });
}

// Rank 1 is killed while it waits for the others in the second connect().
class KillInLaterConnect : public DepositLoopTest {
 protected:
  [[nodiscard]] Communicator connect_for_day(int day) const {
    const bool is_victim = std::string_view(std::getenv("RANKSCAN_RANK")) == "1";
    if (is_victim && day == 0 && !claim_event("start")) create_directory(directory / "restart");
    if (is_victim && day == 1 && claim_event("kill")) ::alarm(2);
    if (!is_victim && day == 1) {
      EXPECT_TRUE(wait_until([&] { return exists(directory / "restart"); }, std::chrono::seconds(30)));
    }
    return Communicator::connect();
  }
};

TEST_F(KillInLaterConnect, FailsTheFirstCallAfterAConnectionWithoutCalls) {
  run_processes(kLaunch, [&] {
    const auto run_day = [&](int day) {
      static_cast<void>(connect_for_day(day));
      return Communicator::connect().barrier();
    };
    Status status = run_day(0);
    if (status.ok()) status = run_day(1);
    EXPECT_EQ(status.code(), StatusCode::kMismatch) << status.message();
  });
}

TEST_F(KillInLaterConnect, FailsTheFirstCallOfAllRanks) {
  run_processes(kLaunch, [&] {
    Status status = connect_for_day(0).barrier();
    if (status.ok() && !exists(directory / "restart")) status = connect_for_day(1).barrier();
    EXPECT_EQ(status.code(), StatusCode::kMismatch);
  });
}

// Rank 1 is lost after its last call of day 0, so no call of that connection fails. Its new process repeats day 0.
class LaterConnect : public DepositLoopTest {
 protected:
  void wait_for_other_ranks() const {
    EXPECT_TRUE(
        wait_until([&] { return exists(directory / "0") && exists(directory / "2"); }, std::chrono::seconds(30)));
  }

  // `inject_fault` gets the communicator of day 0, and ends the process.
  void expect_failed_call(const std::function<void(std::optional<Communicator>&)>& inject_fault) const {
    const Records records = run_processes(kLaunch, [&] {
      if (!exists(directory / "kill")) {
        std::optional day_0 = Communicator::connect();
        day_0->barrier().throw_if_failed();
        create_directory(directory / std::to_string(day_0->rank()));
        if (day_0->rank() == 1) {
          wait_for_other_ranks();
          create_directory(directory / "kill");
          inject_fault(day_0);
        }
      }
      Communicator communicator = Communicator::connect();
      const Status status = communicator.barrier();
      EXPECT_EQ(status.code(), StatusCode::kMismatch);
      EXPECT_THAT(status.message(), HasSubstr("the start of connect() number 2"));
      print_record(describe_status(status));
      communicator.recover().throw_if_failed();
      EXPECT_EQ(communicator.barrier().code(), StatusCode::kMismatch);
    });
    expect_equal_records(records, kRankCount);
  }
};

TEST_F(LaterConnect, TheLossOfAnAgentFailsTheFirstCallOfAllRanks) {
  expect_failed_call([](std::optional<Communicator>& communicator) {
    communicator.reset();
    ::kill(::getppid(), SIGKILL);
    std::raise(SIGKILL);
  });
}

TEST_F(LaterConnect, ADeathAfterTheLastCallFailsTheFirstCallOfAllRanks) {
  expect_failed_call([](std::optional<Communicator>& /*communicator*/) { std::raise(SIGKILL); });
}

// The other ranks may have skipped the failed day.
TEST_F(LaterConnect, IsNoRecoveryAfterAFailedCall) {
  run_processes(kLaunch, [&] {
    if (!exists(directory / "kill1")) {
      Communicator communicator = Communicator::connect();
      kill_once(communicator, 1);
      EXPECT_EQ(communicator.barrier().code(), StatusCode::kRankFailed);
    }
    EXPECT_EQ(Communicator::connect().barrier().code(), StatusCode::kMismatch);
  });
}

TEST_F(KillInLaterConnect, DoesNotFailALoop) {
  run_processes(kLaunch, [&] {
    for (int day = 0; day < 2; ++day) {
      Communicator communicator = connect_for_day(day);
      DepositLoop loop{.deposit = 1000U + day};
      loop.options.output.identity = {{"day", std::to_string(day)}};
      loop.run_and_check(communicator);
    }
  });
}

TEST_F(LoopSequence, ARestartedRankMayOmitTheConnectionsOfFinishedLoops) {
  run_processes(kLaunch, [&] {
    for (int day = exists(directory / "kill1") ? 2 : 0; day < 3; ++day) {
      Communicator communicator = Communicator::connect();
      DepositLoop loop{.deposit = 1000U + day, .on_apply = make_killer(communicator, day == 2 ? 1 : -1)};
      loop.add_identity(day).run_and_check(communicator);
      if (day == 2) communicator.barrier().throw_if_failed();
    }
  });
}

TEST_F(LoopSequence, RanksMayDieBetweenLoopsInTheFinalBarrierAndWhileTheyCatchUp) {
  run_on_ranks(kLaunch, [&](Communicator& communicator) {
    DepositLoop loop;
    loop.initial = loop.run_and_check(communicator);
    loop.options.output.identity = {{"day", "2"}};
    kill_once(communicator, 0, "between");
    kill_once(communicator, 0, "catching up");
    loop.options.on_finish = [&](auto&&...) { kill_once(communicator, 1); };
    loop.initial = loop.run_and_check(communicator);
    loop.options.output.identity = {{"day", "3"}};
    loop.run_and_check(communicator);
    EXPECT_EQ(communicator.get_recovery_count(), 3U);
  });
}

TEST_F(LoopSequence, EachDirectoryHasItsOwnLoopsOutputAfterOneRankAndThenAllRanksDie) {
  std::vector<DepositLoop> loops{{.deposit = 1}, {.deposit = 1000}, {.deposit = 5}};
  for (DepositLoop& loop : loops) loop.options.output.directory = directory / fmt::format("output-{}", loop.deposit);
  run_on_ranks(kLaunch, [&](Communicator& communicator) {
    loops[1].on_apply = make_killer(communicator, 1);
    loops[2].options.on_finish = [&](auto&&...) {
      if (!claim_event(fmt::format("finished-{}", communicator.rank()))) return;
      for (int rank = 0; rank < kRankCount; ++rank) {
        EXPECT_TRUE(wait_until([&] { return exists(directory / fmt::format("finished-{}", rank)); }));
      }
      std::raise(SIGKILL);
    };
    for (const DepositLoop& loop : loops) loop.add_identity(loop.deposit).run_and_check(communicator);
  });
  for (const DepositLoop& loop : loops) {
    EXPECT_EQ(read_output(loop.options.output.directory), loop.get_expected_output(kRankCount));
  }
}

TEST_F(LoopSequence, DirectoriesDoNotTellLoopsApart) {
  expect_failure("give each loop its own output.identity", [&](Communicator& communicator) {
    for (int day = 0; day < 2; ++day) {
      DepositLoop loop{.deposit = 10U + day, .on_apply = make_killer(communicator, day == 1 ? 1 : -1)};
      loop.options.output.directory = directory / fmt::format("output-{}", day);
      run_unless_done(communicator, day, add_constant_identity(loop));
    }
  });
}

TEST_F(LoopSequence, RanksThatAllRestartAndOmitALoopContinueTheNextOnesDirectory) {
  std::vector<DepositLoop> loops{{.deposit = 1}, {.deposit = 2}};
  for (DepositLoop& loop : loops) loop.options.output.directory = directory / fmt::format("output-{}", loop.deposit);
  run_on_ranks("-n 1 --max-restarts 1 --timeout 30s", [&](Communicator& communicator) {
    loops[1].on_apply = make_killer(communicator, 0);
    for (const int day : {0, 1}) run_unless_done(communicator, day, add_constant_identity(loops[day]));
  });
  EXPECT_EQ(read_output(loops[1].options.output.directory), loops[1].get_expected_output(1));
}

TEST_F(LoopSequence, RanksThatAllRestartAndOmitALoopWithTheSamePathContinueTheNextOnesDirectory) {
  run_on_ranks("-n 1 --max-restarts 1 --timeout 30s", [&](Communicator& communicator) {
    for (const std::uint64_t day : {1, 2}) {
      if (std::filesystem::exists(directory / std::to_string(day))) continue;
      DepositLoop loop{.deposit = day};
      loop.options.output = {.directory = directory / "current", .identity = {{"day", std::to_string(day)}}};
      if (day == 2) loop.on_apply = make_killer(communicator, 0);
      loop.run_and_check(communicator);
      std::filesystem::rename(directory / "current", directory / std::to_string(day));
    }
  });
  EXPECT_EQ(read_output(directory / "2"), DepositLoop{.deposit = 2}.get_expected_output(1));
}

TEST_F(LoopSequence, DirectoriesDoNotReplaceIdentitiesInARestartableJob) {
  expect_failure("give each loop its own output.identity", [&](Communicator& communicator) {
    for (const std::uint64_t day : {1, 2}) {
      DepositLoop loop{.deposit = day};
      loop.options.output.directory = directory / std::to_string(day);
      loop.run_and_check(communicator);
    }
  });
  EXPECT_FALSE(exists(directory / "2"));
}

TEST_F(LoopSequence, InputsDoNotTellLoopsApart) {
  expect_failure("give each loop its own output.identity", [&](Communicator& communicator) {
    run_unless_done(communicator, 0, add_constant_identity({.deposit = 10}));
    run_unless_done(communicator, 1, add_constant_identity({.deposit = 11, .on_apply = make_killer(communicator, 1)}));
  });
}

// The new process might have omitted the first loop, so it does not pass the second one.
TEST_F(LoopSequence, ARestartAfterTheLastStepOfALoopThatEqualsALaterOneFailsAllRanks) {
  expect_failure("give each loop its own output.identity", [&](Communicator& communicator) {
    DepositLoop loop;
    loop.options.on_finish = [&](auto&&...) { kill_once(communicator, 1); };
    for (int day = 0; day < 2; ++day) add_constant_identity(loop).run_and_check(communicator);
  });
}

TEST_F(LoopSequence, ARestartInALoopThatEqualsAnEarlierOneFailsAllRanks) {
  expect_failure("give each loop its own output.identity", [&](Communicator& communicator) {
    run_unless_done(communicator, 0, add_constant_identity({}));
    run_unless_done(communicator, 1, add_constant_identity({.on_apply = make_killer(communicator, 1)}));
  });
}

TEST_F(LoopSequence, ARestartBeforeALoopThatEqualsAnEarlierOneFailsAllRanks) {
  expect_failure("give each loop its own output.identity", [&](Communicator& communicator) {
    run_unless_done(communicator, 0, add_constant_identity({}));
    kill_once(communicator, 1);
    run_unless_done(communicator, 1, add_constant_identity({}));
  });
}

// The new process omits day 0, and so passes that day's initial carry to day 1.
TEST_F(LoopSequence, AStaleInitialCarryDoesNotSelectAnEarlierLoop) {
  expect_failure("give each loop its own output.identity", [&](Communicator& communicator) {
    DepositLoop loop = add_constant_identity({});
    if (communicator.get_recovery_count() == 0) loop.initial = loop.run_and_check(communicator);
    loop.on_apply = make_killer(communicator, 1);
    EXPECT_EQ(loop.run_steps(communicator).carry[0], 2 * DepositLoop::kStepCount * kRankCount);
  });
}

// Only the killed rank has the same input on both days, so the other ranks see no tie.
TEST_F(LoopSequence, AnEarlierLoopIsNotTakenForOneThatTheRankHadNotReached) {
  expect_failure("give each loop its own output.identity", [&](Communicator& communicator) {
    run_unless_done(communicator, 0, add_constant_identity({}));
    kill_once(communicator, 1);
    const DepositLoop loop = add_constant_identity({.deposit = communicator.rank() == 1 ? 1U : 2U});
    EXPECT_EQ(loop.run_steps(communicator).carry[0], 5 * DepositLoop::kStepCount);
  });
}

TEST_F(LoopSequence, ARestartedRankThatOmitsARetriedLoopDoesNotGetItsFailure) {
  run_on_ranks(kLaunch, [&](Communicator& communicator) {
    std::array<DepositLoop, 3> loops{
        {{.deposit = 1}, {.deposit = 2}, {.deposit = 3, .on_apply = make_killer(communicator, 1)}}};
    for (DepositLoop& loop : loops) loop.options.output.identity = {{"day", std::to_string(loop.deposit)}};
    if (communicator.get_recovery_count() == 0) {
      DepositLoop failing = loops[0];
      failing.on_apply = [](std::uint64_t /*step*/) { throw std::runtime_error("injected"); };
      EXPECT_EQ(catch_error([&] { failing.run_steps(communicator); }).code(), StatusCode::kOperatorFailed);
      loops[0].run_and_check(communicator);
    }
    loops[1].run_and_check(communicator);
    loops[2].run_and_check(communicator);
  });
}

TEST_F(LoopSequence, OmittingALoopThatHasNotReturnedFailsAllRanks) { check_early_omission({}); }

TEST_F(LoopSequence, OmittingALoopThatHasNotReturnedStoresNothingForTheNextOne) {
  check_early_omission(directory / "output");
  EXPECT_FALSE(exists(directory / "output/1"));
}

TEST_F(LoopSequence, OnStartPrecedesEveryFold) {
  run_on_ranks("-n 2", [&](Communicator& communicator) {
    bool has_started = false;
    const auto expect_start = [&](auto&&...) {
      EXPECT_TRUE(has_started);
      return 0;
    };
    StepLoop loop(communicator, make_sum_operator<int>(),
                  {.step_count = 1, .on_start = [&](std::uint64_t /*step*/) { has_started = true; }});
    loop.run({0}, expect_start, expect_start, expect_start);
  });
}

TEST_F(LoopSequence, IdentitiesTellOtherwiseEqualLoopsApart) {
  run_on_ranks(kLaunch, [&](Communicator& communicator) {
    for (int day = 0; day < 3; ++day) {
      DepositLoop loop{.on_apply = make_killer(communicator, day)};
      loop.options.output.identity = {{"day", std::to_string(day)}};
      run_unless_done(communicator, day, loop);
      kill_once(communicator, 1, "between");
    }
  });
}

TEST_F(LoopSequence, ARestartedRankMayWorkBetweenLoopsForLongerThanTheTimeout) {
  run_on_ranks("-n 3 --max-restarts 1 --timeout 1s", [&](Communicator& communicator) {
    const bool is_restarted = communicator.get_recovery_count() > 0;
    DepositLoop{}.run_and_check(communicator);
    if (is_restarted) std::this_thread::sleep_for(std::chrono::milliseconds(1500));
    DepositLoop{.deposit = 2, .on_apply = make_killer(communicator, 1)}.add_identity(2).run_and_check(communicator);
  });
}

TEST_F(LoopSequence, ARestartedRankGetsTheFailureOfAnEarlierLoop) {
  run_on_ranks(kLaunch, [&](Communicator& communicator) {
    const DepositLoop failing{.on_apply = [](std::uint64_t /*step*/) { throw std::runtime_error("injected"); }};
    const Status status = catch_error([&] { failing.run_steps(communicator); });
    EXPECT_EQ(status.code(), StatusCode::kOperatorFailed);
    EXPECT_EQ(status.message(), "step 0: apply failed on rank 0: injected");
    DepositLoop{.deposit = 2, .on_apply = make_killer(communicator, 2)}.run_and_check(communicator);
  });
}

TEST_F(LoopSequence, ARankThatFailedALoopFromOutsideDoesNotGetThatFailureAgain) {
  run_on_ranks(kLaunch, [&](Communicator& communicator) {
    const Status status = communicator.rank() == 1 ? communicator.fail_call({StatusCode::kInvalidArgument, "injected"})
                                                   : catch_error([&] { DepositLoop{}.run_steps(communicator); });
    EXPECT_EQ(status.code(), StatusCode::kInvalidArgument);
    communicator.recover().throw_if_failed();
    DepositLoop{}.run_and_check(communicator);
  });
}

TEST_F(LoopSequence, APlainCallBetweenLoopsFailsAllRanksAfterARestartAndTheRunResumes) {
  DepositLoop second{.deposit = 1000};
  second.options.output = {.directory = directory / "output", .resume = true};
  const auto run_program = [&](Communicator& communicator) {
    std::array<std::uint64_t, 1> balance{DepositLoop{}.run_and_check(communicator)};
    communicator.broadcast(balance, 0).throw_if_failed();
    second.on_apply = make_killer(communicator, 1);
    second.run_and_check(communicator);
  };
  run_on_ranks(kLaunch, [&](Communicator& communicator) {
    const Status status = catch_error([&] { run_program(communicator); });
    EXPECT_EQ(status.code(), StatusCode::kMismatch) << status.message();
    if (communicator.rank() != 1) {
      EXPECT_THAT(status.message(), HasSubstr("a restarted rank cannot rejoin"));
    }
  });
  run_on_ranks("-n 3", run_program);
  EXPECT_EQ(read_output(second.options.output.directory), second.get_expected_output(kRankCount));
}

TEST_F(LoopSequence, ARestartFailsAllRanksOnceResultsWereEvicted) {
  const Records records = run_on_ranks("-n 2 --max-restarts 1 --timeout 30s", [&](Communicator& communicator) {
    constexpr int kLoopCount = 10;  // Of 4 MiB each.
    const auto do_nothing = [](auto&&...) { return 0; };
    const Status status = catch_error([&] {
      for (int index = 0; index < kLoopCount; ++index) {
        StepLoop loop(communicator, make_sum_operator<std::uint64_t>(),
                      {.output = {.identity = {{"day", std::to_string(index)}}}});
        if (index + 1 == kLoopCount) kill_once(communicator, 1);
        loop.run(std::vector<std::uint64_t>(1U << 19U), do_nothing, do_nothing, do_nothing);
      }
    });
    EXPECT_EQ(status.code(), StatusCode::kResourceExhausted);
    EXPECT_THAT(status.message(), HasSubstr("rank 1 was restarted and cannot reach step loop 10"));
    print_record(describe_status(status));
  });
  expect_equal_records(records, 2);
}

TEST_F(LoopSequence, ARecoveryDoesNotLetALoopContinueTheRunOfAnEarlierLoop) {
  run_on_ranks(kLaunch, [&](Communicator& communicator) {
    DepositLoop loop{.on_apply = make_killer(communicator, 1)};
    loop.options.output.directory = directory / "output";
    loop.run_and_check(communicator);
    communicator.recover().throw_if_failed();
    loop.deposit = 2;
    EXPECT_THAT(catch_error([&] { loop.run_steps(communicator); }).message(), HasSubstr("already holds a run"));
  });
}

}  // namespace
}  // namespace rankscan::test
