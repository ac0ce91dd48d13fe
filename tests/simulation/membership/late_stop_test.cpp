// See journal/bugs/termination/stop-ended-as-a-failure.md.
#include <gtest/gtest.h>

#include "simulated_job.hpp"

namespace rankscan::protocol {
namespace {

constexpr int kStoppedStatus = 143;

// The coordinator's messages to the host at port 3 can be delayed.
class LateStop : public testing::Test {
 protected:
  void SetUp() override {
    job_.set_program({.is_step_loop = true, .has_sigterm_handler = false});
    job_.start_all_hosts();
    ASSERT_TRUE(job_.run_until_step());
    job_.set_partition([this](std::uint16_t source, std::uint16_t destination) {
      return is_delayed_ && source == 1 && destination == 3;
    });
  }

  void request_stop() {
    const std::shared_ptr<SimulatedHost> first_host = job_.get_hosts().at(1);
    first_host->request_stop();
    ASSERT_TRUE(job_.run_until([&] { return first_host->get_published_action() == JobAction::kStop; }));
  }

  void fail_ranks(bool has_epoch_failed) {
    SimulatedHost& host = *job_.get_hosts().at(3);
    if (has_epoch_failed)
      host.get_job_communicator().start_view_change(job_.get_time(), {StatusCode::kRankFailed, "closed", {0}});
    host.end_ranks({OutcomeKind::kFailed, "rank 8 exited with status 1", 1});
  }

  void expect_exit_status(int exit_status) {
    is_delayed_ = false;
    ASSERT_TRUE(job_.run_until([&] { return job_.get_hosts().empty(); }, 60 * kSecondNs));
    for (const auto& [port, exit] : job_.get_exits()) EXPECT_EQ(exit.exit_status, exit_status) << port;
  }

  SimulatedJob job_{make_replay_settings(3), {}};
  bool is_delayed_ = true;
};

TEST_F(LateStop, GivesTheStatusOfAStopIfTheViewChangeArrivesLongBeforeTheDirective) {
  request_stop();
  fail_ranks(true);
  job_.run_for(400 * kMillisecondNs);
  expect_exit_status(kStoppedStatus);
}

// The ranks have learned of the stop in a call, or only a subgroup's epoch has failed.
TEST_F(LateStop, GivesTheStatusOfAStopIfRanksLeaveARunningEpoch) {
  request_stop();
  fail_ranks(false);
  job_.run_for(400 * kMillisecondNs);
  expect_exit_status(kStoppedStatus);
}

TEST_F(LateStop, DoesNotHideAFailureThatItsHostAlreadyKnows) {
  job_.get_hosts().at(1)->pause_ranks();
  fail_ranks(false);
  const std::shared_ptr<SimulatedHost> first_host = job_.get_hosts().at(1);
  is_delayed_ = false;
  ASSERT_TRUE(job_.run_until([&] { return is_failure(first_host->get_job_communicator().get_termination()); }));
  first_host->request_stop();
  expect_exit_status(1);
}

}  // namespace
}  // namespace rankscan::protocol
