#include "agent/supervisor/hang_policy.hpp"

#include <gmock/gmock.h>

namespace rankscan::agent {
namespace {

constexpr int count_samples(int seconds) { return 4 * seconds + 1; }

// A restart would repeat the work that the program does between two stages, and be killed again.
TEST(HangPolicy, TheDefaultForStagesKillsAWorkingRankOnlyShortlyBeforeTheRecoverTimeout) {
  const std::atomic relocation = Relocation::kAllowed;
  job::LaunchOptions options;
  const HangPolicy default_policy(options, relocation);
  EXPECT_TRUE(default_policy.should_kill(count_samples(10), HangKind::kStopped));
  EXPECT_FALSE(default_policy.should_kill(count_samples(49), HangKind::kMayBeWorking));
  EXPECT_TRUE(default_policy.should_kill(count_samples(50), HangKind::kMayBeWorking));
  EXPECT_THAT(default_policy.describe_kill(HangKind::kMayBeWorking), testing::HasSubstr("for 50s"));
  options.kill_after_ns = 10'000'000'000;
  EXPECT_TRUE(HangPolicy(options, relocation).should_kill(count_samples(10), HangKind::kMayBeWorking));
}

TEST(HangPolicy, ARankThatIsStoppedInALoopIsKilledEarlyOnlyByDefault) {
  const std::atomic relocation = Relocation::kAllowed;
  job::LaunchOptions options;
  EXPECT_FALSE(HangPolicy(options, relocation).should_kill(2, HangKind::kStoppedInLoop));
  EXPECT_TRUE(HangPolicy(options, relocation).should_kill(3, HangKind::kStoppedInLoop));
  EXPECT_FALSE(HangPolicy(options, relocation).should_kill(count_samples(9), HangKind::kStopped));
  options.kill_after_ns = 10'000'000'000;
  EXPECT_FALSE(HangPolicy(options, relocation).should_kill(count_samples(9), HangKind::kStoppedInLoop));
}

}  // namespace
}  // namespace rankscan::agent
