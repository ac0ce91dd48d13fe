// The plan caches of several ranks, driven with the agreed operator costs that the engine would give them.
#include "protocol/engine/plan_cache.hpp"

#include <gtest/gtest.h>

#include <set>

#include "rankscan/builtin_operators.hpp"
#include "unit/plan/test_layouts.hpp"

namespace rankscan::protocol {
namespace {

constexpr plan::CostParameters kMachineCosts{
    .latency_ns = 1.2e6, .message_overhead_ns = 1.6e5, .byte_ns = 3, .load_factor = 2, .receive_buffer_bytes = 8 << 20};
constexpr std::uint32_t kCostlyApplicationNs = 10'000'000;

class PlanCacheTest : public ::testing::Test {
 protected:
  [[nodiscard]] plan::PlanningContext make_context(const plan::PlanSettings& settings = {}) const {
    return {{layouts_}, settings, kMachineCosts};
  }

  [[nodiscard]] Call make_call(std::uint64_t count) const {
    return {.collective = Collective::kExclusiveScanWithTotal,
            .commit = Commit::kDeferred,
            .count = count,
            .operation = sum_.get_view()};
  }

  // Returns the plan of each execution. Rank 0 measures `application_ns`, and another rank a greater cost.
  std::vector<plan::Plan> run_executions(const plan::PlanSettings& settings, std::uint32_t application_ns) {
    PlanCache first_cache(make_context(settings), 0);
    PlanCache other_cache(make_context(settings), 1000);
    std::vector<plan::Plan> plans;
    for (int execution = 0; execution < 1000; ++execution) {
      CachedPlan& first = first_cache.find_plan(make_call(128));
      CachedPlan& other = other_cache.find_plan(make_call(128));
      EXPECT_TRUE(first.plan == other.plan && first.hash == other.hash) << "execution " << execution;
      plans.push_back(first.plan);
      first.measured_application_ns = application_ns;
      other.measured_application_ns = 100 * application_ns;
      if (first.is_calibrating) first_cache.record_calibration(first, application_ns);
      if (other.is_calibrating) other_cache.record_calibration(other, application_ns);
    }
    EXPECT_FALSE(first_cache.find_plan(make_call(128)).is_calibrating);
    return plans;
  }

 private:
  std::vector<plan::EndpointLayout> layouts_ = plan::make_layouts(std::vector<std::pair<int, int>>(64, {64, 2}));
  decltype(make_sum_operator<double>()) sum_ = make_sum_operator<double>();
};

TEST_F(PlanCacheTest, AllRanksChooseOneNewPlanForTheAgreedOperatorCost) {
  const std::vector<plan::Plan> plans = run_executions({}, kCostlyApplicationNs);
  EXPECT_NE(plans.front(), plans.back());
}

TEST_F(PlanCacheTest, TimingChangesNoPlanThatIsForcedOrDeterminesBits) {
  for (const plan::PlanSettings& settings : {plan::PlanSettings{.algorithm = plan::Algorithm::kTree},
                                             plan::PlanSettings{.parenthesisation = Parenthesisation::kLayout}}) {
    std::set<plan::Algorithm> algorithms;
    for (const plan::Plan& chosen : run_executions(settings, kCostlyApplicationNs)) algorithms.insert(chosen.algorithm);
    EXPECT_EQ(algorithms.size(), 1U);
  }
}

TEST_F(PlanCacheTest, EqualCallsWithDifferentPlansMismatch) {
  PlanCache tree_cache(make_context({.algorithm = plan::Algorithm::kTree}), 0);
  PlanCache butterfly_cache(make_context({.algorithm = plan::Algorithm::kButterfly}), 0);
  EXPECT_NE(tree_cache.find_plan(make_call(1)).hash, butterfly_cache.find_plan(make_call(1)).hash);
}

TEST_F(PlanCacheTest, ARankWithoutTheLaneRoutineKnowsItsOutputSlots) {
  constexpr int kLeader = 64;
  constexpr int kRankIndex = 5;
  PlanCache leader_cache(make_context(), kLeader);
  PlanCache cache(make_context(), kLeader + kRankIndex);
  Call call = make_call(8);
  call.root = kLeader + kRankIndex;
  for (const Collective collective : {Collective::kExclusiveScan, Collective::kExclusiveScanWithTotal,
                                      Collective::kInclusiveScan, Collective::kReduce, Collective::kAllReduce}) {
    call.collective = collective;
    const plan::LaneRoutine& routine = leader_cache.find_plan(call).routines.at(0);
    const CachedPlan& cached = cache.find_plan(call);
    EXPECT_TRUE(cached.routines.empty());
    EXPECT_EQ(cached.first_outputs.prefix,
              routine.prefixes.empty() ? plan::ValueRef::kAbsent : routine.prefixes[kRankIndex].slot);
    EXPECT_EQ(cached.first_outputs.total, routine.total.slot);
  }
}

TEST_F(PlanCacheTest, ThousandsOfLengthsShareFewPlans) {
  PlanCache cache(make_context(), 0);
  std::set<std::uint64_t> hashes;
  int planning_count = 0;
  for (int pass = 0; pass < 2; ++pass) {
    for (std::uint64_t count = 1; count <= 5000; ++count) {
      CachedPlan& cached = cache.find_plan(make_call(count));
      ASSERT_EQ(cached.signature.count, count);
      ASSERT_EQ(cached.segment_elements, count);
      ASSERT_GE(cached.stride, count * sizeof(double));
      hashes.insert(cached.hash);
      planning_count += cached.use_count++ == 0 ? 1 : 0;
    }
  }
  EXPECT_EQ(hashes.size(), 5000U);  // Calls of different lengths still mismatch.
  EXPECT_LE(planning_count, 50);
}

TEST_F(PlanCacheTest, CycleOfSlightlyMoreShapesThanTheCapacityMostlyHits) {
  constexpr int kRootCount = PlanCache::kMaxPlanCount + 8;
  PlanCache cache(make_context(), 0);
  Call call = make_call(1);
  call.collective = Collective::kReduce;
  int planning_count = 0;
  for (int index = 0; index < 11 * kRootCount; ++index) {
    call.root = index % kRootCount;
    planning_count += cache.find_plan(call).use_count++ == 0 && index >= kRootCount ? 1 : 0;
  }
  EXPECT_LE(planning_count, 2 * kRootCount);
}

}  // namespace
}  // namespace rankscan::protocol
