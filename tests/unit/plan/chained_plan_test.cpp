// The plans of chained batches: the generator, the verifier's rules for it, and the planner's choices.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>

#include "plan/limits.hpp"
#include "plan/plan_options.hpp"
#include "plan/symbolic_machine.hpp"
#include "rankscan/status.hpp"
#include "unit/plan/random_inputs.hpp"
#include "unit/plan/test_layouts.hpp"

namespace rankscan::plan {
namespace {

// A step has 64 affine maps.
CallShape make_chained_shape(std::uint64_t step_count, Chaining chaining = Chaining::kWholePrefixes) {
  CallShape shape = make_batch_shape(step_count);
  shape.element_bytes = 8256;
  shape.can_fail = true;
  shape.chaining = chaining;
  return shape;
}

TEST(ChainedPlan, EveryCombinationIsExactAndWithinItsCountsOnUnevenHosts) {
  check_property(4, [] {
    const std::vector<EndpointLayout> layouts = draw_layouts();
    Plan plan{.algorithm = Algorithm::kSlicedTree,
              .collective = Collective::kExclusiveScanWithTotal,
              .is_synchronizing = true,
              .payload = Payload::kCombined,
              .synchronizes_compute = true,
              .uses_gateways = Topology{layouts}.has_attached_endpoints(),
              .radix = draw_integer(2, 9),
              .lane_shape = draw_enumerator(LaneShape::kCentral, LaneShape::kChain),
              .lane_radix = draw_integer(2, 9),
              .chaining = draw_enumerator(Chaining::kWholePrefixes, Chaining::kRestrictedPrefixes),
              .summary_radix = draw_integer(2, 9)};
    PatternGeometry geometry({layouts}, plan);
    if (geometry.get_member_count() == 1) return;
    const PatternCounts tree =
        count_pattern(plan.algorithm, geometry, plan.radix, get_pattern_needs(plan), draw_integer(1, 40));
    plan.endpoint_slice_count = tree.slice_count;
    plan.segment_elements = std::uint64_t{3} * tree.slice_count;
    const PatternCounts bounds = add_carry_chain(tree, plan.summary_radix, plan.segment_elements);

    const PlanCounts counts = verify_plan({layouts}, plan, make_shape(plan.collective)).counts;
    RC_ASSERT(counts.rounds <= bounds.rounds);
    RC_ASSERT(counts.ports <= bounds.ports);
    RC_ASSERT(counts.max_received_vectors <= bounds.received_vectors + 1e-9);
  });
}

TEST(ChainedPlan, ChosenPlansMeetBothBoundsAtManySizes) {
  std::vector<std::vector<EndpointLayout>> jobs{make_takeover_layouts(4096), make_takeover_layouts(3000),
                                                make_block_layouts(4096, 1000), make_block_layouts(6000, 1500)};
  for (int host_count = 2; host_count <= 70; ++host_count)
    jobs.push_back(make_block_layouts(2 * host_count, host_count));
  for (const std::vector<EndpointLayout>& layouts : jobs) {
    for (const std::uint64_t step_count : {1, 12, 48}) {
      SCOPED_TRACE(::testing::Message() << layouts.size() << " endpoints, " << step_count << " steps");
      CallShape shape = make_chained_shape(step_count, Chaining::kRestrictedPrefixes);
      shape.element_bytes = 1088;
      shape.application_ns = 1e5 * static_cast<double>(step_count);
      const Plan plan = choose_plan({{layouts}, {}, kMachineCosts}, shape);
      const PlanCounts counts = verify_plan({layouts}, plan, shape).counts;
      const int rank_count = Topology{layouts}.get_rank_count();
      EXPECT_EQ(plan.chaining, shape.chaining);
      EXPECT_LE(counts.rounds, compute_round_bound(shape.collective, rank_count));
      EXPECT_LE(counts.max_extra_applications, compute_application_bound(rank_count, plan.payload));
    }
  }
}

TEST(ChainedPlan, OnOneHostEachLaneOwnsASliceAndMakesAboutTwoApplications) {
  for (int lane_count = 2; lane_count <= 33; ++lane_count) {
    const std::vector<EndpointLayout> layouts{{.rank_count = lane_count, .lane_count = lane_count}};
    for (const std::uint64_t step_count : {1, 3, 12, 64}) {
      SCOPED_TRACE(::testing::Message() << lane_count << " lanes, " << step_count << " steps");
      const CallShape shape = make_chained_shape(step_count);
      const Plan plan = choose_plan({{layouts}, {}, kMachineCosts}, shape);
      const PlanCounts counts = verify_plan({layouts}, plan, shape).counts;
      EXPECT_EQ(plan.chaining, shape.chaining);
      EXPECT_LE(counts.max_extra_applications, compute_application_bound(lane_count, plan.payload));
      if (step_count % lane_count == 0) {
        EXPECT_LE(counts.max_extra_applications, 2.0 / lane_count + 1e-9);
      }
    }
  }
}

TEST(ChainedPlan, IsRefusedWhereNoPlanMeetsTheRulesOrTheSettings) {
  const auto expect_refusal = [](const std::vector<EndpointLayout>& layouts, PlanSettings settings, bool is_exact) {
    CallShape shape = make_chained_shape(32);
    shape.is_exact = is_exact;
    shape.application_ns = 1e8;
    EXPECT_FALSE(should_chain({{layouts}, settings, kMachineCosts}, shape));
    EXPECT_THAT(
        [&] {
          choose_plan({{layouts}, settings, kMachineCosts}, shape);
        },
        ::testing::ThrowsMessage<Error>(::testing::HasSubstr("no chained plan")));
  };
  expect_refusal(make_block_layouts(64, 1), {}, true);  // Its lanes have several ranks.
  expect_refusal(make_block_layouts(128, 64), {}, false);
  expect_refusal(make_block_layouts(128, 64), {.max_ports = 1}, true);  // It would take 12 rounds; the bound is 8.
  expect_refusal(make_block_layouts(128, 64), {.algorithm = Algorithm::kSlicedTree}, true);
  expect_refusal(make_block_layouts(128, 64), {.parenthesisation = Parenthesisation::kCanonical}, true);
}

TEST(ChainedPlan, IsPreferredOnlyIfItsSavingsExceedItsRounds) {
  const auto layouts = make_block_layouts(128, 64);
  const PlanningContext context{{layouts}, {}, kMachineCosts};
  CallShape shape = make_chained_shape(64);
  shape.element_bytes = 128;
  EXPECT_FALSE(should_chain(context, shape));
  EXPECT_TRUE(should_chain({{layouts}, {.algorithm = Algorithm::kChainedTree}, kMachineCosts}, shape));
  shape.application_ns = 64 * 1.5e6;
  EXPECT_TRUE(should_chain(context, shape));
}

TEST(ChainedPlan, IsAvoidedIfWholeStatesAreFarLongerThanTotals) {
  const auto layouts = make_block_layouts(16, 8);
  const PlanningContext context{{layouts}, {}, kMachineCosts};
  CallShape shape = make_chained_shape(2048);
  shape.memory_scale = 64;
  shape.encoded_carry_bytes = 8000;
  shape.encoded_input_bytes = 4000;
  EXPECT_TRUE(should_chain(context, shape));
  shape.encoded_input_bytes = 100;
  EXPECT_FALSE(should_chain(context, shape));
  shape.chaining = Chaining::kRestrictedPrefixes;
  EXPECT_TRUE(should_chain(context, shape));
}

TEST(ChainedPlan, SendsAboutTwoVectorsThroughAHost) {
  for (const int host_count : {8, 16, 32, 56, 64, 256, 1000}) {
    const auto layouts = make_block_layouts(2 * host_count, host_count);
    CallShape shape = make_chained_shape(512);
    shape.memory_scale = 64;
    const PlanCounts counts = verify_plan({layouts}, choose_plan({{layouts}, {}, kMachineCosts}, shape), shape).counts;
    EXPECT_LE(std::max(counts.max_sent_vectors, counts.max_received_vectors), 2.3) << host_count << " hosts";
  }
}

TEST(ChainedPlan, DividesTheApplicationsOfACostlyOperatorBetweenTwoLanes) {
  const auto layouts = make_block_layouts(128, 64);
  CallShape shape = make_chained_shape(128);
  shape.element_bytes = 128;
  shape.application_ns = 128 * 1.5e6;
  const Plan plan = choose_plan({{layouts}, {}, kMachineCosts}, shape);
  CostParameters takeover_costs = kMachineCosts;
  takeover_costs.lanes_per_core = 2;
  EXPECT_EQ(choose_plan({{layouts}, {}, takeover_costs}, shape).lane_shape, plan.lane_shape);
  for (const std::vector<LaneRoutine>& lanes : build_routines({layouts}, plan, 0)) {
    for (const LaneRoutine& routine : lanes) {
      double application_count = 0;
      for (const Instruction& instruction : routine.instructions) {
        if (applies_operator(instruction.opcode)) application_count += get_vector_share(plan, instruction);
      }
      EXPECT_LE(application_count, 2.15);
    }
  }
}

// Applies one mutation at a time to the routine of endpoint 3, which owns slice 1 of 9.
class ChainedPlanMutation : public ::testing::Test {
 protected:
  void SetUp() override {
    shape_.application_ns = 1e9;
    plan_ = choose_plan({{layouts_}, {.radix = 3}, kMachineCosts}, shape_);
    routines_ = build_routines({layouts_}, plan_, 0);
    ASSERT_EQ(plan_.endpoint_slice_count, 9);
    ASSERT_EQ(find_first(Opcode::kResolve).slices, (Range{1, 2}));
    ASSERT_NO_THROW(verify_routines({layouts_}, plan_, routines_, shape_));
  }

  LaneRoutine& get_routine(int lane = kNetworkLane) { return routines_[3][lane]; }
  Plan& get_plan() { return plan_; }

  Instruction& find_first(Opcode opcode, int lane = kNetworkLane) {
    return *std::ranges::find(get_routine(lane).instructions, opcode, &Instruction::opcode);
  }

  void expect_violation(const char* text) {
    EXPECT_THAT([&] { verify_routines({layouts_}, plan_, routines_, shape_); },
                ::testing::ThrowsMessage<VerificationError>(::testing::HasSubstr(text)));
  }

 private:
  std::vector<EndpointLayout> layouts_ = make_block_layouts(144, 9);
  CallShape shape_ = make_chained_shape(36, Chaining::kRestrictedPrefixes);
  Plan plan_;
  RoutineSet routines_;
};

TEST_F(ChainedPlanMutation, EarlierSlicesOmitted) {
  find_first(Opcode::kResolve).lower = {};
  expect_violation("not resolved with the summary of all earlier slices");
}

TEST_F(ChainedPlanMutation, OwnSummaryInPlaceOfTheEarlierOnes) {
  find_first(Opcode::kResolve).lower = find_first(Opcode::kSummarize).result;
  expect_violation("not resolved with the summary of all earlier slices");
}

TEST_F(ChainedPlanMutation, SummaryOfAnInput) {
  find_first(Opcode::kSummarize).lower = {.slot = 0};
  expect_violation("which is not the total");
}

TEST_F(ChainedPlanMutation, CarriesFromAnInput) {
  find_first(Opcode::kResolve).upper = {.slot = 0};
  expect_violation("which is not the total");
}

TEST_F(ChainedPlanMutation, SummaryOfTwoSlices) {
  ++find_first(Opcode::kSummarize).slices.end;
  expect_violation("expected a single one");
}

TEST_F(ChainedPlanMutation, SummarySentWithTheExtentOfAVector) {
  std::ranges::find(get_routine().instructions, kSummarySlices, &Instruction::slices)->slices = {};
  expect_violation("with the extent of another kind of value");
}

TEST_F(ChainedPlanMutation, SwappedCarriesAndReports) {
  Instruction& resolve = find_first(Opcode::kResolve);
  std::swap(resolve.result, get_routine().message_values[resolve.first_value]);
  expect_violation("neither both vectors nor both summaries");
}

TEST_F(ChainedPlanMutation, ReportsOverTheTotals) {
  const Instruction& resolve = find_first(Opcode::kResolve);
  get_routine().message_values[resolve.first_value] = resolve.upper;
  expect_violation("is also an operand or the result");
}

TEST_F(ChainedPlanMutation, PrefixRestrictedToTheLanesFirstRank) {
  find_first(Opcode::kRestrict, 1).upper = {.lane = 1, .slot = 0};
  expect_violation("is restricted to fewer ranks");
}

TEST_F(ChainedPlanMutation, RestrictionOmitted) {
  find_first(Opcode::kRestrict, 1).opcode = Opcode::kCopy;
  expect_violation("is restricted to ranks [48, 64)");
}

TEST_F(ChainedPlanMutation, RestrictionThatThePlanDoesNotDeclare) {
  get_plan().chaining = Chaining::kWholePrefixes;
  expect_violation("is restricted to ranks");
}

TEST_F(ChainedPlanMutation, ChainThatThePlanDoesNotDeclare) {
  get_plan().chaining = Chaining::kNone;
  expect_violation("slice 0 has 1 kResolve instructions");
}

}  // namespace
}  // namespace rankscan::plan
