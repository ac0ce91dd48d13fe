#include "plan/planner.hpp"

#include <algorithm>

#include "plan/blocks.hpp"
#include "plan/collective_traits.hpp"
#include "rankscan/status.hpp"

namespace rankscan::plan {

Plan choose_plan(const PlanningContext& context, const CallShape& shape) {
  const PlanSettings& settings = context.settings;
  Plan plan{.algorithm = settings.algorithm, .collective = shape.collective, .root = shape.root};
  if (plan.algorithm == Algorithm::kAuto) {
    plan.algorithm = shape.is_exact ? Algorithm::kCirculant : Algorithm::kTree;
  }
  plan.payload = shape.collective == Collective::kBroadcast ? Payload::kRootInput : Payload::kCombined;
  if (shape.count == 0 || shape.collective == Collective::kBarrier) {
    plan.payload = Payload::kNone;
  }
  plan.agreement = settings.agreement == Agreement::kNone ? Agreement::kNone : Agreement::kUniform;
  plan.has_confirm = plan.agreement == Agreement::kUniform && shape.commit == Commit::kBlocking;
  plan.is_synchronizing = plan.synchronizes_compute = true;
  plan.radix = plan.confirm_radix = settings.max_ports > 0 ? std::min(settings.max_ports + 1, 8) : 8;
  plan.segment_elements = shape.count;
  if (shape.count * shape.element_bytes > kMaxSegmentBytes) {
    if (!shape.is_element_wise) {
      throw Error(StatusCode::kInvalidArgument, "the vector exceeds kMaxSegmentBytes and is not element-wise");
    }
    plan.algorithm = Algorithm::kBinaryTree;
    plan.is_pipelined = true;
    plan.has_confirm = false;
    plan.segment_elements = std::max<std::uint64_t>(1, 16384 / shape.element_bytes);
    plan.segment_count = (shape.count - 1) / plan.segment_elements + 1;
    plan.window = 2;
  }
  return plan;
}

Plan choose_commit_plan(const PlanningContext& context) {
  Plan plan = choose_plan(context, {});
  plan.has_compute = plan.synchronizes_compute = false;
  plan.has_confirm = true;
  return plan;
}

}  // namespace rankscan::plan
