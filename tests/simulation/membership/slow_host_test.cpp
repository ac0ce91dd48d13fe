// Evictions of slow hosts and the return of ranks, in whole simulated jobs. All times are simulated.
#include <gmock/gmock.h>

#include "timed_job.hpp"

namespace rankscan::protocol {
namespace {

using testing::_;
using testing::Contains;
using testing::HasSubstr;
using testing::Pair;

auto has_event(const std::string& text) { return Contains(Pair(_, HasSubstr(text))); }

NetworkModel make_network(std::uint64_t seed) {
  NetworkModel model = kCloudNetwork;
  model.seed = seed;
  return model;
}

bool has_ranks(const TimedJob& job, int host_id) { return job.get_latest_membership()->find_host(host_id).has_value(); }

void lose_host(TimedJob& job, int host_id) {
  job.kill_host(TimedJob::get_port(host_id));
  ASSERT_TRUE(job.run_until_step());
}

TEST(SlowHost, CostsSecondsWhateverTheCauseAndWheneverItBegins) {
  const std::map<std::string, HostSpeed> faults = {
      {"slow disk", {.disk_ms = 12}},
      {"slow compute or input", {.compute_ms = 6}},
      {"slow network", {.send_delay_ns = 50 * kMillisecondNs, .loss_percent = 10}}};
  for (const auto& [reason, speed] : faults) {
    for (int victim = 0; victim < 8; ++victim) {
      SCOPED_TRACE(reason + " of host " + std::to_string(victim));
      TimedJob job(16, 9000, make_network(victim + 1));
      job.run_for(victim * kSecondNs / 2);
      job.get_speed(victim) = speed;
      EXPECT_TRUE(job.run_until([&] { return !has_ranks(job, victim); }, 3 * kSecondNs));
      EXPECT_LT(job.run_all_steps(), 9 + 3);
      EXPECT_EQ(job.count_recoveries(), 1);
      EXPECT_THAT(job.get_events(), has_event("the job waits for host " + std::to_string(victim) + " (" + reason));
    }
  }
}

// Processors differ by a factor of 2, and every second some host stalls for up to 0.7 s.
TEST(SlowHost, NoisyClusterEvictsNobody) {
  for (int seed = 1; seed <= 20; ++seed) {
    TimedJob job(16, 1'000'000, make_network(seed));
    for (int host_id = 0; host_id < 16; ++host_id) job.get_speed(host_id).compute_ms = job.draw_below(8) == 0 ? 2 : 1;
    for (int second = 0; second < 20; ++second) {
      job.get_speed(static_cast<int>(job.draw_below(16))).stall_end_time =
          job.get_time() + job.draw_below(700 * kMillisecondNs);
      job.run_for(kSecondNs);
    }
    EXPECT_EQ(job.count_recoveries(), 0) << "seed " << seed;
  }
}

// The network limits the job, so the peers seem mostly idle. Every few seconds another host triples the time of a step.
TEST(SlowHost, SlownessThatMovesBetweenHostsEvictsNobody) {
  for (int seed = 1; seed <= 10; ++seed) {
    TimedJob job(16, 25'000, make_network(seed));
    job.run_for(2 * kSecondNs);
    for (int round = 0; round < 6; ++round) {
      HostSpeed& speed = job.get_speed(static_cast<int>(job.draw_below(16)));
      speed.compute_ms = 3;
      job.run_for(3 * kSecondNs + job.draw_below(3 * kSecondNs));
      speed = {};
      job.run_for(kSecondNs);
    }
    EXPECT_EQ(job.count_recoveries(), 0) << "seed " << seed;
  }
}

TEST(SlowHost, ModerateSlownessEvictsOnceItHasCostAsMuchAsAnEviction) {
  TimedJob job(16, 100'000);
  job.run_for(2 * kSecondNs);
  job.get_speed(5).compute_ms = 3;
  job.run_for(12 * kSecondNs);
  EXPECT_EQ(job.count_evictions(), 0);
  EXPECT_TRUE(job.run_until([&] { return !has_ranks(job, 5); }, 20 * kSecondNs));
}

TEST(SlowHost, IsNotEvictedIfAnotherHostWouldLimitTheJobAlmostAsMuch) {
  TimedJob job(16, 10'000'000);
  job.get_speed(3).compute_ms = 1.9;
  for (const int host_id : {6, 10}) job.get_speed(host_id).compute_ms = 1.25;
  job.run_for(120 * kSecondNs);
  EXPECT_GT(job.get_latest_membership()->version.generation, 1) << "the slowest host has asked the coordinator";
  EXPECT_EQ(job.count_recoveries(), 0);
}

// Returns whether host 5 still has ranks after a stage of 60 s, in which it alone has `speed`.
bool keeps_ranks_in_stage(const HostSpeed& speed) {
  TimedJob job(16, 10'000'000);
  job.begin_stage();
  job.get_speed(5) = speed;
  const bool is_evicted = job.run_until([&] { return !has_ranks(job, 5); }, 60 * kSecondNs);
  EXPECT_EQ(job.count_evictions(), is_evicted ? 1 : 0);
  return !is_evicted;
}

TEST(SlowHost, TheLoadOfAStageEvictsNobody) {
  EXPECT_TRUE(keeps_ranks_in_stage({.link_mib_s = 90}));
  EXPECT_TRUE(keeps_ranks_in_stage({.link_mib_s = 55}));
  EXPECT_TRUE(keeps_ranks_in_stage({.traffic_share = 10}));
  EXPECT_TRUE(keeps_ranks_in_stage({.link_mib_s = 10, .cpu_percent = 90})) << "its tasks delay its network";
  EXPECT_TRUE(keeps_ranks_in_stage({.cpu_percent = 90, .is_agent_late = true}));
}

TEST(SlowHost, AStageEvictsAHostThatDeliversLittle) {
  EXPECT_FALSE(keeps_ranks_in_stage({.link_mib_s = 10}));
  EXPECT_FALSE(keeps_ranks_in_stage({.link_mib_s = 20}));
  EXPECT_FALSE(keeps_ranks_in_stage({.cpu_percent = 10, .is_agent_late = true}));
}

// A tunnel that carries the stage's traffic delays the agent, but its CPU time is not that of the leader's process.
TEST(SlowHost, ALateAgentEvictsNoHostThatComputesAndDeliversAsMuchAsItsPeers) {
  EXPECT_TRUE(keeps_ranks_in_stage({.is_agent_late = true}));
}

TEST(SlowHost, ALargeJobEvictsAHostOnlyOnceItHasBeenSlowForLongerThanABurst) {
  TimedJob job(264, 10'000'000);
  job.begin_stage();
  job.run_for(kSecondNs);
  job.get_speed(5) = {.link_mib_s = 10, .cpu_percent = 2, .is_agent_late = true};
  job.run_for(4 * kSecondNs);
  EXPECT_EQ(job.count_evictions(), 0);
  EXPECT_TRUE(job.run_until([&] { return !has_ranks(job, 5); }, 5 * kSecondNs));
}

TEST(SlowHost, OneLongStepEvictsNobody) {
  TimedJob job(8, 100'000);
  job.run_for(kSecondNs);
  job.get_speed(3).stall_end_time = job.get_time() + 20 * kSecondNs;
  job.run_for(30 * kSecondNs);
  EXPECT_EQ(job.count_recoveries(), 0);
}

// The stalled host stays busy afterwards, while its neighbors' latest answers still say that they wait.
TEST(SlowHost, OneStallEvictsNobodyFromAJobWhoseHostsAreAlwaysBusy) {
  for (const int stall_ms : {1500, 1900, 2100, 2300, 2500, 3000, 4000, 7000, 20'000}) {
    TimedJob job(16, 1'000'000, make_network(stall_ms));
    for (int host_id = 0; host_id < 16; ++host_id) job.get_speed(host_id).compute_ms = 2;
    job.run_for(5 * kSecondNs);
    job.get_speed(3).stall_end_time = job.get_time() + stall_ms * kMillisecondNs;
    job.run_for(stall_ms * kMillisecondNs + 5 * kSecondNs);
    EXPECT_EQ(job.count_recoveries(), 0) << "after a stall of " << stall_ms << " ms";
  }
}

TEST(SlowHost, UpToAQuarterOfTheHostsLeaveInOneMove) {
  TimedJob job(32, 20'000);
  for (int host_id = 0; host_id < 24; host_id += 3) job.get_speed(host_id).disk_ms = 12;
  EXPECT_LT(job.run_all_steps(), 20 + 4);
  EXPECT_EQ(job.count_evictions(), 8);
  EXPECT_EQ(job.count_recoveries(), 1);
}

TEST(SlowHost, NobodyIsEvictedIfMoreOrAllHostsAreSlow) {
  for (const int slow_count : {5, 8, 12, 16}) {
    TimedJob job(16, 1'000'000);
    for (int index = 0; index < slow_count; ++index) job.get_speed(index * 3 % 16).disk_ms = 12;
    job.run_for(120 * kSecondNs);
    EXPECT_EQ(job.count_recoveries(), 0) << slow_count;
    EXPECT_LT(job.get_latest_membership()->version.generation, 10) << "refused requests must become rare";
  }
}

TEST(SlowHost, SuccessiveEvictionsEndAtAQuarterOfTheHosts) {
  TimedJob job(8, 1'000'000);
  for (int host_id = 0; host_id < 5; ++host_id) {
    job.get_speed(host_id).disk_ms = 12;
    job.run_for(5 * kSecondNs);
  }
  EXPECT_EQ(job.count_evictions(), 2);
}

TEST(SlowHost, OneOfTwoHostsKeepsItsRanks) {
  TimedJob job(2, 1'000'000);
  job.get_speed(1).disk_ms = 12;
  job.run_for(20 * kSecondNs);
  EXPECT_EQ(job.count_recoveries(), 0);
}

TEST(SlowHost, IsNotEvictedJustBeforeTheEnd) {
  TimedJob job(8, 200);
  job.get_speed(1).disk_ms = 12;
  job.run_all_steps();
  EXPECT_EQ(job.count_recoveries(), 0);
}

TEST(SlowHost, ModerateSlownessNeedsALongerObservation) {
  TimedJob job(8, 1'000'000);
  for (int host_id = 0; host_id < 8; ++host_id) job.get_speed(host_id).compute_ms = host_id == 5 ? 2.95 : 1;
  job.run_for(10 * kSecondNs);
  EXPECT_EQ(job.count_evictions(), 0);
  EXPECT_TRUE(job.run_until([&] { return !has_ranks(job, 5); }, 60 * kSecondNs));
}

TEST(SlowHost, RankThatIsSlowEverywhereMovesOnce) {
  for (const double cost : {12, 20, 100}) {
    TimedJob job(16, 100'000'000);
    job.set_rank_cost(21, cost);
    job.run_for(150 * kSecondNs);
    EXPECT_EQ(job.count_recoveries(), 1) << cost;
  }
}

TEST(SlowHost, HostThatRecoversGetsItsRanksAfterTheQuarantine) {
  TimedJob job(8, 1'000'000);
  const std::vector<int> initial_hosts = job.get_latest_membership()->list_rank_hosts();
  job.get_speed(2).disk_ms = 12;
  job.run_for(kFirstQuarantineNs);
  EXPECT_FALSE(has_ranks(job, 2));
  job.get_speed(2) = {};
  job.run_for(10 * kSecondNs);
  EXPECT_EQ(job.get_latest_membership()->list_rank_hosts(), initial_hosts);
}

TEST(SlowHost, HostThatStaysSlowIsTriedLessAndLessOften) {
  TimedJob job(8, 500'000);
  job.get_speed(2).disk_ms = 12;
  EXPECT_LT(job.run_all_steps(), 500 * 1.03);
  EXPECT_LE(job.count_evictions(), 5);
}

TEST(FailedDisk, EvictsItsHostEvenInTheLastStep) {
  TimedJob job(5, 1);
  job.get_hosts().at(TimedJob::get_port(0))->fail_disk();
  ASSERT_TRUE(job.run_until_step(kSecondNs));
  EXPECT_EQ(job.count_recoveries(), 1);
  EXPECT_THAT(job.get_events(), has_event("quarantine: host 0 cannot write the output; moving ranks 0-3"));
}

TEST(FailedDisk, OnAMajorityBeginsAnEpochInWhichTheRanksReportIt) {
  TimedJob job(5, 1000);
  for (const int host_id : {1, 2, 4}) job.get_hosts().at(TimedJob::get_port(host_id))->fail_disk();
  ASSERT_TRUE(job.run_until_step(kSecondNs));
  EXPECT_EQ(job.count_recoveries(), 1);
  EXPECT_EQ(job.count_evictions(), 0);
}

TEST(Rebalance, JobInWhichEveryHostRebootsEndsWithItsInitialPlacement) {
  // Without a pause, the next host is lost before the previous one has its ranks again.
  for (const Nanoseconds pause_ns : {Nanoseconds{0}, kSecondNs, 5 * kSecondNs}) {
    TimedJob job(8, 1'000'000);
    const std::vector<int> initial_hosts = job.get_latest_membership()->list_rank_hosts();
    for (int host_id = 0; host_id < 8; ++host_id) {
      lose_host(job, host_id);
      job.start_host(host_id);
      job.run_for(pause_ns);
    }
    job.run_for(5 * kSecondNs);
    EXPECT_EQ(job.get_latest_membership()->list_rank_hosts(), initial_hosts) << pause_ns;
    EXPECT_EQ(job.count_evictions(), 0);
    EXPECT_THAT(job.get_events(), has_event("rebalance: moving ranks"));
  }
}

TEST(Rebalance, LateSpareTakesTheBlockOfALostHostWithoutATimeout) {
  TimedJob job(8, 1'000'000);
  lose_host(job, 3);
  const std::uint64_t timeout_count = job.get_timeout_count();
  job.start_host({kFirstSpareHostId, 20000});
  job.run_for(5 * kSecondNs);
  EXPECT_THAT(job.get_latest_membership()->list_ranks(kFirstSpareHostId), testing::ElementsAre(12, 13, 14, 15));
  job.start_host(3);
  job.run_for(10 * kSecondNs);
  EXPECT_EQ(job.count_recoveries(), 2) << "the returned host would gain nothing";
  EXPECT_EQ(job.get_timeout_count(), timeout_count);
}

TEST(Rebalance, AddedHostTakesAShareWhileASpareStaysIdle) {
  TimedJob job(8, 1'000'000);
  job.start_host({kFirstSpareHostId, 20000});
  job.start_host({kFirstAddedHostId, 20001});
  EXPECT_TRUE(job.run_until([&] { return has_ranks(job, kFirstAddedHostId); }, 5 * kSecondNs));
  job.run_for(30 * kSecondNs);
  EXPECT_EQ(job.get_latest_membership()->list_ranks(kFirstAddedHostId).size(), 32 / 9);
  EXPECT_FALSE(has_ranks(job, kFirstSpareHostId));
  EXPECT_EQ(job.count_recoveries(), 1);
  job.kill_host(20001);
  EXPECT_TRUE(job.run_until_step());
}

TEST(Rebalance, HostThatReturnsJustBeforeTheEndStaysIdle) {
  TimedJob job(8, 4000);
  lose_host(job, 3);
  job.start_host(3);
  job.run_all_steps();
  EXPECT_EQ(job.count_recoveries(), 1);
}

TEST(Rebalance, AReturnedHostStaysASpareWhileHostsAreLostEveryFewSeconds) {
  TimedJob job(8, 1'000'000);
  const auto replace_host = [&](int host_id) {
    lose_host(job, host_id);
    job.start_host(host_id);
    job.run_for(3 * kSecondNs);
  };
  for (const int host_id : {1, 2}) replace_host(host_id);
  const std::uint32_t recovery_count = job.count_recoveries();
  for (const int host_id : {3, 4, 5, 6, 7}) replace_host(host_id);
  EXPECT_EQ(job.count_recoveries(), recovery_count + 5);
  EXPECT_TRUE(job.run_until([&] { return job.get_latest_membership()->hosts.size() == 8; }, 10 * kSecondNs));
}

TEST(Rebalance, FlappingHostCostsLittle) {
  TimedJob job(8, 10'000'000);
  const Nanoseconds end_time = job.get_time() + 300 * kSecondNs;
  while (job.run_until([&] { return has_ranks(job, 3); }, end_time - job.get_time()) && job.get_time() < end_time) {
    job.run_for(kSecondNs);
    lose_host(job, 3);
    job.start_host(3);
  }
  EXPECT_GT(job.get_completed_step_count(), 0.9 * 300 * TimedJob::kHealthyStepsPerSecond);
}

// The job's checker tests the safety properties after every event.
TEST(Rebalance, JobReturnsToItsInitialPlacementAfterRandomFaults) {
  constexpr int kHostCount = 9;
  std::uint64_t eviction_count = 0;
  for (int seed = 1; seed <= 20; ++seed) {
    SCOPED_TRACE(seed);
    TimedJob job(kHostCount, 100'000'000, make_network(seed));
    const std::vector<int> initial_hosts = job.get_latest_membership()->list_rank_hosts();
    for (int round = 0; round < 6; ++round) {
      HostSpeed& speed = job.get_speed(static_cast<int>(job.draw_below(kHostCount)));
      speed.disk_ms = 12;
      job.run_for(1500 * kMillisecondNs + job.draw_below(kSecondNs));  // Until about the eviction.
      const int victim = static_cast<int>(job.draw_below(kHostCount));
      if (round % 3 == 0) {
        job.pause_agent(TimedJob::get_port(victim), job.draw_below(4 * kSecondNs));
      } else if (round % 3 == 1) {
        job.get_hosts().at(TimedJob::get_port(victim))->request_drain();
      } else {
        job.kill_host(TimedJob::get_port(victim));
      }
      job.run_for(6 * kSecondNs);
      if (!job.get_hosts().contains(TimedJob::get_port(victim))) job.start_host(victim);
      speed = {};
      ASSERT_TRUE(job.run_until_step(5 * kSecondNs));
    }
    EXPECT_TRUE(
        job.run_until([&] { return std::ssize(job.get_latest_membership()->hosts) == kHostCount; }, 600 * kSecondNs));
    EXPECT_EQ(job.get_latest_membership()->list_rank_hosts(), initial_hosts);
    eviction_count += job.count_evictions();
  }
  EXPECT_GT(eviction_count, 20);
}

}  // namespace
}  // namespace rankscan::protocol
