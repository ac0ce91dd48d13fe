#include "loop/lane/lane_shape.hpp"

#include <gtest/gtest.h>

#include "rankscan/builtin_operators.hpp"

namespace rankscan::loop {
namespace {

// For a vector of 8 KiB, of which one rank has memory for 67.
std::uint64_t choose_max_window(int rank_count, bool is_in_place) {
  const auto operation = make_sum_operator<std::uint64_t>();
  return choose_lane_shape(
             {operation.get_view(), 8192}, {.rank_count = rank_count, .max_rank_count = rank_count},
             {.max_steps_in_flight = 4096, .scope = detail::BatchScope::kLane, .is_in_place = is_in_place})
      .max_window;
}

TEST(LaneShape, AnInPlaceWindowCanBeThreeTimesAPowerOfTwo) {
  EXPECT_EQ(choose_max_window(8, true), 64U);
  EXPECT_EQ(choose_max_window(16, true), 128U);
  EXPECT_EQ(choose_max_window(24, true), 192U);
  EXPECT_EQ(choose_max_window(32, true), 256U);
  EXPECT_EQ(choose_max_window(40, true), 256U);
  EXPECT_EQ(choose_max_window(24, false), 64U);
}

TEST(LaneShape, ALongLoopOnSeveralHostsHasAWindowThatOutlastsAStall) {
  const auto choose_window = [](std::uint64_t step_count) {
    const auto operation = make_sum_operator<std::uint64_t>();
    return choose_lane_shape({operation.get_view(), 8192}, {.rank_count = 32, .max_rank_count = 32},
                             {.max_steps_in_flight = 4096,
                              .scope = detail::BatchScope::kLane,
                              .is_in_place = true,
                              .host_count = 2,
                              .step_count = step_count})
        .max_window;
  };
  EXPECT_EQ(choose_window(1'000'000), 2048U);
  EXPECT_EQ(choose_window(8'192), 1024U);
  EXPECT_EQ(choose_window(5), 256U);
}

TEST(LaneShape, TheWindowOfALargeJobDoesNotShrinkWithItsLanes) {
  const auto choose_window = [](int host_count, std::uint64_t max_steps_in_flight) {
    const auto operation = make_sum_operator<std::uint64_t>();
    return choose_lane_shape({operation.get_view(), 8192}, {.rank_count = 8, .max_rank_count = 8},
                             {.max_steps_in_flight = max_steps_in_flight,
                              .scope = detail::BatchScope::kLane,
                              .is_in_place = true,
                              .host_count = host_count,
                              .step_count = 1'000'000})
        .max_window;
  };
  EXPECT_EQ(choose_window(64, 4096), 512U);
  EXPECT_EQ(choose_window(500, 4096), 2048U);
  EXPECT_EQ(choose_window(500, 1024), 768U) << "the lane's address space limits it";
}

}  // namespace
}  // namespace rankscan::loop
