#include <gmock/gmock.h>

#include "base/rank_placement.hpp"
#include "fault_scenario.hpp"

namespace rankscan::protocol {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::Field;
using testing::HasSubstr;
using testing::Pair;

constexpr std::uint16_t kExtraPort = 20000;
constexpr Nanoseconds kRecoveryLimitNs = 5 * kSecondNs;  // The timeout and 3 s.

void start_job(SimulatedJob& job) {
  job.start_all_hosts();
  ASSERT_TRUE(job.run_until_step());
}

void expect_success(SimulatedJob& job) {
  EXPECT_TRUE(job.run_to_end(kSecondNs));
  EXPECT_THAT(job.get_exits(), Each(Pair(testing::_, Field(&TerminationReason::exit_status, 0))));
}

const Formation& get_formation(const SimulatedJob& job, std::uint16_t port) {
  return job.get_hosts().at(port)->get_job_communicator().get_formation();
}

constexpr std::uint64_t kSeedsPerTest = 30;
using SeededFaults = testing::TestWithParam<std::uint64_t>;

TEST_P(SeededFaults, ViolateNoProperty) {
  ScenarioCounts total;
  for (std::uint64_t seed = GetParam(); seed < GetParam() + kSeedsPerTest; ++seed) {
    ScenarioCounts counts;
    ASSERT_NO_THROW(counts = run_fault_scenario(seed)) << "seed " << seed;
    total.takeover_count += counts.takeover_count;
    total.majority_count += counts.majority_count;
    total.forced_job_count += counts.forced_job_count;
  }
  EXPECT_GT(total.takeover_count, kSeedsPerTest);
  // The liveness checks have exemptions, which must not cover most seeds.
  EXPECT_GT(total.majority_count, kSeedsPerTest / 3);
  EXPECT_LT(total.forced_job_count, kSeedsPerTest / 3);
}

INSTANTIATE_TEST_SUITE_P(Takeover, SeededFaults, testing::Range<std::uint64_t>(1, 301, kSeedsPerTest));

TEST(Takeover, AHostWithoutAVoteDoesNotJoinADeadJobThroughASpare) {
  constexpr std::uint16_t kSparePort = 100;
  SimulatedJob job(make_replay_settings(3), {});
  job.start_host({kFirstSpareHostId, kSparePort});
  job.start_all_hosts();
  ASSERT_TRUE(job.run_until_step());
  job.run_for(kSecondNs);
  const std::uint64_t dead_job_id = job.get_latest_membership()->job_id;
  for (const int host_id : {0, 1, 2}) job.kill_host(SimulatedJob::get_port(host_id));
  // The spare queries the addresses of the lost hosts, which return without their state.
  job.start_host(1);
  job.run_for(20 * kSecondNs);
  ASSERT_EQ(job.get_hosts().at(kSparePort)->get_membership()->job_id, dead_job_id);
  EXPECT_EQ(job.get_hosts().at(SimulatedJob::get_port(1))->get_membership(), nullptr);
  for (const int host_id : {0, 2}) job.start_host(host_id);
  EXPECT_TRUE(job.run_until_step());
}

// Only the spare's ranks still have the job's marks.
TEST(Takeover, RebootedHostsRejoinTheJobOfASpareThatHasRanks) {
  constexpr std::uint16_t kSparePort = 100;
  for (const int host_count : {2, 3, 8}) {
    SCOPED_TRACE(host_count);
    SimulatedJob job(make_replay_settings(host_count), {});
    job.start_host({kFirstSpareHostId, kSparePort});
    start_job(job);
    job.run_for(kSecondNs);
    const std::uint64_t job_id = job.get_latest_membership()->job_id;
    std::vector<std::shared_ptr<DurableState>> disks(host_count);
    for (int host_id = 0; host_id < host_count; ++host_id)
      disks[host_id] = job.get_hosts().at(SimulatedJob::get_port(host_id))->get_command().disk;
    job.kill_host(SimulatedJob::get_port(1));
    ASSERT_TRUE(job.run_until_step());
    ASSERT_TRUE(job.get_latest_membership()->find_host(kFirstSpareHostId));
    for (int host_id = 0; host_id < host_count; ++host_id) {
      if (host_id != 1) job.kill_host(SimulatedJob::get_port(host_id));
    }
    for (int host_id = 0; host_id < host_count; ++host_id)
      job.start_host({.host_id = host_id, .port = SimulatedJob::get_port(host_id), .disk = disks[host_id]});
    ASSERT_TRUE(job.run_until_step());
    EXPECT_EQ(job.get_latest_membership()->job_id, job_id);
    expect_success(job);
  }
}

// In this scenario, a host gets a stop request while the first membership is on its way to it.
TEST(Takeover, AStopDuringTheFirstMembershipDoesNotFailTheJob) { EXPECT_NO_THROW(run_fault_scenario(2007983)); }

// In this scenario, the job ends just after an eviction for a one-way link, which leads to the evicted host.
TEST(Takeover, AnEvictedHostLearnsTheOutcomeOverAnotherLink) { EXPECT_NO_THROW(run_fault_scenario(40636019)); }

// In this scenario, two machines have node rank 0, and each side of a partition has a majority of the node ranks.
TEST(Takeover, ADuplicateNodeRankStartsNoSecondJob) { EXPECT_NO_THROW(run_fault_scenario(6934)); }

// See journal/bugs/membership/wait-for-a-job-that-started-without-a-host.md.
TEST(Takeover, AnEarlierJobThatStartedWithoutAHostNeedsNoOperator) {
  for (const std::uint64_t seed : {12916119, 910275}) EXPECT_NO_THROW(run_fault_scenario(seed)) << seed;
}

// In this scenario, a host of a second job restarts, and finds the only voter that the first job has left.
TEST(Takeover, AHostOfASecondJobDoesNotResumeTheFirst) { EXPECT_NO_THROW(run_fault_scenario(20613560)); }

TEST(Takeover, RanksMoveToTheirBackupsWhicheverHostIsLost) {
  constexpr int kHostCount = 7;
  for (int victim = 0; victim < kHostCount; ++victim) {
    SimulatedJob job(make_replay_settings(kHostCount), kCloudNetwork);
    start_job(job);
    std::vector<int> expected_hosts = job.get_latest_membership()->list_rank_hosts();
    for (const int rank : job.get_latest_membership()->list_ranks(victim)) {
      expected_hosts[rank] = get_default_backup_host(job.get_settings().rank_count, kHostCount, rank);
    }
    job.kill_host(SimulatedJob::get_port(victim));
    ASSERT_TRUE(job.run_until_step(kRecoveryLimitNs)) << victim;
    EXPECT_EQ(job.get_latest_membership()->list_rank_hosts(), expected_hosts);
    EXPECT_EQ(job.get_latest_membership()->epoch_count, 2U);
    expect_success(job);
  }
}

TEST(Takeover, SuccessiveLossesLeaveOneHostWithAllRanks) {
  SimulatedJob job(make_replay_settings(9), kCloudNetwork, {35, 0, 17});
  start_job(job);
  for (const auto& victims : std::vector<std::vector<int>>{{0, 1, 2, 3}, {4, 8}, {5}, {7}}) {
    for (const int victim : victims) job.kill_host(SimulatedJob::get_port(victim));
    ASSERT_TRUE(job.run_until_step(kRecoveryLimitNs));
  }
  EXPECT_THAT(job.get_latest_membership()->list_rank_hosts(), Each(6));
  expect_success(job);
}

TEST(Takeover, NoHostOfAThousandTalksToMoreThanAHundredOthers) {
  const TakeoverCost cost = measure_takeover(1000, {0, 500});
  EXPECT_LE(cost.recovery_ns, kRecoveryLimitNs);
  EXPECT_LE(cost.max_peer_count, 100U);
}

TEST(Takeover, OnlyTheHalfWithTheFirstHostContinuesAndTheOtherBecomesSpares) {
  SimulatedJob job(make_replay_settings(6), {});
  start_job(job);
  job.set_partition([](std::uint16_t source, std::uint16_t destination) { return source % 2 != destination % 2; });
  job.run_for(60 * kSecondNs);
  EXPECT_THAT(job.get_latest_membership()->list_rank_hosts(), Each(testing::AnyOf(0, 2, 4)));
  EXPECT_THAT(get_formation(job, 2).describe_missing_hosts(), HasSubstr("needs a majority of the last 6 hosts"));
  job.set_partition(nullptr);
  job.run_for(kSecondNs);
  for (const std::uint16_t port : std::array<std::uint16_t, 3>{2, 4, 6}) {
    EXPECT_TRUE(get_formation(job, port).is_spare());
    EXPECT_EQ(job.get_hosts().at(port)->get_rank_count(), 0);
  }
  EXPECT_EQ(job.get_latest_membership()->epoch_count, 2U);
  expect_success(job);
}

TEST(Takeover, NextCoordinatorCompletesAMembershipThatOnlyItsLostProposerAdopted) {
  SimulatedJob job(make_replay_settings(5), {});
  start_job(job);
  job.set_partition(
      [&](std::uint16_t source, std::uint16_t) { return source == 1 && job.get_latest_membership()->epoch_count > 1; });
  job.get_hosts().at(3)->kill_rank();
  ASSERT_TRUE(job.run_until([&] { return get_formation(job, 2).get_version().generation == 2; }));
  EXPECT_EQ(get_formation(job, 2).get_version(), get_formation(job, 1).get_version());
  ASSERT_TRUE(job.run_until_step());
  EXPECT_FALSE(job.get_latest_membership()->find_host(0));
}

// Host 4 misses the membership that gives ranks to host 2, so it knows only hosts with ranks that are lost. Which host
// monitors it depends on the generation, which a killed rank increases.
TEST(Takeover, CoordinatorFindsAnIdleVoterThatHasMissedAMembership) {
  for (const bool should_kill_rank : {false, true}) {
    JobSettings settings = make_replay_settings(5);
    settings.takeover_after_ns = 0;
    SimulatedJob job(settings, {});
    start_job(job);
    for (const int host_id : {4, 3, 2}) {
      job.pause_agent(SimulatedJob::get_port(host_id), (host_id - 1) * (5 * kSecondNs));  // All continue together.
      job.run_for(5 * kSecondNs);
    }
    job.run_for(5 * kSecondNs);
    if (should_kill_rank) job.get_hosts().at(1)->kill_rank();
    job.run_for(kSecondNs);
    ASSERT_EQ(job.get_latest_membership()->idle_hosts.size(), 3);
    job.set_partition([&job](std::uint16_t source, std::uint16_t destination) {
      return (source == 5 || destination == 5) && job.get_latest_membership()->find_host(2);
    });
    job.kill_host(2);
    ASSERT_TRUE(job.run_until([&job] { return get_formation(job, 3).is_member(); }));
    job.kill_host(1);
    job.set_partition(nullptr);
    EXPECT_TRUE(job.run_until_step(10 * kSecondNs)) << should_kill_rank;
  }
}

TEST(Takeover, RestartedHostsGiveAMinorityNoQuorum) {
  SimulatedJob job(make_replay_settings(5), {});
  start_job(job);
  const std::shared_ptr<DurableState> disk = job.get_hosts().at(1)->get_command().disk;
  job.kill_host(1);
  job.start_host({1, 2, 5});
  job.start_host({2, 3, 5});
  EXPECT_FALSE(job.run_until_step());
  job.start_host(0);
  EXPECT_FALSE(job.run_until_step());
  EXPECT_THAT(get_formation(job, 5).describe_missing_hosts(), HasSubstr("hosts 0-2 cannot vote"));
  job.start_host({.host_id = 0, .port = 1, .disk = disk});
  EXPECT_TRUE(job.run_until_step(kSecondNs));
}

TEST(Takeover, FormerSpareDoesNotContinueAloneWhileItsPartnerRestartsInTheMinority) {
  SimulatedJob job(make_replay_settings(3), {});
  start_job(job);
  job.kill_host(1);
  ASSERT_TRUE(job.run_until_step());
  job.start_host(0);
  job.run_for(kSecondNs);
  job.set_partition([](std::uint16_t source, std::uint16_t destination) { return (source < 3) != (destination < 3); });
  ASSERT_TRUE(job.run_until_step());
  ASSERT_TRUE(get_formation(job, 1).is_member());
  const MembershipVersion version = get_formation(job, 1).get_version();
  job.kill_host(2);
  job.start_host({1, kExtraPort, 3});
  EXPECT_FALSE(job.run_until_step());
  EXPECT_EQ(get_formation(job, 1).get_version(), version);
}

TEST(Takeover, HostsThatReturnWithTheSameCommandBecomeSparesAlthoughTheRendezvousHostIsLost) {
  SimulatedJob job(make_replay_settings(5), {});
  start_job(job);
  job.kill_host(1);
  job.kill_host(2);
  ASSERT_TRUE(job.run_until_step());
  for (const int host : {1, 0}) {
    job.start_host(host);
    job.run_for(kSecondNs);
    EXPECT_TRUE(get_formation(job, SimulatedJob::get_port(host)).is_spare());
  }
  EXPECT_EQ(job.get_latest_membership()->epoch_count, 2U);
  const std::vector<int> ranks = job.get_latest_membership()->list_ranks(4);
  job.kill_host(5);
  ASSERT_TRUE(job.run_until_step());
  EXPECT_EQ(job.get_latest_membership()->list_ranks(0), ranks);
  expect_success(job);
}

TEST(Takeover, ReturnedHostReplacesALostHost) {
  SimulatedJob job(make_replay_settings(5), {});
  start_job(job);
  job.kill_host(2);
  ASSERT_TRUE(job.run_until_step());
  job.start_host({.host_id = 1, .port = 2});
  job.kill_host(3);
  ASSERT_TRUE(job.run_until_step());
  EXPECT_THAT(job.get_latest_membership()->list_ranks(1), ElementsAre(4, 8, 9, 10, 11));
}

TEST(Takeover, SpareReplacesTheRendezvousHostAlthoughSurvivorsMayNot) {
  JobSettings settings = make_replay_settings(3);
  settings.takeover_after_ns = kNever;
  SimulatedJob job(settings, {});
  job.start_host({kFirstSpareHostId, kExtraPort});
  start_job(job);
  job.kill_host(1);
  ASSERT_TRUE(job.run_until_step(kRecoveryLimitNs));
  EXPECT_THAT(job.get_latest_membership()->list_ranks(kFirstSpareHostId), ElementsAre(0, 1, 2, 3));
  job.kill_host(2);
  ASSERT_TRUE(job.run_to_end(kRecoverTimeoutNs + 10 * kSecondNs));
  EXPECT_THAT(job.get_exits().at(3).message, HasSubstr("(--recover-timeout) for host 1"));
}

TEST(Takeover, PausedHostLearnsThatTheJobHasEndedWithoutIt) {
  SimulatedJob job(make_replay_settings(3), {});
  start_job(job);
  job.pause_agent(1, 30 * kSecondNs);
  ASSERT_TRUE(job.run_to_end(31 * kSecondNs));
  expect_success(job);
}

TEST(Takeover, HostThatReturnsBeforeTheDeadlineKeepsItsRanks) {
  JobSettings settings = make_replay_settings(5);
  settings.takeover_after_ns = 20 * kSecondNs;
  SimulatedJob job(settings, {.loss_probability = 0.1});
  start_job(job);
  job.pause_agent(1, 19600 * kMillisecondNs);
  ASSERT_TRUE(job.run_until_step());
  EXPECT_EQ(job.get_latest_membership()->hosts.size(), 5U);
}

TEST(Takeover, HostWithoutOverlayNeighborsKeepsItsRanks) {
  std::vector<int> neighbors;
  for (int distance = 1; distance < 64; distance *= 2) neighbors.push_back((21 + distance) % 64);
  for (int distance = 1; distance < 32; distance *= 2) neighbors.push_back(21 - distance);
  EXPECT_NO_THROW(measure_takeover(64, neighbors));
}

TEST(Takeover, MajorityContinuesWithoutHostsThatOnlySendOrOnlyReceive) {
  for (const bool can_minority_send : {false, true}) {
    SimulatedJob job(make_replay_settings(40), {.loss_probability = 0.1});
    start_job(job);
    job.set_partition([=](std::uint16_t source, std::uint16_t destination) {
      return (source <= 10) != (destination <= 10) && (source <= 10) != can_minority_send;
    });
    ASSERT_TRUE(job.run_until_step(2 * kRecoveryLimitNs));
    EXPECT_EQ(job.get_latest_membership()->hosts.size(), 30U);
  }
}

TEST(Takeover, ReplacementOfAPausedHalfDoesNotFinishTheJob) {
  SimulatedJob job(make_replay_settings(2), {});
  start_job(job);
  job.set_partition([](std::uint16_t, std::uint16_t destination) { return destination == 1; });
  job.pause_agent(1, 30 * kSecondNs);
  job.start_host({0, kExtraPort, 2});
  EXPECT_FALSE(job.run_until_step(30 * kSecondNs));
  ASSERT_TRUE(job.run_to_end(2 * kRecoverTimeoutNs));
  EXPECT_EQ(job.get_exits().at(kExtraPort).exit_status, 1);
  EXPECT_EQ(job.get_exits().at(2).exit_status, 0);
  EXPECT_EQ(job.get_exits().at(1).exit_status, 0);
}

TEST(Rendezvous, HostZeroThatRestartsAtAnyMomentOfTheStartCausesNoStall) {
  for (Nanoseconds kill_time = 0; kill_time < 150 * kMillisecondNs; kill_time += kLatencyNs) {
    SimulatedJob job(make_replay_settings(3), {});
    job.start_all_hosts();
    job.run_for(kill_time);
    const auto has_started = [&](std::uint16_t port) {
      return job.get_hosts().at(port)->find_stepping_epoch() != nullptr;
    };
    job.kill_host(1);
    job.run_for(100 * kMillisecondNs);
    // Ranks that have started find the loss at the timeout of their call.
    const Nanoseconds limit_ns = kSecondNs + (has_started(2) || has_started(3) ? job.get_settings().timeout_ns : 0);
    job.start_host(0);
    ASSERT_TRUE(job.run_until_step(limit_ns)) << kill_time;
  }
}

TEST(Rendezvous, HostsWithoutARequestShareTheRemainingRanks) {
  SimulatedJob job(make_replay_settings(3), {});
  job.start_all_hosts();
  job.start_host({.host_id = 1, .port = 2, .capacity = {9}});
  ASSERT_TRUE(job.run_until_step(kSecondNs));
  EXPECT_THAT(job.get_latest_membership()->list_rank_hosts(), ElementsAre(0, 1, 1, 1, 1, 1, 1, 1, 1, 1, 2, 2));
  EXPECT_EQ(job.get_latest_membership()->epoch_count, 1U);
}

TEST(Rendezvous, NamesANodeRankThatTwoHostsHave) {
  for (const int host : {0, 1}) {
    SimulatedJob job(make_replay_settings(3), {});
    job.start_host(0);
    job.start_host(1);
    job.start_host({host, kExtraPort});
    ASSERT_TRUE(job.run_to_end(15 * kSecondNs));
    const auto has_cause = HasSubstr("two hosts have --node-rank " + std::to_string(host));
    EXPECT_THAT(job.get_exits(), Each(Pair(testing::_, Field(&TerminationReason::message, has_cause))));
  }
}

}  // namespace
}  // namespace rankscan::protocol
