// The order of a loop's steps and the replacement of lost copies.
#include "data_set/data_set_job.hpp"

namespace rankscan::test {
namespace {

using Restoration = DataSetJob;

TEST_F(Restoration, AfterASecondFailureTheCopiesOfInputAndOutputPrecedeTheNextStep) {
  program_ = "lost_copies_rank";
  timeout_options_ = "--timeout 30s";
  start_job(2);
  EXPECT_THAT(wait_for_job(0), testing::HasSubstr("waited"));
}

}  // namespace
}  // namespace rankscan::test
