// What loss and slow links cost long vectors and jobs on many hosts, in simulated time.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "protocol/messaging/path_mtu.hpp"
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

// Returns the time at which the last call ended.
Nanoseconds expect_success(const Job& job, const EpochScript& script) {
  const History history = run_epoch(job, script);
  ValueChecker(job).check_values(script, history);
  for (const RankHistory& rank : history.ranks) {
    const Status status = rank.calls.back().status.value_or(Status(StatusCode::kUnavailable, "no outcome"));
    EXPECT_TRUE(status.ok()) << "seed " << script.seed << ": " << status.message();
  }
  return history.ranks.front().calls.back().end_time;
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

// Every execution loses a message somewhere, so nearly all hosts make needless requests, which lengthen their delay.
TEST(Simulation, ManyHostsKeepSucceedingWithFivePercentLoss) {
  Job job = make_job(256, {.collective = Collective::kExclusiveScanWithTotal}, 40);
  protocol::EpochSettings& settings = job.config.settings;
  settings.costs.latency_ns = 3e6;
  settings.plan.algorithm = plan::Algorithm::kTree;
  settings.max_segment_bytes = 4096;
  expect_success(job, {.loss_percent = 5});
}

// The deadline is at 875 ms. See journal/bugs/network/partition-that-ends-near-the-deadline.md.
TEST(KnownIssueSimulation, CallsSucceedIfAPartitionEnds150MillisecondsBeforeTheDeadline) {
  Job job = make_job(5, {.collective = Collective::kExclusiveScan}, 3);
  job.config.settings.costs.latency_ns = 8e6;
  set_timeout(job.config.settings, 2000 * kMillisecond);
  int timeout_count = 0;
  for (int boundary = 0; boundary < 10; ++boundary) {
    expect_success(job, {.faults = {{FaultKind::kInboundPartition, 500 * kMillisecond, boundary}}});
    const History history = run_epoch(job, {.faults = {{FaultKind::kInboundPartition, 725 * kMillisecond, boundary}}});
    const StatusCode code = history.ranks.front().calls.back().status.value_or(Status()).code();
    EXPECT_THAT(code, testing::AnyOf(StatusCode::kOk, StatusCode::kTimeout));
    timeout_count += code == StatusCode::kTimeout ? 1 : 0;
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(timeout_count, 0), "timeout_count");
}

class SimulatedLink : public testing::TestWithParam<bool> {
 protected:
  static constexpr int kHostCount = 5;
  static constexpr int kCallCount = 16;
  static constexpr std::uint64_t kVectorBytes = 262'144;
  static constexpr double kLinkBytes = kVectorBytes * kCallCount * (kHostCount - 1);

  // In each call, every host sends its vector to all others at once. Returns the simulated time.
  static double run_all_to_all(const EpochScript& script) {
    Job job = make_job(
        kHostCount,
        {.collective = Collective::kAllReduce, .count = kVectorBytes / sizeof(Element), .is_element_wise = false},
        kCallCount);
    protocol::EpochSettings& settings = job.config.settings;
    settings.costs.latency_ns = 5e5;
    settings.costs.receive_buffer_bytes = 1U << 24U;
    settings.plan.algorithm = plan::Algorithm::kButterfly;
    settings.plan.radix = kHostCount;
    return static_cast<double>(expect_success(job, script));
  }

  Bottleneck link{.host = 1, .is_outbound = GetParam()};
};

INSTANTIATE_TEST_SUITE_P(Directions, SimulatedLink, testing::Bool(),
                         [](const auto& test) { return test.param ? "Outbound" : "Inbound"; });

TEST_P(SimulatedLink, CarriesFourFifthsOfItsRateAndDropsLittle) {
  for (const Nanoseconds queue_ns : {2'000'000, 20'000'000}) {
    Bottleneck slow_link = link;
    slow_link.queue_ns = queue_ns;
    EXPECT_GT(kLinkBytes * static_cast<double>(link.byte_ns) / run_all_to_all({.bottleneck = &slow_link}), 0.8)
        << queue_ns;
    EXPECT_LT(static_cast<double>(slow_link.dropped_bytes) / kLinkBytes, 0.25) << queue_ns;
  }
}

TEST_P(SimulatedLink, IsSharedWithATcpFlow) {
  link.has_tcp_flow = true;
  run_all_to_all({.bottleneck = &link});
  const double tcp_share = static_cast<double>(link.tcp_bytes) / static_cast<double>(link.forwarded_bytes);
  EXPECT_GT(tcp_share, 1.0 / 3);
  EXPECT_LT(tcp_share, 0.8);
}

TEST_P(SimulatedLink, KeepsAShortQueueEvenIfItNeverDrops) {
  link.byte_ns = 640;
  link.queue_ns = kNever;
  const double duration_ns = run_all_to_all({.bottleneck = &link});
  EXPECT_GT(kLinkBytes * static_cast<double>(link.byte_ns) / duration_ns, 0.8);
  EXPECT_LT(static_cast<double>(link.long_queue_time) / duration_ns, 0.5);
}

TEST_P(SimulatedLink, KeepsItsRateWithOnePercentRandomLoss) {
  link.byte_ns = 8;
  Bottleneck lossy_link = link;
  EXPECT_LT(run_all_to_all({.loss_percent = 1, .bottleneck = &lossy_link}) / run_all_to_all({.bottleneck = &link}),
            1.5);
}

TEST_P(SimulatedLink, GetsTheGreatestDatagramsThatItsMtuPermits) {
  link.max_datagram_bytes = 1450 - protocol::kPacketOverheadBytes;
  EXPECT_GT(kLinkBytes * static_cast<double>(link.byte_ns) / run_all_to_all({.bottleneck = &link}), 0.8);
  EXPECT_GT(static_cast<double>(link.full_datagram_bytes) / kLinkBytes, 0.9);
}

}  // namespace
}  // namespace rankscan::simulation
