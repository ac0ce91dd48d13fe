// Agents that are blocked while they store their durable state.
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
      command.can_store = [this, host_id, get_store_duration] {
        job_.block_agent(SimulatedJob::get_port(host_id), get_store_duration(host_id));
        return true;
      };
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

// The paths are still warm, so only the store keeps the slow host from being ready at once.
TEST_P(SlowDisk, EpochStartsOnlyAfterAllHostsHaveStoredItsMembership) {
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

INSTANTIATE_TEST_SUITE_P(HostCounts, SlowDisk, testing::Values(3, 16, 64), testing::PrintToStringParamName());

}  // namespace
}  // namespace rankscan::protocol
