// Enumerates the plans of one payload kind and agreement level, with their estimated times.
#pragma once

#include <vector>

#include "plan/planner.hpp"

namespace rankscan::plan {

enum class MemoryCheck : std::uint8_t {
  kNone,        // For estimates only.
  kUpperBound,  // A closed form.
  kExact,       // Where that fails, builds the routine of every endpoint. This can take milliseconds.
};

// Each candidate completes `prototype`, and is within the limits of routine.hpp. Whether the result is empty does not
// depend on any cost. `depth_costs` set the pipeline depth, which affects no result; all else follows `context`.
std::vector<Candidate> search_plans(const PlanningContext& context, const CallShape& shape, const Plan& prototype,
                                    const CostParameters& depth_costs, MemoryCheck memory_check);

// Sets the confirm barrier of `plan` to the fastest one.
void add_fastest_confirm(const PlanningContext& context, Plan& plan);

}  // namespace rankscan::plan
