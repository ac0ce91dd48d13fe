// Ranks choose their plans separately. tests/architectures compares the choices of different processors.
#include <gtest/gtest.h>

#include <cfenv>

#include "unit/plan/measured_jobs.hpp"

namespace rankscan::plan {
namespace {

std::vector<std::pair<Plan, double>> list_estimates(const PlanningContext& context, const CallShape& shape) {
  std::vector<std::pair<Plan, double>> estimates{{choose_commit_plan(context), 0}};
  for (const Candidate& candidate : rank_candidates(context, shape)) {
    estimates.emplace_back(candidate.plan, candidate.estimated_ns);
  }
  return estimates;
}

TEST(PlanAgreement, TheRoundingModeOfTheApplicationChangesNoEstimate) {
  visit_measured_jobs(10, [](const PlanningContext& context, const CallShape& shape) {
    const auto expected = list_estimates(context, shape);
    for (const int mode : {FE_UPWARD, FE_DOWNWARD, FE_TOWARDZERO}) {
      std::fesetround(mode);
      EXPECT_TRUE(list_estimates(context, shape) == expected);
      EXPECT_EQ(std::fegetround(), mode);
    }
    std::fesetround(FE_TONEAREST);
  });
}

TEST(PlanAgreement, OnlyEqualPlansHaveEqualHashes) {
  visit_measured_jobs(10, [](const PlanningContext& context, const CallShape& shape) {
    for (const auto& first : list_estimates(context, shape)) {
      for (const auto& second : list_estimates({context.topology}, shape)) {
        EXPECT_EQ(hash_plan(first.first) == hash_plan(second.first), first.first == second.first);
      }
    }
  });
}

}  // namespace
}  // namespace rankscan::plan
