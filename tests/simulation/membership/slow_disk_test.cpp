// Agents whose stores of their durable state take a long time.
#include <gtest/gtest.h>

#include "simulated_job.hpp"

namespace rankscan::protocol {
namespace {

class SlowDisk : public testing::TestWithParam<int> {
 protected:
  // `get_store_duration` takes a host identifier.
  void start_job(const std::function<Nanoseconds(int)>& get_store_duration) {
    job_.set_program({.is_step_loop = true});
    for (int host_id = 0; host_id < GetParam(); ++host_id) {
      HostCommand command{host_id, SimulatedJob::get_port(host_id)};
      command.draw_store_duration = [host_id, get_store_duration] { return get_store_duration(host_id); };
      job_.start_host(command);
    }
    ASSERT_TRUE(job_.run_until_step());
    EXPECT_EQ(job_.get_timeout_count(), 0);
  }

  void expect_takeover_of_only_host_zero() {
    job_.kill_host(SimulatedJob::get_port(0));
    ASSERT_TRUE(job_.run_until_step());
    EXPECT_EQ(job_.get_latest_membership()->hosts.size(), GetParam() - 1);
    EXPECT_EQ(job_.get_latest_membership()->epoch_count, 2);
    ASSERT_TRUE(job_.run_to_end());
    for (int host_id = 1; host_id < GetParam(); ++host_id) {
      EXPECT_EQ(job_.get_exits().at(SimulatedJob::get_port(host_id)).exit_status, 0);
    }
  }

  SimulatedJob job_{make_replay_settings(GetParam()), {}};
};

TEST_P(SlowDisk, OneHostWhoseStoresExceedTheTimeoutFailsNoCall) {
  start_job([](int host_id) { return host_id == 2 ? 3 * kSecondNs : 0; });
  expect_takeover_of_only_host_zero();
}

TEST_P(SlowDisk, HostWhoseDiskBecomesSlowKeepsItsRanksInARecovery) {
  Nanoseconds duration_ns = 0;
  start_job([&](int host_id) { return host_id == GetParam() - 1 ? duration_ns : 0; });
  duration_ns = 1900 * kMillisecondNs;
  job_.get_hosts().at(SimulatedJob::get_port(0))->kill_rank();
  ASSERT_TRUE(job_.run_until_step());
  EXPECT_EQ(job_.get_latest_membership()->hosts.size(), GetParam());
  EXPECT_EQ(job_.get_latest_membership()->epoch_count, 2);
}

TEST_P(SlowDisk, DisksThatBecomeBusyAfterTheStartCostNoRunningHostItsRanks) {
  Nanoseconds max_duration_ns = 1;
  start_job([&](int /*host_id*/) { return job_.draw_below(max_duration_ns); });
  max_duration_ns = 2 * kSecondNs;
  expect_takeover_of_only_host_zero();
}

// Host 0 coordinates, so its own stores must not delay the polls either.
TEST_P(SlowDisk, SlowStoresOnAMinorityDoNotDelayARecovery) {
  Nanoseconds duration_ns = 0;
  start_job([&](int host_id) { return host_id < (GetParam() - 1) / 2 ? duration_ns : 0; });
  duration_ns = 30 * kSecondNs;
  job_.get_hosts().at(SimulatedJob::get_port(1))->kill_rank();
  EXPECT_TRUE(job_.run_until_step(200 * kMillisecondNs));
}

TEST_P(SlowDisk, NoMembershipIsChosenBeforeAMajorityHasStoredItsPromiseAndItsAcceptance) {
  Nanoseconds duration_ns = 0;
  start_job([&](int host_id) { return host_id <= GetParam() / 2 ? duration_ns : 0; });
  duration_ns = 5 * kSecondNs;
  job_.get_hosts().at(SimulatedJob::get_port(1))->kill_rank();
  job_.run_for(2 * duration_ns);
  EXPECT_EQ(job_.get_latest_membership()->version.generation, 1);
  EXPECT_TRUE(job_.run_until_step(kSecondNs));
}

INSTANTIATE_TEST_SUITE_P(HostCounts, SlowDisk, testing::Values(3, 16, 64), testing::PrintToStringParamName());

}  // namespace
}  // namespace rankscan::protocol
