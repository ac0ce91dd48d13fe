// The outcome of a job whose finished loops have committed copies of their output. JobChecker verifies in each test
// that status 0 implies a surviving copy.
#include <gmock/gmock.h>

#include "fault_scenario.hpp"
#include "simulated_job.hpp"

namespace rankscan::protocol {
namespace {

using testing::HasSubstr;
using HostIds = std::vector<int>;

constexpr Nanoseconds kShortTimeoutNs = 15 * kSecondNs;

JobOutcome make_complete() { return {OutcomeKind::kComplete, "complete", 0}; }

class OutputJob : public SimulatedJob {
 public:
  explicit OutputJob(int host_count, bool is_step_loop = true, const NetworkModel& model = {})
      : SimulatedJob(make_replay_settings(host_count), model) {
    set_program({.is_step_loop = is_step_loop, .recover_timeout_ns = kShortTimeoutNs});
    start_all_hosts();
    EXPECT_TRUE(run_until_step());
  }

  SimulatedHost& get_host(int host_id) const { return *get_hosts().at(get_port(host_id)); }

  void begin_report(int host_id, std::uint64_t output_id, const std::vector<HostIds>& host_sets) {
    std::vector<CopySet> copy_sets;
    for (const HostIds& host_ids : host_sets) {
      CopySet& copy_set = copy_sets.emplace_back();
      for (const int member : host_ids) copy_set.push_back(get_host(member).get_storage_host());
    }
    get_host(host_id).report_output({output_id, "/output/" + std::to_string(output_id), CopyTable(copy_sets)});
  }
  bool wait_for_report(int host_id, Nanoseconds duration_ns = kShortTimeoutNs / 2) {
    return run_until([&] { return !get_host(host_id).has_pending_report(); }, duration_ns);
  }
  void commit_output(int host_id, std::uint64_t output_id, const std::vector<HostIds>& host_sets) {
    begin_report(host_id, output_id, host_sets);
    ASSERT_TRUE(wait_for_report(host_id));
  }

  void kill_hosts(const HostIds& host_ids) {
    for (const int host_id : host_ids) kill_host(get_port(host_id));
  }
  void reboot_host(int host_id) {
    HostCommand command = get_host(host_id).get_command();
    command.launcher_id = 0;
    start_host(command);
  }
  void isolate_hosts(const HostIds& host_ids) {
    set_partition([host_ids](std::uint16_t source, std::uint16_t destination) {
      return std::ranges::count(host_ids, source - 1) != std::ranges::count(host_ids, destination - 1);
    });
  }
  void drain_host(int host_id) {
    get_host(host_id).request_drain();
    ASSERT_TRUE(run_until([&] { return !get_hosts().contains(get_port(host_id)); }));
  }

  void expect_exit_status(const HostIds& host_ids, int expected_status) {
    run_to_end(4 * kShortTimeoutNs);
    for (const int host_id : host_ids) {
      ASSERT_TRUE(get_exits().contains(get_port(host_id))) << host_id;
      const TerminationReason& exit = get_exits().at(get_port(host_id));
      EXPECT_EQ(exit.exit_status, expected_status) << host_id << ": " << exit.message;
    }
  }
  void expect_lost_output(const HostIds& host_ids, const std::string& expected_text) {
    expect_exit_status(host_ids, 1);
    for (const int host_id : host_ids) EXPECT_THAT(get_exits().at(get_port(host_id)).message, HasSubstr(expected_text));
  }
};

TEST(CommittedOutput, AReportNeitherFailsTheEpochNorBeginsAnOverlay) {
  OutputJob job(5);
  const Membership& first = *job.get_latest_membership();
  for (std::uint64_t output_id = 1; output_id <= 20; ++output_id) job.commit_output(2, output_id, {{0, 1}, {2, 3}});
  job.run_for(10 * kSecondNs);
  ASSERT_TRUE(job.run_until_step());
  const Membership& last = *job.get_latest_membership();
  EXPECT_EQ(last.version.generation, first.version.generation + 20);
  EXPECT_EQ(std::pair(last.epoch_count, last.overlay_count), std::pair(first.epoch_count, first.overlay_count));
  job.expect_exit_status({0, 1, 2, 3, 4}, 0);
}

TEST(CommittedOutput, ASharedDirectoryNeedsNoVoteAndSurvivesAnyHosts) {
  OutputJob job(5);
  const MembershipVersion version = job.get_latest_membership()->version;
  job.commit_output(0, 1, {});
  EXPECT_EQ(job.get_latest_membership()->version, version);
  job.kill_hosts({3, 4});
  job.expect_exit_status({0, 1, 2}, 0);
}

TEST(CommittedOutput, SurvivesTheLossOfOneHostOfEachCopySet) {
  OutputJob job(5);
  job.commit_output(0, 1, {{0, 3}, {1, 4}, {2, 3}});
  job.kill_hosts({3, 4});
  job.expect_exit_status({0, 1, 2}, 0);
}

TEST(CommittedOutput, TheLossOfACopySetFailsTheJobAfterItsTakeoverAndLaterLoops) {
  OutputJob job(5);
  job.commit_output(3, 1, {{3, 4}});
  job.commit_output(0, 2, {{0, 1}});
  job.kill_hosts({3, 4});
  ASSERT_TRUE(job.run_until_step());
  EXPECT_THAT(job.get_events(),
              testing::Contains(testing::Pair(testing::_, HasSubstr("the job will fail at its end"))));
  job.commit_output(0, 3, {{0, 1}, {1, 2}});
  job.expect_lost_output({0, 1, 2}, "'/output/1' were on hosts 3-4");
}

TEST(CommittedOutput, ALoopThatCommitsAgainReplacesItsLostCopies) {
  for (const std::vector<HostIds>& host_sets : {std::vector<HostIds>{{0, 1}}, std::vector<HostIds>{}}) {
    OutputJob job(5);
    job.commit_output(3, 1, {{3, 4}});
    job.kill_hosts({3, 4});
    ASSERT_TRUE(job.run_until_step());
    job.commit_output(0, 1, host_sets);
    job.expect_exit_status({0, 1, 2}, 0);
  }
}

TEST(CommittedOutput, ARestartedAgentKeepsItsCopies) {
  OutputJob job(3);
  job.commit_output(0, 1, {{1, 2}});
  for (const int host_id : {0, 1, 2}) job.start_host(HostCommand(job.get_host(host_id).get_command()));
  job.expect_exit_status({0, 1, 2}, 0);
}

TEST(CommittedOutput, ARebootedOrReplacedHostHasNoCopies) {
  OutputJob job(3);
  job.commit_output(0, 1, {{1, 2}});
  job.reboot_host(1);
  ASSERT_TRUE(job.run_until_step());
  job.start_host(2);
  job.expect_lost_output({0, 1, 2}, "hosts 1-2");
}

TEST(CommittedOutput, ReplacedDisksFailTheJobOnlyWithAWholeCopySet) {
  for (const int second_id : {1, 2}) {
    OutputJob job(4);
    job.commit_output(0, 1, {{0, 1}, {2, 3}});
    job.get_host(0).replace_disk();
    job.get_host(second_id).replace_disk();
    job.commit_output(0, 2, {{0, second_id}});
    second_id == 1 ? job.expect_lost_output({0, 1, 2, 3}, "'/output/1' were on hosts 0-1")
                   : job.expect_exit_status({0, 1, 2, 3}, 0);
  }
}

TEST(CommittedOutput, ALoopThatCommitsAgainOnNewDisksReplacesItsCopies) {
  OutputJob job(2);
  job.commit_output(0, 1, {{0, 1}});
  for (const int host_id : {0, 1}) job.get_host(host_id).replace_disk();
  job.commit_output(0, 1, {{0, 1}});
  job.expect_exit_status({0, 1}, 0);
}

TEST(CommittedOutput, ADiskThatIsReplacedAfterItsHostHasFinishedFailsTheJob) {
  OutputJob job(3, false);
  job.commit_output(0, 1, {{1, 2}});
  job.get_host(0).pause_ranks();
  for (const int host_id : {1, 2}) job.get_host(host_id).end_ranks(make_complete());
  job.run_for(10 * kSecondNs);
  for (const int host_id : {1, 2}) job.get_host(host_id).replace_disk();
  job.get_host(0).end_ranks(make_complete());
  job.expect_lost_output({0, 1, 2}, "hosts 1-2");
}

TEST(CommittedOutput, ABlockedDiskIsAwaitedOnlyIfItHasTheLastCopy) {
  for (const Nanoseconds duration_ns : {5 * kSecondNs, kNever}) {
    for (const bool has_other_copy : {true, false}) {
      OutputJob job(3);
      job.commit_output(0, 1, {{1, 2}});
      job.get_host(1).set_disk_check_duration(duration_ns);
      if (!has_other_copy) job.get_host(2).replace_disk();
      job.expect_exit_status({0, 1, 2}, has_other_copy || duration_ns != kNever ? 0 : 1);
    }
  }
}

TEST(CommittedOutput, OutlivesEveryHostThatHasAcceptedItsReport) {
  OutputJob job(3);
  job.commit_output(0, 1, {{0, 1}});
  for (const int host_id : {1, 2, 0}) {
    job.start_host({host_id, SimulatedJob::get_port(host_id), SimulatedJob::get_port((host_id + 1) % 3)});
    job.run_for(3 * kSecondNs);
  }
  job.expect_lost_output({0, 1, 2}, "hosts 0-1");
}

TEST(CommittedOutput, ANewJobDoesNotDependOnThatOfAnEarlierOne) {
  OutputJob job(3);
  job.commit_output(0, 1, {{0, 1}});
  for (const int host_id : {0, 1, 2}) job.reboot_host(host_id);
  job.expect_exit_status({0, 1, 2}, 0);
}

TEST(CommittedOutput, HostsThatReturnFromAPartitionWithoutRanksKeepTheirCopies) {
  OutputJob job(5);
  job.commit_output(0, 1, {{3, 4}});
  job.isolate_hosts({3, 4});
  job.run_for(8 * kSecondNs);
  ASSERT_EQ(job.get_latest_membership()->hosts.size(), 3U);
  job.isolate_hosts({});
  job.run_for(2 * kSecondNs);
  job.expect_exit_status({0, 1, 2, 3, 4}, 0);
}

TEST(CommittedOutput, ADeclarationWaitsForASilentCopySetUntilTheRecoverTimeout) {
  for (const bool should_heal : {true, false}) {
    OutputJob job(5);
    job.commit_output(0, 1, {{3, 4}});
    for (const auto& [port, host] : job.get_hosts()) host->pause_ranks();
    job.isolate_hosts({3, 4});
    job.get_host(0).declare_job_complete();
    for (const auto& [port, host] : job.get_hosts()) host->end_ranks(make_complete());
    job.run_for(kShortTimeoutNs / 2);
    ASSERT_TRUE(job.get_exits().empty());
    if (should_heal) job.isolate_hosts({});
    should_heal ? job.expect_exit_status({0, 1, 2, 3, 4}, 0) : job.expect_lost_output({0, 1, 2}, "hosts 3-4");
  }
}

// The hosts of the copy set have reported their results, and their latest responses are still recent.
TEST(CommittedOutput, ALossJustBeforeTheLastRankExitsFailsTheJob) {
  for (const bool should_declare : {false, true}) {
    OutputJob job(5, false);
    job.commit_output(0, 1, {{3, 4}});
    job.get_host(0).pause_ranks();
    for (const int host_id : {1, 2, 3, 4}) job.get_host(host_id).end_ranks(make_complete());
    job.run_for(2 * kSecondNs);
    job.kill_hosts({3, 4});
    job.run_for(kMillisecondNs);
    if (should_declare) job.get_host(0).declare_job_complete();
    job.get_host(0).end_ranks(make_complete());
    job.expect_lost_output({0, 1, 2}, "hosts 3-4");
  }
}

TEST(CommittedOutput, AReportAfterOtherHostsHaveFinishedKeepsTheResultOfALostOne) {
  OutputJob job(5, false);
  for (const int host_id : {0, 1}) job.get_host(host_id).pause_ranks();
  for (const int host_id : {2, 3, 4}) job.get_host(host_id).end_ranks(make_complete());
  job.run_for(2 * kSecondNs);
  job.kill_hosts({4});
  job.commit_output(1, 1, {{0, 1}});
  for (const int host_id : {0, 1}) job.get_host(host_id).end_ranks(make_complete());
  job.expect_exit_status({0, 1, 2, 3}, 0);
}

TEST(CommittedOutput, AReportNeedsAMajorityButNotAllHosts) {
  OutputJob job(5);
  for (const auto& [port, host] : job.get_hosts()) host->pause_ranks();
  job.isolate_hosts({3, 4});
  job.begin_report(3, 1, {{3, 4}});
  job.begin_report(1, 2, {{0, 1}});
  EXPECT_TRUE(job.wait_for_report(1, kSecondNs));
  EXPECT_FALSE(job.wait_for_report(3, kShortTimeoutNs - 2 * kSecondNs));
  EXPECT_TRUE(job.wait_for_report(3, 3 * kSecondNs));
  EXPECT_EQ(job.get_checker().get_jobs().begin()->second.returned_output_ids, std::set<std::uint64_t>{2});
}

TEST(CommittedOutput, AHostThatHasMissedAnEpochBeginsItFromAnAmendment) {
  OutputJob job(3);
  const std::uint32_t epoch_count = job.get_latest_membership()->epoch_count;
  job.set_partition([&](std::uint16_t /*source*/, std::uint16_t destination) {
    return destination == SimulatedJob::get_port(2) && job.get_latest_membership()->epoch_count > epoch_count;
  });
  job.get_host(1).kill_rank();
  ASSERT_TRUE(job.run_until([&] { return job.get_latest_membership()->epoch_count > epoch_count; }));
  job.commit_output(0, 1, {{0, 1}});
  ASSERT_EQ(job.get_host(2).get_membership()->epoch_count, epoch_count);
  job.set_partition(nullptr);
  ASSERT_TRUE(job.run_until_step());
  EXPECT_EQ(job.get_checker().get_stepped_epoch()->epoch_count, epoch_count + 1);
}

TEST(CommittedOutput, ADrainOfTheLastHostOfACopySetStopsTheJob) {
  OutputJob job(5);
  job.commit_output(0, 1, {{3, 4}});
  job.drain_host(3);
  ASSERT_TRUE(job.run_until_step());
  job.drain_host(4);
  job.run_for(kShortTimeoutNs);
  job.expect_exit_status({0, 1, 2, 3}, kTerminatedStatus);
  job.expect_exit_status({4}, 1);
}

TEST(CommittedOutput, AMaintainedCopySetMayDrainButMustBeReplaced) {
  for (const bool is_replaced : {true, false}) {
    OutputJob job(5);
    const CopyTable copies({{job.get_host(3).get_storage_host(), job.get_host(4).get_storage_host()}});
    job.get_host(0).report_output({1, "/output/1", copies, true});
    ASSERT_TRUE(job.wait_for_report(0));
    for (const int host_id : {3, 4}) job.drain_host(host_id);
    ASSERT_TRUE(job.run_until_step());
    if (is_replaced) job.commit_output(0, 1, {{0, 1}});
    job.expect_exit_status({0, 1, 2}, is_replaced ? 0 : 1);
  }
}

TEST(CommittedOutput, ADrainOfAnIdleHostWithTheLastCopyStopsTheJob) {
  OutputJob job(5);
  job.commit_output(0, 1, {{4}});
  job.pause_agent(SimulatedJob::get_port(4), 6 * kSecondNs);
  job.run_for(8 * kSecondNs);
  ASSERT_EQ(job.get_host(4).get_rank_count(), 0);
  job.drain_host(4);
  job.run_for(kShortTimeoutNs);
  job.expect_exit_status({0, 1, 2, 3}, kTerminatedStatus);
  job.expect_exit_status({4}, 1);
}

TEST(CommittedOutput, FrequentReportsDoNotStarveADrain) {
  OutputJob job(5);
  job.get_host(4).request_drain();
  std::uint64_t output_id = 0;
  job.set_step_handler([&] {
    if (!job.get_host(0).has_pending_report()) job.begin_report(0, ++output_id, {{0, 1}});
  });
  EXPECT_TRUE(job.run_until([&] { return !job.get_exits().empty(); }, 3 * kSecondNs));
  job.set_step_handler(nullptr);
  job.expect_exit_status({0, 1, 2, 3}, 0);
}

// The job that resumes may omit the loop.
TEST(CommittedOutput, ALossFailsAJobThatIsStopped) {
  OutputJob job(5);
  job.commit_output(0, 1, {{3, 4}});
  job.kill_hosts({3, 4});
  ASSERT_TRUE(job.run_until_step());
  job.get_host(0).request_stop();
  job.run_for(kShortTimeoutNs);
  job.expect_lost_output({0, 1, 2}, "hosts 3-4");
}

TEST(CommittedOutput, ACopyOnAHostThatIsEvictedForItsDiskNoLongerCounts) {
  OutputJob job(5);
  job.commit_output(0, 1, {{3, 4}});
  job.get_host(3).fail_disk();
  job.run_for(3 * kSecondNs);
  job.kill_hosts({4});
  job.expect_lost_output({0, 1, 2, 3}, "hosts 3-4");
}

TEST(CommittedOutput, AHostWithCopiesThatLeavesWithoutAMajorityDoesNotReportADrain) {
  OutputJob job(3);
  job.commit_output(0, 1, {{1, 2}});
  job.isolate_hosts({2});
  job.drain_host(2);
  job.expect_exit_status({2}, 1);
  job.expect_exit_status({0, 1}, 0);
}

// Two of five hosts die or reboot within 30 ms of the last step, or of each other.
TEST(CommittedOutput, FaultsAtTheEndFailTheJobOnlyWithAllHostsOfACopySet) {
  std::map<int, int> status_counts;  // With a lost copy set.
  for (std::uint64_t seed = 1; seed <= 300; ++seed) {
    SCOPED_TRACE(seed);
    OutputJob job(5, true,
                  {.loss_probability = seed % 3 == 0 ? 0.1 : 0, .jitter_ns = 2 * kMillisecondNs, .seed = seed});
    job.commit_output(static_cast<int>(job.draw_below(5)), 1, {{0, 1}, {1, 2}, {2, 3}, {3, 4}, {4, 0}});
    job.run_to_end(0);
    const auto first_id = static_cast<int>(job.draw_below(5));
    const auto distance = static_cast<int>(1 + job.draw_below(2));
    for (const int host_id : {first_id, (first_id + distance) % 5}) {
      job.run_for(job.draw_below(30 * kMillisecondNs));
      if (!job.get_hosts().contains(SimulatedJob::get_port(host_id))) continue;
      job.draw_below(2) == 0 ? job.kill_hosts({host_id}) : job.reboot_host(host_id);
    }
    job.run_to_end(4 * kShortTimeoutNs);
    const int exit_status = job.get_exits().at(SimulatedJob::get_port((first_id + 3) % 5)).exit_status;
    if (distance == 1) ++status_counts[exit_status];
    if (distance == 2) {
      EXPECT_EQ(exit_status, 0);
    }
  }
  EXPECT_THAT(status_counts, testing::ElementsAre(testing::Key(0), testing::Key(1)));
}

}  // namespace
}  // namespace rankscan::protocol
