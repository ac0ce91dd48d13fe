#include "protocol/policy/condition_tracker.hpp"

#include <gtest/gtest.h>

namespace rankscan::protocol {
namespace {

// Generation 0 equals the version of a host that has no membership.
TEST(ConditionTracker, DrainingHostWithoutAMembershipIgnoresAViewOfGenerationZero) {
  const FormationOptions options;
  const Formation formation(options);
  ConditionTracker tracker(options);
  tracker.request_drain(0);
  tracker.record_message({.view = SenderView{}, .body = Query{}}, formation);
  EXPECT_FALSE(tracker.is_drained());
}

}  // namespace
}  // namespace rankscan::protocol
