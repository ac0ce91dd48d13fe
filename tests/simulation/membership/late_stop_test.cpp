// See journal/bugs/termination/stop-ended-as-a-failure.md.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "simulated_job.hpp"

namespace rankscan::protocol {
namespace {

// The ranks at port 3 fail because those at port 1 have obeyed a stop. Returns the exit status at port 1.
int run_stop(bool is_directive_late) {
  SimulatedJob job(make_replay_settings(3), {});
  job.set_program({.is_step_loop = true, .has_sigterm_handler = false});
  job.start_all_hosts();
  EXPECT_TRUE(job.run_until_step());
  job.set_partition([&](std::uint16_t source, std::uint16_t destination) {
    return is_directive_late && source == 1 && destination == 3;
  });
  const std::shared_ptr<SimulatedHost> first_host = job.get_hosts().at(1);
  first_host->request_stop();
  EXPECT_TRUE(job.run_until([&] { return first_host->get_published_action() == JobAction::kStop; }));
  SimulatedHost& late_host = *job.get_hosts().at(3);
  late_host.get_job_communicator().start_view_change(job.get_time(), {StatusCode::kRankFailed, "closed", {0}});
  late_host.end_ranks({OutcomeKind::kFailed, "rank 4 exited with status 1", 1});
  job.run_for(400 * kMillisecondNs);
  is_directive_late = false;
  EXPECT_TRUE(job.run_until([&] { return job.get_hosts().empty(); }, 60 * kSecondNs));
  return job.get_exits().at(1).exit_status;
}

TEST(KnownIssueLateStop, GivesTheStatusOfAStop) {
  constexpr int kStoppedStatus = 143;
  ASSERT_EQ(run_stop(false), kStoppedStatus);
  const int exit_status = run_stop(true);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(exit_status, kStoppedStatus), "exit_status");
}

}  // namespace
}  // namespace rankscan::protocol
