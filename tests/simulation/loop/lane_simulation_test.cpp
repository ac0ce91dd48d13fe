// Turns and lane batches in one simulated epoch. The drawn layouts have uneven lanes, hosts with several endpoints with
// and without gateways, lanes of one rank, and all agreement levels.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <optional>

#include "protocol/view_change/timing.hpp"
#include "simulation/agent_process.hpp"
#include "simulation/loop/lane_program.hpp"
#include "simulation/loop/simulated_rank.hpp"

namespace rankscan::simulation {
namespace {

using detail::BatchScope;
using detail::Chaining;
using detail::TurnOrder;

constexpr Nanoseconds kTimeoutNs = 2000 * kMillisecond;

struct EpochResult {
  std::vector<std::optional<LaneProgramOutcome>> outcomes;  // Absent for a rank that died.
  History history;
  Nanoseconds elapsed_ns = 0;
};

Job draw_lane_job(std::uint64_t seed) {
  Job job = draw_job(kFirstBatchSeed + seed, 0);
  job.calls.assign(1, {});  // Only the layout and the settings are used.
  job.actions.clear();
  protocol::EpochSettings& settings = job.config.settings;
  settings.timeout_ns = kTimeoutNs;
  settings.view_change_timeout_ns =
      protocol::compute_view_change_timeout(kTimeoutNs, static_cast<Nanoseconds>(settings.costs.latency_ns));
  settings.max_segment_bytes = kMaxSegmentBytes;
  settings.has_mapping_limit = seed % 4 == 0;
  return job;
}

Job make_block_job(int rank_count, int host_count, int lane_count) {
  Job job;
  job.config.settings.host_count = host_count;
  for (int host = 0; host < host_count; ++host) {
    const int first_rank = host * rank_count / host_count;
    job.config.endpoints.push_back({first_rank, (host + 1) * rank_count / host_count - first_rank, lane_count, host});
    job.config.endpoint_addresses.push_back(make_address(host));
    job.config.agent_addresses.push_back(make_address(host_count + host));
  }
  return job;
}

EpochResult run_epoch(const Job& job, const EpochScript& script, const LaneProgramSpec& spec, Nanoseconds work_ns = 0) {
  EpochResult result{.outcomes = std::vector<std::optional<LaneProgramOutcome>>(job.get_rank_count())};
  const auto run_rank = [&] {
    SimulatedRank& rank = SimulatedRank::get_current();
    Communicator communicator = Communicator::connect();
    const LaneProgramOutcome outcome = run_lane_program(communicator, spec, [&] { rank.compute_for(work_ns); });
    if (!rank.is_killed()) result.outcomes[rank.get_rank()] = outcome;
  };
  std::optional<Epoch> epoch;
  std::vector<std::unique_ptr<SimulatedRank>> ranks;
  epoch.emplace(job, script, [&](Epoch& owner, int rank) {
    return ranks.emplace_back(std::make_unique<SimulatedRank>(run_rank))->join_epoch(owner, rank, 0);
  });
  epoch->run(60);
  for (int rank = 0; rank < job.get_rank_count(); ++rank) {
    const bool is_dead = epoch->history.ranks[rank].is_dead || epoch->get_agent(job.find_host(rank)).is_dead();
    EXPECT_TRUE(is_dead || result.outcomes[rank]) << "rank " << rank << " hangs";
    EXPECT_EQ(result.outcomes[rank].value_or(LaneProgramOutcome{}).violation, "");
  }
  result.history = epoch->history;
  result.elapsed_ns = epoch->scheduler.get_time();
  return result;
}

void expect_success(const EpochResult& result, const LaneProgramSpec& spec) {
  for (const auto& outcome : result.outcomes) {
    ASSERT_EQ(outcome.value().committed_call_count, spec.batches.size() + 1) << outcome.value().status.message();
  }
}

// Returns the outcome of the ranks that know it.
std::optional<LaneProgramOutcome> expect_one_outcome(const EpochResult& result) {
  std::optional<LaneProgramOutcome> first;
  for (const auto& outcome : result.outcomes) {
    if (!outcome || outcome->status.code() == StatusCode::kNoQuorum || outcome->status.code() == StatusCode::kEvicted)
      continue;
    if (!first) first = outcome;
    EXPECT_EQ(outcome->committed_call_count, first->committed_call_count);
    EXPECT_EQ(outcome->status.code(), first->status.code());
    EXPECT_EQ(outcome->status.message(), first->status.message());
  }
  return first;
}

// Returns an outcome without faults.
LaneProgramOutcome run_with_and_without_faults(const Job& job, const LaneProgramSpec& spec, Random& random,
                                               int& failure_count) {
  const EpochResult fault_free = run_epoch(job, draw_fault_free_script(random, job), spec);
  expect_success(fault_free, spec);
  for (int index = 0; index < 2; ++index) {
    const EpochResult result = run_epoch(job, draw_faulty_script(random, job, fault_free.history.boundary_count), spec);
    if (job.config.settings.plan.agreement == Agreement::kNone) continue;
    if (job.config.settings.plan.agreement == Agreement::kSurvivors && !result.history.silent_hosts.empty()) continue;
    failure_count += expect_one_outcome(result).value_or(LaneProgramOutcome{}).status.ok() ? 0 : 1;
  }
  return fault_free.outcomes.front().value_or(LaneProgramOutcome{});
}

constexpr std::uint64_t kSeedsPerTest = 200;

using LaneSimulationSeeds = testing::TestWithParam<std::uint64_t>;

TEST_P(LaneSimulationSeeds, BatchesAreExactOrFailAlikeOnAllRanks) {
  int failure_count = 0;
  for (std::uint64_t seed = GetParam(); seed < GetParam() + kSeedsPerTest && !HasFailure(); ++seed) {
    const Job job = draw_lane_job(seed);
    SCOPED_TRACE(fmt::format("seed {}: {}", seed, describe_job(job)));
    Random random(~seed);
    const LaneProgramSpec spec = draw_lane_program(random);
    run_with_and_without_faults(job, spec, random, failure_count);
  }
  EXPECT_GT(failure_count, 0);
}

TEST_P(LaneSimulationSeeds, ChainedBatchesAreExactOrFailAlikeOnAllRanks) {
  int failure_count = 0;
  std::uint64_t chained_batch_count = 0;
  for (std::uint64_t seed = GetParam(); seed < GetParam() + kSeedsPerTest && !HasFailure(); ++seed) {
    Job job = draw_lane_job(seed);
    force_chaining(job);
    SCOPED_TRACE(fmt::format("seed {}: {}", seed, describe_job(job)));
    Random random(seed);
    LaneProgramSpec spec = draw_lane_program(random);
    for (LaneBatchSpec& batch : spec.batches) {
      batch.chaining = random.draw_one_of({Chaining::kNone, Chaining::kWholePrefixes, Chaining::kRestrictedPrefixes});
    }
    chained_batch_count += run_with_and_without_faults(job, spec, random, failure_count).chained_batch_count;
  }
  EXPECT_GT(failure_count, 0);
  EXPECT_GT(chained_batch_count, kSeedsPerTest);
}

INSTANTIATE_TEST_SUITE_P(Seeds, LaneSimulationSeeds,
                         testing::Range<std::uint64_t>(0, 2 * kSeedsPerTest, kSeedsPerTest));

LaneProgramSpec repeat_batch(const LaneBatchSpec& batch, std::size_t count) {
  return {.batches = std::vector(count, batch)};
}

using LaneSimulationOrders = testing::TestWithParam<TurnOrder>;

// No rank may be left without the outcome, because all hosts are live.
void expect_blame_at_every_boundary(TurnOrder order, Nanoseconds duration_ns, StatusCode code) {
  const LaneProgramSpec spec = repeat_batch({.order = order, .count = 2, .concurrency = 2}, 4);
  for (const Job& job : {make_block_job(14, 2, 2), make_block_job(4, 1, 1)}) {
    int failure_count = 0;
    const std::int64_t boundary_count = run_epoch(job, {}, spec).history.boundary_count;
    for (std::int64_t boundary = 0; boundary < boundary_count && !testing::Test::HasFailure(); ++boundary) {
      const EpochResult result =
          run_epoch(job, {.faults = {{.duration_ns = duration_ns, .boundary_index = boundary}}}, spec);
      const int faulty_rank = result.history.faults.at(0).rank;
      if (faulty_rank < 0) continue;
      SCOPED_TRACE(fmt::format("rank {} of {} at boundary {}", faulty_rank, job.get_rank_count(), boundary));
      if (expect_one_outcome(result).value().status.ok()) continue;
      ++failure_count;
      for (const auto& outcome : result.outcomes) {
        if (!outcome) continue;
        ASSERT_EQ(outcome->status.code(), code) << outcome->status.message();
        ASSERT_THAT(outcome->status.failed_ranks(), testing::ElementsAre(faulty_rank)) << outcome->status.message();
      }
    }
    EXPECT_GT(failure_count, 3 * job.get_rank_count());
  }
}

TEST_P(LaneSimulationOrders, OnlyThePausedRankIsBlamed) {
  expect_blame_at_every_boundary(GetParam(), 3 * kTimeoutNs, StatusCode::kTimeout);
}

TEST_P(LaneSimulationOrders, OnlyTheKilledRankIsBlamed) {
  expect_blame_at_every_boundary(GetParam(), kNever, StatusCode::kRankFailed);
}

TEST_P(LaneSimulationOrders, AFailureInATurnReleasesAllRanksWithoutATimeout) {
  const Job job = make_block_job(14, 2, 2);
  LaneProgramSpec spec = repeat_batch({.order = GetParam(), .concurrency = 3}, 5);
  for (spec.failing_rank = 0; spec.failing_rank < job.get_rank_count(); ++spec.failing_rank) {
    const EpochResult result = run_epoch(job, {}, spec);
    EXPECT_THAT(expect_one_outcome(result).value().status.message(), testing::HasSubstr("failure in a turn"));
    EXPECT_LT(result.elapsed_ns, 20 * kMillisecond);
  }
}

// A lost wake-up costs at least the 2 ms of a leader's poll, in simulated time.
TEST_P(LaneSimulationOrders, NoWaitDependsOnPolling) {
  constexpr std::size_t kBatchCount = 40;
  for (const Job& job : {make_block_job(24, 3, 2), make_block_job(12, 1, 3)}) {
    for (int concurrency = 1; concurrency <= kMaxBatchConcurrency; ++concurrency) {
      const LaneProgramSpec spec = repeat_batch({.order = GetParam(), .concurrency = concurrency}, kBatchCount);
      const EpochResult result = run_epoch(job, {}, spec);
      expect_success(result, spec);
      EXPECT_LT(result.elapsed_ns, kBatchCount * 200 * kMicrosecond) << concurrency;
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Orders, LaneSimulationOrders, testing::Values(TurnOrder::kSequential, TurnOrder::kConcurrent));

TEST(LaneSimulation, UnevenLanesOf3000RanksOn64HostsAreExact) {
  const Job job = make_block_job(3000, 64, 2);
  LaneProgramSpec spec = repeat_batch({.concurrency = 2}, 3);
  spec.batches.back().scope = BatchScope::kLedRanks;
  expect_success(run_epoch(job, {}, spec), spec);
}

TEST(LaneSimulation, ChainedBatchesOnManyHostsAreExact) {
  const LaneProgramSpec spec = repeat_batch({.count = 100, .concurrency = 2, .chaining = Chaining::kWholePrefixes}, 3);
  for (const int host_count : {27, 64, 150}) {
    Job job = make_block_job(3 * host_count, host_count, 2);
    job.config.settings.costs.byte_ns = 10'000;
    const EpochResult result = run_epoch(job, {}, spec);
    expect_success(result, spec);
    EXPECT_EQ(result.outcomes.back().value().chained_batch_count, 3);
  }
}

TEST(LaneSimulation, ALaneBatchCanExceedTheLimitOfARankBatch) {
  const LaneProgramSpec spec = repeat_batch({.count = 3 * kMaxSegmentBytes / sizeof(Element), .concurrency = 2}, 3);
  Job job = make_block_job(12, 3, 2);
  job.config.settings.max_datagram_bytes = 60'000;
  expect_success(run_epoch(job, {}, spec), spec);
  job.config.settings.has_mapping_limit = true;
  EXPECT_EQ(expect_one_outcome(run_epoch(job, {}, spec)).value().status.code(), StatusCode::kInvalidArgument);
}

}  // namespace
}  // namespace rankscan::simulation
