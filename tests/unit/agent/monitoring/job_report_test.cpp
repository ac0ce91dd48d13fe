#include "agent/monitoring/job_report.hpp"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

namespace rankscan::agent {
namespace {

using protocol::EvictionReason;
using protocol::HostPhase;

TEST(JobReport, ListsDrainingHostsAndOnlyCurrentQuarantines) {
  protocol::JobReport report{
      .activities = {{4, HostPhase::kDraining}, {0, HostPhase::kRunning}, {1, HostPhase::kDraining}}};
  protocol::PolicyState& policy = report.membership.policy;
  policy.add_eviction({2, EvictionReason::kCrashLoop});
  policy = policy.make_successor(protocol::kFirstQuarantineNs);
  policy.add_eviction({3, EvictionReason::kBrokenLink});
  const nlohmann::ordered_json status = convert_to_json(report);
  EXPECT_EQ(status.at("draining_hosts").dump(), "[1,4]");
  EXPECT_EQ(status.at("quarantined_hosts").dump(), R"([{"host":3,"cause":"broken link","remaining_seconds":30.0}])");
  EXPECT_THAT(format_metrics(report), testing::HasSubstr("\nrankscan_quarantined_hosts 1\n"));
}

TEST(JobReport, HasNoCounterUntilItsValueIsKnown) {
  protocol::JobReport report{.activities = {{0, HostPhase::kStarting}}};
  EXPECT_THAT(format_metrics(report), testing::Not(testing::HasSubstr("_total")));
  report.membership.hosts.resize(1);
  report.is_call_count_known = true;
  for (const std::string name : {"calls", "recoveries", "evictions"}) {
    EXPECT_THAT(format_metrics(report), testing::HasSubstr("\nrankscan_" + name + "_total 0\n"));
  }
}

TEST(JobReport, TheMetricsHaveTheStageAndTheWaitAsEscapedLabels) {
  using testing::HasSubstr;
  protocol::JobReport report{.activities = {{}}};
  EXPECT_THAT(format_metrics(report), testing::Not(HasSubstr("\nrankscan_waiting{")));
  report.progress = {.completed_step_count = 10,
                     .step_count = 30,
                     .steps_per_second = 4,
                     .stage = "parse",
                     .wait_description = "a\\\"z\xff"};
  const std::string metrics = format_metrics(report);
  EXPECT_THAT(metrics, HasSubstr("\nrankscan_stage{name=\"parse\"} 1\n"));
  EXPECT_THAT(metrics, HasSubstr("\nrankscan_waiting{for=\"a\\\\\\\"z\uFFFD\"} 1\n"));
  EXPECT_THAT(metrics, HasSubstr("\nrankscan_remaining_seconds 5\n"));
}

}  // namespace
}  // namespace rankscan::agent
