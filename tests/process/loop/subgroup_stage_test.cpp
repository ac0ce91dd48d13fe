// Four ranks run a loop on each of two rows for each day, and then combine the rows' results. Whichever ranks restart,
// no call combines two days: with marks the job has the result of a run without faults, and without them it fails.
#include <array>
#include <future>
#include <map>
#include <thread>
#include <tuple>

#include "loop/deposit_loop.hpp"

namespace rankscan::test {
namespace {

using testing::HasSubstr;

constexpr const char* kLaunch = "-n 4 --virtual-nodes 2 --max-restarts 9 --timeout 30s";
constexpr std::uint64_t kDayCount = 3;

enum class Pattern : std::uint8_t {
  kSplitAndJobSum,
  kSplitAndColumnSum,
  kTagsAndJobSum,     // create_subgroup() makes no call of the job.
  kTagsAndColumnSum,  // Only the barrier after the last day is a call of the job.
  kTagsInThread,
};
enum class Victims : std::uint8_t { kOneMember, kWholeRow, kWholeRowBetweenDays };

class SubgroupStages : public DepositLoopTest, public testing::WithParamInterface<std::tuple<Pattern, Victims>> {
 protected:
  // The identities and the tags are equal on all days of an epoch that a restarted rank could confuse.
  void run_day(Communicator& job, std::uint64_t day) {
    const Victims victims = std::get<1>(GetParam());
    const int victim = victims != Victims::kOneMember && job.rank() == 2 ? 2 : 3;
    if (day == 1 && victims == Victims::kWholeRowBetweenDays) kill_once(job, victim);
    Communicator row = create_group(job, /*is_row=*/true);
    const DepositLoop loop{.deposit = day + 1, .on_apply = make_killer(job, day == 1 ? victim : -1)};
    std::array sum{loop.run_and_check(row)};
    const bool is_job_sum = get_pattern() == Pattern::kSplitAndJobSum || get_pattern() == Pattern::kTagsAndJobSum;
    const auto operation = make_sum_operator<std::uint64_t>();
    if (is_job_sum) {
      job.all_reduce(sum, sum, operation).throw_if_failed();
    } else {
      create_group(job, /*is_row=*/false).all_reduce(sum, sum, operation).throw_if_failed();
    }
    EXPECT_EQ(sum[0], (is_job_sum ? 8 : 4) * DepositLoop::kStepCount * (day + 1)) << "day " << day;
  }

 private:
  static Pattern get_pattern() { return std::get<0>(GetParam()); }

  Communicator create_group(Communicator& job, bool is_row) {
    const int color = is_row ? job.rank() / 2 : job.rank() % 2;
    if (get_pattern() <= Pattern::kSplitAndColumnSum) return job.split(color).value();
    const std::array ranks = is_row ? std::array{2 * color, 2 * color + 1} : std::array{color, color + 2};
    const std::uint64_t epoch = job.get_recovery_count();
    const auto create = [&] { return job.create_subgroup(ranks, 1000 * epoch + 2 * group_counts_[epoch]++ + color); };
    return get_pattern() == Pattern::kTagsInThread ? std::async(std::launch::async, create).get() : create();
  }

  std::map<std::uint64_t, std::uint64_t> group_counts_;  // By recovery count.
};

TEST_P(SubgroupStages, WithMarksAllDaysAreExact) {
  run_on_ranks(kLaunch, [&](Communicator& job) {
    std::uint64_t day = 0;
    run_with_recovery(job, [&] {
      restore_mark(job, day);
      for (; day < kDayCount; ++day) {
        set_mark(job, day);
        run_day(job, day);
      }
      job.barrier().throw_if_failed();
    }).throw_if_failed();
    EXPECT_GT(job.get_recovery_count(), 0U);
  });
}

TEST_P(SubgroupStages, WithoutMarksTheRestartIsRefused) {
  run_on_ranks(kLaunch, [&](Communicator& job) {
    Status status;
    for (std::uint64_t day = 0; day < kDayCount && status.ok();) {
      status = catch_error([&] { run_day(job, day); });
      if (status.ok()) ++day;
      if (status.is_transient()) status = job.recover();
    }
    // A subgroup's failure reaches its members only, and the others may have lost their peers by then.
    EXPECT_FALSE(status.ok());
    print_record(status.message());
    if (status.code() == StatusCode::kMismatch) create_directory(directory / "refused");
  });
  if (!is_rank_process()) {
    EXPECT_TRUE(exists(directory / "refused"));
  }
}

INSTANTIATE_TEST_SUITE_P(
    Programs, SubgroupStages,
    testing::Combine(testing::Values(Pattern::kSplitAndJobSum, Pattern::kSplitAndColumnSum, Pattern::kTagsAndJobSum,
                                     Pattern::kTagsAndColumnSum, Pattern::kTagsInThread),
                     testing::Values(Victims::kOneMember, Victims::kWholeRow, Victims::kWholeRowBetweenDays)));

using SubgroupFailure = DepositLoopTest;

// No process restarts, and the request fails on both ranks. Rank 0 leaves the epoch on day 0, and rank 1 on day 1.
TEST_F(SubgroupFailure, WithoutMarksRanksThatSawItOnDifferentDaysAreRefused) {
  run_on_ranks("-n 2 --timeout 30s", [&](Communicator& job) {
    job.barrier().throw_if_failed();
    const Request request = job.start({.argument_error = "injected"});
    Communicator group = job.create_subgroup(std::array{job.rank()}, job.rank());
    if (job.rank() == 1) group.barrier().throw_if_failed();
    EXPECT_FALSE(group.fail_call({StatusCode::kInvalidArgument, "injected"}).ok());
    job.recover().throw_if_failed();
    EXPECT_THAT(job.create_subgroup(std::array{0, 1}, 2).barrier().message(), HasSubstr("unknown position"));
    EXPECT_EQ(job.barrier().code(), StatusCode::kMismatch);
  });
}

// Each day's loop on the restarted rank has a new subgroup, the same path and no identity.
TEST_F(SubgroupFailure, ARestartDoesNotLetALoopContinueTheRunOfAnEarlierDay) {
  for (const bool has_state : {false, true}) {
    run_on_ranks(std::string("-n 2 --timeout 30s --max-restarts ") + (has_state ? "2" : "3"), [&](Communicator& job) {
      const std::filesystem::path root = directory / std::to_string(static_cast<int>(has_state));
      std::uint64_t day = 0;
      run_with_recovery(job, [&] {
        has_state ? restore_mark(job, day) : restore_mark(job);
        kill_once(job, 0, "first" + root.filename().string());
        std::array latest_day{day};
        job.all_reduce(latest_day, latest_day, make_max_operator<std::uint64_t>()).throw_if_failed();
        for (day = latest_day[0]; day < 3; ++day) {
          if (has_state) set_mark(job, day);
          if (day == 1) kill_once(job, 0, "second" + root.filename().string());
          Communicator group = job.split(0).value();
          DepositLoop loop{.deposit = day + 1};
          loop.options.output = {.directory = root, .resume = true};
          loop.run_and_check(group);
        }
      }).throw_if_failed();
    });
  }
}

class RepeatedStage : public DepositLoopTest {
 protected:
  static Status run_days(Communicator& job, const std::function<void(std::uint64_t day)>& run_day) {
    std::uint64_t day = 0;
    return run_with_recovery(job, [&] {
      restore_mark(job, day);
      for (; day < 2; ++day) {
        set_mark(job, day);
        run_day(day);
        job.barrier().throw_if_failed();
      }
    });
  }

  // With `is_omitted`, rank 1 closes the subgroup instead of calling the loop, as if only it had got kNoQuorum for an
  // earlier call. With `is_late`, the loop has timed out on rank 0 by then.
  static void run_subgroup_loop(Communicator& job, bool is_omitted, bool is_late) {
    Communicator group = job.split(0).value();
    if (job.rank() == 0 || !is_omitted) {
      DepositLoop{}.run_and_check(group);
    } else if (is_late) {
      std::this_thread::sleep_for(job.get_timeout() * 3 / 2);
    }
  }

  // Rank 1 reaches the day's barrier only after rank 0 has timed out in it.
  void delay_second_rank(Communicator& job, bool is_delayed) const {
    Communicator group = job.split(job.rank()).value();
    DepositLoop{}.run_and_check(group);
    if (is_delayed && job.rank() == 1) std::this_thread::sleep_for(job.get_timeout() * 3 / 2);
  }
};

TEST_F(RepeatedStage, EachDayIsRetriedIfAMemberClosesItsSubgroupAtTheEntryOfTheLoop) {
  run_on_ranks("-n 2 --timeout 1s", [&](Communicator& job) {
    std::array is_omitted{true, true};
    run_days(job, [&](std::uint64_t day) {
      run_subgroup_loop(job, std::exchange(is_omitted.at(day), false), /*is_late=*/true);
    }).throw_if_failed();
    EXPECT_EQ(job.get_recovery_count(), 2U);
  });
}

TEST_F(RepeatedStage, AMemberThatAlwaysOmitsTheLoopFailsTheJob) {
  run_on_ranks("-n 2 --timeout 30s", [&](Communicator& job) {
    const Status status = run_days(job, [&](std::uint64_t day) { run_subgroup_loop(job, day == 1, false); });
    EXPECT_FALSE(status.is_transient());
    EXPECT_THAT(status.message(), HasSubstr("10 consecutive attempts failed at the same position"));
  });
}

TEST_F(RepeatedStage, SubgroupsMayEndFurtherApartThanTheTimeoutOnce) {
  run_on_ranks("-n 2 --timeout 500ms", [&](Communicator& job) {
    bool is_delayed = true;
    run_days(job, [&](std::uint64_t /*day*/) {
      delay_second_rank(job, std::exchange(is_delayed, false));
    }).throw_if_failed();
  });
}

TEST_F(RepeatedStage, UnevenSubgroupsDoNotRepeatTheirLoopsForever) {
  run_on_ranks("-n 2 --timeout 500ms", [&](Communicator& job) {
    EXPECT_THAT(run_days(job, [&](std::uint64_t /*day*/) { delay_second_rank(job, true); }).message(),
                HasSubstr("10 consecutive attempts failed at the same position"));
  });
}

}  // namespace
}  // namespace rankscan::test
