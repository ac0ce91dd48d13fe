// Which outputs a collective has, and where a plan stores them.
#pragma once

#include "plan/planner.hpp"

namespace rankscan::plan {

constexpr bool is_exclusive_scan(Collective collective) {
  return collective == Collective::kExclusiveScan || collective == Collective::kExclusiveScanWithTotal;
}

constexpr bool has_prefix(Collective collective) {
  return is_exclusive_scan(collective) || collective == Collective::kInclusiveScan;
}

// A barrier counts as an all-reduce without payload.
constexpr bool has_total(Collective collective) {
  return collective != Collective::kExclusiveScan && collective != Collective::kInclusiveScan;
}

// Whether one of `ranks` gets the total.
inline bool has_total_output(const Plan& plan, Range ranks) {
  return has_total(plan.collective) && (plan.collective != Collective::kReduce || ranks.contains(plan.root));
}

// Ranks that share a core evict each other from its caches, so their outputs reuse the memory of their inputs. That
// excludes plans that read an input again: from another lane, to retransmit it, or to recompute an execution.
inline bool is_lane_in_place(const Plan& plan, int lane_rank_count) {
  return (plan.payload == Payload::kCombined || plan.payload == Payload::kCanonical) && !plan.is_pipelined &&
         plan.algorithm != Algorithm::kAllGather && plan.agreement != Agreement::kSurvivors && lane_rank_count > 1;
}

}  // namespace rankscan::plan
