#include "input/stage_needs.hpp"

#include <gtest/gtest.h>

#include <array>
#include <atomic>
#include <thread>

namespace rankscan::input {
namespace {

TEST(StageNeeds, TheNeedsAreUnknownBetweenTwoStages) {
  StageNeeds needs;
  needs.mark_known();
  needs.end_stage({});
  EXPECT_EQ(choose_drain_response(std::array{needs.make_report(/*is_draining=*/true)}), DrainResponse::kContinue);
}

// A leader that left the stage would remove sets that the others still hand over.
TEST(StageNeeds, AStageDoesNotEndWhileItsReportMayCauseAHandover) {
  StageNeeds needs;
  needs.mark_known();
  ASSERT_TRUE(needs.make_report(/*is_draining=*/true).is_known);
  std::atomic<bool> is_allowed = false;
  std::atomic<bool> has_started = false;
  std::jthread leader([&] {
    has_started = true;
    needs.end_stage({});
    EXPECT_TRUE(is_allowed);
  });
  while (!has_started) std::this_thread::yield();
  for (int round = 0; round < 1000; ++round) {
    EXPECT_TRUE(needs.make_report(/*is_draining=*/true).is_known);
    std::this_thread::yield();
  }
  is_allowed = true;
  needs.allow_stage_end();
}

}  // namespace
}  // namespace rankscan::input
