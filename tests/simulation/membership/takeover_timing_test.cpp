// When a takeover happens, with the replay's --timeout and --takeover-after of 2 s each.
#include <gtest/gtest.h>

#include "fault_injector.hpp"
#include "fault_scenario.hpp"

namespace rankscan::protocol {
namespace {

class TakeoverTiming : public testing::TestWithParam<int> {
 protected:
  void start_job(Nanoseconds takeover_after_ns = 2 * kSecondNs) {
    JobSettings settings = make_replay_settings(GetParam());
    settings.takeover_after_ns = takeover_after_ns;
    job_ = std::make_unique<SimulatedJob>(settings, kCloudNetwork);
    job_->start_all_hosts();
    ASSERT_TRUE(job_->run_until_step());
    job_->run_for(kSecondNs);
  }

  std::unique_ptr<SimulatedJob> job_;
};

TEST_P(TakeoverTiming, TheDelayCountsFromTheFirstMissedHeartbeat) {
  for (const int host_id : {0, 1}) {
    const Nanoseconds recovery_ns = measure_takeover(GetParam(), {host_id}).recovery_ns;
    EXPECT_GE(recovery_ns, 2 * kSecondNs);
    EXPECT_LE(recovery_ns, 2400 * kMillisecondNs);
  }
}

TEST_P(TakeoverTiming, APauseThatIsShorterThanTheDelayCostsNoRanksAtAnyPhaseOfTheHeartbeats) {
  for (Nanoseconds phase_ns = 0; phase_ns < kSecondNs / 2; phase_ns += 120 * kMillisecondNs) {
    start_job(4 * kSecondNs);
    job_->run_for(phase_ns);
    job_->pause_agent(SimulatedJob::get_port(1), 3950 * kMillisecondNs);
    ASSERT_TRUE(job_->run_until_step());
    EXPECT_EQ(job_->get_latest_membership()->version.generation, 2) << phase_ns;
    EXPECT_EQ(job_->get_latest_membership()->hosts.size(), GetParam()) << phase_ns;
  }
}

TEST_P(TakeoverTiming, APauseThatEndsBeforeTheDeadlineFailsNothingEvenWithoutADelay) {
  start_job(0);
  job_->pause_agent(SimulatedJob::get_port(1), 1380 * kMillisecondNs);
  job_->run_for(5 * kSecondNs);
  EXPECT_EQ(job_->get_latest_membership()->version.generation, 1);
}

// Calls need only the links between consecutive hosts.
TEST_P(TakeoverTiming, HeartbeatsThatOneBrokenLinkHasLostDoNotShortenTheDelay) {
  start_job();
  job_->set_partition([](std::uint16_t source, std::uint16_t destination) {
    return (source == 3 && destination == 1) || (source == 1 && destination == 3);
  });
  job_->run_for(5 * kSecondNs);
  job_->pause_agent(3, kSecondNs);
  job_->get_hosts().at(1)->kill_rank();
  ASSERT_TRUE(job_->run_until_step());
  EXPECT_EQ(job_->get_latest_membership()->hosts.size(), GetParam());
}

INSTANTIATE_TEST_SUITE_P(HostCounts, TakeoverTiming, testing::Values(3, 64), testing::PrintToStringParamName());

// Kills `lost_count` consecutive hosts at once. Returns the number of memberships that move their ranks.
int count_takeovers(int host_count, int lost_count, int spare_count, Nanoseconds phase_ns) {
  SimulatedJob job(make_replay_settings(host_count), kCloudNetwork);
  job.start_all_hosts();
  for (int spare = 0; spare < spare_count; ++spare) {
    job.start_host({kFirstSpareHostId + spare, SimulatedJob::get_port(host_count + spare)});
  }
  EXPECT_TRUE(job.run_until_step());
  job.run_for(kSecondNs + phase_ns);
  for (int index = 0; index < lost_count; ++index) job.kill_host(SimulatedJob::get_port(host_count / 3 + index));
  EXPECT_TRUE(job.run_until_step(2700 * kMillisecondNs));
  EXPECT_EQ(job.get_latest_membership()->hosts.size(), host_count - lost_count + spare_count);
  return static_cast<int>(
      std::ranges::count_if(job.get_events(), [](const auto& event) { return event.second.starts_with("takeover"); }));
}

TEST(TakeoverRounds, HostsThatAreLostTogetherAreTakenOverTogether) {
  for (Nanoseconds phase_ns = 0; phase_ns < kSecondNs / 2; phase_ns += 120 * kMillisecondNs) {
    for (const int spare_count : {0, 1}) {
      EXPECT_EQ(count_takeovers(64, 8, spare_count, phase_ns), 1) << phase_ns << " ns, spares: " << spare_count;
    }
  }
}

TEST(TakeoverRounds, ATakeoverDoesNotWaitForAHostThatBecameSilentMuchLater) {
  JobSettings settings = make_replay_settings(9);
  settings.takeover_after_ns = 5 * kSecondNs;
  SimulatedJob job(settings, kCloudNetwork);
  job.start_all_hosts();
  ASSERT_TRUE(job.run_until_step());
  job.kill_host(SimulatedJob::get_port(3));
  job.run_for(3 * kSecondNs);
  job.kill_host(SimulatedJob::get_port(6));
  job.run_for(2500 * kMillisecondNs);
  EXPECT_FALSE(job.get_latest_membership()->find_host(3));
  EXPECT_TRUE(job.get_latest_membership()->find_host(6));
}

TEST(EndTiming, NoLauncherWaitsForAHostThatHasDrained) {
  SimulatedJob job(make_replay_settings(5), {});
  job.start_all_hosts();
  ASSERT_TRUE(job.run_until_step());
  job.get_hosts().at(3)->request_drain();
  ASSERT_TRUE(job.run_until([&] { return !job.get_hosts().contains(3); }));
  ASSERT_TRUE(job.run_until_step());
  EXPECT_TRUE(job.run_to_end(200 * kMillisecondNs));
}

TEST(TakeoverPaths, NewPathsOpenWhileTheTakeoverWaits) {
  constexpr Nanoseconds kPathSetupNs = 200 * kMillisecondNs;
  EXPECT_LT(measure_takeover(64, {30}, kPathSetupNs).recovery_ns,
            measure_takeover(64, {30}).recovery_ns + kPathSetupNs / 2);
}

}  // namespace
}  // namespace rankscan::protocol
