#include "loop/recovery/recovery_policy.hpp"

#include <gtest/gtest.h>

#include <stdexcept>
#include <string>

namespace rankscan::loop {
namespace {

// Returns the error that ends at most `count` timeouts at step 40,970, or an empty string.
std::string add_timeouts(RecoveryPolicy& policy, int count, FailureCause cause = FailureCause::kUnspecified) {
  try {
    while (count-- > 0) EXPECT_TRUE(policy.should_recover({StatusCode::kTimeout, cause, "rank 3 was late"}, 40'970));
    return {};
  } catch (const std::runtime_error& error) {
    return error.what();
  }
}

TEST(RecoveryPolicy, TenTimeoutsWithoutProgressNameTheStepAndTheCause) {
  RecoveryPolicy policy(false);
  policy.record_start(0);
  EXPECT_EQ(add_timeouts(policy, 9), "");
  policy.record_start(40'000);
  EXPECT_EQ(add_timeouts(policy, 9), "");
  policy.record_start(40'000);
  EXPECT_EQ(add_timeouts(policy, 1),
            "10 consecutive attempts timed out at step 40970; raise --timeout, or use more and shorter steps; the last "
            "failure: rank 3 was late");
}

TEST(RecoveryPolicy, LessMissingOutputIsProgress) {
  RecoveryPolicy policy(false);
  policy.record_start(40'000);
  for (const std::uint64_t missing_count : {4000, 3000}) {
    policy.record_missing_output(missing_count);
    EXPECT_EQ(add_timeouts(policy, 9), "");
  }
  policy.record_missing_output(3000);
  EXPECT_NE(add_timeouts(policy, 1), "");
}

TEST(RecoveryPolicy, OnlyTheTimeoutsOfTheSameHostsCount) {
  RecoveryPolicy policy(false);
  policy.record_start(40'000);
  for (const std::uint64_t host_set_id : {7, 8}) {
    policy.record_hosts(host_set_id);
    EXPECT_EQ(add_timeouts(policy, 9), "");
  }
  policy.record_hosts(8);
  EXPECT_NE(add_timeouts(policy, 1), "");
}

TEST(RecoveryPolicy, ARecoveryRequestGetsNoAdviceToRaiseTheTimeout) {
  RecoveryPolicy policy(false);
  policy.record_start(0);
  const FailureCause cause = FailureCause::kRecoveryRequested;
  EXPECT_EQ(add_timeouts(policy, 10, cause),
            "10 consecutive attempts timed out at step 40970; the last failure: rank 3 was late");
}

TEST(RecoveryPolicy, ABrokenLinkGetsNoAdviceToRaiseTheTimeout) {
  RecoveryPolicy policy(false);
  policy.record_start(0);
  const FailureCause cause = FailureCause::kBrokenLink;
  EXPECT_EQ(add_timeouts(policy, 10, cause),
            "10 consecutive attempts timed out at step 40970; the last failure: rank 3 was late");
}

TEST(RecoveryPolicy, ARankThatLacksTheStepReportsAfterTheOthers) {
  RecoveryPolicy policy(false);
  EXPECT_EQ(add_timeouts(policy, 11), "");
  EXPECT_TRUE(add_timeouts(policy, 1).starts_with("12 consecutive attempts timed out before the ranks agreed"));
}

TEST(RecoveryPolicy, ASubgroupRecoversUnlessAProcessIsLost) {
  RecoveryPolicy policy(true);
  EXPECT_TRUE(policy.should_recover({StatusCode::kTimeout, "rank 1 was late"}, 0));
  EXPECT_TRUE(policy.should_recover({StatusCode::kRankFailed, FailureCause::kRecoverCalled, "rank 1 left"}, 0));
  EXPECT_FALSE(policy.should_recover({StatusCode::kRankFailed, "rank 1 called recover()"}, 0));
  EXPECT_FALSE(policy.should_recover({StatusCode::kRankFailed, "rank 1 was killed"}, 0));
}

TEST(RecoveryPolicy, TheJobMayRecoverFromASubgroupThatTheOtherMembersHaveClosed) {
  const Status failure(StatusCode::kUnavailable, FailureCause::kCommunicatorClosed,
                       "cannot assemble all ranks: rank 0 of the job has closed the communicator");
  EXPECT_TRUE(RecoveryPolicy(true).explain_failure(failure).is_transient());
  EXPECT_FALSE(RecoveryPolicy(false).explain_failure(failure).is_transient());
  EXPECT_FALSE(RecoveryPolicy(true).explain_failure({StatusCode::kUnavailable, "host 1 is absent"}).is_transient());
}

}  // namespace
}  // namespace rankscan::loop
