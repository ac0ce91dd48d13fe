// See journal/decisions/progress-under-churn.md.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <stdexcept>

#include "loop/recovery/recovery_policy.hpp"

namespace rankscan::loop {
namespace {

TEST(KnownIssueHostChurn, ALoopEndsIfEachAttemptLosesAHostAndNoneMakesProgress) {
  RecoveryPolicy policy(false);
  const auto run_attempts = [&] {
    for (std::uint64_t host_set_id = 1; host_set_id <= 10'000; ++host_set_id) {
      policy.record_start(40);
      policy.record_missing_output(7);
      policy.record_hosts(host_set_id);
      if (!policy.should_recover({StatusCode::kTimeout, "a host was lost"}, 40)) return;
    }
  };
  EXPECT_NONFATAL_FAILURE(EXPECT_THROW(run_attempts(), std::runtime_error), "throws nothing");
}

}  // namespace
}  // namespace rankscan::loop
