// A membership is chosen only by hosts whose FormationOptions::prepare_acceptance has succeeded.
#include <gtest/gtest.h>

#include "fault_scenario.hpp"
#include "simulated_job.hpp"

namespace rankscan::protocol {
namespace {

TEST(PreparedAcceptance, ATakeoverWaitsForAMajorityOfPreparedHostsOnly) {
  std::set<int> unprepared_hosts{2, 3};
  SimulatedJob job(make_replay_settings(5), {});
  job.start_all_hosts();
  ASSERT_TRUE(job.run_until_step());
  for (const int host_id : unprepared_hosts) {
    Formation& formation = job.get_hosts().at(SimulatedJob::get_port(host_id))->get_job_communicator().get_formation();
    formation.set_acceptance_handler([&, host_id](Nanoseconds /*now*/) { return !unprepared_hosts.contains(host_id); });
  }
  const MembershipVersion version = job.get_latest_membership()->version;
  job.kill_host(SimulatedJob::get_port(4));
  job.run_for(15 * kSecondNs);
  EXPECT_EQ(job.get_latest_membership()->version, version);
  unprepared_hosts.erase(2);
  EXPECT_TRUE(job.run_until_step());
}

}  // namespace
}  // namespace rankscan::protocol
