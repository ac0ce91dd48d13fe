// Every combination of the generators, including those that the planner would not choose.
#include <gtest/gtest.h>
#include <rapidcheck.h>

#include "plan/all_gather.hpp"
#include "plan/collective_traits.hpp"
#include "plan/verifier.hpp"
#include "unit/plan/random_inputs.hpp"
#include "unit/plan/test_layouts.hpp"

namespace rankscan::plan {
namespace {

Plan draw_plan(const Topology& topology) {
  Plan plan{.algorithm = static_cast<Algorithm>(draw_integer(1, static_cast<int>(Algorithm::kAllGather))),
            .collective = *rc::gen::elementOf(kCollectives),
            .root = draw_integer(0, topology.get_rank_count() - 1),
            .has_confirm = draw_boolean(),
            .variant_count = 2,
            .payload = draw_boolean() ? Payload::kCombined : Payload::kCanonical,
            .synchronizes_compute = draw_boolean(),
            .radix = draw_integer(2, 9),
            .lane_shape = static_cast<LaneShape>(draw_integer(1, static_cast<int>(LaneShape::kChain))),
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
      const LaneProgram program = build_lane_program(topology, plan, 0, endpoint, kNetworkLane);
      for (const Instruction& instruction : program.instructions) {
        if (instruction.opcode == Opcode::kSend || instruction.opcode == Opcode::kReceive) {
          const int receiver = instruction.opcode == Opcode::kSend ? instruction.peer : endpoint;
          const auto first = program.message_values.begin() + instruction.first_value;
          EXPECT_EQ(locate_gather_message(topology, plan, endpoint, receiver, instruction.round),
                    std::vector(first, first + instruction.value_count));
        }
      }
    }
  }
}

}  // namespace
}  // namespace rankscan::plan
