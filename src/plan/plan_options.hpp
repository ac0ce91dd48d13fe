// The patterns and segment sizes that the settings and the call leave to the planner.
#pragma once

#include <cstdint>
#include <vector>

#include "plan/cost_model.hpp"
#include "plan/pattern_counts.hpp"
#include "plan/planner.hpp"

namespace rankscan::plan {

PatternNeeds get_pattern_needs(const Plan& plan);

// `plan` has its collective, agreement, payload and synchronization, and `geometry` is that of `plan`. Sliced trees
// come with several slice counts, of which a segment can use those that do not exceed its elements.
std::vector<PatternCounts> list_compute_patterns(const PlanSettings& settings, const CallShape& shape, const Plan& plan,
                                                 PatternGeometry& geometry);
std::vector<PatternCounts> list_confirm_patterns(const PlanningContext& context, bool uses_gateways);
// `plan` also has its segment size.
std::vector<LaneOption> list_lane_options(const PlanningContext& context, const CallShape& shape, const Plan& plan,
                                          int lane_count);

bool can_run_unpipelined(const PlanningContext& context, const CallShape& shape);
// In elements. Empty if the call is not to be pipelined.
std::vector<std::uint64_t> list_segment_sizes(const PlanningContext& context, const CallShape& shape);

}  // namespace rankscan::plan
