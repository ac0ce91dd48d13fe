// Small jobs with costs like those that a launch measures, which leave many plans with nearly equal estimates.
#pragma once

#include <random>

#include "unit/plan/test_layouts.hpp"

namespace rankscan::plan {

// The sequence is the same on every system.
inline void visit_measured_jobs(std::uint64_t job_count,
                                const std::function<void(const PlanningContext&, const CallShape&)>& visit) {
  for (std::uint64_t seed = 0; seed < job_count; ++seed) {
    std::mt19937_64 random(seed);
    const auto draw_cost = [&](std::uint64_t limit) { return static_cast<double>(1 + random() % (7 * limit)) / 7; };
    const int lane_count = 1 + static_cast<int>(random() % 4);
    const int rank_count = lane_count * (1 + static_cast<int>(random() % 2));
    const auto layouts = make_layouts(std::vector<std::pair<int, int>>(2 + random() % 9, {rank_count, lane_count}));
    const CostParameters costs{.latency_ns = draw_cost(300'000),
                               .message_overhead_ns = draw_cost(200'000),
                               .byte_ns = draw_cost(20),
                               .load_factor = 2,
                               .receive_buffer_bytes = 8 << 20};
    for (const Collective collective : kCollectives) {
      visit({{layouts}, {}, costs}, {.collective = collective,
                                     .count = std::uint64_t{1} << random() % 18,
                                     .element_bytes = 8,
                                     .is_exact = random() % 2 == 0});
    }
  }
}

}  // namespace rankscan::plan
