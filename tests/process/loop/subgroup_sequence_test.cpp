// One loop for each of two days, each on a new subgroup. A restarted rank begins with day 1 again.
#include <gtest/gtest-spi.h>

#include <thread>

#include "loop/deposit_loop.hpp"
#include "rankscan/recovery.hpp"

namespace rankscan::test {
namespace {

using testing::HasSubstr;

constexpr const char* kOptions = "-n 3 --max-restarts 1 --timeout 30s";

class SubgroupSequence : public DepositLoopTest {
 protected:
  // The pattern of docs/step-loop.md.
  static Status run_day(
      Communicator& job, const DepositLoop& loop, const std::function<void()>& after_loop = [] {}) {
    return run_with_recovery(job, [&] {
      std::optional<Communicator> group = job.split(0);
      if (group) loop.run_and_check(*group);
      after_loop();
      job.barrier().throw_if_failed();
    });
  }

  // Rank 2 is killed on day 2. `day_2_deposit` is 1 if step 0 is equal on both days.
  void expect_refusal(std::uint64_t day_2_deposit) {
    const Records records = run_on_ranks(kOptions, [&](Communicator& job) {
      Status status = run_day(job, {});
      if (status.ok()) status = run_day(job, {.deposit = day_2_deposit, .on_apply = make_killer(job, 2)});
      EXPECT_EQ(status.code(), StatusCode::kInvalidArgument);
      print_record(status.message());
    });
    if (is_rank_process()) return;
    for (int rank = 0; rank < 3; ++rank) {
      EXPECT_THAT(records.at(rank), testing::ElementsAre(HasSubstr("rank 2 of the subgroup was restarted")));
    }
  }

  // The restarted rank omits day 1.
  void expect_recovery(const std::function<void(DepositLoop&, const std::string& day)>& name_loop) {
    run_on_ranks(kOptions, [&](Communicator& job) {
      DepositLoop day_1;
      DepositLoop day_2{.deposit = 2, .on_apply = make_killer(job, 2)};
      name_loop(day_1, "1");
      name_loop(day_2, "2");
      if (job.get_recovery_count() == 0) run_day(job, day_1).throw_if_failed();
      run_day(job, day_2).throw_if_failed();
      EXPECT_EQ(job.get_recovery_count(), 1U);
    });
  }
};

TEST_F(SubgroupSequence, ARestartedRankDoesNotContributeAnEarlierDay) { expect_refusal(2); }

TEST_F(SubgroupSequence, ARestartedRankIsRefusedAlthoughBothDaysBeginAlike) { expect_refusal(1); }

TEST_F(SubgroupSequence, ARestartedRankMayOmitADayWithAnIdentity) {
  expect_recovery([](DepositLoop& loop, const std::string& day) { loop.options.output.identity = {{"day", day}}; });
}

TEST_F(SubgroupSequence, ARestartedRankMayOmitADayWithAnotherDirectory) {
  expect_recovery([&](DepositLoop& loop, const std::string& day) {
    loop.options.output = {.directory = directory / day, .resume = true};
  });
}

TEST_F(SubgroupSequence, TheFirstDayIsRetriedAfterItsLoopHasReturned) {
  run_on_ranks(kOptions, [&](Communicator& job) {
    run_day(job, {}, [&] { kill_once(job, 2); }).throw_if_failed();
    run_day(job, {.deposit = 2}).throw_if_failed();
    EXPECT_EQ(job.get_recovery_count(), 1U);
  });
}

TEST_F(SubgroupSequence, BothDaysOfOneAttemptAreRetried) {
  run_on_ranks(kOptions, [&](Communicator& job) {
    run_day(job, {}, [&] {
      std::optional<Communicator> group = job.split(0);
      if (group) DepositLoop{.deposit = 2}.run_and_check(*group);
      kill_once(job, 2);
    }).throw_if_failed();
    EXPECT_EQ(job.get_recovery_count(), 1U);
  });
}

TEST_F(SubgroupSequence, ARestartedRankDoesNotContributeTheDayOfAnEarlierConnection) {
  run_processes(kOptions, [&] {
    Status status;
    for (std::uint64_t day = 1; day <= 2 && status.ok(); ++day) {
      Communicator job = Communicator::connect();
      status = run_day(job, {.deposit = day, .on_apply = make_killer(job, day == 2 ? 2 : -1)});
    }
    EXPECT_THAT(status.message(), HasSubstr("rank 2 of the subgroup was restarted"));
  });
}

// Rank 2 runs no loop on day 1.
TEST_F(SubgroupSequence, ARankThatRestartedBeforeTheFirstDayMayJoinTheSecond) {
  run_on_ranks(kOptions, [&](Communicator& job) {
    run_with_recovery(job, [&] {
      kill_once(job, 2);
      job.barrier().throw_if_failed();
    }).throw_if_failed();
    if (std::optional<Communicator> group = job.split(job.rank() == 2 ? -1 : 0)) DepositLoop{}.run_and_check(*group);
    run_day(job, {.deposit = 2}).throw_if_failed();
  });
}

TEST_F(SubgroupSequence, AMemberThatOmitsTheLoopFailsTheJob) {
  run_on_ranks("-n 2 --timeout 1s", [&](Communicator& job) {
    const auto run_attempt = [&] {
      std::optional<Communicator> group = job.split(0);
      if (group && job.rank() == 0) DepositLoop{}.run_steps(*group);
      job.barrier().throw_if_failed();
    };
    const Status status =
        run_with_recovery(job, run_attempt, [&](const Status&) { return job.get_recovery_count() < 3; });
    EXPECT_FALSE(status.ok() || status.is_transient()) << status.message();
  });
}

class ClosedSubgroup : public DepositLoopTest {
 protected:
  static constexpr const char* kJobOptions = "-n 2 --timeout 1s";
  static constexpr std::uint64_t kMaxRecoveryCount = 8;

  // With `is_omitted`, rank 1 closes the subgroup instead of calling `loop`. With `is_late`, the loop has timed out on
  // rank 0 by then, as if only rank 1 had got kNoQuorum for a call that precedes the loop.
  static void run_day(Communicator& job, const DepositLoop& loop, bool is_omitted, bool is_late = true) {
    if (std::optional<Communicator> group = job.split(0)) {
      if (job.rank() == 0 || !is_omitted) {
        loop.run_and_check(*group);
      } else if (is_late) {
        std::this_thread::sleep_for(job.get_timeout() * 3 / 2);
      }
    }
    job.barrier().throw_if_failed();
  }

  static Status run_bounded_block(Communicator& job, const std::function<void()>& attempt) {
    return run_with_recovery(job, attempt, [&](const Status&) { return job.get_recovery_count() < kMaxRecoveryCount; });
  }
};

TEST_F(ClosedSubgroup, EachBlockIsRetriedIfAMemberClosesItAtTheEntryOfTheLoop) {
  run_on_ranks(kJobOptions, [&](Communicator& job) {
    for (int day = 0; day < 3; ++day) {
      bool is_omitted = true;
      run_bounded_block(job, [&] { run_day(job, {}, std::exchange(is_omitted, false)); }).throw_if_failed();
    }
  });
}

TEST_F(ClosedSubgroup, OneBlockIsRetriedForEachLoopWithItsOwnIdentity) {
  run_on_ranks(kJobOptions, [&](Communicator& job) {
    std::array is_omitted{true, true};
    run_bounded_block(job, [&] {
      for (std::size_t day = 0; day < is_omitted.size(); ++day) {
        DepositLoop loop;
        loop.options.output.identity = {{"day", std::to_string(day)}};
        run_day(job, loop, std::exchange(is_omitted.at(day), false));
      }
    }).throw_if_failed();
  });
}

TEST_F(ClosedSubgroup, AMemberThatAlwaysOmitsTheSecondLoopFailsTheJob) {
  run_on_ranks(kJobOptions, [&](Communicator& job) {
    const Status status = run_bounded_block(job, [&] {
      run_bounded_block(job, [&] { run_day(job, {}, false); }).throw_if_failed();
      run_day(job, {}, true);
    });
    EXPECT_FALSE(status.is_transient());
    EXPECT_THAT(status.message(), HasSubstr("instead of calling the step loop"));
  });
}

TEST_F(ClosedSubgroup, AMemberThatOmitsTheLoopFailsTheJobIfItIsLateOnlyOnce) {
  run_on_ranks("-n 2 --timeout 2s", [&](Communicator& job) {
    bool is_late = true;
    const Status status = run_bounded_block(job, [&] { run_day(job, {}, true, std::exchange(is_late, false)); });
    EXPECT_FALSE(status.is_transient());
    EXPECT_THAT(status.message(), HasSubstr("instead of calling the step loop"));
  });
}

// See journal/partition-at-the-entry-of-a-loop.md.
using KnownIssueClosedSubgroup = ClosedSubgroup;

TEST_F(KnownIssueClosedSubgroup, AMemberThatAlwaysClosesItAtOnceFailsTheJob) {
  const Records records = run_on_ranks("-n 2 --timeout 30s", [&](Communicator& job) {
    print_record(run_bounded_block(job, [&] { run_day(job, {}, true, false); }).is_transient() ? "retry" : "end");
  });
  if (is_rank_process()) return;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(records.at(0).at(0), "end"), "retry");
}

// Rank 2 is a subgroup of its own, and prints each day that it completes.
TEST_F(SubgroupSequence, ASubgroupWhoseRanksAllRestartDoesNotRepeatAnEarlierDay) {
  const Records records = run_on_ranks(kOptions, [&](Communicator& job) {
    const std::uint64_t last_day = job.get_recovery_count() == 0 ? 2 : 1;
    for (std::uint64_t day = 1; day <= last_day; ++day) {
      DepositLoop loop{.deposit = day, .on_apply = make_killer(job, day == 2 ? 2 : -1)};
      loop.options.output.identity = {{"day", std::to_string(day)}};
      const Status status = run_with_recovery(job, [&] {
        if (std::optional<Communicator> group = job.split(job.rank() / 2)) loop.run_and_check(*group);
        job.barrier().throw_if_failed();
      });
      if (status.ok()) print_record("day " + std::to_string(day));
    }
  });
  if (is_rank_process()) return;
  for (int rank = 0; rank < 3; ++rank) EXPECT_THAT(records.at(rank), testing::ElementsAre("day 1"));
}

// With on_start, the loop does not compare the inputs of step 0.
TEST_F(SubgroupSequence, DaysThatBeginAlikeAreToldApartWithoutRunWithRecovery) {
  const Records records = run_on_ranks(kOptions, [&](Communicator& job) {
    const auto run_attempt = [&](std::uint64_t day) {
      DepositLoop loop{.deposit = day};
      loop.options.on_start = [](std::uint64_t /*step*/) {};
      if (day == 2) loop.on_apply = make_killer(job, 2);
      std::optional<Communicator> group = job.split(0);
      if (group) print_record(std::to_string(loop.run_steps(*group).carry[0]));
      job.barrier().throw_if_failed();
    };
    const std::uint64_t last_day = job.get_recovery_count() == 0 ? 2 : 1;
    for (std::uint64_t day = 1; day <= last_day; ++day) {
      while (catch_error([&] { run_attempt(day); }).is_transient()) job.recover().throw_if_failed();
    }
  });
  if (is_rank_process()) return;
  for (int rank = 0; rank < 3; ++rank) EXPECT_THAT(records.at(rank), testing::ElementsAre("300"));
}

// After a loop, rank 1 reaches the barrier only once it has timed out on rank 0.
class UnevenSubgroups : public DepositLoopTest {
 protected:
  Status run_pattern(Communicator& job, bool omits_finished_loop) const {
    const auto get_marker = [&] { return directory / std::to_string(job.get_recovery_count()); };
    std::array<int, 1> has_result{0};
    const auto run_attempt = [&] {
      Communicator group = job.split(job.rank()).value();
      group.all_reduce(has_result, has_result, make_min_operator<int>()).throw_if_failed();
      if (has_result[0] == 0) {
        DepositLoop{}.run_and_check(group);
        has_result[0] = omits_finished_loop ? 1 : 0;
        EXPECT_TRUE(job.rank() == 0 || wait_until([&] { return exists(get_marker()); }, std::chrono::seconds(30)));
      }
      job.barrier().throw_if_failed();
    };
    return run_with_recovery(job, run_attempt, [&](const Status& /*failure*/) {
      create_directory(get_marker());
      return true;
    });
  }
};

TEST_F(UnevenSubgroups, SucceedIfARetryOmitsFinishedLoops) {
  run_on_ranks("-n 2 --timeout 500ms", [&](Communicator& job) { run_pattern(job, true).throw_if_failed(); });
}

TEST_F(UnevenSubgroups, DoNotRepeatTheirLoopsForever) {
  run_on_ranks("-n 2 --timeout 500ms", [&](Communicator& job) {
    EXPECT_THAT(run_pattern(job, false).message(), HasSubstr("repeated finished subgroup loops"));
  });
}

// Programs that call recover() themselves, as those in C and Python do.
class ManualSubgroupRecovery : public SubgroupSequence {
 protected:
  // With on_start, the loop does not compare the inputs of step 0.
  static void run_loop(Communicator& job, DepositLoop loop, int color = 0) {
    loop.options.on_start = [](std::uint64_t /*step*/) {};
    if (std::optional<Communicator> group = job.split(color)) loop.run_steps(*group);
    job.barrier().throw_if_failed();
  }

  static Status retry_attempt(Communicator& job, const std::function<void()>& attempt) {
    while (true) {
      Status status = catch_error(attempt);
      if (!status.is_transient()) return status;
      job.recover().throw_if_failed();
    }
  }
};

// The mixed result would equal that of day 1.
TEST_F(ManualSubgroupRecovery, DaysThatDifferOnlyOnTheRestartedRankAreToldApart) {
  run_on_ranks(kOptions, [&](Communicator& job) {
    Status status = retry_attempt(job, [&] { run_loop(job, {}); });
    const DepositLoop day_2{.deposit = job.rank() == 2 ? 2U : 1U, .on_apply = make_killer(job, 2)};
    if (job.get_recovery_count() == 0) status = retry_attempt(job, [&] { run_loop(job, day_2); });
    EXPECT_THAT(status.message(), HasSubstr("rank 2 of the subgroup was restarted"));
  });
}

TEST_F(ManualSubgroupRecovery, ARestartBetweenTwoDaysIsRefused) {
  run_on_ranks(kOptions, [&](Communicator& job) {
    Status status = retry_attempt(job, [&] { run_loop(job, {}); });
    kill_once(job, 2);
    if (job.get_recovery_count() == 0) status = retry_attempt(job, [&] { run_loop(job, {.deposit = 2}); });
    EXPECT_EQ(status.code(), StatusCode::kInvalidArgument);
    EXPECT_THAT(status.message(), HasSubstr("rank 2 of the subgroup was restarted"));
  });
}

// The mixed result would equal that of day 1.
TEST_F(ManualSubgroupRecovery, ARestartBetweenDaysThatDifferOnlyOnThatRankIsRefused) {
  run_on_ranks(kOptions, [&](Communicator& job) {
    Status status = retry_attempt(job, [&] { run_loop(job, {}); });
    kill_once(job, 2);
    const DepositLoop day_2{.deposit = job.rank() == 2 ? 2U : 1U};
    if (job.get_recovery_count() == 0) status = retry_attempt(job, [&] { run_loop(job, day_2); });
    EXPECT_THAT(status.message(), HasSubstr("rank 2 of the subgroup was restarted"));
  });
}

// The pattern of docs/step-loop.md. Rank 2 is a subgroup of its own, and rank 1 is not.
TEST_F(ManualSubgroupRecovery, ALoopWithoutAnIdentityIsRetriedAfterItsBarrierHasFailed) {
  run_on_ranks("-n 3 --max-restarts 2 --timeout 30s", [&](Communicator& job) {
    retry_attempt(job, [&] {
      if (std::optional<Communicator> group = job.split(job.rank() / 2)) DepositLoop{}.run_and_check(*group);
      kill_once(job, 2 - static_cast<int>(job.get_recovery_count() % 2));
      job.barrier().throw_if_failed();
    }).throw_if_failed();
    EXPECT_EQ(job.get_recovery_count(), 2U);
  });
}

TEST_F(ManualSubgroupRecovery, ARestartedRankIsRefusedAfterALoopOnASubgroupOfItsOwn) {
  run_on_ranks(kOptions, [&](Communicator& job) {
    Status status;
    for (std::uint64_t day = 1; day <= 2 && status.ok(); ++day) {
      status = retry_attempt(job, [&] {
        run_loop(job, {.initial = day}, job.rank());
        run_loop(job, {.initial = day, .on_apply = make_killer(job, day == 2 ? 2 : -1)});
      });
    }
    EXPECT_THAT(status.message(), HasSubstr("rank 2 of the job was restarted with all ranks of its subgroup"));
  });
}

TEST_F(ManualSubgroupRecovery, ARestartedRankIsRefusedAfterALoopOnASubgroupOfItsOwnWithoutABarrier) {
  run_on_ranks(kOptions, [&](Communicator& job) {
    Status status;
    for (std::uint64_t day = 1; day <= 2 && status.ok(); ++day) {
      status = retry_attempt(job, [&] {
        if (std::optional<Communicator> group = job.split(job.rank())) DepositLoop{.initial = day}.run_steps(*group);
        run_loop(job, {.initial = day, .on_apply = make_killer(job, day == 2 ? 2 : -1)});
      });
    }
    EXPECT_THAT(status.message(), HasSubstr("rank 2 of the subgroup was restarted"));
  });
}

TEST_F(ManualSubgroupRecovery, OneLoopIsRetriedTwiceAfterItHasReturned) {
  run_on_ranks("-n 3 --max-restarts 2 --timeout 30s", [&](Communicator& job) {
    retry_attempt(job, [&] {
      run_loop(job, {});
      kill_once(job, 2 - static_cast<int>(job.get_recovery_count() % 2));
      job.barrier().throw_if_failed();
    }).throw_if_failed();
    EXPECT_EQ(job.get_recovery_count(), 2U);
  });
}

TEST_F(ManualSubgroupRecovery, LoopsWithDifferentMembersAreRetriedTogether) {
  run_on_ranks(kOptions, [&](Communicator& job) {
    retry_attempt(job, [&] {
      run_loop(job, {}, job.rank() == 2 ? -1 : 0);
      run_loop(job, {.deposit = 2, .on_apply = make_killer(job, 2)});
    }).throw_if_failed();
  });
}

TEST_F(ManualSubgroupRecovery, ARetryMayHaveOtherMembers) {
  run_on_ranks(kOptions, [&](Communicator& job) {
    retry_attempt(job, [&] {
      run_loop(job, {}, job.get_recovery_count() == 0 ? job.rank() / 2 : 0);
      kill_once(job, 2);
      job.barrier().throw_if_failed();
    }).throw_if_failed();
  });
}

using KnownIssueSubgroupSequence = ManualSubgroupRecovery;

// See journal/unhashed-carry-mixed-two-days.md. Day 2 must fail or have the carry 400.
TEST_F(KnownIssueSubgroupSequence, ARestartBetweenDaysThatEqualARetryIsRefused) {
  const Records records = run_on_ranks(kOptions, [&](Communicator& job) {
    const auto run_day = [&](DepositLoop loop) {
      loop.options.on_start = [](std::uint64_t /*step*/) {};  // The loop then does not compare the inputs of step 0.
      loop.options.output.identity = {{"day", "any"}};
      std::uint64_t carry = 0;
      const Status status = retry_attempt(job, [&] {
        if (std::optional<Communicator> group = job.split(0)) carry = loop.run_steps(*group).carry[0];
        job.barrier().throw_if_failed();
      });
      return status.ok() ? std::to_string(carry) : status.message();
    };
    EXPECT_EQ(run_day({}), "300");
    kill_once(job, 2);
    if (job.get_recovery_count() == 0) print_record(run_day({.deposit = job.rank() == 2 ? 2U : 1U}));
  });
  if (is_rank_process()) return;
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(records.at(0).at(0), "300"), "300");
}

// Rank 2 is a subgroup of its own, and is killed on day 2 unless it was killed earlier.
class RestartedSubgroup : public ManualSubgroupRecovery {
 protected:
  void run_named_day(Communicator& job, std::uint64_t day, const std::string& prefix = "") const {
    DepositLoop loop{.deposit = day};
    loop.options.output.identity = {{"day", prefix + std::to_string(day)}};
    if (day == 2) loop.on_apply = make_killer(job, 2);
    run_loop(job, loop, job.rank() / 2);
  }

  Status run_block(Communicator& job, std::uint64_t day, const std::string& prefix = "") const {
    return run_with_recovery(job, [&] { run_named_day(job, day, prefix); });
  }

  static Status run_sized_block(Communicator& job, const std::string& identity, std::uint64_t step_count) {
    StepLoopOptions options{.step_count = step_count};
    options.output.identity = {{"name", identity}};
    const auto do_nothing = [](auto&&...) { return 0; };
    return run_with_recovery(job, [&] {
      if (std::optional<Communicator> group = job.split(job.rank() / 2))
        StepLoop(*group, make_sum_operator<int>(), options).run({0}, do_nothing, do_nothing, do_nothing);
      job.barrier().throw_if_failed();
    });
  }

  // Rank 2 processes the other subgroup's previous day. It is killed before `last_day`, and omits the finished days.
  Status run_pipeline(Communicator& job, int last_day) const {
    const int stage = job.rank() / 2;
    Status status;
    for (int day = job.get_recovery_count() == 0 ? 1 : last_day; day <= last_day && status.ok(); ++day) {
      if (day == last_day) kill_once(job, 2);
      status = run_sized_block(job, std::to_string(day - stage), 10 + stage);
    }
    return status;
  }

  static void expect_repetition_error(Communicator& job, const Status& status) {
    EXPECT_EQ(status.code(), StatusCode::kInvalidArgument);
    EXPECT_THAT(status.message(), HasSubstr("rank 2 of the job was restarted with all ranks of its subgroup"));
    EXPECT_FALSE(job.barrier().ok());
  }
};

TEST_F(RestartedSubgroup, IsRefusedIfEachSubgroupHasItsOwnIdentities) {
  run_on_ranks(kOptions, [&](Communicator& job) {
    const std::string prefix = std::to_string(job.rank() / 2);
    Status status = run_block(job, 1, prefix);
    if (job.get_recovery_count() == 0) status = run_block(job, 2, prefix);
    expect_repetition_error(job, status);
  });
}

TEST_F(RestartedSubgroup, IsRefusedAfterARestartBetweenTheFirstTwoDays) {
  run_on_ranks(kOptions, [&](Communicator& job) {
    Status status = run_block(job, 1);
    kill_once(job, 2);
    if (job.get_recovery_count() == 0) status = run_block(job, 2);
    expect_repetition_error(job, status);
  });
}

TEST_F(RestartedSubgroup, MayOmitTheFinishedDay) {
  run_on_ranks(kOptions, [&](Communicator& job) {
    for (std::uint64_t day = 1 + job.get_recovery_count(); day <= 3; ++day) run_block(job, day).throw_if_failed();
    EXPECT_EQ(job.get_recovery_count(), 1U);
  });
}

TEST_F(RestartedSubgroup, MayOmitTheFinishedDayAfterARestartBetweenDays) {
  run_on_ranks(kOptions, [&](Communicator& job) {
    if (job.get_recovery_count() == 0) run_block(job, 1).throw_if_failed();
    kill_once(job, 2);
    run_block(job, 2).throw_if_failed();
  });
}

TEST_F(RestartedSubgroup, MayRetryItsFirstDay) {
  run_on_ranks(kOptions, [&](Communicator& job) {
    run_block(job, 2).throw_if_failed();
    run_block(job, 3).throw_if_failed();
  });
}

// A program recomputes lost output this way.
TEST_F(RestartedSubgroup, MayRepeatAnEarlierDayWithAllRanksBeforeTheCurrentOne) {
  run_on_ranks(kOptions, [&](Communicator& job) {
    if (job.get_recovery_count() == 0) run_block(job, 1).throw_if_failed();
    run_with_recovery(job, [&] {
      if (job.get_recovery_count() > 0) run_named_day(job, 1);
      run_named_day(job, 2);
    }).throw_if_failed();
  });
}

TEST_F(RestartedSubgroup, MayRepeatTheOnlyDayWithAllRanks) {
  run_on_ranks(kOptions, [&](Communicator& job) {
    if (job.get_recovery_count() == 0) run_block(job, 1).throw_if_failed();
    kill_once(job, 2);
    run_block(job, 1).throw_if_failed();
  });
}

TEST_F(RestartedSubgroup, IsRefusedWithoutRunWithRecovery) {
  const Records records = run_on_ranks(kOptions, [&](Communicator& job) {
    const std::uint64_t last_day = job.get_recovery_count() == 0 ? 2 : 1;
    for (std::uint64_t day = 1; day <= last_day; ++day) {
      const Status status = retry_attempt(job, [&] { run_named_day(job, day); });
      if (status.ok()) print_record("day " + std::to_string(day));
      if (day == last_day) expect_repetition_error(job, status);
    }
  });
  if (is_rank_process()) return;
  for (int rank = 0; rank < 3; ++rank) EXPECT_THAT(records.at(rank), testing::ElementsAre("day 1"));
}

TEST_F(RestartedSubgroup, IsRefusedIfItOmitsOnlyTheFirstOfTwoFinishedDays) {
  run_on_ranks(kOptions, [&](Communicator& job) {
    if (job.get_recovery_count() == 0) run_block(job, 0).throw_if_failed();
    Status status = run_block(job, 1);
    if (job.get_recovery_count() == 0) status = run_block(job, 2);
    expect_repetition_error(job, status);
  });
}

TEST_F(RestartedSubgroup, MayOmitTheFinishedDayWithoutRunWithRecovery) {
  run_on_ranks(kOptions, [&](Communicator& job) {
    for (std::uint64_t day = 1 + job.get_recovery_count(); day <= 3; ++day)
      retry_attempt(job, [&] { run_named_day(job, day); }).throw_if_failed();
    EXPECT_EQ(job.get_recovery_count(), 1U);
  });
}

TEST_F(RestartedSubgroup, MayRetryTwoDaysWithAllRanksWithoutRunWithRecovery) {
  run_on_ranks(kOptions, [&](Communicator& job) {
    retry_attempt(job, [&] {
      run_named_day(job, 1);
      run_named_day(job, 2);
    }).throw_if_failed();
    EXPECT_EQ(job.get_recovery_count(), 1U);
  });
}

// No surviving process has rank 2's result of day 1.
TEST_F(RestartedSubgroup, IsRefusedAfterARestartBetweenTheFirstTwoDaysWithoutIdentities) {
  const Records records = run_on_ranks(kOptions, [&](Communicator& job) {
    const std::uint64_t last_day = job.get_recovery_count() == 0 ? 2 : 1;
    for (std::uint64_t day = 1; day <= last_day; ++day) {
      if (run_with_recovery(job, [&] { run_loop(job, {.deposit = day}, job.rank() / 2); }).ok())
        print_record("day " + std::to_string(day));
      kill_once(job, 2);
    }
  });
  if (is_rank_process()) return;
  for (int rank = 0; rank < 3; ++rank) EXPECT_THAT(records.at(rank), testing::ElementsAre("day 1"));
}

TEST_F(RestartedSubgroup, IsRefusedIfDaysWithOneIdentityHaveDifferentSettings) {
  run_on_ranks(kOptions, [&](Communicator& job) {
    Status status = run_sized_block(job, "model", 10);
    kill_once(job, 2);
    if (job.get_recovery_count() == 0) status = run_sized_block(job, "model", 20);
    expect_repetition_error(job, status);
  });
}

TEST_F(RestartedSubgroup, MayOmitADayWithTheSameIdentityAndOtherSettings) {
  run_on_ranks(kOptions, [&](Communicator& job) {
    if (job.get_recovery_count() == 0) run_sized_block(job, "model", 10).throw_if_failed();
    kill_once(job, 2);
    run_sized_block(job, "model", 20).throw_if_failed();
  });
}

TEST_F(RestartedSubgroup, IsRefusedAfterItsFirstDayIfEachSubgroupHasItsOwnSettings) {
  run_on_ranks(kOptions, [&](Communicator& job) {
    Status status = run_sized_block(job, "1", 10 + job.rank() / 2);
    kill_once(job, 2);
    if (job.get_recovery_count() == 0) status = run_sized_block(job, "2", 10 + job.rank() / 2);
    expect_repetition_error(job, status);
  });
}

TEST_F(RestartedSubgroup, MayUseAnEarlierIdentityOfAnotherPipelineStage) {
  run_on_ranks(kOptions, [&](Communicator& job) { run_pipeline(job, 3).throw_if_failed(); });
}

TEST_F(RestartedSubgroup, MayRetryTheOnlyUnnamedLoopAfterItsBarrierHasSucceeded) {
  run_on_ranks(kOptions, [&](Communicator& job) {
    retry_attempt(job, [&] {
      run_loop(job, {}, job.rank() / 2);
      kill_once(job, 2);
      job.barrier().throw_if_failed();
    }).throw_if_failed();
  });
}

TEST_F(RestartedSubgroup, IsRefusedBetweenTwoUnnamedDaysWithoutRunWithRecovery) {
  run_on_ranks(kOptions, [&](Communicator& job) {
    const auto run_attempt = [&] { run_loop(job, {}, job.rank() / 2); };
    Status status = retry_attempt(job, run_attempt);
    kill_once(job, 2);
    if (job.get_recovery_count() == 0) status = retry_attempt(job, run_attempt);
    expect_repetition_error(job, status);
  });
}

// Under `layout`, the reproducible hash of a floating-point sum omits the carry. The fault precedes the second split.
TEST_F(RestartedSubgroup, IsRefusedIfUnnamedDaysDifferOnlyInARoundedCarry) {
  run_on_ranks("-n 3 --max-restarts 1 --timeout 30s --parenthesisation layout", [&](Communicator& job) {
    const auto run_deposits = [&](double deposit) {
      const auto do_nothing = [](auto&&...) { return 0; };
      const auto fold_deposit = [&](std::uint64_t /*step*/, int /*parameters*/, std::span<double> input) {
        input[0] = deposit;
      };
      job.barrier().throw_if_failed();
      if (std::optional<Communicator> group = job.split(job.rank() / 2))
        StepLoop(*group, make_sum_operator<double>(), StepLoopOptions{.step_count = 10})
            .run({0.0}, do_nothing, fold_deposit, do_nothing);
      job.barrier().throw_if_failed();
    };
    Status status = retry_attempt(job, [&] { run_deposits(1); });
    kill_once(job, 2);
    if (job.get_recovery_count() == 0) status = retry_attempt(job, [&] { run_deposits(2); });
    expect_repetition_error(job, status);
  });
}

// Ranks 0 and 1 both wait in the check until the restarted rank abandons its first attempt.
TEST_F(RestartedSubgroup, IsRefusedAfterAFailureHasInterruptedTheCheckOfARequest) {
  run_on_ranks(kOptions, [&](Communicator& job) {
    const auto operation = make_sum_operator<int>();
    bool must_time_out = job.get_recovery_count() > 0;
    const auto run_attempt = [&](std::uint64_t day) {
      DepositLoop loop{.deposit = day};
      loop.options.output.identity = {{"day", std::to_string(day)}};
      if (std::optional<Communicator> group = job.split(job.rank() / 2)) loop.run_steps(*group);
      if (std::exchange(must_time_out, false)) throw Error(StatusCode::kTimeout, "injected");
      std::array<int, 1> total{1};
      job.start_all_reduce(total, total, operation).wait().throw_if_failed();
    };
    Status status = retry_attempt(job, [&] { run_attempt(1); });
    kill_once(job, 2);
    if (job.get_recovery_count() == 0) status = retry_attempt(job, [&] { run_attempt(2); });
    expect_repetition_error(job, status);
  });
}

// Rank 0 starts its request before the subgroup's barrier, and rank 1 after it.
TEST_F(RestartedSubgroup, RecoversIfARequestOfTheJobOverlapsACallOfASubgroup) {
  run_on_ranks("-n 3 --max-restarts 1 --timeout 2s", [&](Communicator& job) {
    const auto operation = make_sum_operator<int>();
    DepositLoop loop;
    loop.options.output.identity = {{"day", "1"}};
    retry_attempt(job, [&] {
      ASSERT_LT(job.get_recovery_count(), 6U);
      Communicator group = job.split(job.rank() / 2).value();
      loop.run_and_check(group);
      std::array<int, 1> total{1};
      if (job.rank() != 0) group.barrier().throw_if_failed();
      Request request = job.start_all_reduce(total, total, operation);
      if (job.rank() == 0) group.barrier().throw_if_failed();
      request.wait().throw_if_failed();
      EXPECT_EQ(total[0], 3);
      kill_once(job, 2);
      job.barrier().throw_if_failed();
    }).throw_if_failed();
  });
}

// See journal/slow-subgroup-disabled-the-check.md.
TEST_F(RestartedSubgroup, IsRefusedIfOnlyALeaderCallsASubgroupAfterTheInterruptedCheck) {
  const Records records = run_on_ranks(kOptions, [&](Communicator& job) {
    bool must_time_out = job.get_recovery_count() > 0;
    std::array<std::uint64_t, 1> total{};
    const auto run_attempt = [&](std::uint64_t day) {
      DepositLoop loop{.deposit = day};
      loop.options.output.identity = {{"day", std::to_string(day)}};
      std::optional<Communicator> leaders = job.split(job.rank() == 0 ? 0 : -1);
      if (std::optional<Communicator> group = job.split(job.rank() / 2)) loop.run_steps(*group);
      if (job.get_recovery_count() == 1) std::filesystem::create_directory(directory / std::to_string(job.rank()));
      if (std::exchange(must_time_out, false)) {
        // An earlier recovery would interrupt the others' split, and not their check.
        EXPECT_TRUE(wait_until([&] { return exists(directory / "0") && exists(directory / "1"); }));
        throw Error(StatusCode::kTimeout, "injected");
      }
      total[0] = day;
      Request request = job.start_all_reduce(total, total, make_sum_operator<std::uint64_t>());
      if (leaders) leaders->barrier().throw_if_failed();
      request.wait().throw_if_failed();
    };
    Status status = retry_attempt(job, [&] { run_attempt(1); });
    kill_once(job, 2);
    if (job.get_recovery_count() == 0) status = retry_attempt(job, [&] { run_attempt(2); });
    print_record(status.ok() ? "total " + std::to_string(total[0]) : status.message());
  });
  if (is_rank_process()) return;
  EXPECT_THAT(records.at(0).at(0), HasSubstr("with all ranks of its subgroup"));
}

using KnownIssueRestartedSubgroup = RestartedSubgroup;

// The survivors see the same as in IsRefusedAfterItsFirstDayIfEachSubgroupHasItsOwnSettings.
TEST_F(KnownIssueRestartedSubgroup, MayUseAnIdentityOfAnotherPipelineStageAfterItsFirstDay) {
  const Records records =
      run_on_ranks(kOptions, [&](Communicator& job) { print_record(describe_status(run_pipeline(job, 2))); });
  if (is_rank_process()) return;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(records.at(0).at(0), describe_status({})), "with all ranks of its subgroup");
}

// See journal/restarted-subgroup-repeats-a-day.md.
TEST_F(RestartedSubgroup, IsRefusedIfACallOfTheJobPrecedesItsLoop) {
  const Records records = run_on_ranks(kOptions, [&](Communicator& job) {
    const std::uint64_t last_day = job.get_recovery_count() == 0 ? 2 : 1;
    for (std::uint64_t day = 1; day <= last_day; ++day) {
      DepositLoop loop{.deposit = day, .on_apply = make_killer(job, day == 2 ? 2 : -1)};
      loop.options.output.identity = {{"day", std::to_string(day)}};
      const Status status = retry_attempt(job, [&] {
        std::optional<Communicator> group = job.split(job.rank() / 2);
        job.barrier().throw_if_failed();
        if (group) loop.run_steps(*group);
        job.barrier().throw_if_failed();
      });
      if (status.ok()) print_record("day " + std::to_string(day));
    }
  });
  if (is_rank_process()) return;
  for (int rank = 0; rank < 3; ++rank) EXPECT_THAT(records.at(rank), testing::ElementsAre("day 1"));
}

// The carry has an empty std::optional, whose payload differs between attempts.
class UnionInSubgroupCarry : public ManualSubgroupRecovery {
 protected:
  static constexpr const char* kUnhashedCarry =
      "not applicable: Clang cannot find the padding of a union, so the carry of a known retry is not hashed";

  struct LiteralBook {
    std::optional<std::int64_t> best_bid;
    std::int64_t volume = 0;
  };

  struct NonLiteralBook : LiteralBook {
    NonLiteralBook() : NonLiteralBook(std::nullopt, 0) {}
    NonLiteralBook(std::nullopt_t bid, std::int64_t initial_volume) : LiteralBook{bid, initial_volume} {}
  };

  template <typename Book = LiteralBook>
  void run_attempt(Communicator& job, bool has_identity, std::int64_t deposit = 1) const {
    const auto payload = static_cast<std::byte>(job.get_recovery_count());
    const auto operation = make_operator(
        "books", Book{}, [payload](std::span<const Book> lower, std::span<const Book> upper, std::span<Book> result) {
          result[0] = {std::nullopt, lower[0].volume + upper[0].volume};
          std::as_writable_bytes(result)[0] = payload;
        });
    StepLoopOptions options{.step_count = 10};
    options.on_start = [](std::uint64_t /*step*/) {};
    if (has_identity) options.output.identity = {{"day", "1"}};
    std::vector<Book> initial(1);
    std::ranges::fill(std::as_writable_bytes(std::span(initial)), std::byte{});
    if (std::optional<Communicator> group = job.split(0)) {
      StepLoop(*group, operation, options)
          .run(
              std::move(initial), [](std::uint64_t /*step*/, std::span<const Book> /*carry*/) { return 0; },
              [&](std::uint64_t /*step*/, int /*parameters*/, std::span<Book> input) { input[0].volume = deposit; },
              [](std::uint64_t /*step*/, int /*parameters*/, std::span<Book> /*state*/, StepOutput& /*output*/) {});
    }
    job.barrier().throw_if_failed();
  }

  struct NonLiteralMoney {
    explicit NonLiteralMoney(std::uint64_t value = 0) : amount(value) {}
    std::uint64_t amount;
  };

  // Clang cannot find its padding.
  struct NonLiteralQuote {
    explicit NonLiteralQuote(std::uint64_t value = 0) : amount(value) {}
    std::uint64_t amount;
    double price = 0;
  };

  struct OptionalMoney {
    std::uint64_t amount = 0;
    std::optional<double> limit;
  };

  // Step 0 is equal on both days. Rank 2 is killed between them, and repeats day 1.
  template <typename Money>
  void run_two_days(Communicator& job) const {
    static const Money kZero{};
    const auto operation = make_operator("money", kZero, [](Money lower, const Money& upper) {
      lower.amount += upper.amount;
      return lower;
    });
    StepLoopOptions options{.step_count = 10};
    options.output.identity = {{"portfolio", "growth"}};
    const auto run_deposits = [&](std::uint64_t deposit) {
      std::vector<Money> initial(1);
      std::ranges::fill(std::as_writable_bytes(std::span(initial)), std::byte{});
      if (std::optional<Communicator> group = job.split(0)) {
        StepLoop(*group, operation, options)
            .run(
                std::move(initial), [](std::uint64_t /*step*/, std::span<const Money> /*carry*/) { return 0; },
                [&](std::uint64_t step, int /*parameters*/, std::span<Money> input) {
                  input[0].amount = step * deposit;
                },
                [](std::uint64_t /*step*/, int /*parameters*/, std::span<Money> /*state*/, StepOutput& /*output*/) {});
      }
      job.barrier().throw_if_failed();
    };
    Status status = retry_attempt(job, [&] { run_deposits(1); });
    kill_once(job, 2);
    if (job.get_recovery_count() == 0) status = retry_attempt(job, [&] { run_deposits(2); });
    print_record(describe_status(status));
  }

  template <typename Book = LiteralBook>
  [[nodiscard]] std::function<void()> make_failing_attempt(Communicator& job, bool has_identity) const {
    return [this, &job, has_identity] {
      run_attempt<Book>(job, has_identity);
      kill_once(job, 2);
      job.barrier().throw_if_failed();
    };
  }
};

TEST_F(UnionInSubgroupCarry, IsRetriedByRunWithRecovery) {
  run_on_ranks(kOptions,
               [&](Communicator& job) { run_with_recovery(job, make_failing_attempt(job, false)).throw_if_failed(); });
}

TEST_F(UnionInSubgroupCarry, IsRetriedByTheProgramWithAnIdentity) {
  run_on_ranks(kOptions,
               [&](Communicator& job) { retry_attempt(job, make_failing_attempt(job, true)).throw_if_failed(); });
}

TEST_F(UnionInSubgroupCarry, StillDistinguishesTwoDaysWithoutIdentities) {
  run_on_ranks(kOptions, [&](Communicator& job) {
    Status status = retry_attempt(job, [&] { run_attempt(job, false); });
    kill_once(job, 2);
    if (job.get_recovery_count() == 0) status = retry_attempt(job, [&] { run_attempt(job, false, 2); });
    EXPECT_THAT(status.message(), HasSubstr("rank 2 of the subgroup was restarted"));
  });
}

using KnownIssueUnionInSubgroupCarry = UnionInSubgroupCarry;

// See journal/non-literal-type-counted-as-union.md.
TEST_F(KnownIssueUnionInSubgroupCarry, IsRetriedWithoutAConstexprConstructor) {
#ifdef __clang__
  GTEST_SKIP() << kUnhashedCarry;
#endif
  const Records records = run_on_ranks(kOptions, [&](Communicator& job) {
    print_record(describe_status(run_with_recovery(job, make_failing_attempt<NonLiteralBook>(job, true))));
  });
  if (is_rank_process()) return;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(records.at(0).at(0), describe_status({})), "the result differs");
}

// Both days have one identity and no digest.
TEST_F(UnionInSubgroupCarry, DistinguishesTwoDaysWithOneIdentity) {
  const Records records = run_on_ranks(kOptions, [&](Communicator& job) { run_two_days<OptionalMoney>(job); });
  if (is_rank_process()) return;
  EXPECT_THAT(records.at(0).at(0), HasSubstr("the result differs"));
}

TEST_F(UnionInSubgroupCarry, IsNotAssumedForATypeWithoutAConstexprConstructor) {
  const Records records = run_on_ranks(kOptions, [&](Communicator& job) { run_two_days<NonLiteralMoney>(job); });
  if (is_rank_process()) return;
  EXPECT_THAT(records.at(0).at(0), HasSubstr("the result differs"));
}

TEST_F(UnionInSubgroupCarry, DistinguishesTwoDaysOfANonLiteralTypeWithAFloatingPointField) {
  const Records records = run_on_ranks(kOptions, [&](Communicator& job) { run_two_days<NonLiteralQuote>(job); });
  if (is_rank_process()) return;
  EXPECT_THAT(records.at(0).at(0), HasSubstr("the result differs"));
}

// The other ranks omit day 1 in their retry, and the restarted rank does not.
TEST_F(UnionInSubgroupCarry, DistinguishesTwoDaysOfOneRunWithRecovery) {
  run_on_ranks(kOptions, [&](Communicator& job) {
    const std::int64_t last_day = job.get_recovery_count() == 0 ? 2 : 1;
    std::int64_t day = 1;
    const Status status = run_with_recovery(job, [&] {
      for (; day <= last_day; ++day) {
        run_attempt(job, false, day);
        kill_once(job, 2);
      }
    });
    EXPECT_THAT(status.message(), HasSubstr("the result differs"));
  });
}

// See journal/union-bytes-in-a-result-hash.md.
TEST_F(KnownIssueUnionInSubgroupCarry, IsRetriedByTheProgramWithoutAnIdentity) {
  const Records records = run_on_ranks(kOptions, [&](Communicator& job) {
    print_record(describe_status(retry_attempt(job, make_failing_attempt(job, false))));
  });
  if (is_rank_process()) return;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(records.at(0).at(0), describe_status({})), "the result differs");
}

}  // namespace
}  // namespace rankscan::test
