// What `rankscan plan` shows: a verified plan, as text, JSON or SVG.
#pragma once

#include <string>
#include <vector>

#include "plan/planner.hpp"
#include "plan/verifier.hpp"

namespace rankscan::cli {

struct PlanReport {
  std::string collective_name;
  plan::PlanningContext context;
  plan::CallShape shape;
  std::vector<plan::Candidate> candidates;  // The chosen one first.
  plan::Verification verification;

  [[nodiscard]] const plan::Plan& get_plan() const { return candidates.front().plan; }
};

std::string format_plan_text(const PlanReport& report);
std::string format_plan_json(const PlanReport& report);
// Throws Error(kInvalidArgument) if the plan has too many endpoints or rounds to draw.
std::string format_plan_svg(const PlanReport& report);

}  // namespace rankscan::cli
