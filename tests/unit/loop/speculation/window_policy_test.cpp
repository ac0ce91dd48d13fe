#include "loop/speculation/window_policy.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace rankscan::loop {
namespace {

using std::chrono::microseconds;
using std::chrono::milliseconds;

// A round trip takes latency + window * step_time, within 20%, and validates the steps up to the first change.
struct Workload {
  std::chrono::nanoseconds latency = milliseconds(10);
  std::chrono::nanoseconds step_time = microseconds(200);
  double change_probability = 0;
  std::uint64_t step_output_bytes = 0;
};

struct SimulatedRun {
  double seconds = 0;
  std::uint64_t max_window = 0;
  std::uint64_t last_window = 0;
};

constexpr WindowLimits kAutomatic{.max_window = 512, .timeout = std::chrono::seconds(2)};

SimulatedRun simulate_run(const Workload& workload, const WindowLimits& limits) {
  std::mt19937_64 random(1);
  std::uniform_real_distribution<double> uniform;
  WindowPolicy policy(limits);
  WindowSample state;
  SimulatedRun run;
  while (state.validated_step_count < 20'000) {
    state.window = run.last_window = policy.get_window();
    run.max_window = std::max(run.max_window, state.window);
    for (int count = policy.get_concurrency(); count > 0; --count) policy.add_sample(state);
    std::uint64_t valid_count = 0;
    bool has_changed = false;
    for (; valid_count < state.window && !has_changed; ++valid_count) {
      has_changed = uniform(random) < workload.change_probability;
    }
    state.time += std::chrono::duration_cast<std::chrono::nanoseconds>(
        (workload.latency + state.window * workload.step_time) * (0.8 + 0.4 * uniform(random)));
    state.validated_step_count += valid_count;
    state.discarded_step_count += state.window - valid_count;
    state.parameter_change_count += has_changed ? 1 : 0;
    state.output_bytes += valid_count * workload.step_output_bytes;
  }
  run.seconds = std::chrono::duration<double>(state.time).count();
  return run;
}

double find_best_fixed_seconds(const Workload& workload) {
  double seconds = HUGE_VAL;
  for (std::uint64_t window = 1; window <= kAutomatic.max_window; window *= 2) {
    seconds = std::min(seconds, simulate_run(workload, {window, window, false, kAutomatic.timeout}).seconds);
  }
  return seconds;
}

TEST(WindowPolicy, ReachesALargestWindowThatIsNoPowerOfTwo) {
  EXPECT_EQ(simulate_run({}, {.max_window = 192, .timeout = kAutomatic.timeout}).last_window, 192U);
}

TEST(WindowPolicy, IsCloseToTheBestFixedWindowForEveryLatencyAndMispredictionRate) {
  for (const microseconds latency : {microseconds(10), microseconds(1000), microseconds(10'000)}) {
    for (const double change_probability : {0.0, 0.01, 0.1, 0.5, 1.0}) {
      const Workload workload{.latency = latency, .change_probability = change_probability};
      EXPECT_LT(simulate_run(workload, kAutomatic).seconds / find_best_fixed_seconds(workload),
                change_probability == 1.0 ? 1.05 : 1.25)
          << latency.count() << " us, probability " << change_probability;
    }
  }
}

TEST(WindowPolicy, OnlyProbesAWindowOfTwoIfEveryPredictionFails) {
  EXPECT_EQ(simulate_run({.step_time = microseconds(1), .change_probability = 1}, kAutomatic).max_window, 2U);
}

TEST(WindowPolicy, KeepsTheWindowOfSlowStepsWellWithinTheTimeout) {
  EXPECT_LE(simulate_run({.step_time = milliseconds(20)}, kAutomatic).max_window, 16U);
  EXPECT_EQ(simulate_run({.step_time = milliseconds(400)}, kAutomatic).max_window, 1U);
}

TEST(WindowPolicy, UsesAQuarterOfTheTimeoutToGiveEveryHostAStep) {
  WindowLimits limits = kAutomatic;
  EXPECT_EQ(simulate_run({.step_time = milliseconds(5)}, limits).last_window, 32U);
  limits.efficient_window = 128;
  EXPECT_EQ(simulate_run({.step_time = milliseconds(5)}, limits).last_window, 64U);
}

TEST(WindowPolicy, OverlapsASmallWindowOnlyIfItsStepsAreCostly) {
  const auto find_concurrency = [](const Workload& workload, std::uint64_t efficient_window) {
    WindowPolicy policy({.max_window = 32, .timeout = kAutomatic.timeout, .efficient_window = efficient_window});
    WindowSample state;
    for (int batch_index = 0; batch_index < 100; ++batch_index) {
      state.window = policy.get_window();
      const int concurrency = policy.get_concurrency();
      policy.add_sample(state);
      state.time += (workload.latency + state.window * workload.step_time) / concurrency;
      state.validated_step_count += state.window / concurrency;
    }
    EXPECT_EQ(policy.get_window(), 32U);
    return policy.get_concurrency();
  };
  EXPECT_EQ(find_concurrency({.step_time = milliseconds(10)}, 128), 2);
  EXPECT_EQ(find_concurrency({.step_time = milliseconds(2)}, 1), 1);
  EXPECT_EQ(find_concurrency({.step_time = microseconds(200)}, 128), 1);
  EXPECT_EQ(find_concurrency({.latency = milliseconds(150), .step_time = microseconds(200)}, 128), 1);
}

TEST(WindowPolicy, ResumesTheWindowAfterOneBatchUnlessARankLimitsIt) {
  WindowLimits limits = kAutomatic;
  limits.resumed_window = 300;
  for (const auto& [window_limit, expected] : {std::pair(UINT32_MAX, 256U), {20U, 16U}, {1U, 1U}}) {
    WindowPolicy policy(limits);
    EXPECT_EQ(policy.get_window(), 1U);
    policy.add_sample({.window_limit = window_limit});
    EXPECT_EQ(policy.get_window(), expected);
  }
}

TEST(WindowPolicy, GrowsQuicklyIfEveryStepIsScannedTwice) {
  WindowPolicy policy(kAutomatic);
  WindowSample state;
  for (int batch_index = 0; batch_index < 42; ++batch_index) {
    state.window = policy.get_window();
    policy.add_sample(state);
    state.time += milliseconds(10) + state.window * microseconds(50);
    state.validated_step_count += (state.window + 1) / 2 + (state.window > 1 ? 1 : 0);
    state.discarded_step_count = state.parameter_change_count = state.validated_step_count;
  }
  EXPECT_EQ(policy.get_window(), kAutomatic.max_window);
}

TEST(WindowPolicy, GrowsOnALinkWhoseLatencyIsATenthOfTheTimeout) {
  EXPECT_GE(simulate_run({.latency = milliseconds(200), .step_time = microseconds(10)}, kAutomatic).last_window, 256U);
}

TEST(WindowPolicy, ReachesFourLongBatchesInAFewRoundTripsIfHostsStall) {
  WindowPolicy policy({.max_window = 2048,
                       .timeout = std::chrono::seconds(10),
                       .efficient_window = 128,
                       .has_constant_parameters = true});
  WindowSample state;
  for (int round_trip = 0; round_trip < 100; ++round_trip) {
    state.window = policy.get_window();
    if (round_trip >= 6) {
      EXPECT_EQ(state.window, 2048U) << round_trip;
      EXPECT_EQ(policy.get_concurrency(), 4);
    }
    for (int count = policy.get_concurrency(); count > 0; --count) policy.add_sample(state);
    const milliseconds stall(round_trip < 6 ? 0 : round_trip % 5 * 400);
    state.time += milliseconds(10) + stall + state.window * microseconds(150);
    state.validated_step_count += state.window;
  }
}

TEST(WindowPolicy, FillsThePipelineBetweenHostsAfterOneBatchUnlessThatIsRisky) {
  const auto get_second_window = [](std::chrono::seconds timeout, bool has_constant_parameters,
                                    std::uint64_t resumed_window) {
    WindowPolicy policy({.max_window = 2048,
                         .timeout = timeout,
                         .efficient_window = 128,
                         .resumed_window = resumed_window,
                         .has_constant_parameters = has_constant_parameters});
    policy.add_sample({});
    return policy.get_window();
  };
  EXPECT_EQ(get_second_window(std::chrono::seconds(30), true, 0), 512U);
  EXPECT_EQ(get_second_window(std::chrono::seconds(2), true, 0), 1U);
  EXPECT_EQ(get_second_window(std::chrono::seconds(30), false, 0), 1U);
  EXPECT_EQ(get_second_window(std::chrono::seconds(30), true, 1), 1U);
}

TEST(WindowPolicy, BoundsTheOutputOfAWindowEvenIfItIsFixed) {
  const Workload workload{.step_output_bytes = 200'000};
  EXPECT_EQ(simulate_run(workload, kAutomatic).max_window, 4U);
  EXPECT_EQ(simulate_run(workload, {100, 100, false, kAutomatic.timeout}).last_window, 4U);
}

TEST(WindowPolicy, GrowsOnlyToAWindowWhoseOutputLeavesAMargin) {
  const Workload workload{.step_output_bytes = kMaxWindowOutputBytes / 8};
  EXPECT_EQ(simulate_run(workload, kAutomatic).max_window, 4U);
  WindowLimits limits = kAutomatic;
  limits.max_output_bytes = get_max_window_output_bytes(2);
  EXPECT_EQ(simulate_run(workload, limits).max_window, 8U);
}

}  // namespace
}  // namespace rankscan::loop
