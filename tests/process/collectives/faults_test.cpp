// Paused and killed ranks: one outcome everywhere, unchanged buffers after a failure, and an exact rerun.
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <sched.h>
#include <unistd.h>

#include <csignal>
#include <ctime>
#include <set>

#include "collectives/checked_call.hpp"
#include "collectives/rank_job.hpp"
#include "harness/subprocess.hpp"
#include "rankscan/builtin_operators.hpp"
#include "system/process_info.hpp"

namespace rankscan::test {
namespace {

using std::chrono::microseconds;
using std::chrono::milliseconds;
using ::testing::ElementsAre;

constexpr int kRankCount = 6;

using Faults = LayoutTest;
INSTANTIATE_TEST_SUITE_P(Layouts, Faults, ::testing::ValuesIn(list_layouts()), make_layout_name);

// The kernel delivers the signal, so it can arrive between any two instructions, and while the process is stopped.
// It repeats until the returned timer is deleted, so a SIGCONT that precedes the stop is not the last.
timer_t schedule_signal(int signal_number, microseconds delay) {
  sigevent event{};
  event.sigev_notify = SIGEV_SIGNAL;
  event.sigev_signo = signal_number;
  const itimerspec expiration{.it_interval = {0, 10'000'000},
                              .it_value = {delay.count() / 1'000'000, delay.count() % 1'000'000 * 1000 + 1}};
  timer_t timer{};
  EXPECT_EQ(timer_create(CLOCK_MONOTONIC, &event, &timer), 0);
  EXPECT_EQ(timer_settime(timer, 0, &expiration, nullptr), 0);
  return timer;
}

void pause_process(milliseconds duration) {
  timer_t timer = schedule_signal(SIGCONT, duration);
  std::raise(SIGSTOP);
  timer_delete(timer);
}

TEST_P(Faults, APauseInsideTheOperatorOnlyDelaysTheCall) {
  run_on_ranks("-n 6 --timeout 20s " + GetParam(), [](Communicator& communicator) {
    // Any rank may be the one that applies the operator, so each pauses in its first application.
    bool has_paused = false;
    const auto operation = make_operator("pausing", LinearMap{}, [&](LinearMap lower, LinearMap upper) noexcept {
      if (!std::exchange(has_paused, true)) pause_process(milliseconds(200));
      return compose_linear_maps(lower, upper);
    });
    expect_success(communicator, {.operation = operation.get_view()});
    EXPECT_EQ(communicator.get_recovery_count(), 0U);
  });
}

TEST_P(Faults, APausePastTheTimeoutFailsTheCallOnTheResumedRankToo) {
  const Records records = run_on_ranks("-n 6 --timeout 1s " + GetParam(), [](Communicator& communicator) {
    expect_success(communicator, {.seed = 1});
    if (communicator.rank() == 3) pause_process(milliseconds(1500));
    const CallSpec spec{.is_in_place = true, .seed = 2};
    const Status status = run_checked_call(communicator, spec);
    print_record(describe_status(status));
    EXPECT_EQ(status.code(), StatusCode::kTimeout);
    EXPECT_EQ(status.sequence(), 2U);
    EXPECT_THAT(status.failed_ranks(), ElementsAre(3));
    communicator.recover().throw_if_failed();
    expect_success(communicator, spec);
  });
  expect_equal_records(records, kRankCount);
}

TEST(ExtendedTimeout, OutlastsAPauseAlsoAfterARecovery) {
  run_on_ranks("-n 4 --virtual-nodes 2 --timeout 1s", [](Communicator& communicator) {
    communicator.extend_timeout(std::chrono::seconds(40));
    communicator.extend_timeout(milliseconds(10));
    for (int epoch = 0; epoch < 2; ++epoch) {
      EXPECT_EQ(communicator.get_timeout(), std::chrono::seconds(40));
      if (communicator.rank() == 3) pause_process(milliseconds(1500));
      const Status status = communicator.barrier();
      EXPECT_TRUE(status.ok()) << status.message();
      communicator.recover().throw_if_failed();
      restore_mark(communicator);
    }
  });
}

// Rank 0 leads its lane, and stops before the lane's other ranks have entered the call.
TEST(LeaderFaults, ATimeoutNamesALeaderThatStoppedBeforeItsLaneHadAllInputs) {
  for (const std::string layout : {"--cores 2", "--virtual-nodes 2 --cores 1"}) {
    run_on_ranks("-n 6 --timeout 1s " + layout, [](Communicator& communicator) {
      communicator.barrier().throw_if_failed();
      if (communicator.rank() != 0) pause_process(milliseconds(100));
      Request request = communicator.start({.collective = Collective::kBarrier});
      if (communicator.rank() == 0) pause_process(milliseconds(1500));
      Status status = request.wait();
      if (status.ok()) status = communicator.barrier();  // Rank 0 was scheduled late, and entered last.
      EXPECT_EQ(status.code(), StatusCode::kTimeout);
      EXPECT_THAT(status.failed_ranks(), ElementsAre(0)) << status.message();
    });
  }
}

// The other hosts need no value from the silent one: it has the last rank, or neither the root nor an ancestor of
// theirs.
TEST(LeaderFaults, ATimeoutNamesOnlyTheRankThatDoesNotWaitForALongCall) {
  run_on_ranks("-n 3 --virtual-nodes 3 --timeout 3s", [](Communicator& world) {
    const auto sum = make_sum_operator<std::int64_t>();
    const std::vector<std::int64_t> input(1U << 20U);
    std::vector<std::int64_t> prefix(input.size());
    Communicator other = world.split(0).value();
    Request request = world.start_exclusive_scan(input, prefix, sum);
    if (world.rank() != 2) static_cast<void>(request.wait());
    // Rank 2 stays here until the scan has failed on the others.
    while (!other.barrier().ok()) other.recover().throw_if_failed();
    EXPECT_EQ(request.wait().code(), StatusCode::kTimeout);
    EXPECT_THAT(request.wait().failed_ranks(), ElementsAre(2)) << request.wait().message();
  });
}

TEST(StoppedAgent, ItsRanksLearnTheFailureFromOtherHosts) {
  const Records records = run_on_ranks("-n 6 --virtual-nodes 3 --cores 1 --timeout 4s", [](Communicator& world) {
    // The failure must not overtake the barriers, so they have a communicator of their own.
    Communicator other = world.split(0).value();
    other.barrier().throw_if_failed();
    if (world.rank() == 2) ::kill(::getppid(), SIGSTOP);
    other.barrier().throw_if_failed();
    const Status status =
        world.rank() == 0 ? world.fail_call({StatusCode::kInvalidArgument, "bad input"}) : world.barrier();
    if (world.rank() == 2) ::kill(::getppid(), SIGCONT);
    EXPECT_EQ(status.code(), StatusCode::kInvalidArgument) << status.message();
    print_record(describe_status(status));
  });
  expect_equal_records(records, 6);
}

// See journal/bugs/calls/stopped-agent.md. Host 1 is half of the hosts, and lacks the tie-breaker.
TEST(KnownIssueStoppedAgent, ItsRanksLearnTheFailureIfTheOtherHostsAreNoMajority) {
  const Records records = run_on_ranks("-n 2 --virtual-nodes 2 --cores 1 --timeout 4s", [](Communicator& world) {
    Communicator other = world.split(0).value();
    other.barrier().throw_if_failed();
    if (world.rank() == 0) {
      ::kill(::getppid(), SIGSTOP);
      ASSERT_TRUE(wait_until([] { return is_process_stopped(::getppid()); }));
    }
    const Status status =
        world.rank() == 0 ? world.fail_call({StatusCode::kInvalidArgument, "bad input"}) : world.barrier();
    if (world.rank() == 0) ::kill(::getppid(), SIGCONT);
    print_record(std::string(get_code_name(status.code())));
  });
  ASSERT_EQ(records.size(), 2U);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(records.at(0).at(0), get_code_name(StatusCode::kInvalidArgument)),
                          std::string(get_code_name(StatusCode::kNoQuorum)));
}

TEST(SilentHost, FailsACallThatItHasNotEntered) {
  for (const Collective collective : {Collective::kExclusiveScan, Collective::kInclusiveScan, Collective::kBroadcast}) {
    const std::string launch =
        fmt::format("-n 3 --virtual-nodes 3 --timeout {}ms", 1000 + static_cast<int>(collective));
    const Records records = run_on_ranks(launch, [&](Communicator& world) {
      world.barrier().throw_if_failed();
      if (world.rank() == 2) {
        const pid_t agent = getppid();
        pause_process(milliseconds(100));  // The agent may have to repeat a message of the barrier.
        kill(agent, SIGSTOP);
        pause_process(milliseconds(2500));
        kill(agent, SIGCONT);
      } else {
        pause_process(milliseconds(500));
      }
      const Status status = run_checked_call(world, {.collective = collective});
      print_record(describe_status(status));
      EXPECT_EQ(status.code(), StatusCode::kTimeout);
      EXPECT_THAT(status.failed_ranks(), ElementsAre(2));
    });
    if (!is_rank_process()) expect_equal_records(records, 3);
  }
}

// The failure freezes host 2 at once. It reaches no other agent for twice the view change timeout of 2 s.
TEST(SilentHost, DoesNotMakeAnotherGiveUpWhileItsCallHasTimeLeft) {
  const Records records = run_on_ranks("-n 3 --virtual-nodes 3 --timeout 30s", [](Communicator& world) {
    world.barrier().throw_if_failed();
    if (world.rank() == 2) {
      pause_process(milliseconds(500));
    } else {
      const pid_t agent = getppid();
      pause_process(milliseconds(100));  // The agent may have to repeat a message of the barrier.
      kill(agent, SIGSTOP);
      pause_process(milliseconds(4400));
      kill(agent, SIGCONT);
    }
    const Status status =
        world.rank() == 2 ? world.fail_call({StatusCode::kInvalidArgument, "no input"}) : world.barrier();
    print_record(describe_status(status));
    EXPECT_EQ(status.code(), StatusCode::kInvalidArgument);
  });
  expect_equal_records(records, 3);
}

// The paused host is the subgroup's first, so the other one alone is no quorum of the subgroup's hosts.
TEST(SubgroupFaults, TwoHostsOfALargerJobGetOneOutcomeAlsoAfterTheJobHasRecovered) {
  const Records records = run_on_ranks("-n 5 --virtual-nodes 5 --timeout 1s", [](Communicator& world) {
    std::optional<Communicator> pair = world.split(world.rank() % 2 == 1 ? 0 : -1);
    world.barrier().throw_if_failed();
    world.recover().throw_if_failed();
    const pid_t agent = getppid();
    if (world.rank() == 1) kill(agent, SIGSTOP);
    if (world.rank() != 3) pause_process(milliseconds(1800));
    if (world.rank() == 1) kill(agent, SIGCONT);
    if (!pair) return;
    const Status status = pair->barrier();
    print_record(describe_status(status));
    EXPECT_EQ(status.code(), StatusCode::kTimeout);
    EXPECT_THAT(status.message(), ::testing::HasSubstr("host 1 with rank 0 did not answer"));
  });
  expect_equal_records(records, 2);
}

// The deadline is at 1,140 ms. A rank gets kNoQuorum if its agent does not run for the following 400 ms.
TEST_P(Faults, ARankThatResumesNearTheDeadlineGetsTheSameOutcome) {
  const Records records = run_on_ranks("-n 6 --timeout 1600ms " + GetParam(), [](Communicator& communicator) {
    for (int index = 0; index < kRankCount; ++index) {
      if (communicator.rank() == index) pause_process(milliseconds(700 + 180 * index));
      // The freeze can fall after the first call, so a second one takes the failure.
      const Status first = run_checked_call(communicator, {.seed = 2U * index});
      const Status second = run_checked_call(communicator, {.seed = 2U * index + 1});
      print_record(describe_status(first) + "; " + describe_status(second));
      if (!second.ok()) communicator.recover().throw_if_failed();
    }
  });
  expect_equal_records(records, kRankCount);
}

// In each epoch another rank dies during a loop of calls, at another offset from the loop's start. Each survivor
// records its failure, and a restarted rank resumes with the next epoch.
void run_calls_until_killed(Communicator& communicator, std::uint64_t epoch_count, CallSpec spec) {
  for (std::uint64_t epoch = communicator.get_recovery_count(); epoch < epoch_count; ++epoch) {
    const int victim = static_cast<int>(epoch * 5 % kRankCount);
    restore_mark(communicator);
    if (communicator.rank() == victim) schedule_signal(SIGKILL, microseconds(epoch * epoch * 37 % 3000));
    Status status;
    std::uint64_t sequence = 1;
    while (status.ok()) {
      spec.collective = kCombiningCollectives[(epoch + sequence) % kCombiningCollectives.size()];
      spec.seed = epoch << 32U | ++sequence;
      status = run_checked_call(communicator, spec);
    }
    print_record(fmt::format("epoch {}: {}", epoch, describe_status(status)));
    EXPECT_EQ(status.code(), StatusCode::kRankFailed) << describe_status(status);
    EXPECT_EQ(status.sequence(), sequence);
    EXPECT_THAT(status.failed_ranks(), ElementsAre(victim));
    communicator.recover().throw_if_failed();
  }
  restore_mark(communicator);
  expect_success(communicator, {.count = spec.count});
}

void check_kills(const std::string& layout, std::uint64_t epoch_count, const CallSpec& spec) {
  const Records records =
      run_on_ranks("-n 6 --timeout 20s --max-restarts 10 " + layout,
                   [&](Communicator& communicator) { run_calls_until_killed(communicator, epoch_count, spec); });
  if (is_rank_process()) return;
  std::multiset<std::string> failures;
  for (const auto& [rank, rank_records] : records) failures.insert(rank_records.begin(), rank_records.end());
  EXPECT_EQ(failures.size(), epoch_count * (kRankCount - 1));
  for (const std::string& failure : failures) EXPECT_EQ(failures.count(failure), kRankCount - 1U) << failure;
}

TEST_P(Faults, KillsAtVariedInstantsGiveOneOutcome) { check_kills(GetParam(), 18, {.is_in_place = true}); }

TEST_P(Faults, KillsDuringDeferredCallsGiveOneOutcome) { check_kills(GetParam(), 12, {.commit = Commit::kDeferred}); }

TEST(SurvivorsFaults, KillsGiveOneOutcomeOnOneHostAndOnHostsOfOneRank) {
  for (const std::string layout :
       {"", "--cores 1", "--flat", "--virtual-nodes 6", "--virtual-nodes 6 --link-jitter 300us --link-loss 3"}) {
    check_kills(layout + " --agreement survivors", 12, {});
  }
}

// The victim can be the leader of a lane, in a call that another host has completed.
TEST(SurvivorsFaults, KillsGiveOneOutcomeOnHostsOfSeveralRanks) {
  check_kills("--virtual-nodes 3 --agreement survivors", 12, {});
}

TEST(SurvivorsFaults, KillsGiveOneOutcomeWithSharedLanesLossAndFragmentedMessages) {
  for (const std::string layout :
       {"--virtual-nodes 2 --cores 1", "--virtual-nodes 3 --link-jitter 300us --link-loss 3"}) {
    check_kills(layout + " --agreement survivors", 12, {.count = 5000, .is_in_place = true});
  }
}

TEST_P(Faults, KillsDuringPipelinedCallsLeaveBuffersUnchanged) {
  check_kills(GetParam(), 6, {.count = kPipelinedCount, .is_in_place = true});
}

// Rank 2 dies twice after it has started the scan. Those attempts have other inputs, so that a delayed message of
// either would change the bits of the last.
void scan_until_success(Communicator& communicator, std::uint64_t kill_count) {
  const auto sum = make_sum_operator<double>();
  std::array<double, 1> prefix{};
  std::array<double, 1> total{};
  while (true) {
    const bool is_failing_attempt = communicator.get_recovery_count() < kill_count;
    const std::array input{(is_failing_attempt ? 7e15 : 0.1) +
                           (communicator.rank() % 3 - 1) * 1e15 / (communicator.rank() + 3)};
    restore_mark(communicator);
    Request request = communicator.start_exclusive_scan_with_total(input, prefix, total, sum);
    if (is_failing_attempt && communicator.rank() == 2) std::raise(SIGKILL);
    const Status status = request.wait();
    if (communicator.barrier().ok() && status.ok()) break;
    communicator.recover().throw_if_failed();
  }
  EXPECT_EQ(communicator.get_recovery_count(), kill_count);
  print_record(fmt::format("{:a} {:a}", prefix[0], total[0]));
}

TEST_P(Faults, ARerunAfterTwoRestartsHasTheBitsOfAFaultFreeRun) {
  const std::string launch = "-n 6 --timeout 20s " + GetParam();
  const Records expected = run_on_ranks(launch, [](Communicator& world) { scan_until_success(world, 0); });
  const Records actual =
      run_on_ranks(launch + " --max-restarts 2", [](Communicator& world) { scan_until_success(world, 2); });
  EXPECT_EQ(std::ssize(expected), kRankCount);
  EXPECT_EQ(actual, expected);
}

TEST_P(Faults, AKillLeavesADisjointCommunicatorWorking) {
  run_on_ranks("-n 6 --timeout 20s --max-restarts 1 " + GetParam(), [](Communicator& world) {
    if (world.get_recovery_count() == 0) {
      Communicator part = world.split(world.rank() % 2).value();
      world.barrier().throw_if_failed();
      if (world.rank() == 2) std::raise(SIGKILL);
      EXPECT_EQ(world.barrier().code(), StatusCode::kRankFailed);
      const Status status = run_checked_call(part, {});
      EXPECT_EQ(status.code(), world.rank() % 2 == 0 ? StatusCode::kRankFailed : StatusCode::kOk);
      world.recover().throw_if_failed();
    }
    restore_mark(world);
    expect_success(world, {});
  });
}

// In a new user namespace, a rank has another user, and cannot open its launcher's files.
TEST(ChangedUser, DoesNotDelayAFailedCallBeyondTheTimeout) {
  if (!can_isolate("true")) GTEST_SKIP() << "cannot create a user namespace";
  run_on_ranks("-n 2 --timeout 4s", [](Communicator& job) {
    if (job.rank() == 1) {
      EXPECT_EQ(::unshare(CLONE_NEWUSER), 0);
    }
    const Status status =
        job.rank() == 1 ? job.fail_call({StatusCode::kInvalidArgument, "invalid input"}) : job.barrier();
    EXPECT_EQ(status.code(), StatusCode::kInvalidArgument) << status.message();
  });
}

}  // namespace
}  // namespace rankscan::test
