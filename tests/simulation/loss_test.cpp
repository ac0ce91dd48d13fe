// What loss costs a long vector, in simulated time.
#include <gtest/gtest.h>

#include "simulation/checker.hpp"
#include "simulation/epoch.hpp"

namespace rankscan::simulation {
namespace {

// One pipelined scan along a chain of hosts, with about 25 fragments in each message.
Job make_pipelined_job() {
  constexpr int kHostCount = 12;
  constexpr std::uint64_t kSegmentBytes = 32'768;
  Job job{.calls = {{.collective = Collective::kExclusiveScan, .count = 16 * kSegmentBytes / sizeof(Element)}},
          .actions = {{ActionKind::kStart, 0}, {ActionKind::kWait, 0}}};
  for (int host = 0; host < kHostCount; ++host) {
    job.config.endpoints.push_back({host, 1, 1, host});
    job.config.endpoint_addresses.push_back(make_address(host));
    job.config.agent_addresses.push_back(make_address(kHostCount + host));
  }
  protocol::EpochSettings& settings = job.config.settings;
  settings.host_count = kHostCount;
  settings.costs.latency_ns = 1e6;
  settings.costs.byte_ns = 100;
  settings.plan.algorithm = plan::Algorithm::kLinear;
  settings.plan.segment_bytes = kSegmentBytes;
  return job;
}

TEST(Simulation, PipelinedScanSucceedsWithOnePercentLoss) {
  const Job job = make_pipelined_job();
  for (std::uint64_t seed = 0; seed < 5; ++seed) {
    const EpochScript script{.seed = seed, .loss_percent = 1};
    const History history = run_epoch(job, script);
    ValueChecker(job).check_values(script, history);
    for (const RankHistory& rank : history.ranks) {
      const Status status = rank.calls.front().status.value_or(Status(StatusCode::kUnavailable, "no outcome"));
      EXPECT_TRUE(status.ok()) << "seed " << seed << ": " << status.message();
    }
  }
}

}  // namespace
}  // namespace rankscan::simulation
