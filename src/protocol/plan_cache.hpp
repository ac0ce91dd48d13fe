// A rank's plans, by call signature. Every rank of a communicator makes the same lookups and updates in the same order,
// so all caches hold the same plans.
#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "plan/planner.hpp"
#include "protocol/shared_state.hpp"
#include "protocol/signature.hpp"

namespace rankscan::protocol {

// The outputs of one rank in one variant of a plan.
struct OutputSlots {
  int prefix = plan::ValueRef::kAbsent;
  int total = plan::ValueRef::kAbsent;
};

struct CachedPlan {
  std::uint64_t hash = 0;  // Of the signature and of the operator cost that the plan was chosen for.
  std::uint64_t stride = 0;
  std::uint64_t segment_elements = 0;
  OutputSlots first_outputs;  // Of variant 0, here so that a rank that is not the leader reads no program.
  bool is_in_place = false;   // Likewise.
  // The operator's cost is measured in the first calls, agreed through their messages, and then used to plan again.
  bool is_calibrating = false;
  std::uint32_t use_count = 0;
  std::uint32_t measured_application_ns = kUnknownCost;  // The least that this rank has measured.
  // If slices proved costly, the cost that they agreed. A second calibration then measures whole vectors.
  std::uint32_t sliced_application_ns = 0;
  std::string operator_name;
  Signature signature;
  plan::Plan plan;
  std::vector<plan::LaneProgram> programs;  // One for each variant.
};

plan::CallShape make_call_shape(const Signature& signature);

class PlanCache {
 public:
  PlanCache(const plan::PlanningContext& context, int rank);

  // The results of the latest kMaxBatchConcurrency lookups are valid. Throws Error if no plan can serve the call.
  CachedPlan& find_plan(const Call& call, int batch_concurrency = 0);
  CachedPlan& get_commit_plan();

  // Call it when a step of `cached` has finished, with the cost that the step's messages agreed.
  void record_use(CachedPlan& cached, std::uint32_t agreed_application_ns);

  [[nodiscard]] OutputSlots get_output_slots(const CachedPlan& cached, int variant) const;

 private:
  CachedPlan& find_other_plan(const Call& call, int batch_concurrency);
  void choose_plan(CachedPlan& cached, std::uint32_t application_ns) const;
  void install_plan(CachedPlan& cached, const plan::Plan& chosen, std::uint32_t application_ns) const;

  CachedPlan* latest_plan_ = nullptr;  // The first of plans_.
  plan::PlanningContext context_;
  int rank_;
  int endpoint_;
  int lane_;
  std::vector<std::unique_ptr<CachedPlan>> plans_;  // The most recently used is first.
  std::unique_ptr<CachedPlan> commit_plan_;
};

}  // namespace rankscan::protocol
