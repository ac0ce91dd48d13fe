// The plan caches of several ranks, driven with the step times and agreed values that the engine would give them.
#include "protocol/engine/plan_cache.hpp"

#include <gtest/gtest.h>

#include <set>

#include "rankscan/builtin_operators.hpp"
#include "unit/plan/test_layouts.hpp"

namespace rankscan::protocol {
namespace {

constexpr plan::CostParameters kMachineCosts{
    .latency_ns = 1.2e6, .message_overhead_ns = 1.6e5, .byte_ns = 3, .load_factor = 2, .receive_buffer_bytes = 8 << 20};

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

  // Returns the algorithm of each step. Rank 0 finds `fastest` the fastest, and the other rank finds it the slowest.
  std::vector<plan::Algorithm> run_steps(const plan::PlanSettings& settings, plan::Algorithm fastest) {
    PlanCache first_cache(make_context(settings), 0);
    PlanCache other_cache(make_context(settings), 1000);
    std::vector<plan::Algorithm> algorithms;
    Nanoseconds first_time = 0;
    Nanoseconds other_time = 0;
    for (int step = 0; step < 1000; ++step) {
      CachedPlan& first = first_cache.find_plan(make_call(128));
      CachedPlan& other = other_cache.find_plan(make_call(128));
      EXPECT_TRUE(first.plan == other.plan && first.hash == other.hash) << "step " << step;
      algorithms.push_back(first.plan.algorithm);
      first.measured_application_ns = other.measured_application_ns = 2;
      const std::uint32_t agreed_value = std::min(first.get_proposal(), other.get_proposal());
      // Every 13th step is an outlier.
      first_time += (first.plan.algorithm == fastest ? 90 : 100) * (step % 13 == 0 ? 1000 : 1);
      other_time += first.plan.algorithm == fastest ? 500 : 100;
      if (first.is_adapting) first_cache.record_use(first, agreed_value, first_time);
      if (other.is_adapting) other_cache.record_use(other, agreed_value, other_time);
    }
    EXPECT_FALSE(first_cache.find_plan(make_call(128)).is_adapting);
    return algorithms;
  }

 private:
  std::vector<plan::EndpointLayout> layouts_ = plan::make_layouts(std::vector<std::pair<int, int>>(64, {64, 2}));
  decltype(make_sum_operator<double>()) sum_ = make_sum_operator<double>();
};

TEST_F(PlanCacheTest, AllRanksKeepThePlanThatRankZeroMeasuresAsTheFastest) {
  for (const plan::Algorithm fastest : {plan::Algorithm::kStar, plan::Algorithm::kButterfly}) {
    EXPECT_EQ(run_steps({}, fastest).back(), fastest);
  }
}

TEST_F(PlanCacheTest, TimingChangesNoPlanThatIsForcedOrDeterminesBits) {
  for (const plan::PlanSettings& settings : {plan::PlanSettings{.algorithm = plan::Algorithm::kTree},
                                             plan::PlanSettings{.parenthesisation = Parenthesisation::kLayout}}) {
    const std::vector<plan::Algorithm> algorithms = run_steps(settings, plan::Algorithm::kStar);
    EXPECT_EQ(std::set(algorithms.begin(), algorithms.end()).size(), 1U);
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
