// What loss costs a long vector and a job on many hosts, in simulated time.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simulation/checker.hpp"
#include "simulation/epoch.hpp"

namespace rankscan::simulation {
namespace {

// One rank on each host, which makes `call` in a loop.
Job make_job(int host_count, const CallSpec& call, int call_count) {
  Job job;
  for (int index = 0; index < call_count; ++index) {
    job.calls.push_back(call);
    job.actions.insert(job.actions.end(), {{ActionKind::kStart, index}, {ActionKind::kWait, index}});
  }
  for (int host = 0; host < host_count; ++host) {
    job.config.endpoints.push_back({host, 1, 1, host});
    job.config.endpoint_addresses.push_back(make_address(host));
    job.config.agent_addresses.push_back(make_address(host_count + host));
  }
  job.config.settings.host_count = host_count;
  return job;
}

void expect_success(const Job& job, const EpochScript& script) {
  const History history = run_epoch(job, script);
  ValueChecker(job).check_values(script, history);
  for (const RankHistory& rank : history.ranks) {
    const Status status = rank.calls.back().status.value_or(Status(StatusCode::kUnavailable, "no outcome"));
    ASSERT_TRUE(status.ok()) << "seed " << script.seed << ": " << status.message();
  }
}

// A chain of hosts, with about 25 fragments in each message.
TEST(Simulation, PipelinedScanSucceedsWithOnePercentLoss) {
  constexpr std::uint64_t kSegmentBytes = 32'768;
  Job job = make_job(12, {.collective = Collective::kExclusiveScan, .count = 16 * kSegmentBytes / sizeof(Element)}, 1);
  protocol::EpochSettings& settings = job.config.settings;
  settings.costs.latency_ns = 1e6;
  settings.costs.byte_ns = 100;
  settings.plan.algorithm = plan::Algorithm::kLinear;
  settings.plan.segment_bytes = kSegmentBytes;
  for (std::uint64_t seed = 0; seed < 5; ++seed) expect_success(job, {.seed = seed, .loss_percent = 1});
}

// Nearly every message needs a repair, and some of its fragments are then retransmitted twice.
TEST(Simulation, LongScansKeepSucceedingWithThreePercentLossOfSmallDatagrams) {
  Job job = make_job(17, {.collective = Collective::kExclusiveScanWithTotal, .count = 655'360 / sizeof(Element)}, 6);
  protocol::EpochSettings& settings = job.config.settings;
  settings.costs = {
      .latency_ns = 1.6e6, .message_overhead_ns = 1.5e5, .byte_ns = 30, .receive_buffer_bytes = 1U << 24U};
  expect_success(job, {.loss_percent = 3, .duplicate_percent = 1, .jitter_ns = 1'000'000});
}

// The hosts stall at different segments, although all have entered the call.
TEST(Simulation, TimeoutFromLossNamesNoRankAsLate) {
  Job job = make_job(6, {.collective = Collective::kExclusiveScan, .count = 200'000}, 1);
  protocol::EpochSettings& settings = job.config.settings;
  settings.costs.latency_ns = 5e6;
  settings.plan.algorithm = plan::Algorithm::kLinear;
  settings.plan.segment_bytes = 4096;
  const Status status = run_epoch(job, {.loss_percent = 20}).ranks[0].calls[0].status.value_or(Status());
  EXPECT_EQ(status.code(), StatusCode::kTimeout);
  EXPECT_THAT(std::string(status.message()), testing::HasSubstr("messages are lost"));
}

// Every step loses a message somewhere, so nearly all hosts make needless requests, which lengthen their delay.
TEST(Simulation, ManyHostsKeepSucceedingWithFivePercentLoss) {
  Job job = make_job(256, {.collective = Collective::kExclusiveScanWithTotal}, 40);
  protocol::EpochSettings& settings = job.config.settings;
  settings.costs.latency_ns = 3e6;
  settings.plan.algorithm = plan::Algorithm::kTree;
  settings.max_segment_bytes = 4096;
  expect_success(job, {.loss_percent = 5});
}

}  // namespace
}  // namespace rankscan::simulation
