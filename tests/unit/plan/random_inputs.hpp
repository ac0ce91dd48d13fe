// RapidCheck generators for the plan tests.
#pragma once

#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <vector>

#include "unit/plan/test_layouts.hpp"

namespace rankscan::plan {

inline int draw_integer(int least, int greatest) {
  return *rc::gen::resize(rc::kNominalSize, rc::gen::inRange(least, greatest + 1));
}

template <typename Enum>
Enum draw_enumerator(Enum first, Enum last) {
  return static_cast<Enum>(draw_integer(static_cast<int>(first), static_cast<int>(last)));
}

inline bool draw_boolean() { return draw_integer(0, 1) == 1; }

inline std::vector<EndpointLayout> draw_layouts() {
  std::vector<std::pair<int, int>> sizes(draw_integer(1, draw_boolean() ? 3 : 40));
  const int max_rank_count = draw_boolean() ? 2 : 40;
  for (auto& [rank_count, lane_count] : sizes) {
    rank_count = draw_integer(1, max_rank_count);
    lane_count = draw_boolean() ? rank_count : draw_integer(1, rank_count);
  }
  std::vector<EndpointLayout> layouts = make_layouts(sizes);
  if (draw_integer(0, 2) == 0) {
    const int last_host = draw_integer(1, 20);
    for (EndpointLayout& layout : layouts) layout.host = draw_integer(0, last_host);
    assign_gateways(layouts);
  }
  return layouts;
}

// Checks `property` on `batch_count` times RapidCheck's 100 cases.
template <typename Property>
void check_property(int batch_count, const Property& property) {
  ASSERT_TRUE(rc::check([&] {
    for (int batch = 0; batch < batch_count; ++batch) property();
  }));
}

}  // namespace rankscan::plan
