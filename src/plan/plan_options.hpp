// The patterns and segment sizes that the settings and the call leave to the planner.
#pragma once

#include <cstdint>
#include <vector>

#include "plan/cost_model.hpp"
#include "plan/pattern_counts.hpp"
#include "plan/planner.hpp"

namespace rankscan::plan {

PatternNeeds get_pattern_needs(const Plan& plan);

// `plan` has its collective, agreement, payload and synchronization. `is_exact` is that of the operator.
std::vector<PatternCounts> list_compute_patterns(const PlanningContext& context, const Plan& plan, bool is_exact);
std::vector<PatternCounts> list_confirm_patterns(const PlanningContext& context);
// `plan` also has its segment size.
std::vector<LaneOption> list_lane_options(const PlanningContext& context, const CallShape& shape, const Plan& plan,
                                          int lane_count);

bool can_run_unpipelined(const PlanningContext& context, const CallShape& shape);
// In elements. Empty if the call is not to be pipelined.
std::vector<std::uint64_t> list_segment_sizes(const PlanningContext& context, const CallShape& shape);

}  // namespace rankscan::plan
