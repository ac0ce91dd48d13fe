// A step loop with the default timeout and --takeover-after auto, in simulated time.
#include <gtest/gtest.h>

#include "fault_injector.hpp"
#include "fault_scenario.hpp"

namespace rankscan::protocol {
namespace {

constexpr Nanoseconds kMaxFailoverNs = 750 * kMillisecondNs;

class EarlySuspicion : public testing::TestWithParam<int> {
 protected:
  static JobSettings make_default_settings() {
    JobSettings settings = make_replay_settings(GetParam());
    settings.has_default_timeout = settings.is_takeover_automatic = true;
    return settings;
  }

  void start_job(const JobSettings& settings = make_default_settings(), bool is_step_loop = true,
                 const NetworkModel& model = kCloudNetwork) {
    job_ = std::make_unique<SimulatedJob>(settings, model);
    job_->set_program({.is_step_loop = is_step_loop});
    job_->start_all_hosts();
    ASSERT_TRUE(job_->run_until_step());
    job_->run_for(kSecondNs);
  }

  [[nodiscard]] std::uint32_t get_epoch_count() const { return job_->get_latest_membership()->epoch_count; }
  [[nodiscard]] int get_host_count() const { return static_cast<int>(job_->get_latest_membership()->hosts.size()); }

  std::unique_ptr<SimulatedJob> job_;
};

TEST_P(EarlySuspicion, ALostHostIsTakenOverBeforeTheDeadlineOfACall) {
  for (const int host_id : {0, 1, GetParam() - 1}) {
    start_job();
    job_->run_for(host_id * 7 * kMillisecondNs);
    job_->kill_host(SimulatedJob::get_port(host_id));
    EXPECT_TRUE(job_->run_until_step(kMaxFailoverNs)) << "host " << host_id;
    EXPECT_EQ(get_host_count(), GetParam() - 1);
  }
}

TEST_P(EarlySuspicion, AMinorityThatIsCutOffIsTakenOverInOneRecovery) {
  start_job();
  const int lost_count = std::max(1, GetParam() / 8);
  std::set<std::uint16_t> side;
  for (int host_id = 1; host_id <= lost_count; ++host_id) side.insert(SimulatedJob::get_port(host_id));
  partition_ports(*job_, side);
  EXPECT_TRUE(job_->run_until_step(kSecondNs));
  EXPECT_EQ(get_host_count(), GetParam() - lost_count);
  EXPECT_EQ(get_epoch_count(), 2);
}

TEST_P(EarlySuspicion, APauseOf400MillisecondsEndsNoEpoch) {
  start_job();
  for (int host_id = 0; host_id < std::min(GetParam(), 8); ++host_id) {
    job_->pause_agent(SimulatedJob::get_port(host_id), 400 * kMillisecondNs);
    job_->run_for(1013 * kMillisecondNs);
  }
  EXPECT_EQ(get_epoch_count(), 1);
}

TEST_P(EarlySuspicion, APauseOfAllHostsEndsNoEpoch) {
  start_job();
  for (int host_id = 0; host_id < GetParam(); ++host_id) {
    job_->pause_agent(SimulatedJob::get_port(host_id), (600 + host_id * 600 / GetParam()) * kMillisecondNs);
  }
  job_->run_for(3 * kSecondNs);
  EXPECT_EQ(get_epoch_count(), 1);
}

TEST_P(EarlySuspicion, AHostThatHasBeenLateMayBeSilentForLonger) {
  start_job();
  for (const int pause_ms : {300, 700}) {
    job_->pause_agent(SimulatedJob::get_port(1), pause_ms * kMillisecondNs);
    job_->run_for(kSecondNs);
  }
  EXPECT_EQ(get_epoch_count(), 1);
}

TEST_P(EarlySuspicion, AHostWhoseNetworkHasStalledMayBeSilentForLonger) {
  start_job();
  for (const int stall_ms : {350, 900}) {
    partition_ports(*job_, {2}, /*directions=*/1);
    job_->run_for(stall_ms * kMillisecondNs);
    job_->set_partition(nullptr);
    job_->run_for(5 * kSecondNs);
  }
  EXPECT_EQ(get_epoch_count(), 1);
}

TEST_P(EarlySuspicion, TheLatenessOfOneHostDoesNotDelayTheTakeoverOfAnother) {
  start_job();
  job_->pause_agent(2, 400 * kMillisecondNs);
  job_->run_for(kSecondNs);
  job_->kill_host(3);
  EXPECT_TRUE(job_->run_until_step(kMaxFailoverNs));
}

TEST_P(EarlySuspicion, LostDatagramsEndNoEpoch) {
  NetworkModel model = kCloudNetwork;
  model.loss_probability = 0.1;
  start_job(make_default_settings(), true, model);
  job_->run_for(20 * kSecondNs);
  EXPECT_EQ(get_epoch_count(), 1);
}

TEST_P(EarlySuspicion, OneObserverEndsNoEpoch) {
  start_job();
  job_->get_hosts().at(1)->mislead_detector(SimulatedJob::get_port(2), 3 * kSecondNs, /*is_port_closed=*/true);
  job_->run_for(4 * kSecondNs);
  EXPECT_EQ(get_epoch_count(), 1);
}

TEST_P(EarlySuspicion, AFalselySuspectedHostKeepsItsRanksIfItResponds) {
  start_job();
  for (const auto& [port, host] : job_->get_hosts()) host->mislead_detector(2, 460 * kMillisecondNs, true);
  job_->run_for(2 * kSecondNs);
  EXPECT_TRUE(job_->run_until_step());
  EXPECT_GT(get_epoch_count(), 1);
  EXPECT_EQ(get_host_count(), GetParam());
}

TEST_P(EarlySuspicion, PlainCallsAndAnExplicitTimeoutKeepTheirDeadline) {
  for (const bool is_step_loop : {false, true}) {
    JobSettings settings = make_default_settings();
    settings.has_default_timeout = !is_step_loop;
    start_job(settings, is_step_loop);
    job_->pause_agent(SimulatedJob::get_port(1), 1380 * kMillisecondNs);
    job_->run_for(3 * kSecondNs);
    EXPECT_EQ(get_epoch_count(), 1) << is_step_loop;
  }
}

TEST_P(EarlySuspicion, AnExplicitTakeoverDelayIsAwaited) {
  JobSettings settings = make_default_settings();
  settings.is_takeover_automatic = false;
  start_job(settings);
  job_->pause_agent(SimulatedJob::get_port(1), 1900 * kMillisecondNs);
  job_->run_for(3 * kSecondNs);
  EXPECT_EQ(get_epoch_count(), 2);
  EXPECT_EQ(get_host_count(), GetParam());
}

INSTANTIATE_TEST_SUITE_P(HostCounts, EarlySuspicion, testing::Values(3, 8, 64), testing::PrintToStringParamName());

class LargeJobSuspicion : public EarlySuspicion {
 protected:
  // As in the product, no call reaches its deadline before a host is suspected.
  void SetUp() override {
    job_ = std::make_unique<SimulatedJob>(make_default_settings(), kCloudNetwork);
    job_->set_program({.is_step_loop = true, .call_deadline_ns = kSupervisedTimeoutNs});
    job_->start_all_hosts();
    ASSERT_TRUE(job_->run_until_step());
    job_->run_for(kSecondNs);
  }
};

// As when all hosts begin to send to each other.
TEST_P(LargeJobSuspicion, ASuddenSilenceOfManyHostsEndsNoEpoch) {
  std::set<std::uint16_t> side;
  for (int host_id = 0; host_id < GetParam(); host_id += 20) side.insert(SimulatedJob::get_port(host_id));
  partition_ports(*job_, side);
  job_->run_for(1500 * kMillisecondNs);
  job_->set_partition(nullptr);
  job_->run_for(kSecondNs);
  EXPECT_EQ(get_epoch_count(), 1);
}

TEST_P(LargeJobSuspicion, OnlyTheLostHostsLoseTheirRanksIfAnotherIsSilentInTheRecovery) {
  for (int host_id = 10; host_id <= 100; host_id += 10) job_->kill_host(SimulatedJob::get_port(host_id));
  const Nanoseconds timeout_ns = compute_min_suspicion_timeout(GetParam());
  job_->run_for(timeout_ns - 100 * kMillisecondNs);
  job_->pause_agent(SimulatedJob::get_port(205), timeout_ns - 100 * kMillisecondNs);
  EXPECT_TRUE(job_->run_until_step(3 * timeout_ns));
  EXPECT_EQ(get_host_count(), GetParam() - 10);
}

INSTANTIATE_TEST_SUITE_P(HostCounts, LargeJobSuspicion, testing::Values(384), testing::PrintToStringParamName());

TEST(FalseSuspicion, SeededFaultsViolateNoProperty) {
  for (std::uint64_t seed = kFirstSupervisedSeed; seed < kFirstSupervisedSeed + 40; ++seed) {
    ASSERT_NO_THROW(run_fault_scenario(seed, 0, false, /*has_stages=*/seed % 2 == 0)) << "seed " << seed;
  }
}

// In this scenario, a host replaces one that is draining, and is drained itself much later.
TEST(Drain, ThatOfAPredecessorDoesNotShortenTheWaitForAnAcknowledgement) {
  EXPECT_NO_THROW(run_fault_scenario(kFirstSupervisedSeed + 249));
}

}  // namespace
}  // namespace rankscan::protocol
