// Each day runs a loop on two subgroups, and then sums the day's number on the job. Ranks 0 and 1 form one subgroup,
// and rank 2 the other.
#include <gtest/gtest-spi.h>

#include <cstring>
#include <set>

#include "loop/deposit_loop.hpp"
#include "rankscan/recovery.hpp"

namespace rankscan::test {
namespace {

constexpr const char* kRefusal = "refused";
constexpr const char* kSuccess = "complete";
constexpr const char* kWrongSum = "wrong sum";

enum class Retry : std::uint8_t {
  kRepeatDays,  // Only the restarted rank returns to day 1, which is invalid.
  kOmitDays,
  kAllDays,  // All ranks return to day 1.
};

enum class SumCall : std::uint8_t { kBlocking, kOverlapped, kGrouped, kBatch };

struct DailyProgram {
  Retry retry = Retry::kRepeatDays;
  SumCall sum_call = SumCall::kBlocking;
  bool uses_create_subgroup = false;
  bool uses_run_with_recovery = false;
  bool has_barrier_before_loop = false;
  bool reuses_results = false;
  bool has_identity = true;
  bool has_color_in_identity = false;
  int last_day = 3;                // Rank 2 is killed in its loop.
  bool kills_other_ranks = false;  // In the retry of that loop.
};

class SubgroupLoopOrder : public DepositLoopTest {
 protected:
  static Status retry_attempt(Communicator& job, const std::function<void()>& attempt) {
    while (true) {
      Status status = catch_error(attempt);
      if (!status.is_transient() || status.code() == StatusCode::kTimeout) return status;
      if (const Status recovery = job.recover(); !recovery.is_transient()) recovery.throw_if_failed();
    }
  }

  // Returns rank 2's outcome.
  std::string run_program(const DailyProgram& program, const std::string& options = "") {
    const Records records = run_on_ranks("-n 3 --max-restarts 3 --timeout 30s " + options, [&](Communicator& job) {
      const Status status = run_days(job, program);
      const bool is_refused = status.code() == StatusCode::kInvalidArgument &&
                              status.message().find("rank 2 of the job was restarted with all") != std::string::npos;
      print_record(status.ok() ? kSuccess : is_refused ? kRefusal : status.message());
    });
    return is_rank_process() ? "" : records.at(2).at(0);
  }

  void expect_outcome(const std::string& expected, const DailyProgram& program, const std::string& options = "") {
    const std::string outcome = run_program(program, options);
    if (is_rank_process()) return;
    EXPECT_EQ(outcome, expected);
  }

  // A check precedes each call of `body`. All ranks share one lane.
  void run_after_restart(const std::function<void(Communicator&)>& body) {
    run_on_ranks("-n 3 --cores 1 --max-restarts 3 --timeout 30s", [&](Communicator& job) {
      run_days(job, {.retry = Retry::kOmitDays}).throw_if_failed();
      body(job);
    });
  }

  // Kills rank 2 once all ranks have called this.
  void kill_between_days(Communicator& job) {
    std::filesystem::create_directory(directory / std::to_string(job.rank()));
    EXPECT_TRUE(
        wait_until([&] { return exists(directory / "0") && exists(directory / "1") && exists(directory / "2"); }));
    kill_once(job, 2);
  }

  static void run_named_loop(Communicator& job, const std::string& day) {
    DepositLoop loop;
    loop.options.output.identity = {{"day", day}};
    if (std::optional<Communicator> group = job.split(job.rank() / 2)) loop.run_and_check(*group);
  }

  // The subgroups' loops, and then a call on other subgroups.
  static void run_day_with_columns(Communicator& job, const std::string& day) {
    run_named_loop(job, day);
    if (std::optional<Communicator> column = job.split(job.rank() % 2)) column->barrier().throw_if_failed();
  }

  // Rank 0 returns only after rank 1 has called mark_block_end(), which makes a barrier between them time out.
  void delay_block_end(const Communicator& job) const {
    if (job.rank() == 0) {
      EXPECT_TRUE(wait_until([&] { return exists(directory / "end1"); }));
    }
  }
  void mark_block_end(const Communicator& job) const {
    std::filesystem::create_directory(directory / ("end" + std::to_string(job.rank())));
  }

 private:
  static int sum_days(Communicator& job, Communicator& group, SumCall call, int day) {
    const auto operation = make_sum_operator<int>();
    std::array<int, 1> total{day};
    if (call == SumCall::kBlocking) {
      job.all_reduce(total, total, operation).throw_if_failed();
    } else if (call == SumCall::kBatch) {
      Request request =
          job.start_batch({.operation = operation.get_view(), .count = 1, .concurrency = 2},
                          [&](std::span<std::byte> input) { std::memcpy(input.data(), &day, sizeof day); });
      const Provisional value = request.wait_provisional();
      value.status.throw_if_failed();
      total[0] = value.get_total<int>()[0];
      request.wait().throw_if_failed();
    } else {
      if (job.rank() != 0) group.barrier().throw_if_failed();
      if (call == SumCall::kGrouped) job.begin_group();
      Request request = job.start_all_reduce(total, total, operation);
      if (call == SumCall::kGrouped) job.end_group();
      if (job.rank() == 0) group.barrier().throw_if_failed();
      request.wait().throw_if_failed();
    }
    return total[0];
  }

  void run_day(Communicator& job, const DailyProgram& program, int day) {
    const int color = job.rank() / 2;
    const std::uint64_t tag = (job.get_recovery_count() * program.last_day + day) * 2 + color;
    Communicator group = program.uses_create_subgroup
                             ? job.create_subgroup(color == 0 ? std::vector{0, 1} : std::vector{2}, tag)
                             : job.split(color).value();
    if (program.has_barrier_before_loop) job.barrier().throw_if_failed();
    DepositLoop loop{.deposit = static_cast<std::uint64_t>(day), .options = {.step_count = 2}};
    if (program.has_identity) loop.options.output.identity = {{"day", std::to_string(day)}};
    if (program.has_color_in_identity) loop.options.output.identity.emplace_back("color", std::to_string(color));
    loop.on_apply = [&](std::uint64_t /*step*/) {
      if (day == program.last_day && (color == 1 || (program.kills_other_ranks && job.get_recovery_count() > 0)))
        kill_once(job, job.rank());
    };
    if (!program.reuses_results || !finished_days_.contains(day)) loop.run_and_check(group);
    finished_days_.insert(day);
    const int total = sum_days(job, group, program.sum_call, day);
    if (total != day * job.size()) throw Error(StatusCode::kOperatorFailed, kWrongSum);
  }

  Status run_days(Communicator& job, const DailyProgram& program) {
    const auto retry_days = [&](int first_day, int last_day) {
      const auto run_attempt = [&] {
        for (int day = first_day; day <= last_day; ++day) run_day(job, program, day);
      };
      return program.uses_run_with_recovery ? run_with_recovery(job, run_attempt) : retry_attempt(job, run_attempt);
    };
    if (program.retry == Retry::kAllDays) return retry_days(1, program.last_day);
    Status status;
    const bool omits_days = program.retry == Retry::kOmitDays && job.get_recovery_count() > 0;
    for (int day = omits_days ? program.last_day : 1; day <= program.last_day && status.ok(); ++day)
      status = retry_days(day, day);
    return status;
  }

  std::set<int> finished_days_;
};

TEST_F(SubgroupLoopOrder, RefusesARepetitionWithCreateSubgroup) {
  expect_outcome(kRefusal, {.uses_create_subgroup = true}, "--virtual-nodes 3");
}

TEST_F(SubgroupLoopOrder, RefusesARepetitionBeforeTheSumInRunWithRecovery) {
  expect_outcome(kRefusal, {.uses_run_with_recovery = true});
}

TEST_F(SubgroupLoopOrder, RefusesARepetitionInAnOverlappedRequest) {
  expect_outcome(kRefusal, {.sum_call = SumCall::kOverlapped});
}

TEST_F(SubgroupLoopOrder, RefusesARepetitionInACallGroup) { expect_outcome(kRefusal, {.sum_call = SumCall::kGrouped}); }

TEST_F(SubgroupLoopOrder, RefusesARepetitionInABatch) { expect_outcome(kRefusal, {.sum_call = SumCall::kBatch}); }

// The records fill several calls, and the other ranks retain only some of rank 2's.
TEST_F(SubgroupLoopOrder, RefusesARepetitionAfterManyDays) {
  expect_outcome(kRefusal, {.has_barrier_before_loop = true, .has_color_in_identity = true, .last_day = 60});
}

TEST_F(SubgroupLoopOrder, RefusesARepetitionInRunWithRecoveryWithoutACallOfTheJob) {
  run_on_ranks("-n 3 --max-restarts 1 --timeout 30s", [&](Communicator& job) {
    const auto run_block = [&](const std::string& day) {
      DepositLoop loop;
      loop.options.output.identity = {{"day", day}};
      return run_with_recovery(job, [&] {
        if (std::optional<Communicator> group = job.split(job.rank() / 2)) loop.run_and_check(*group);
        if (std::optional<Communicator> column = job.split(job.rank() % 2)) column->barrier().throw_if_failed();
      });
    };
    Status status = run_block("1");
    if (job.get_recovery_count() == 0) {
      std::filesystem::create_directory(directory / std::to_string(job.rank()));
      EXPECT_TRUE(wait_until([&] { return exists(directory / "0") && exists(directory / "1"); }));
      kill_once(job, 2);
      status = run_block("2");
    }
    EXPECT_THAT(status.message(), testing::HasSubstr("with all ranks of its subgroup"));
  });
}

TEST_F(SubgroupLoopOrder, AnOverlappedRequestDoesNotWaitForTheCheck) {
  expect_outcome(kSuccess, {.retry = Retry::kOmitDays, .sum_call = SumCall::kOverlapped}, "--virtual-nodes 3");
}

TEST_F(SubgroupLoopOrder, AcceptsOmittedDaysWithCreateSubgroup) {
  expect_outcome(kSuccess, {.retry = Retry::kOmitDays,
                            .sum_call = SumCall::kBatch,
                            .uses_create_subgroup = true,
                            .has_barrier_before_loop = true,
                            .reuses_results = true});
}

TEST_F(SubgroupLoopOrder, AcceptsOmittedDaysWithoutIdentities) {
  expect_outcome(kSuccess, {.retry = Retry::kOmitDays, .has_identity = false});
}

TEST_F(SubgroupLoopOrder, AcceptsARetryOfAllDaysAfterEachSubgroupHasRestarted) {
  expect_outcome(kSuccess, {.retry = Retry::kAllDays, .has_barrier_before_loop = true, .kills_other_ranks = true});
}

TEST_F(SubgroupLoopOrder, AcceptsARetryOfAllDaysThatReusesResultsInRunWithRecovery) {
  expect_outcome(kSuccess, {.retry = Retry::kAllDays, .uses_run_with_recovery = true, .reuses_results = true});
}

TEST_F(SubgroupLoopOrder, AcceptsTheRetryOfAnUnnamedLoopAfterAFaultInTheNextSplit) {
  run_on_ranks("-n 3 --max-restarts 1 --timeout 30s", [&](Communicator& job) {
    retry_attempt(job, [&] {
      if (std::optional<Communicator> group = job.split(0)) DepositLoop{}.run_and_check(*group);
      kill_once(job, 2);
      if (std::optional<Communicator> column = job.split(job.rank() % 2)) column->barrier().throw_if_failed();
      job.barrier().throw_if_failed();
    }).throw_if_failed();
  });
}

TEST_F(SubgroupLoopOrder, TheCheckPreservesTheViewsThatTheNextCallReads) {
  run_after_restart([](Communicator& job) {
    const auto operation = make_sum_operator<std::int64_t>();
    for (const bool is_batch : {true, false}) {
      for (int concurrency = 1; concurrency <= 2; ++concurrency) {
        for (std::size_t count = 4; count <= 40; count += 4) {
          const Batch batch{.operation = operation.get_view(), .count = count, .concurrency = concurrency};
          const auto start_batch = [&](std::span<const std::int64_t> values) {
            return job.start_batch(
                batch, [&](std::span<std::byte> input) { std::memcpy(input.data(), values.data(), input.size()); });
          };
          std::vector<std::int64_t> values(count, 100);
          Request first = start_batch(values);
          const std::span<const std::int64_t> prefix = first.wait_provisional().get_prefix<std::int64_t>();
          Request second =
              is_batch ? start_batch(prefix) : job.start_all_reduce(prefix, values, operation, Commit::kDeferred);
          const std::span<const std::int64_t> total = second.wait_provisional().get_total<std::int64_t>();
          EXPECT_EQ(std::vector(total.begin(), total.end()), std::vector<std::int64_t>(count, 300))
              << "is_batch " << is_batch;
          first.wait().throw_if_failed();
          second.wait().throw_if_failed();
        }
      }
    }
  });
}

TEST_F(SubgroupLoopOrder, ConcurrentBatchesDoNotWaitForTheCheck) {
  run_after_restart([](Communicator& job) {
    const auto operation = make_sum_operator<int>();
    Communicator group = job.create_subgroup(std::vector{0, 1, 2}, 1);
    job.reset_statistics();
    if (job.rank() != 0) group.barrier().throw_if_failed();
    std::vector<Request> requests;
    for (const int value : {1, 2}) {
      requests.push_back(
          job.start_batch({.operation = operation.get_view(), .count = 1, .concurrency = 2},
                          [&](std::span<std::byte> input) { std::memcpy(input.data(), &value, sizeof value); }));
    }
    if (job.rank() == 0) group.barrier().throw_if_failed();
    EXPECT_EQ(requests[0].wait_provisional().get_total<int>()[0], 3);
    EXPECT_EQ(requests[1].wait_provisional().get_total<int>()[0], 6);
    for (Request& request : requests) request.wait().throw_if_failed();
    EXPECT_EQ(job.get_statistics().calls, 2U);
  });
}

TEST_F(SubgroupLoopOrder, RefusesARepetitionAfterANewConnection) {
  run_processes("-n 3 --max-restarts 1 --timeout 30s", [&] {
    auto job = std::make_unique<Communicator>(Communicator::connect());
    run_named_loop(*job, "1");
    Status status = job->barrier();
    if (job->get_recovery_count() == 0) {
      kill_between_days(*job);
      EXPECT_TRUE(job->barrier().is_transient());
      job.reset();
      job = std::make_unique<Communicator>(Communicator::connect());
      run_named_loop(*job, "2");
      status = job->barrier();
    }
    EXPECT_THAT(status.message(), testing::HasSubstr("with all ranks of its subgroup"));
  });
}

TEST_F(SubgroupLoopOrder, RefusesARepetitionIfTheBarrierOfRunWithRecoveryFails) {
  run_on_ranks("-n 3 --max-restarts 1 --timeout 30s", [&](Communicator& job) {
    const bool is_restarted = job.get_recovery_count() > 0;
    if (!is_restarted) {
      run_with_recovery(job, [&] { run_day_with_columns(job, "1"); }).throw_if_failed();
      kill_between_days(job);
    }
    const Status status = run_with_recovery(job, [&] {
      run_day_with_columns(job, is_restarted ? "1" : "2");
      mark_block_end(job);
      if (job.rank() != 1) return;
      EXPECT_TRUE(wait_until([&] { return exists(directory / "end0") && exists(directory / "end2"); }));
      std::_Exit(EXIT_SUCCESS);
    });
    EXPECT_THAT(status.message(), testing::HasSubstr("with all ranks of its subgroup"));
  });
}

// See journal/order-of-subgroup-loops.md.
using KnownIssueSubgroupLoopOrder = SubgroupLoopOrder;

TEST_F(KnownIssueSubgroupLoopOrder, RefusesARepetitionThatOnlyTheLostProcessKnew) {
  const std::string outcome = run_program({.uses_create_subgroup = true, .has_color_in_identity = true});
  if (is_rank_process()) return;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(outcome, kRefusal), kWrongSum);
}

TEST_F(KnownIssueSubgroupLoopOrder, AcceptsAProgramsOwnRetryOfAllDaysThatReusesResults) {
  const std::string outcome = run_program({.retry = Retry::kAllDays, .reuses_results = true});
  if (is_rank_process()) return;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(outcome, kSuccess), kRefusal);
}

TEST_F(KnownIssueSubgroupLoopOrder, AcceptsOmittedDaysWithCreateSubgroupAndWithoutIdentities) {
  const std::string outcome =
      run_program({.retry = Retry::kOmitDays, .uses_create_subgroup = true, .has_identity = false});
  if (is_rank_process()) return;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(outcome, kSuccess), kRefusal);
}

TEST_F(KnownIssueSubgroupLoopOrder, RefusesARepetitionWithOwnRecoveryAndOnlySplitsOfTheJob) {
  const Records records = run_on_ranks("-n 3 --max-restarts 1 --timeout 30s", [&](Communicator& job) {
    const bool is_restarted = job.get_recovery_count() > 0;
    if (!is_restarted) {
      run_day_with_columns(job, "1");
      kill_between_days(job);
    }
    const Status status = retry_attempt(job, [&] { run_day_with_columns(job, is_restarted ? "1" : "2"); });
    print_record(status.ok() ? kSuccess : kRefusal);
  });
  if (is_rank_process()) return;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(records.at(2).at(0), kRefusal), kSuccess);
}

TEST_F(KnownIssueSubgroupLoopOrder, RanksMayEndAnAttemptFurtherApartThanTheTimeout) {
  const Records records = run_on_ranks("-n 3 --max-restarts 1 --timeout 5s", [&](Communicator& job) {
    if (job.get_recovery_count() == 0) {
      run_with_recovery(job, [&] { run_day_with_columns(job, "1"); }).throw_if_failed();
      kill_between_days(job);
    }
    run_with_recovery(job, [&] {
      run_named_loop(job, "2");
      job.barrier().throw_if_failed();
      delay_block_end(job);
    }).throw_if_failed();
    mark_block_end(job);
    const Status status = job.barrier();
    print_record(status.ok() ? kSuccess : status.message());
  });
  if (is_rank_process()) return;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(records.at(1).at(0), kSuccess), "did not enter the call");
}

}  // namespace
}  // namespace rankscan::test
