// Calls that return after their timeout, or without the outcome that the other hosts have agreed on.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "unit/protocol/engine/reducing_host.hpp"

namespace rankscan::protocol {
namespace {

constexpr Nanoseconds kTimeoutNs = EpochSettings().timeout_ns;

// The rank runs once in each `interval_ns`, until its call has an outcome or `end_time` has passed.
void wait_for_outcome(ReducingHost& host, Nanoseconds interval_ns, Nanoseconds end_time = 10 * kTimeoutNs) {
  for (host.run_timers(); !host.is_finished && host.now < end_time; host.run_timers()) host.now += interval_ns;
}

StatusCode wait_for_status_code(ReducingHost& host, Nanoseconds interval_ns = kTimeoutNs / 100) {
  wait_for_outcome(host, interval_ns);
  EXPECT_TRUE(host.is_finished);
  return host.is_finished ? host.complete_call().code() : StatusCode::kOk;
}

TEST(LateOutcome, ARankWithoutAnAgentReturnsTheRemoteDecisionWithinTheTimeout) {
  ReducingHost host({.host_count = 2});
  host.remote_decision = {.commit_index = 0, .code = StatusCode::kRankFailed};
  EXPECT_EQ(wait_for_status_code(host), StatusCode::kRankFailed);
  EXPECT_LE(host.now, kTimeoutNs);
}

// See journal/bugs/calls/stopped-agent.md.
TEST(KnownIssueLateOutcome, ARankWithoutAnAgentFinishesACallThatOtherHostsHaveCommitted) {
  ReducingHost host({.host_count = 2});
  host.remote_decision = {.commit_index = 1, .code = StatusCode::kRankFailed};
  const StatusCode code = wait_for_status_code(host);
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(code, StatusCode::kNoQuorum), "kNoQuorum");
}

TEST(KnownIssueLateOutcome, ARankWithoutAnAgentOrATimeoutReturnsTheRemoteDecision) {
  ReducingHost host({.host_count = 2, .timeout_ns = kNever});
  host.remote_decision = {.commit_index = 0, .code = StatusCode::kRankFailed};
  wait_for_outcome(host, kTimeoutNs / 10, 100 * kTimeoutNs);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(host.is_finished), "host.is_finished");
  host.publish_decision(*host.remote_decision);
  EXPECT_EQ(wait_for_status_code(host), StatusCode::kRankFailed);
}

// See journal/bugs/calls/late-return-without-a-core.md. The rank runs at the instant of its timeout too.
TEST(KnownIssueLateOutcome, ARankThatWaitsLongForACoreReturnsWithinTheTimeout) {
  ReducingHost prompt_host({.host_count = 2});
  ASSERT_EQ(wait_for_status_code(prompt_host), StatusCode::kNoQuorum);
  ASSERT_LE(prompt_host.now, kTimeoutNs);
  ReducingHost host({.host_count = 2});
  ASSERT_EQ(wait_for_status_code(host, kTimeoutNs / 4), StatusCode::kNoQuorum);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(host.now, kTimeoutNs), "host.now");
}

// See journal/decisions/survivors.md. Host 0 receives no datagram of the call, and repairs it with 7 applications.
TEST(KnownIssueLateOutcome, ARepairUnderSurvivorsEndsWithinTheTimeout) {
  constexpr int kHostCount = 8;
  std::deque<ReducingHost> hosts;
  for (int index = 0; index < kHostCount; ++index) {
    hosts.emplace_back(
        EpochSettings{.host = index, .host_count = kHostCount, .plan = {.agreement = Agreement::kSurvivors}});
  }
  for (int round = 0; round < kHostCount; ++round) {
    for (int index = 1; index < kHostCount; ++index) {
      for (ReducingHost& sender : hosts) hosts[index].receive_from(sender);
    }
  }
  const auto repair_host = std::ranges::find(hosts, true, &ReducingHost::is_finished);
  ASSERT_NE(repair_host, hosts.end());
  ReducingHost& host = hosts[0];
  host.run_timers();
  const Decision decision{
      .commit_index = 1, .code = StatusCode::kRankFailed, .repair_host = static_cast<int>(repair_host - hosts.begin())};
  repair_host->publish_decision(decision);
  host.publish_decision(decision);
  ASSERT_FALSE(host.is_finished);
  host.application_ns = kTimeoutNs / 4;
  for (int round = 0; round < 2; ++round) {
    host.run_agent(*repair_host);
    repair_host->run_agent(host);
  }
  ASSERT_EQ(wait_for_status_code(host), StatusCode::kOk);
  ASSERT_EQ(host.total[0], 36U);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(host.now, kTimeoutNs), "host.now");
}

}  // namespace
}  // namespace rankscan::protocol
