// A majority gives a vote to each learner without waiting for an epoch.
#include <gtest/gtest.h>

#include "simulated_job.hpp"

namespace rankscan::protocol {
namespace {

constexpr Nanoseconds kReplacementIntervalNs = 3 * kSecondNs;

JobSettings make_fixed_settings(int host_count) {
  JobSettings settings = make_replay_settings(host_count);
  settings.takeover_after_ns = kNever;
  return settings;
}

bool is_voter(const SimulatedJob& job, int host_id) {
  return job.get_hosts().at(SimulatedJob::get_port(host_id))->get_job_communicator().get_formation().is_voter();
}

TEST(Admission, AllOtherHostsMayBeReplacedInTurnWhileOneIsDown) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    SCOPED_TRACE(seed);
    SimulatedJob job(make_fixed_settings(5), {.loss_probability = seed % 2 == 0 ? 0.1 : 0, .seed = seed});
    job.start_all_hosts();
    ASSERT_TRUE(job.run_until_step());
    const std::uint64_t job_id = job.get_latest_membership()->job_id;
    HostCommand lost_command = job.get_hosts().at(SimulatedJob::get_port(4))->get_command();
    job.kill_host(lost_command.port);
    for (int index = 0; index < 8; ++index) {
      const int host_id = static_cast<int>((seed + index) % 4);
      job.start_host({host_id, SimulatedJob::get_port(host_id), SimulatedJob::get_port((host_id + 1) % 4)});
      job.run_for(kReplacementIntervalNs);
      ASSERT_TRUE(is_voter(job, host_id)) << index;
    }
    lost_command.launcher_id = 0;
    job.start_host(lost_command);
    ASSERT_TRUE(job.run_until_step());
    EXPECT_EQ(job.get_latest_membership()->job_id, job_id);
  }
}

TEST(Admission, AMinorityAdmitsNobody) {
  SimulatedJob job(make_fixed_settings(5), {});
  job.start_all_hosts();
  ASSERT_TRUE(job.run_until_step());
  const MembershipVersion version = job.get_latest_membership()->version;
  job.kill_host(SimulatedJob::get_port(4));
  for (const int host_id : {2, 3}) job.start_host(host_id);
  job.run_for(30 * kSecondNs);
  EXPECT_EQ(job.get_latest_membership()->version, version);
}

TEST(Admission, ItDoesNotRestartTheWaitForATakeover) {
  JobSettings settings = make_replay_settings(5);
  settings.takeover_after_ns = 10 * kSecondNs;
  SimulatedJob job(settings, {});
  job.start_all_hosts();
  ASSERT_TRUE(job.run_until_step());
  job.kill_host(SimulatedJob::get_port(4));
  for (const int host_id : {3, 2}) {
    job.run_for(4 * kSecondNs);
    job.start_host(host_id);
  }
  EXPECT_TRUE(job.run_until_step(4 * kSecondNs));
}

TEST(Admission, AHostThatReturnsWithoutRanksVotesWhileAnotherIsDown) {
  JobSettings settings = make_replay_settings(5);
  settings.takeover_after_ns = 10 * kSecondNs;
  SimulatedJob job(settings, {});
  job.start_all_hosts();
  ASSERT_TRUE(job.run_until_step());
  job.kill_host(SimulatedJob::get_port(4));
  ASSERT_TRUE(job.run_until_step());
  job.kill_host(SimulatedJob::get_port(3));
  job.start_host(4);
  job.run_for(kReplacementIntervalNs);
  EXPECT_TRUE(is_voter(job, 4));
}

}  // namespace
}  // namespace rankscan::protocol
