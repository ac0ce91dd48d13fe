// The whole routine of LaneShape::kSliced, for one endpoint whose lanes have one rank each.
#pragma once

#include "plan/planner.hpp"

namespace rankscan::plan {

// The elements in a slice of a vector of `element_count` elements. Slices begin at cache line boundaries.
std::uint64_t choose_slice_elements(std::uint64_t element_count, std::uint64_t element_bytes, int lane_count);

int count_slices(const Plan& plan);

// The slot in which each lane of an unchained plan computes its slice of the total, and writes nothing else.
int get_total_slices_slot(int lane_count);

LaneRoutine build_sliced_routine(const Plan& plan, int lane_count, int lane);

}  // namespace rankscan::plan
