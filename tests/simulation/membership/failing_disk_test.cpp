// A host whose stores of its durable state fail only after seconds, as when a disk reports an I/O error after retries.
#include <gtest/gtest.h>

#include "fault_scenario.hpp"
#include "simulated_job.hpp"

namespace rankscan::protocol {
namespace {

class FailingDisk : public testing::Test {
 protected:
  void start_hosts() {
    job_.start_host({.host_id = 0,
                     .port = SimulatedJob::get_port(0),
                     .draw_store_duration = [this] { return has_disk_failed_ ? 2 * kSecondNs : 0; },
                     .can_finish_store = [this] { return !has_disk_failed_; }});
    for (const int host_id : {1, 2}) job_.start_host(host_id);
  }

  bool has_disk_failed_ = false;  // That of host 0.
  SimulatedJob job_{make_replay_settings(3), {}};
};

TEST_F(FailingDisk, TheRendezvousHostStillStartsTheJob) {
  has_disk_failed_ = true;
  start_hosts();
  EXPECT_TRUE(job_.run_until_step());
}

TEST_F(FailingDisk, TheLauncherExitsWithTheOutcome) {
  start_hosts();
  ASSERT_TRUE(job_.run_until_step());
  has_disk_failed_ = true;
  ASSERT_TRUE(job_.run_to_end());
  EXPECT_EQ(job_.get_exits().at(SimulatedJob::get_port(0)).exit_status, 0);
}

TEST_F(FailingDisk, TheHostVotesOnlyOnceAStoreHasSucceeded) {
  start_hosts();
  ASSERT_TRUE(job_.run_until_step());
  has_disk_failed_ = true;
  job_.kill_host(SimulatedJob::get_port(2));
  EXPECT_FALSE(job_.run_until_step());
  has_disk_failed_ = false;
  EXPECT_TRUE(job_.run_until_step());
}

// In the first two scenarios, the tie breaker of two voters is listed and then ends, while all of its stores fail.
// See journal/bugs/membership/unstored-agent.md.
TEST(UnstoredAgent, ThatAMajorityNeedsViolatesNoProperty) {
  for (const std::uint64_t seed : {3210, 5067, 6543}) EXPECT_NO_THROW(run_fault_scenario(seed)) << "seed " << seed;
}

}  // namespace
}  // namespace rankscan::protocol
