// Hosts whose --recover-timeout expires while the job runs, or has died, elsewhere.
#include <gtest/gtest.h>

#include "fault_injector.hpp"

namespace rankscan::protocol {
namespace {

constexpr std::uint16_t kExtraPort = 100;
constexpr Nanoseconds kShortTimeoutNs = 15 * kSecondNs;

TEST(ExpiredWait, AReplacementThatWasNeverAdmittedFailsNoOtherHost) {
  SimulatedJob job(make_replay_settings(3), {});
  job.set_program({.recover_timeout_ns = kShortTimeoutNs});
  job.start_all_hosts();
  ASSERT_TRUE(job.run_until_step());
  job.start_host({1, kExtraPort});
  const std::shared_ptr<SimulatedHost> replacement = job.get_hosts().at(kExtraPort);
  job.set_partition([&](std::uint16_t source, std::uint16_t /*destination*/) {
    return source == kExtraPort && replacement->get_membership() != nullptr;
  });
  job.run_for(kShortTimeoutNs - 2 * kSecondNs);
  ASSERT_EQ(job.get_latest_membership()->epoch_count, 1);
  job.kill_host(SimulatedJob::get_port(1));
  ASSERT_TRUE(job.run_until([&] { return replacement->get_job_communicator().get_termination().has_value(); }));
  job.set_partition(nullptr);
  EXPECT_TRUE(job.run_until_step());
  EXPECT_EQ(job.get_exits().at(kExtraPort).exit_status, 1);
}

TEST(ExpiredWait, ASpareOfADeadJobExitsAlthoughNewLaunchersKeepQueryingIt) {
  SimulatedJob job(make_replay_settings(3), {});
  job.set_program({.is_step_loop = true, .recover_timeout_ns = kShortTimeoutNs});
  job.start_host({kFirstSpareHostId, kExtraPort});
  job.start_all_hosts();
  job.run_for(kSecondNs);
  job.get_hosts().at(1)->request_stop();
  ASSERT_TRUE(job.run_until([&] { return job.get_hosts().at(kExtraPort)->is_terminating(); }));
  for (const int host_id : {0, 1, 2}) job.kill_host(SimulatedJob::get_port(host_id));
  // A launcher does not join a job that is stopping.
  job.set_program({});
  job.start_host({1, SimulatedJob::get_port(1), kExtraPort});
  EXPECT_TRUE(job.run_until([&] { return !job.get_hosts().contains(kExtraPort); }, 2 * kShortTimeoutNs));
}

}  // namespace
}  // namespace rankscan::protocol
