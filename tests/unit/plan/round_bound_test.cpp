// Calls that exceed the round bound although a plan within it exists; see journal/decisions/promise-limits.md.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "plan/limits.hpp"
#include "plan/verifier.hpp"
#include "unit/plan/test_layouts.hpp"

namespace rankscan::plan {
namespace {

int count_chosen_rounds(const PlanningContext& context, const CallShape& shape) {
  return verify_plan(context.topology, choose_plan(context, shape), shape).counts.rounds;
}

TEST(KnownIssueRoundBound, AOnePortedBlockingScanUnderSurvivorsWithAnOperatorThatCanFail) {
  const std::vector<EndpointLayout> layouts = make_flat_layouts(16);
  const PlanningContext context{{layouts}, {.agreement = Agreement::kSurvivors, .max_ports = 1}};
  CallShape shape = make_shape(Collective::kExclusiveScan);
  const int round_bound = compute_round_bound(shape.collective, 16);
  shape.can_fail = false;
  ASSERT_LE(count_chosen_rounds(context, shape), round_bound);

  shape.can_fail = true;
  const int round_count = count_chosen_rounds(context, shape);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(round_count, round_bound), "round_bound");
}

TEST(KnownIssueRoundBound, ALongUnpipelinedVectorOfARoundingOperator) {
  const std::vector<EndpointLayout> layouts = make_flat_layouts(1000);
  const PlanningContext context{{layouts}};
  CallShape shape = make_shape(Collective::kExclusiveScanWithTotal);
  shape.is_exact = false;
  shape.is_element_wise = false;
  const int round_bound = compute_round_bound(shape.collective, 1000);
  ASSERT_LE(count_chosen_rounds(context, shape), round_bound);

  shape.count = kMaxSegmentBytes / shape.element_bytes;
  const int round_count = count_chosen_rounds(context, shape);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(round_count, round_bound), "round_bound");
}

}  // namespace
}  // namespace rankscan::plan
