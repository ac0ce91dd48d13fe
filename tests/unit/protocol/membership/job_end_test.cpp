// When a coordinator may propose the outcome of a job.
#include <gtest/gtest.h>

#include "protocol/membership/formation_coordinator.hpp"
#include "protocol/membership/rank_assignment.hpp"

namespace rankscan::protocol {
namespace {

constexpr Nanoseconds kSecondNs = 1'000'000'000;

// Hosts 0 and 1 have all ranks, and the idle voters 2 to 4, which respond, are a majority.
class JobEnd : public testing::Test {
 protected:
  JobEnd() {
    membership.hosts = {{0, 1}, {1, 1}};
    membership.idle_hosts = {{{2, 1}, true}, {{3, 1}, true}, {{4, 1}, true}};
    for (const IdleHost& host : membership.idle_hosts)
      responses.push_back({.peer = host.peer, .role = HostRole::kVoter});
    set_placement(membership, {0, 1});
    coordinator.emplace(now, now, options, membership, now);
  }

  // For 10 s, each host of `responses` answers every poll and accepts every proposal. Returns the last poll.
  Poll run_polls() {
    Poll last_poll;
    for (const Nanoseconds end_time = now + 10 * kSecondNs; now < end_time; now += kSecondNs / 10) {
      for (HostResponse& response : responses) {
        ++response.sequence;
        response.has_accepted = true;
        coordinator->on_response(now, response);
      }
      last_poll = coordinator->on_tick(now, std::nullopt, {.outcome_time = 0}).value_or(last_poll);
    }
    return last_poll;
  }

  Nanoseconds now = kSecondNs;
  std::vector<HostResponse> responses;
  FormationOptions options{.rank_count = 2, .host_count = 5, .generate_random_id = [] { return 1; }};
  Membership membership{.job_id = 1, .version = {1, 1}, .epoch_count = 1};
  std::optional<FormationCoordinator> coordinator;
};

// An outcome would let a new job start while the ranks of this one continue behind a partition.
TEST_F(JobEnd, AStoppedLearnerAndIdleVotersDoNotEndAJobWhoseRanksMayRun) {
  const HostState stopped{.termination = TerminationReason{.is_stop = true},
                          .is_finished = true,
                          .result = JobOutcome{.kind = OutcomeKind::kStopped}};
  responses.push_back({.peer = {0, 2}, .role = HostRole::kLearner, .state = stopped});
  run_polls();
  EXPECT_EQ(coordinator->get_chosen_update(), nullptr);

  responses.push_back({.peer = membership.hosts[1], .role = HostRole::kVoter, .state = stopped});
  run_polls();
  ASSERT_NE(coordinator->get_chosen_update(), nullptr);
  EXPECT_TRUE(coordinator->get_chosen_update()->ended_job);
}

TEST_F(JobEnd, ALearnersFailureDoesNotSpreadInAJobWhoseRanksMayRun) {
  const HostState failed{.termination = TerminationReason{"failed", EXIT_FAILURE}};
  responses.push_back({.peer = {0, 2}, .role = HostRole::kLearner, .state = failed});
  EXPECT_FALSE(run_polls().summary.termination);

  responses.push_back({.peer = membership.hosts[1], .role = HostRole::kVoter, .state = {.is_waiting = true}});
  EXPECT_TRUE(run_polls().summary.termination);
}

}  // namespace
}  // namespace rankscan::protocol
