#include <gtest/gtest.h>

#include "replay/worker/replay_progress_bar.hpp"

namespace rankscan::replay {
namespace {

TEST(ReplayProgressLine, ABarThatPrecedesTheIngestLearnsThePartitionCount) {
  ReplayMonitor monitor;
  const ReplayProgressBar bar(monitor);
  monitor.set_loop_size(1000, 8);
  monitor.on_start(0);
  monitor.on_progress({.missing_output_count = 16});
  EXPECT_EQ(bar.describe_progress(), "step 0/1000  2 to recompute");
}

TEST(ReplayProgressLine, TheEtaIncludesOutputThatMustBeRecomputed) {
  ReplayProgress progress{};
  progress.step_count = 500;
  EXPECT_EQ(format_progress(progress, 50, 1000, 8), "step 500/1000  10 steps/s  ETA 0:50");
  progress.missing_output_count = 2000;
  EXPECT_EQ(format_progress(progress, 50, 1000, 8), "step 500/1000  250 to recompute  10 steps/s  ETA 1:15");
}

TEST(ReplayProgressLine, TheRateOmitsTheTimeOfPastRecoveries) {
  ReplayProgress progress{};
  progress.step_count = 500;
  progress.recovery_seconds = 100;
  EXPECT_EQ(format_progress(progress, 150, 1000, 8), "step 500/1000  10 steps/s  ETA 0:50");
}

TEST(ReplayProgressLine, AfterTheLastStepTheEtaFollowsTheSpeedOfTheRepair) {
  ReplayMonitor monitor;
  monitor.on_start(0);
  monitor.on_progress({.step_count = 1000, .missing_output_count = 4000});
  const ReplayProgress& progress = monitor.get_progress();
  const double elapsed_seconds = progress.repair_start_seconds + 10.1;
  EXPECT_EQ(format_progress(progress, elapsed_seconds, 1000, 8), "step 1000/1000  500 to recompute");
  monitor.on_progress({.step_count = 1000, .missing_output_count = 3000});
  EXPECT_EQ(format_progress(progress, elapsed_seconds, 1000, 8), "step 1000/1000  375 to recompute  ETA 0:30");
}

TEST(ReplayProgressLine, TheEtaOfAStageCountsOnlyTheWorkOfThisJob) {
  ReplayMonitor monitor;
  monitor.on_stage_progress({.stage = "parse", .finished_cost = 20, .total_cost = 100});
  const ReplayProgress& progress = monitor.get_progress();
  const double elapsed_seconds = progress.stage_start_seconds + 10.1;
  EXPECT_EQ(format_stage_progress(progress, elapsed_seconds), "parse 20%");
  monitor.on_stage_progress({.stage = "parse", .finished_cost = 40, .total_cost = 100});
  EXPECT_EQ(format_stage_progress(progress, elapsed_seconds), "parse 40%  ETA 0:30");
}

TEST(ReplayProgressLine, TheSavedCountFallsOnlyIfOutputIsMissing) {
  ReplayMonitor monitor;
  monitor.on_progress({.step_count = 500, .saved_step_count = 400});
  monitor.on_progress({.step_count = 510});
  EXPECT_EQ(monitor.get_progress().saved_step_count, 400);
  monitor.on_progress({.step_count = 520, .saved_step_count = 30, .missing_output_count = 100});
  EXPECT_EQ(monitor.get_progress().saved_step_count, 30);
}

}  // namespace
}  // namespace rankscan::replay
