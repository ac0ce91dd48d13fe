// The plans that the planner chooses, proved by the verifier.
#include "plan/planner.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <rapidcheck.h>

#include "plan/limits.hpp"
#include "plan/pattern_geometry.hpp"
#include "plan/verifier.hpp"
#include "rankscan/status.hpp"
#include "unit/plan/random_inputs.hpp"
#include "unit/plan/test_layouts.hpp"

namespace rankscan::plan {
namespace {

using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

constexpr CostParameters kClusterCosts{.latency_ns = 1.5e6, .message_overhead_ns = 1.5e5, .byte_ns = 10};

Verification verify_choice(const PlanningContext& context, const CallShape& shape) {
  return verify_plan(context.topology, choose_plan(context, shape), shape);
}

CostParameters draw_costs() {
  return {.latency_ns = 1000.0 * draw_integer(1, 2000),
          .message_overhead_ns = 100.0 * draw_integer(1, 2000),
          .byte_ns = 0.1 * draw_integer(1, 100),
          .load_factor = draw_boolean() ? 1.0 : 2.0,
          .lanes_per_core = draw_boolean() ? 1.0 : draw_integer(1, 100),
          .receive_buffer_bytes = std::uint64_t{1} << draw_integer(16, 26)};
}

CallShape draw_shape(const Topology& topology) {
  CallShape shape{.collective = *rc::gen::elementOf(kCollectives),
                  .commit = draw_boolean() ? Commit::kBlocking : Commit::kDeferred,
                  .root = draw_integer(0, topology.get_rank_count() - 1),
                  .count = (std::uint64_t{1} << draw_integer(0, 15)) - 1,
                  .element_bytes = std::uint64_t{1} << (draw_boolean() ? 3 : draw_integer(0, 20)),
                  .can_fail = draw_boolean(),
                  .is_builtin = draw_boolean(),
                  .is_exact = draw_boolean(),
                  .application_ns = draw_boolean() ? 0.0 : draw_integer(1, 100'000)};
  shape.is_element_wise = shape.count * shape.element_bytes > kMaxSegmentBytes || draw_boolean();
  return shape;
}

TEST(Planner, ServesEveryCallWithinItsPredictedRoundsAndPorts) {
  check_property(30, [] {
    const std::vector<EndpointLayout> layouts = draw_layouts();
    const PlanSettings settings{
        .agreement = draw_enumerator(Agreement::kUniform, Agreement::kNone),
        .max_ports = draw_boolean() ? 0 : draw_integer(1, 4),
        .parenthesisation = draw_boolean() ? Parenthesisation::kAuto : Parenthesisation::kLayout};
    const PlanningContext context{{layouts}, settings, draw_costs()};
    const CallShape shape = draw_shape(context.topology);
    const std::vector<Candidate> candidates = rank_candidates(context, shape);
    const Candidate& candidate =
        draw_boolean() ? candidates.front() : candidates[draw_integer(0, 99) % candidates.size()];
    const PlanCounts counts = verify_plan(context.topology, candidate.plan, shape).counts;
    RC_ASSERT(counts.rounds <= candidate.rounds);
    RC_ASSERT(counts.ports <= candidate.ports);
    RC_ASSERT(settings.max_ports == 0 || counts.ports <= settings.max_ports);
    RC_ASSERT(candidate.plan.segment_elements * shape.element_bytes <= kMaxSegmentBytes);
    verify_plan(context.topology, choose_commit_plan(context), {});
  });
}

TEST(Planner, EveryForcedSettingServesEveryCollective) {
  check_property(20, [] {
    const std::vector<EndpointLayout> layouts = draw_layouts();
    const PlanSettings settings{
        .algorithm = draw_enumerator(Algorithm::kTwoPhase, Algorithm::kAllGather),
        .agreement = draw_enumerator(Agreement::kUniform, Agreement::kNone),
        .radix = draw_boolean() ? 0 : draw_integer(2, 50),
        .lane_shape = draw_enumerator(LaneShape::kAuto, LaneShape::kAllGather),
        .lane_radix = draw_integer(2, 50),
        .segment_bytes = draw_boolean() ? 0U : 300U,
        .parenthesisation = draw_enumerator(Parenthesisation::kAuto, Parenthesisation::kLayout)};
    const PlanningContext context{{layouts}, settings};
    CallShape shape = make_shape(*rc::gen::elementOf(kCollectives), draw_integer(0, layouts.back().first_rank));
    shape.is_exact = draw_boolean();
    const Plan plan = choose_plan(context, shape);
    RC_ASSERT(plan.algorithm == settings.algorithm);
    RC_ASSERT(plan.is_pipelined == (settings.segment_bytes > 0 && shape.collective != Collective::kBarrier));
    verify_plan(context.topology, plan, shape);
  });
}

TEST(Planner, DefaultMeetsTheRoundBoundForEveryCollective) {
  check_property(20, [] {
    const std::vector<EndpointLayout> layouts =
        draw_boolean() ? draw_layouts() : make_flat_layouts(draw_integer(1, 70));
    const PlanningContext context{{layouts}, {}, draw_costs()};
    const int rank_count = context.topology.get_rank_count();
    CallShape shape = draw_shape(context.topology);
    shape.count = draw_integer(0, 64);
    shape.element_bytes = 128;
    const int bound = compute_round_bound(shape.collective, rank_count);
    const PlanCounts counts = verify_choice(context, shape).counts;
    RC_ASSERT(counts.rounds <= (rank_count == 2 && shape.commit == Commit::kBlocking ? 2 : bound));
  });
}

TEST(Planner, DefaultMeetsTheApplicationBoundForEveryCall) {
  check_property(20, [] {
    const std::vector<EndpointLayout> layouts =
        draw_boolean() ? draw_layouts() : make_flat_layouts(draw_integer(1, 130));
    const PlanningContext context{{layouts}, {}, draw_costs()};
    CallShape shape = draw_shape(context.topology);
    if (draw_boolean()) shape.count = draw_integer(0, 1);
    const Plan plan = choose_plan(context, shape);
    const int endpoint_count = PatternGeometry(context.topology, plan).get_max_endpoints_per_member();
    RC_ASSERT(verify_plan(context.topology, plan, shape).counts.max_extra_applications <=
              endpoint_count * compute_application_bound(context.topology.get_rank_count(), plan.payload));
  });
}

TEST(Planner, SlowLinkDoesNotTradeApplicationsBeyondTheBoundForRounds) {
  for (const int rank_count : {100, 250, 1000}) {
    const auto layouts = make_flat_layouts(rank_count);
    CallShape shape = make_shape(Collective::kExclusiveScan);
    for (const bool is_exact : {true, false}) {
      shape.is_exact = is_exact;
      const PlanCounts counts = verify_choice({{layouts}, {}, {.latency_ns = 2e7}}, shape).counts;
      EXPECT_LE(counts.max_extra_applications,
                compute_application_bound(rank_count, is_exact ? Payload::kCombined : Payload::kCanonical))
          << rank_count;
    }
  }
}

TEST(Planner, LayoutParenthesisationIgnoresMeasuredCosts) {
  check_property(5, [] {
    const std::vector<EndpointLayout> layouts = draw_layouts();
    const PlanSettings settings{.parenthesisation = Parenthesisation::kLayout};
    CallShape shape = draw_shape({layouts});
    shape.collective = Collective::kExclusiveScanWithTotal;
    shape.count += 1;
    shape.is_exact = false;
    shape.is_element_wise = true;
    const Plan first = choose_plan({{layouts}, settings, draw_costs()}, shape);
    shape.application_ns = draw_integer(1, 1'000'000);
    Plan second = choose_plan({{layouts}, settings, draw_costs()}, shape);
    second.pipeline_depth = first.pipeline_depth;
    RC_ASSERT(second == first);
  });
}

TEST(Planner, DefaultBitsDependOnlyOnTheRankCount) {
  check_property(5, [] {
    const std::vector<EndpointLayout> layouts = draw_layouts();
    const std::vector<EndpointLayout> one_lane = make_layouts({{Topology{layouts}.get_rank_count(), 1}});
    const PlanSettings settings{.max_ports = draw_integer(0, 3)};
    CallShape shape = make_shape(Collective::kExclusiveScanWithTotal);
    shape.is_exact = false;
    const Verification expected = verify_choice({{one_lane}, settings}, shape);
    shape.count = std::uint64_t{1} << draw_integer(0, 20);
    const Verification actual = verify_choice({{layouts}, settings, draw_costs()}, shape);
    RC_ASSERT(actual.prefix_hashes == expected.prefix_hashes);
    RC_ASSERT(actual.total_hashes.front() == expected.total_hashes.front());
  });
}

TEST(Planner, LayoutParenthesisationDoesNotApplyToBatches) {
  const auto layouts = make_layouts({{5, 2}, {6, 3}});
  const PlanningContext context{{layouts}, {.parenthesisation = Parenthesisation::kLayout}};
  CallShape shape = make_shape(Collective::kAllReduce);
  shape.is_exact = false;
  EXPECT_EQ(choose_plan(context, shape).payload, Payload::kCombined);
  shape.is_batch = true;
  EXPECT_EQ(choose_plan(context, shape).payload, Payload::kCanonical);
}

TEST(Planner, LargestInexactElementHasACanonicalPlan) {
  const CallShape shape{.collective = Collective::kExclusiveScanWithTotal,
                        .count = 1,
                        .element_bytes = kMaxSegmentBytes,
                        .is_exact = false};
  for (const auto& layouts : {make_layouts(std::vector<std::pair<int, int>>(64, {47, 2})),
                              make_layouts(std::vector<std::pair<int, int>>(64, {47, 47})), make_flat_layouts(1000)}) {
    const Plan plan = choose_plan({{layouts}}, shape);
    EXPECT_EQ(plan.payload, Payload::kCanonical);
    verify_plan({layouts}, plan, shape);
  }
}

TEST(Planner, ReplayLayoutTakesAtMostThreeApplicationsARank) {
  for (const int lane_count : {1, 2}) {
    const auto layouts = make_layouts(std::vector<std::pair<int, int>>(64, {64, lane_count}));
    for (const CostParameters& costs : {CostParameters{}, kClusterCosts}) {
      for (const Commit commit : {Commit::kBlocking, Commit::kDeferred}) {
        CallShape shape = make_shape(Collective::kExclusiveScanWithTotal);
        shape.commit = commit;
        const PlanCounts counts = verify_choice({{layouts}, {}, costs}, shape).counts;
        EXPECT_LE(counts.total_applications, 3 * 4096);
        EXPECT_LE(counts.rounds, 13);
      }
    }
  }
}

TEST(Planner, CostlyOperatorGetsTheLeastApplicationDepth) {
  for (int rank_count = 2; rank_count <= 64; ++rank_count) {
    const auto layouts = make_layouts({{rank_count, rank_count}});
    CallShape shape = make_shape(Collective::kExclusiveScanWithTotal);
    shape.application_ns = 10'000;
    EXPECT_EQ(verify_choice({{layouts}}, shape).counts.application_depth, compute_ceil_log(2, rank_count));
  }
}

TEST(Planner, CheapElementWiseOperatorWithACoreEachIsSliced) {
  const auto layouts = make_layouts({{24, 24}});
  for (const std::uint64_t count : {8, 64, 512}) {
    for (const bool is_exact : {true, false}) {
      CallShape shape = make_shape(Collective::kExclusiveScanWithTotal);
      shape.count = count;
      shape.is_exact = is_exact;
      const Plan plan = choose_plan({{layouts}}, shape);
      EXPECT_EQ(plan.lane_shape, LaneShape::kSliced);
      EXPECT_LE(verify_plan({layouts}, plan, shape).counts.max_applications, is_exact ? 23 : 46);
    }
  }
}

TEST(Planner, ShortBlockingCallOnOneHostTakesOneSignalWithinTheApplicationBound) {
  for (const int rank_count : {2, 3, 7, 24}) {
    const auto layouts = make_layouts({{rank_count, rank_count}});
    for (const Collective collective : kCollectives) {
      for (const bool is_exact : {true, false}) {
        const CallShape shape{
            .collective = collective, .count = 1, .element_bytes = 8, .is_builtin = true, .is_exact = is_exact};
        const Plan plan = choose_plan({{layouts}}, shape);
        EXPECT_TRUE(plan.prepares_first());
        const PlanCounts counts = verify_plan({layouts}, plan, shape).counts;
        EXPECT_EQ(counts.shared_memory_steps, 1);
        EXPECT_LE(counts.max_extra_applications, compute_application_bound(rank_count, plan.payload));
      }
    }
  }
}

TEST(Planner, NoApplicationThatCanFailOrTimeOutFollowsTheCommit) {
  const auto prepares_first = [](const std::vector<EndpointLayout>& layouts, CallShape shape, bool has_timeout) {
    shape.collective = Collective::kAllReduce;
    shape.count = 1;
    return choose_plan({{layouts}, {.lane_shape = LaneShape::kAllGather}, {}, has_timeout}, shape).prepares_first();
  };
  const auto layouts = make_layouts({{4, 4}});
  EXPECT_TRUE(prepares_first(layouts, {.is_builtin = true}, true));
  EXPECT_TRUE(prepares_first(layouts, {.is_exact = false}, false));
  EXPECT_FALSE(prepares_first(layouts, {.is_exact = false}, true));
  EXPECT_FALSE(prepares_first(layouts, {.is_exact = true}, false));
  EXPECT_FALSE(prepares_first(layouts, {.can_fail = true, .is_builtin = true}, false));
  EXPECT_FALSE(prepares_first(make_layouts({{8, 4}}), {.is_builtin = true}, false));
  EXPECT_FALSE(prepares_first(make_layouts({{4, 4}, {4, 4}}), {.is_builtin = true}, false));
}

TEST(Planner, LongScanWithACoreEachIsAPipelinedChain) {
  const auto layouts = make_layouts({{24, 24}});
  CallShape shape = make_shape(Collective::kExclusiveScanWithTotal);
  shape.count = 1 << 20;
  const Plan plan = choose_plan({{layouts}}, shape);
  EXPECT_EQ(plan.lane_shape, LaneShape::kChain);
  EXPECT_TRUE(plan.is_pipelined);
  EXPECT_EQ(verify_plan({layouts}, plan, shape).counts.max_applications, 1);
}

TEST(Planner, LongScanOnSharedCoresHasOneSegmentInFlight) {
  const std::vector<EndpointLayout> layouts = make_layouts({{128, 32}});
  CallShape shape = make_shape(Collective::kExclusiveScan);
  shape.count = 8192;
  const Plan plan = choose_plan({{layouts}, {}, kLoopbackCosts}, shape);
  EXPECT_TRUE(plan.is_pipelined);
  EXPECT_EQ(plan.pipeline_depth, 1);
}

TEST(Planner, ShortCallBetween64MachinesIsAStarWhateverOverheadTheCalibrationFinds) {
  for (const int ranks_per_host : {47, 64}) {
    std::vector<EndpointLayout> layouts(64);
    for (int host = 0; host < 64; ++host) layouts[host] = {host * ranks_per_host, ranks_per_host, 2, host};
    for (const auto& [overhead_ns, byte_ns] : {std::pair(5e4, 5.0), std::pair(3.3e5, 9.5), std::pair(8.8e5, 1.0)}) {
      const CostParameters costs{
          .latency_ns = 1.2e6, .message_overhead_ns = overhead_ns, .byte_ns = byte_ns, .load_factor = 2};
      CallShape shape{.collective = Collective::kExclusiveScanWithTotal, .count = 8, .element_bytes = 128};
      for (const Commit commit : {Commit::kBlocking, Commit::kDeferred}) {
        shape.commit = commit;
        shape.is_batch = shape.can_fail = commit == Commit::kDeferred;  // A step in lockstep.
        const Plan plan = choose_plan({{layouts}, {}, costs}, shape);
        const Verification verification = verify_plan({layouts}, plan, shape);
        EXPECT_EQ(verification.messages.size(), (commit == Commit::kBlocking ? 4U : 2U) * 63) << overhead_ns;
        EXPECT_LE(verification.counts.rounds, compute_round_bound(shape.collective, 64 * ranks_per_host));
        EXPECT_LE(verification.counts.max_extra_applications,
                  compute_application_bound(64 * ranks_per_host, plan.payload));
      }
    }
  }
}

TEST(Planner, MebibyteBetweenMachinesIsSplitEvenIfTheCalibrationFindsNoByteCost) {
  const std::vector<EndpointLayout> layouts = make_flat_layouts(32);
  const CostParameters costs{
      .latency_ns = 1.5e6, .message_overhead_ns = 1.7e5, .load_factor = 2, .receive_buffer_bytes = 8 << 20};
  for (const Collective collective :
       {Collective::kExclusiveScan, Collective::kInclusiveScan, Collective::kReduce, Collective::kAllReduce}) {
    CallShape shape = make_shape(collective);
    shape.count = 8192;
    EXPECT_THAT(choose_plan({{layouts}, {}, costs}, shape).algorithm,
                ::testing::AnyOf(Algorithm::kTwoTree, Algorithm::kSlicedTree));
  }
}

TEST(Planner, CostlyOperatorIsSlicedOnlyIfItsCostIsPerElement) {
  const auto layouts = make_layouts({{24, 24}});
  CallShape shape = make_shape(Collective::kExclusiveScanWithTotal);
  shape.count = 8;
  shape.application_ns = 100'000;
  EXPECT_EQ(choose_plan({{layouts}}, shape).lane_shape, LaneShape::kSklansky);
  shape.sliced_application_ns = 8 * shape.application_ns;
  EXPECT_EQ(choose_plan({{layouts}}, shape).lane_shape, LaneShape::kSklansky);
  shape.sliced_application_ns = shape.application_ns;
  EXPECT_EQ(choose_plan({{layouts}}, shape).lane_shape, LaneShape::kSliced);
}

TEST(Planner, SurvivorsIsOnePortedOrFallsBackToUniform) {
  const auto layouts = make_flat_layouts(100);
  const PlanningContext context{{layouts}, {.agreement = Agreement::kSurvivors}};
  CallShape shape = make_shape(Collective::kExclusiveScan);
  EXPECT_EQ(choose_plan(context, shape).agreement, Agreement::kUniform);
  shape.can_fail = false;
  EXPECT_EQ(choose_plan(context, shape).agreement, Agreement::kSurvivors);
  const PlanCounts counts = verify_choice(context, shape).counts;
  EXPECT_EQ(counts.rounds, 7);
  EXPECT_EQ(counts.ports, 1);
  shape.count = 1 << 20;
  EXPECT_EQ(choose_plan(context, shape).agreement, Agreement::kUniform);
}

TEST(Planner, PipelineDepthFitsTheReceiveBuffer) {
  const auto layouts = make_layouts(std::vector<std::pair<int, int>>(32, {2, 2}));
  const PlanningContext context{{layouts}, {}, kClusterCosts};
  CallShape shape = make_shape(Collective::kAllReduce);
  shape.count = 1 << 20;
  const Plan plan = choose_plan(context, shape);
  ASSERT_TRUE(plan.is_pipelined);
  const PlanCounts counts = verify_plan(context.topology, plan, shape).counts;
  EXPECT_LE(static_cast<double>(plan.segment_elements * shape.element_bytes) * plan.pipeline_depth *
                counts.max_received_vectors,
            context.costs.receive_buffer_bytes);
}

TEST(Planner, RefusesInvalidCallsAndNamesTheCause) {
  const auto layouts = make_flat_layouts(5);
  const auto expect_refusal = [&](const PlanSettings& settings, const CallShape& shape, const char* cause) {
    EXPECT_THAT([&] { choose_plan({{layouts}, settings}, shape); }, ThrowsMessage<Error>(HasSubstr(cause)));
  };
  expect_refusal({}, make_shape(Collective::kReduce, 5), "root 5");
  expect_refusal({}, {.collective = Collective::kAllReduce, .count = UINT64_MAX, .element_bytes = 8}, "exceeds");
  expect_refusal({}, {.collective = Collective::kAllReduce, .count = kMaxSegmentBytes + 1, .is_element_wise = false},
                 "not element-wise");
  expect_refusal({.radix = 1}, make_shape(Collective::kAllReduce), "radix 1");
  expect_refusal({.algorithm = Algorithm::kButterfly, .max_ports = 1}, make_shape(Collective::kAllReduce),
                 "butterfly, max_ports 1");
}

}  // namespace
}  // namespace rankscan::plan
