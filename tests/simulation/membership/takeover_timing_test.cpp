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
