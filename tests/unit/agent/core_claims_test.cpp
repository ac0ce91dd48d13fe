#include "agent/core_claims.hpp"

#include <gmock/gmock.h>

namespace rankscan::agent {
namespace {

using testing::ElementsAre;

TEST(CoreClaims, TwoJobsGetDifferentCoresWhileAnyAreFree) {
  const int first = ::getpid() * 4 + 10'000;  // No machine has these cores, and no other test these numbers.
  const std::vector<int> cores = {first, first + 1, first + 2};
  std::optional<CoreClaims> earlier_job(std::in_place);
  EXPECT_THAT(earlier_job->claim_cores(cores, 2), ElementsAre(first, first + 1));
  EXPECT_THAT(CoreClaims().claim_cores(cores, 2), ElementsAre(first + 2, first));
  EXPECT_THAT(earlier_job->claim_cores(cores, 2), ElementsAre(first, first + 1));
  earlier_job.reset();
  EXPECT_THAT(CoreClaims().claim_cores(cores, 1), ElementsAre(first));
}

}  // namespace
}  // namespace rankscan::agent
