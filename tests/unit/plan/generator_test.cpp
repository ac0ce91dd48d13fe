// Every combination of the generators, including those that the planner would not choose.
#include <gtest/gtest.h>
#include <rapidcheck.h>

#include "plan/all_gather.hpp"
#include "plan/blocks.hpp"
#include "plan/collective_traits.hpp"
#include "plan/generators/generators.hpp"
#include "plan/plan_options.hpp"
#include "plan/verifier.hpp"
#include "unit/plan/random_inputs.hpp"
#include "unit/plan/test_layouts.hpp"

namespace rankscan::plan {
namespace {

Plan draw_plan(const Topology& topology) {
  Plan plan{.algorithm = draw_enumerator(Algorithm::kTwoPhase, Algorithm::kAllGather),
            .collective = *rc::gen::elementOf(kCollectives),
            .root = draw_integer(0, topology.get_rank_count() - 1),
            .has_confirm = draw_boolean(),
            .variant_count = 2,
            .payload = draw_boolean() ? Payload::kCombined : Payload::kCanonical,
            .synchronizes_compute = draw_boolean(),
            .radix = draw_integer(2, 9),
            .lane_shape = draw_enumerator(LaneShape::kCentral, LaneShape::kChain),
            .lane_radix = draw_integer(2, 9),
            .confirm_algorithm = draw_boolean() ? Algorithm::kCirculant : Algorithm::kTree,
            .confirm_radix = draw_integer(2, 9)};
  if (plan.collective == Collective::kBarrier || draw_integer(0, 9) == 0) {
    plan.payload = Payload::kNone;
  } else if (plan.collective == Collective::kBroadcast) {
    plan.payload = Payload::kRootInput;
  } else if (plan.payload == Payload::kCanonical) {
    plan.lane_shape = LaneShape::kFenwick;
  }
  if (topology.get_endpoint_count() == 1 && draw_boolean()) {
    plan.confirm_lane_shape = LaneShape::kButterfly;
  }
  plan.uses_gateways = is_block_pattern(plan.algorithm) && topology.has_attached_endpoints();
  PatternGeometry geometry(topology, plan);
  plan.endpoint_slice_count = count_pattern(plan.algorithm, geometry, plan.radix, {}, draw_integer(1, 20)).slice_count;
  plan.segment_elements = plan.endpoint_slice_count;
  plan.synchronizes_compute |= has_total(plan.collective) && plan.collective != Collective::kReduce;
  plan.is_synchronizing = plan.synchronizes_compute || plan.has_confirm;
  return plan;
}

TEST(Generators, EveryCombinationIsExactOnUnevenHosts) {
  check_property(40, [] {
    const std::vector<EndpointLayout> layouts = draw_layouts();
    const Plan plan = draw_plan({layouts});
    CallShape shape = make_shape(plan.collective, plan.root);
    shape.is_exact = plan.algorithm == Algorithm::kCirculant && plan.payload == Payload::kCombined;
    verify_plan({layouts}, plan, shape);
  });
}

// The formulas of docs/internals/algorithms.md.
int compute_pattern_application_bound(const Plan& plan, int endpoint_count) {
  const int fold_count = (plan.radix - 1) * compute_ceil_log(plan.radix, endpoint_count);
  const int final_count = plan.collective == Collective::kInclusiveScan ? 1 : 0;
  switch (plan.algorithm) {
    case Algorithm::kButterfly:
      return has_prefix(plan.collective) ? fold_count + compute_ceil_log(plan.radix, endpoint_count) : fold_count;
    case Algorithm::kTree:
    case Algorithm::kSlicedTree:
    case Algorithm::kStar:
      return has_prefix(plan.collective) ? 2 * fold_count : fold_count;
    case Algorithm::kBinaryTree:
    case Algorithm::kTwoTree:
      return has_prefix(plan.collective) ? 4 : 2;
    case Algorithm::kLinear:
      return 1;
    case Algorithm::kAllGather:
      return endpoint_count - 1;
    default:
      const std::vector<int> digits = build_interval_schedule(plan.algorithm, endpoint_count, plan.radix);
      const auto scan_count = static_cast<int>(plan.radix * std::ssize(digits) - std::ranges::count(digits, 0) - 2);
      if (!has_total(plan.collective)) return scan_count + final_count;
      return scan_count + (plan.algorithm == Algorithm::kCirculant ? 3 : 1);
  }
}

TEST(Generators, FlatPlansMeetTheDocumentedAndThePlannedBounds) {
  check_property(40, [] {
    const int rank_count = draw_integer(2, 70);
    const std::vector<EndpointLayout> layouts = make_flat_layouts(rank_count);
    Plan plan = draw_plan({layouts});
    plan.has_confirm = false;
    plan.is_synchronizing = plan.synchronizes_compute;
    const PlanCounts counts = verify_plan({layouts}, plan, {}).counts;
    PatternGeometry geometry({layouts}, plan);
    const PatternCounts planned =
        count_pattern(plan.algorithm, geometry, plan.radix, get_pattern_needs(plan), plan.endpoint_slice_count);
    RC_ASSERT(counts.rounds <= planned.rounds);
    RC_ASSERT(counts.ports <= planned.ports);
    if (plan.payload == Payload::kCanonical) {
      // The leaders of a tree also compute the prefixes that they send, at most one for each node that they received.
      const int weight = is_block_pattern(plan.algorithm) && plan.algorithm != Algorithm::kButterfly ? 2 : 1;
      RC_ASSERT(counts.max_extra_applications <= planned.applications + 3 * compute_ceil_log(2, rank_count));
      RC_ASSERT(counts.max_extra_applications + 2 <=
                weight * counts.max_received_vectors + 3 * compute_ceil_log(2, rank_count));
    } else {
      RC_ASSERT(counts.max_received_vectors <= planned.received_vectors + 1e-9);
      RC_ASSERT(counts.max_applications <= compute_pattern_application_bound(plan, rank_count));
    }
  });
}

TEST(AllGather, AnyEndpointHoldsTheValuesOfAnyMessage) {
  const std::vector<EndpointLayout> layouts = make_layouts({{3, 2}, {1, 1}, {7, 3}, {2, 1}, {5, 5}});
  const Topology topology{layouts};
  for (const auto& [payload, lane_shape] :
       {std::pair{Payload::kCombined, LaneShape::kCentral}, std::pair{Payload::kCanonical, LaneShape::kFenwick}}) {
    const Plan plan{.algorithm = Algorithm::kAllGather,
                    .collective = Collective::kExclusiveScan,
                    .payload = payload,
                    .lane_shape = lane_shape};
    for (int endpoint = 0; endpoint < topology.get_endpoint_count(); ++endpoint) {
      const LaneRoutine routine = build_lane_routine(topology, plan, 0, endpoint, kNetworkLane);
      for (const Instruction& instruction : routine.instructions) {
        if (instruction.opcode == Opcode::kSend || instruction.opcode == Opcode::kReceive) {
          const int receiver = instruction.opcode == Opcode::kSend ? instruction.peer : endpoint;
          const GatherMessage message =
              describe_gather_message(topology.get_endpoint_count(), receiver, instruction.round);
          std::vector<ValueRef> expected = locate_gathered_values(topology, plan, endpoint);
          const int offset = count_gathered_values(topology, plan, message.first_endpoint);
          std::rotate(expected.begin(), expected.begin() + offset, expected.end());
          expected.resize(instruction.value_count);
          const auto first = routine.message_values.begin() + instruction.first_value;
          EXPECT_EQ(std::vector(first, first + instruction.value_count), expected);
        }
      }
    }
  }
}

}  // namespace
}  // namespace rankscan::plan
