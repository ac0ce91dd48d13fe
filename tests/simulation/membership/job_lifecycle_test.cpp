// Durable votes, the start of a new job on hosts that remember an earlier one, and the agreed outcome.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "simulated_job.hpp"

namespace rankscan::protocol {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using Ports = std::set<std::uint16_t>;

constexpr std::uint16_t kSparePort = 100;
constexpr int kStoppedStatus = 143;

JobOutcome make_complete() { return {OutcomeKind::kComplete, "complete", 0}; }
JobOutcome make_stopped() { return {OutcomeKind::kStopped, "stopped", kStoppedStatus}; }
JobOutcome make_failed() { return {OutcomeKind::kFailed, "rank 4 exited with status 3", 3}; }

// A job that has completed a call. Host i has port i + 1, and the spares' ports begin at kSparePort.
class RunningJob : public SimulatedJob {
 public:
  explicit RunningJob(int host_count, int spare_count = 0, const NetworkModel& model = {},
                      const ProgramModel& program = {})
      : SimulatedJob(make_replay_settings(host_count), model) {
    set_program(program);
    for (int spare = 0; spare < spare_count; ++spare) {
      start_host({kFirstSpareHostId + spare, static_cast<std::uint16_t>(kSparePort + spare)});
    }
    start_all_hosts();
    EXPECT_TRUE(run_until_step());
    for (const auto& [port, host] : get_hosts()) commands_[port] = host->get_command();
  }

  SimulatedHost& get_host(std::uint16_t port) const { return *get_hosts().at(port); }
  const Formation& get_formation(std::uint16_t port) const {
    return get_host(port).get_job_communicator().get_formation();
  }
  std::uint64_t get_job_id() const { return get_latest_membership()->job_id; }
  // What restart_launchers starts at `port`.
  HostCommand& get_command(std::uint16_t port) { return commands_.at(port); }

  void restart_agent(std::uint16_t port) { start_host(HostCommand(get_host(port).get_command())); }
  void restart_launchers(const Ports& ports) {
    for (const std::uint16_t port : ports) {
      HostCommand command = commands_.at(port);
      command.launcher_id = 0;
      if (command.host_id >= kFirstSpareHostId) command.host_id += 1000 + static_cast<int>(draw_below(1'000'000));
      start_host(command);
    }
  }
  void kill_hosts(const Ports& ports) {
    for (const std::uint16_t port : ports) kill_host(port);
  }
  void isolate_hosts(const Ports& side) {
    set_partition([side](std::uint16_t source, std::uint16_t destination) {
      return side.contains(source) != side.contains(destination);
    });
  }
  bool run_until_exited(const Ports& ports, Nanoseconds duration_ns = 60 * kSecondNs) {
    return run_until(
        [&] { return std::ranges::none_of(ports, [this](auto port) { return get_hosts().contains(port); }); },
        duration_ns);
  }
  void expect_exit_status(const Ports& ports, int expected_status) const {
    for (const std::uint16_t port : ports) {
      ASSERT_FALSE(get_hosts().contains(port)) << port;
      EXPECT_EQ(get_exits().at(port).exit_status, expected_status) << port << ": " << get_exits().at(port).message;
    }
  }
  void expect_completion(const Ports& ports) {
    run_to_end(20 * kSecondNs);
    expect_exit_status(ports, 0);
  }

 private:
  std::map<std::uint16_t, HostCommand> commands_;
};

TEST(DurableVotes, AllAgentsRestartAndContinueTheirJob) {
  for (const int host_count : {1, 2, 3, 40}) {
    RunningJob job(host_count);
    const std::uint64_t job_id = job.get_job_id();
    for (int host = 0; host < host_count; ++host) job.restart_agent(SimulatedJob::get_port(host));
    ASSERT_TRUE(job.run_until_step(5 * kSecondNs)) << host_count;
    EXPECT_EQ(job.get_job_id(), job_id);
    EXPECT_EQ(std::ssize(job.get_latest_membership()->hosts), host_count);
    job.expect_completion({1});
  }
}

// Spares replace the three hosts one by one. Two of those then restart beside the third, which has the first
// membership.
TEST(DurableVotes, OriginalHostsDoNotContinueAJobThatHasMovedToSpares) {
  for (const std::string_view disk : {"current", "empty", "copied"}) {
    SCOPED_TRACE(disk);
    RunningJob job(3, 3);
    const std::array copies = {*job.get_command(1).disk, *job.get_command(2).disk};
    job.isolate_hosts({3});
    ASSERT_TRUE(job.run_until_step());
    for (const std::uint16_t port : Ports{1, 2}) {
      job.kill_host(port);
      ASSERT_TRUE(job.run_until_step());
      if (disk == "current") continue;
      *job.get_command(port).disk = disk == "empty" ? DurableState{} : copies.at(port - 1);
      job.get_command(port).disk->revoke_votes();
    }
    job.isolate_hosts({1, 2, 3});
    job.restart_launchers({1, 2});
    job.run_for(20 * kSecondNs);
    ASSERT_TRUE(job.run_to_end(2 * kRecoverTimeoutNs));
    job.expect_exit_status({kSparePort, kSparePort + 1, kSparePort + 2}, 0);
    job.expect_exit_status({1, 2, 3}, 1);
  }
}

TEST(DurableVotes, RestartedAgentsBehindAGrowingPartitionDoNotContinue) {
  RunningJob job(5);
  for (const Ports& side : {Ports{3}, Ports{2, 3}, Ports{1, 2, 3}}) {
    job.isolate_hosts(side);
    ASSERT_TRUE(job.run_until_step());
  }
  job.restart_agent(1);
  job.restart_agent(2);
  job.run_for(20 * kSecondNs);
  ASSERT_TRUE(job.run_to_end(2 * kRecoverTimeoutNs));
  job.expect_exit_status({4, 5}, 0);
  job.expect_exit_status({1, 2, 3}, 1);
}

TEST(DurableVotes, AcceptedProposalSurvivesTheRestartOfAllItsAcceptors) {
  RunningJob job(3);
  job.set_partition(
      [&](std::uint16_t source, std::uint16_t) { return source == 1 && job.get_latest_membership()->epoch_count > 1; });
  job.get_host(3).kill_rank();
  ASSERT_TRUE(job.run_until([&] { return job.get_formation(1).get_version().generation == 2; }));
  const MembershipVersion chosen_version = job.get_formation(1).get_version();
  job.restart_agent(2);
  job.restart_agent(3);
  ASSERT_TRUE(job.run_until([&] { return job.get_formation(2).get_version().generation == 2; }));
  EXPECT_EQ(job.get_formation(2).get_version(), chosen_version);
  job.expect_completion({2, 3});
}

TEST(DurableVotes, HostThatCannotReplaceItsStoredStateDoesNotVote) {
  for (const std::uint16_t port : Ports{1, 2}) {
    RunningJob job(3);
    bool can_store = true;
    job.get_command(port).can_store = [&] { return can_store; };
    job.restart_launchers({port});
    ASSERT_TRUE(job.run_until_step());
    can_store = false;
    job.kill_host(3);
    const MembershipVersion version = job.get_latest_membership()->version;
    EXPECT_FALSE(job.run_until_step());
    EXPECT_EQ(job.get_latest_membership()->version, version);
    job.restart_launchers({3});
    job.expect_completion({1, 2, 3});
  }
}

// Host 1 is lost before it can answer a query with the address of host 0.
TEST(DurableVotes, RebootedTieBreakerContinuesAloneOnceItHasTheMembership) {
  RunningJob job(2);
  const std::uint64_t job_id = job.get_job_id();
  job.restart_launchers({1});
  job.set_partition([&](std::uint16_t source, std::uint16_t destination) {
    return source != destination && job.get_host(1).get_membership() != nullptr;
  });
  ASSERT_TRUE(job.run_until_step());
  EXPECT_EQ(job.get_job_id(), job_id);
  EXPECT_EQ(job.get_host(1).get_rank_count(), 8);
  job.set_partition(nullptr);
  job.expect_completion({1, 2});
}

TEST(IdleHosts, ReturnedHostVotesWithoutRanksAndWithoutANewEpoch) {
  RunningJob job(3);
  job.pause_agent(3, 5 * kSecondNs);
  job.run_for(6 * kSecondNs);
  EXPECT_TRUE(job.get_formation(3).is_voter());
  EXPECT_EQ(job.get_host(3).get_rank_count(), 0);
  EXPECT_EQ(job.get_latest_membership()->epoch_count, 2U);
  job.kill_host(1);
  job.expect_completion({2, 3});
}

TEST(IdleHosts, RestartedSpareKeepsItsIdentifierAndItsVote) {
  RunningJob job(3, 1);
  const std::uint64_t job_id = job.get_job_id();
  job.kill_host(3);
  ASSERT_TRUE(job.run_until_step());
  job.restart_launchers({2, 3, kSparePort});
  ASSERT_TRUE(job.run_until_step());
  EXPECT_EQ(job.get_job_id(), job_id);
  EXPECT_EQ(job.get_host(kSparePort).get_peer().host_id, kFirstSpareHostId);
  job.expect_completion({1, 2, 3, kSparePort});
}

TEST(IdleHosts, LostIdleVoterLeavesTheMembership) {
  RunningJob job(3);
  job.pause_agent(3, 5 * kSecondNs);
  job.run_for(6 * kSecondNs);
  ASSERT_EQ(job.get_latest_membership()->list_voters().size(), 3U);
  job.kill_host(3);
  job.run_for(5 * kSecondNs);
  const MembershipVersion version = job.get_latest_membership()->version;
  job.run_for(20 * kSecondNs);
  EXPECT_EQ(job.get_latest_membership()->version, version);
  job.kill_host(2);
  job.expect_completion({1});
}

TEST(IdleHosts, JobDoesNotDependOnUnusedSpares) {
  RunningJob job(2, 3);
  job.run_for(kSecondNs);
  job.kill_hosts({kSparePort, kSparePort + 1, kSparePort + 2});
  ASSERT_TRUE(job.run_to_end(kSecondNs));
  job.expect_exit_status({1, 2}, 0);
}

TEST(IdleHosts, OneOfTwoHostsWithANodeRankBecomesASpareAndStaysOne) {
  RunningJob job(5);
  job.isolate_hosts({4});
  job.start_host({3, kSparePort});
  ASSERT_TRUE(job.run_until_step());
  job.set_partition(nullptr);
  for (int restart_count = 0; restart_count < 3; ++restart_count) {
    if (restart_count > 0) job.restart_launchers({4});
    job.run_for(5 * kSecondNs);
    EXPECT_TRUE(job.get_formation(4).is_spare());
    EXPECT_TRUE(job.get_formation(4).is_voter());
    EXPECT_EQ(job.get_latest_membership()->epoch_count, 2U);
  }
  job.kill_host(1);
  ASSERT_TRUE(job.run_until_step());
  EXPECT_EQ(job.get_host(4).get_rank_count(), 4);
  job.expect_completion({2, 3, 4, 5, kSparePort});
}

// See journal/bugs/membership/displaced-voter-changes-its-identifier.md.
TEST(KnownIssueTakeover, AReplacedHostThatRestartsKeepsItsVote) {
  RunningJob job(3);
  bool can_store = true;
  HostCommand command = job.get_host(3).get_command();
  command.can_store = [&can_store] { return can_store; };
  job.start_host(command);
  job.run_for(5 * kSecondNs);
  can_store = false;
  job.isolate_hosts({3});
  job.start_host({2, kSparePort});
  job.run_for(10 * kSecondNs);
  job.set_partition(nullptr);
  job.run_for(10 * kSecondNs);
  ASSERT_GE(job.get_formation(3).get_self().host_id, kFirstSpareHostId);
  ASSERT_EQ(job.get_latest_membership()->list_voters().size(), 4U);
  job.isolate_hosts({1});
  job.restart_agent(3);
  can_store = true;
  const bool has_continued = job.run_until_step();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_continued), "has_continued");
}

TEST(IdleHosts, DuplicateThatFailsBeforeItIsListedDoesNotFailTheJob) {
  RunningJob job(3);
  job.start_host({2, kSparePort});
  ASSERT_TRUE(job.run_until([&] { return job.get_formation(kSparePort).get_membership() != nullptr; }));
  job.get_host(kSparePort).end_ranks(make_failed());
  job.run_for(10 * kSecondNs);
  job.expect_exit_status({kSparePort}, make_failed().exit_status);
  job.expect_completion({1, 2, 3});
}

// The time of the repair decides whether the duplicate's poll or its query is the first to arrive.
// It precedes the membership that drops the silent spare, which would make the poll obsolete.
TEST(IdleHosts, DuplicateThatFailsBehindAPartitionDoesNotFailTheJobWhenItHeals) {
  for (int delay_ms = 400; delay_ms < 600; delay_ms += 10) {
    RunningJob job(3);
    job.start_host({kFirstSpareHostId, kSparePort + 1});
    job.run_for(kSecondNs);
    job.isolate_hosts({kSparePort, kSparePort + 1});
    job.start_host({2, kSparePort, kSparePort + 1});
    job.run_for(kSecondNs);
    job.get_host(kSparePort).end_ranks(make_failed());
    job.run_for(delay_ms * kMillisecondNs);
    ASSERT_EQ(job.get_latest_membership()->epoch_count, 1U);
    job.set_partition(nullptr);
    job.run_for(10 * kSecondNs);
    job.expect_completion({1, 2, 3});
  }
}

TEST(IdleHosts, MajorityOfIdleVotersDoesNotReplaceAHostWhoseEpochMayRun) {
  RunningJob job(3);
  for (const std::uint16_t port : Ports{2, 3}) {
    job.kill_host(port);
    ASSERT_TRUE(job.run_until_step());
  }
  job.restart_launchers({2, 3});
  job.run_for(2 * kSecondNs);
  ASSERT_EQ(job.get_latest_membership()->list_voters().size(), 3U);
  job.isolate_hosts({1});
  job.start_host({0, kSparePort, 2});
  job.get_command(3).contact_port = kSparePort;
  job.restart_launchers({3});
  job.run_for(30 * kSecondNs);
  EXPECT_FALSE(job.get_formation(kSparePort).is_member());
  ASSERT_TRUE(job.run_until_exited({2, 3, kSparePort}, 2 * kRecoverTimeoutNs));
  EXPECT_THAT(job.get_exits().at(kSparePort).message, HasSubstr("a host with ranks that has the job's state"));
  EXPECT_EQ(job.get_command(2).disk->find_ended_job(job.get_job_id()), nullptr);
  job.set_partition(nullptr);
  job.restart_launchers({2, 3});
  job.run_for(5 * kSecondNs);
  job.start_host({0, kSparePort, 2});
  job.run_for(5 * kSecondNs);
  job.expect_completion({1, 2, 3, kSparePort});
}

TEST(IdleHosts, TwoIdleHostsWithOneNodeRankAreBothListed) {
  RunningJob job(3);
  job.kill_host(3);
  ASSERT_TRUE(job.run_until_step());
  job.restart_launchers({3});
  job.start_host({2, kSparePort});
  job.run_for(10 * kSecondNs);
  EXPECT_EQ(job.get_latest_membership()->idle_hosts.size(), 2U);
  job.expect_completion({1, 2, 3, kSparePort});
}

TEST(NewJob, StartsWithOtherOptionsAfterAllHostsAreKilledAtAnyMomentOfATakeover) {
  for (Nanoseconds delay_ns = 0; delay_ns < 3 * kSecondNs; delay_ns += 7 * kMillisecondNs) {
    RunningJob job(3, 1, {.latency_ns = 5 * kMillisecondNs});
    const std::uint64_t job_id = job.get_job_id();
    job.kill_host(1);
    job.run_for(delay_ns);
    job.kill_hosts({2, 3, kSparePort});
    job.run_for(20 * kMillisecondNs);
    for (const std::uint16_t port : Ports{1, 2, 3}) job.get_command(port).timeout_ns = kSecondNs;
    job.restart_launchers({1, 2, 3});
    ASSERT_TRUE(job.run_until_step(2 * kSecondNs)) << delay_ns;
    EXPECT_NE(job.get_job_id(), job_id);
  }
}

TEST(NewJob, StartsWithOtherOptionsAlthoughASpareOfTheEarlierJobRemains) {
  RunningJob job(3, 1);
  job.kill_hosts({1, 2, 3});
  for (const std::uint16_t port : Ports{1, 2, 3}) {
    job.get_command(port).timeout_ns = kSecondNs;
    job.restart_launchers({port});
    job.run_for(2 * kSecondNs);
  }
  job.expect_completion({1, 2, 3});
  job.expect_exit_status({kSparePort}, 1);
}

TEST(NewJob, CountsTheVotesOfRestartedSpares) {
  RunningJob job(3, 2);
  for (const std::uint16_t port : Ports{1, 2}) {
    job.kill_host(port);
    ASSERT_TRUE(job.run_until_step());
  }
  job.kill_hosts({3, kSparePort, kSparePort + 1});
  job.restart_launchers({1, 2, 3});
  EXPECT_FALSE(job.run_until_step());
  job.restart_launchers({kSparePort});
  job.expect_completion({1, 2, 3, kSparePort});
}

TEST(NewJob, MinorityOfTheEarlierJobWaitsUntilItIsForced) {
  RunningJob job(3);
  job.kill_hosts({1, 2, 3});
  job.start_host(0);
  job.start_host(1);
  job.restart_launchers({3});
  EXPECT_FALSE(job.run_until_step());
  for (const std::uint16_t port : Ports{1, 2, 3}) {
    EXPECT_THAT(job.get_formation(port).describe_missing_hosts(),
                AllOf(HasSubstr("hosts 0-1 of an earlier job"), HasSubstr("--force-new-job")));
  }
  ASSERT_TRUE(job.run_until_exited({1, 2, 3}, kRecoverTimeoutNs));
  for (const auto& [port, exit] : job.get_exits()) EXPECT_THAT(exit.message, HasSubstr("hosts 0-1 of an earlier job"));
  job.start_host(0);
  job.start_host(1);
  job.get_command(3).force_new_job = true;
  job.restart_launchers({3});
  job.expect_completion({1, 2, 3});
}

// Host 2 has missed the end of the first job, and the whole second job.
TEST(NewJob, NeedsOnlyOneHostThatKnowsTheEarlierOutcome) {
  RunningJob job(3);
  job.kill_host(3);
  job.expect_completion({1, 2});
  job.start_host(0);
  job.restart_launchers({2});
  job.start_host(2);
  job.expect_completion({1, 2, 3});
  job.start_host(0);
  job.restart_launchers({2, 3});
  job.expect_completion({1, 2, 3});
}

TEST(NewJob, RestartedLaunchersDoNotJoinAJobThatIsStopping) {
  RunningJob job(4, 1);
  const std::uint64_t job_id = job.get_job_id();
  job.kill_host(4);
  ASSERT_TRUE(job.run_until_step());
  job.kill_hosts({2, kSparePort});
  job.get_host(1).end_ranks(make_stopped());
  job.get_host(3).end_ranks(make_stopped());
  int restart_count = 0;
  for (int second = 0; second < 10 && !job.run_until_step(kSecondNs); ++second) {
    for (const std::uint16_t port : Ports{1, 2, 3, 4}) {
      if (job.get_hosts().contains(port)) continue;
      job.restart_launchers({port});
      ++restart_count;
    }
  }
  EXPECT_NE(job.get_job_id(), job_id);
  EXPECT_EQ(restart_count, 4);
}

TEST(Outcome, SparesAndReturnedHostsExitWithThatOfTheJob) {
  for (const JobOutcome& outcome : {make_complete(), make_stopped(), make_failed()}) {
    RunningJob job(3, 2, {.loss_probability = 0.1});
    job.pause_agent(3, 5 * kSecondNs);
    job.run_for(7 * kSecondNs);
    job.get_host(1).end_ranks(make_complete());
    job.get_host(kSparePort).end_ranks(make_complete());
    EXPECT_FALSE(job.run_until([&] { return !job.get_exits().empty(); }, kSecondNs));
    job.get_host(2).end_ranks(outcome);
    const Ports ports = {1, 2, 3, kSparePort, kSparePort + 1};
    ASSERT_TRUE(job.run_until_exited(ports));
    job.expect_exit_status(ports, outcome.exit_status);
  }
}

// A rank that obeys the stop on host 0 fails the epoch, while the directive is still in transit to host 2.
TEST(Outcome, IsStoppedIfRanksFailAfterAViewChangeThatPrecedesTheStopDirective) {
  for (const auto& [is_stop_requested, is_draining] : {std::pair{true, false}, {true, true}, {false, false}}) {
    RunningJob job(3, 0, {}, {.has_sigterm_handler = false});  // Host 0 then reports its result after host 2.
    if (is_stop_requested) {
      job.get_host(1).request_stop();
      ASSERT_TRUE(job.run_until([&] { return job.get_host(1).get_published_action() == JobAction::kStop; }));
    }
    ASSERT_EQ(job.get_host(3).get_published_action(), JobAction::kNone);
    if (is_draining) job.get_host(3).request_drain();
    job.get_host(3).get_job_communicator().start_view_change(job.get_time(), {StatusCode::kRankFailed, "closed", {0}});
    job.get_host(3).end_ranks(make_failed());
    ASSERT_TRUE(job.run_until_exited({1, 2, 3}));
    job.expect_exit_status({1, 2, 3}, is_stop_requested ? kStoppedStatus : make_failed().exit_status);
  }
}

TEST(Outcome, IsNotCompleteWhileAHostWithRanksHasNotReported) {
  RunningJob job(3, 1);
  job.kill_host(2);
  job.get_host(1).end_ranks(make_complete());
  job.get_host(3).end_ranks(make_complete());
  ASSERT_TRUE(job.run_until_exited({1, 3, kSparePort}, 2 * kRecoverTimeoutNs));
  job.expect_exit_status({1, 3, kSparePort}, 1);
  EXPECT_THAT(job.get_exits().at(3).message, HasSubstr("at the end of the job for host 1"));
}

TEST(Outcome, KeepsTheCompleteResultsOfLostCoordinators) {
  for (const JobOutcome& last_result : {make_complete(), make_stopped(), make_failed()}) {
    RunningJob job(5);
    job.pause_agent(5, 20 * kSecondNs);
    job.get_host(5).end_ranks(last_result);
    for (const std::uint16_t port : Ports{1, 2, 3, 4}) job.get_host(port).end_ranks(make_complete());
    for (const std::uint16_t port : Ports{1, 2}) {
      job.run_for(5 * kSecondNs);
      job.kill_host(port);
    }
    ASSERT_FALSE(job.run_until([&] { return !job.get_exits().empty(); }, 5 * kSecondNs));
    ASSERT_TRUE(job.run_until_exited({3, 4, 5}));
    job.expect_exit_status({3, 4, 5}, last_result.exit_status);
  }
}

// The new launcher runs the ranks again, and their connect() fails. With two hosts the outcome needs the vote of host
// 0.
TEST(Outcome, KeepsTheCompleteResultOfARebootedHost) {
  for (const auto& [host_count, rebooted_port] : std::map<int, std::uint16_t>{{2, 1}, {3, 3}, {5, 1}}) {
    for (const JobOutcome& last_result : {make_complete(), make_failed()}) {
      SCOPED_TRACE(host_count);
      RunningJob job(host_count);
      for (const auto& [port, host] : job.get_hosts()) {
        if (port == 2) {
          host->pause_ranks();
        } else {
          host->end_ranks(make_complete());
        }
      }
      job.run_for(2 * kSecondNs);
      job.kill_host(rebooted_port);
      job.run_for(2 * kSecondNs);
      job.restart_launchers({rebooted_port});
      ASSERT_FALSE(job.run_until([&] { return !job.get_exits().empty(); }));
      ASSERT_EQ(job.get_host(rebooted_port).get_rank_count(), 0);
      job.get_host(2).end_ranks(last_result);
      ASSERT_TRUE(job.run_to_end());
      job.expect_exit_status({1, 2, rebooted_port}, last_result.exit_status);
    }
  }
}

TEST(Outcome, ARebootedCompleteHostWaitsForASilentHostUntilTheRecoverTimeout) {
  for (const auto& [host_count, should_heal] : {std::pair(2, true), {3, true}, {2, false}, {3, false}}) {
    SCOPED_TRACE(testing::Message() << "host_count=" << host_count << " should_heal=" << should_heal);
    RunningJob job(host_count);
    job.get_host(2).pause_ranks();
    for (const auto& [port, host] : job.get_hosts()) {
      if (port != 2) host->end_ranks(make_complete());
    }
    job.run_for(2 * kSecondNs);
    job.kill_host(1);
    job.restart_launchers({1});
    job.run_for(3 * kSecondNs);
    job.isolate_hosts({1});
    ASSERT_FALSE(job.run_until_exited({1}, kRecoverTimeoutNs / 2));
    if (should_heal) {
      job.isolate_hosts({});
      job.run_for(kSecondNs);
      job.get_host(2).end_ranks(make_complete());
      job.expect_completion({1, 2});
    } else {
      EXPECT_TRUE(job.run_until_exited({1}, kRecoverTimeoutNs / 2 + 10 * kSecondNs));
    }
  }
}

TEST(Outcome, WaitsForAnAgentThatIsPausedOrRestartedAtTheEnd) {
  for (const bool should_restart : {false, true}) {
    RunningJob job(3);
    job.pause_agent(2, 20 * kSecondNs);
    for (const std::uint16_t port : Ports{1, 2, 3}) job.get_host(port).end_ranks(make_complete());
    job.run_for(15 * kSecondNs);
    if (should_restart) {
      job.restart_agent(2);
      job.get_host(2).end_ranks(make_complete());
    }
    job.expect_completion({1, 2, 3});
  }
}

TEST(Outcome, DeclarationOverridesLaterFaults) {
  RunningJob job(5);
  job.get_host(1).declare_job_complete();
  job.run_for(100 * kMillisecondNs);
  job.kill_host(1);
  job.get_host(2).end_ranks(make_failed());
  job.expect_completion({2, 3, 4, 5});
}

// The hosts that had the declaration still vote as a majority after their reboot.
TEST(Outcome, ReplicatedDeclarationSurvivesTheRebootOfAllItsHosts) {
  for (const auto& [host_count, side] : std::map<int, Ports>{{2, {1}}, {3, {1, 2}}}) {
    for (const Nanoseconds store_duration_ns : {Nanoseconds{0}, 300 * kMillisecondNs}) {
      SCOPED_TRACE(testing::PrintToString(std::pair(host_count, store_duration_ns)));
      RunningJob job(host_count);
      for (const std::uint16_t port : side)
        job.get_command(port).draw_store_duration = [=] { return store_duration_ns; };
      job.restart_launchers(side);
      ASSERT_TRUE(job.run_until_step());
      for (const auto& [port, host] : job.get_hosts()) host->pause_ranks();
      job.isolate_hosts(side);
      job.get_host(1).declare_job_complete();
      ASSERT_TRUE(job.run_until([&] { return job.get_formation(1).is_declaration_replicated(); }));
      job.restart_launchers(side);
      job.set_partition(nullptr);
      job.run_for(2 * kSecondNs);
      const auto last_port = static_cast<std::uint16_t>(host_count);
      job.get_host(last_port).end_ranks(make_complete());
      job.expect_completion({1, 2, last_port});
    }
  }
}

TEST(Outcome, ReachesAHostWhosePartitionHealsJustAfterTheEnd) {
  RunningJob job(3);
  job.isolate_hosts({3});
  job.run_to_end(0);
  ASSERT_TRUE(job.run_until([&] { return !job.get_exits().empty(); }));
  job.run_for(300 * kMillisecondNs);
  job.set_partition(nullptr);
  job.expect_completion({1, 2, 3});
}

TEST(Outcome, AHostThatIsCutOffAfterTheDeclarationSaysThatTheWorkIsFinished) {
  RunningJob job(3);
  for (const auto& [port, host] : job.get_hosts()) host->pause_ranks();
  job.get_host(3).declare_job_complete();
  ASSERT_TRUE(job.run_until([&] { return job.get_formation(3).is_declaration_replicated(); }));
  job.isolate_hosts({3});
  for (const std::uint16_t port : Ports{1, 2, 3}) job.get_host(port).end_ranks(make_complete());
  ASSERT_TRUE(job.run_until_exited({1, 2, 3}, kRecoverTimeoutNs + 6 * kSecondNs));
  job.expect_exit_status({1, 2}, 0);
  job.expect_exit_status({3}, 1);
  EXPECT_THAT(job.get_exits().at(3).message, HasSubstr("had finished its work, and this host then waited 5min"));
}

// The host at port 3 is lost, and starts again at each moment from the declaration until the others have exited.
TEST(LateHost, LearnsWithinSecondsThatTheJobIsComplete) {
  for (const bool has_state : {false, true}) {
    for (Nanoseconds delay_ns = 0;; delay_ns += 100 * kMillisecondNs) {
      SCOPED_TRACE(testing::PrintToString(std::pair(has_state, delay_ns)));
      RunningJob job(3);
      for (const auto& [port, host] : job.get_hosts()) host->pause_ranks();
      job.kill_host(3);
      job.get_host(1).declare_job_complete();
      for (const std::uint16_t port : Ports{1, 2}) job.get_host(port).end_ranks(make_complete());
      job.run_for(delay_ns);
      if (!has_state) job.get_command(3).disk = nullptr;
      job.restart_launchers({3});
      job.run_for(10 * kMillisecondNs);  // For its first Join.
      if (!job.get_hosts().contains(1)) {
        EXPECT_GT(delay_ns, 3 * kSecondNs);
        break;
      }
      ASSERT_TRUE(job.run_until_exited({1, 2, 3}, 20 * kSecondNs));
      job.expect_exit_status({1, 2}, 0);
      const TerminationReason& exit = job.get_exits().at(3);
      EXPECT_TRUE(exit.exit_status == 0 || exit.message.starts_with("the job is complete, but")) << exit.message;
    }
  }
}

TEST(LateHost, StaysForARepetitionOfTheJobThatAnotherHostHasBegun) {
  RunningJob job(3);
  const std::uint64_t job_id = job.get_job_id();
  for (const auto& [port, host] : job.get_hosts()) host->pause_ranks();
  job.kill_host(3);
  job.get_host(1).declare_job_complete();
  for (const std::uint16_t port : Ports{1, 2}) job.get_host(port).end_ranks(make_complete());
  job.get_command(3).disk = nullptr;
  job.restart_launchers({3});
  ASSERT_TRUE(job.run_until_exited({1, 2}));
  job.run_for(5 * kSecondNs);
  job.restart_launchers({1});
  job.run_for(60 * kSecondNs);
  job.restart_launchers({2});
  ASSERT_TRUE(job.run_until_step());
  EXPECT_NE(job.get_job_id(), job_id);
  job.expect_completion({1, 2, 3});
}

TEST(Outcome, IsInheritedByARestartedAgentButNotByANewLauncher) {
  RunningJob job(3);
  job.expect_completion({1, 2, 3});
  job.start_host(job.get_command(2));
  job.expect_completion({2});
  job.restart_launchers({2});
  ASSERT_TRUE(job.run_to_end(2 * kRecoverTimeoutNs));
  job.expect_exit_status({2}, 1);
}

TEST(Outcome, IsNotInheritedThroughAHostThatHasNotLearnedIt) {
  RunningJob job(3);
  job.isolate_hosts({3, kSparePort});
  job.run_to_end(0);
  ASSERT_TRUE(job.run_until([&] { return !job.get_exits().empty(); }));
  job.start_host({kFirstSpareHostId, kSparePort, 3});
  ASSERT_TRUE(job.run_until([&] { return job.get_formation(kSparePort).is_spare(); }));
  job.set_partition(nullptr);
  job.expect_completion({1, 2, 3});
  job.expect_exit_status({kSparePort}, 1);
}

TEST(Outcome, IsAgreedForRanksThatNeverConnect) {
  for (const JobOutcome& outcome : {make_complete(), make_failed()}) {
    SimulatedJob job(make_replay_settings(3), {});
    job.start_all_hosts();
    for (const auto& [port, host] : job.get_hosts()) host->end_ranks(port == 2 ? outcome : make_complete());
    ASSERT_TRUE(job.run_to_end(50 * kMillisecondNs));
    for (const auto& [port, exit] : job.get_exits()) EXPECT_EQ(exit.exit_status, outcome.exit_status);
  }
}

TEST(Outcome, LostAcknowledgementsRarelyDelayTheExit) {
  int delayed_count = 0;
  for (std::uint64_t seed = 1; seed <= 500; ++seed) {
    RunningJob job(4, 0, {.loss_probability = 0.15, .jitter_ns = kLatencyNs, .seed = seed});
    if (!job.run_to_end(3 * kSecondNs)) ++delayed_count;
    job.expect_completion({1, 2, 3, 4});
  }
  EXPECT_LE(delayed_count, 5);
}

TEST(Outcome, CostsEachOfAThousandHostsFewMessages) {
  RunningJob job(1000, 0, kCloudNetwork);
  job.run_for(kSecondNs);
  job.take_traffic();
  const Nanoseconds start_time = job.get_time();
  ASSERT_TRUE(job.run_to_end(kSecondNs));
  std::size_t max_datagram_count = 0;
  for (const auto& [port, traffic] : job.take_traffic()) {
    max_datagram_count = std::max(max_datagram_count, traffic.sent_datagram_count);
    EXPECT_LE(traffic.peer_ports.size(), 100U);
    EXPECT_EQ(job.get_exits().at(port).exit_status, 0);
  }
  RecordProperty("milliseconds", static_cast<int>((job.get_time() - start_time) / kMillisecondNs));
  RecordProperty("max_datagram_count", static_cast<int>(max_datagram_count));
  EXPECT_LE(max_datagram_count, 400U);
}

}  // namespace
}  // namespace rankscan::protocol
