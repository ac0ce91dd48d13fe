// A rank's plans, by call signature. Every rank of a communicator makes the same lookups and updates in the same order,
// so all caches hold the same plans.
#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <random>
#include <vector>

#include "operators/selective_combiner.hpp"
#include "plan/planner.hpp"
#include "protocol/engine/exactness_check.hpp"
#include "protocol/engine/pending_call.hpp"
#include "protocol/shared_region/shared_region.hpp"
#include "protocol/signature.hpp"

namespace rankscan::protocol {

// The outputs of one rank in one variant of a plan.
struct OutputSlots {
  int prefix = plan::ValueRef::kAbsent;
  int total = plan::ValueRef::kAbsent;
};

// A kCombine or kCopy with the addresses of its operands in one entry. For any other instruction, `result` is null.
struct BoundInstruction {
  const std::byte* lower = nullptr;
  const std::byte* upper = nullptr;  // Null for a copy.
  std::byte* result = nullptr;
  std::uint32_t element_count = 0;
  bool is_lower_remote = false;  // It is another lane's slot.
  bool is_upper_remote = false;
};

struct CachedPlan {
  std::uint64_t hash = 0;  // Of the signature, the plan, and the operator cost that it was chosen for.
  std::uint64_t stride = 0;
  std::uint64_t segment_elements = 0;
  OutputSlots first_outputs;  // Of variant 0, here so that a rank that is not the leader reads no routine.
  bool is_in_place = false;   // Likewise.
  bool uses_lane_entry = false;
  int input_slot = 0;
  // The operator's cost is measured in the first calls, agreed through their messages, and then used to plan again.
  bool is_calibrating = false;
  std::uint32_t use_count = 0;
  std::uint32_t measured_application_ns = kUnknownCost;  // The least that this rank has measured.
  // If slices proved costly, the cost that they agreed. A second calibration then measures whole vectors.
  std::uint32_t sliced_application_ns = 0;
  std::uint32_t application_ns = 0;
  std::uint32_t exactness_search_budget = ExactnessCheck::kSearchBudget;  // What this rank has left.
  std::uint64_t planned_count = 0;  // The plan serves every count that plan::round_up_count() takes to this one.
  Signature signature;              // Of the latest lookup.
  plan::Plan plan;
  // One for each variant. Only the leader has in-place routines, whose output slots are fixed.
  std::vector<plan::LaneRoutine> routines;
  // For each variant of a pipelined plan on a lane of one rank: the outputs that are not sent, and that no lane reads.
  std::vector<OutputSlots> private_outputs;
  // For the two entries between which consecutive calls alternate. Empty until the leader binds the routine.
  std::array<std::vector<BoundInstruction>, 2> bound_routines;
  std::unique_ptr<operators::SelectiveCombiner> combiner;  // Null until a leader needs it.
};

plan::CallShape make_call_shape(const Signature& signature, std::uint64_t lane_entry_scale = 0);

class PlanCache {
 public:
  static constexpr int kMaxPlanCount = 128;

  PlanCache(const plan::PlanningContext& context, int rank);
  // For the batches with BatchScope::kLane, in which each rank of `lane` has the plans of the lane's only rank.
  PlanCache(const SharedRegion& region, const LaneView& lane, int rank);

  // The results of the latest kMaxBatchConcurrency lookups are valid. Throws Error if no plan can serve the call.
  CachedPlan& find_plan(const Call& call, const BatchInput& batch = {});
  CachedPlan& get_commit_plan();

  // Call it when a calibrating execution of `cached` has finished, with the least cost that any lane had measured.
  void record_calibration(CachedPlan& cached, std::uint32_t agreed_application_ns) const;

  [[nodiscard]] OutputSlots get_output_slots(const CachedPlan& cached, int variant) const;

 private:
  struct Entry {
    std::uint64_t key = 0;  // A hash of the signature with the planned count.
    std::unique_ptr<CachedPlan> cached;
  };

  CachedPlan& find_other_plan(const Signature& signature);
  std::unique_ptr<CachedPlan> create_plan(const Signature& signature) const;
  [[nodiscard]] std::vector<plan::LaneRoutine> build_routines(const plan::Plan& chosen) const;
  void install_plan(CachedPlan& cached, const plan::Plan& chosen) const;
  // Sets the fields that follow from the signature, the plan and the routines.
  void update_derived_fields(CachedPlan& cached) const;

  CachedPlan* latest_plan_ = nullptr;  // The first of plans_.
  plan::PlanningContext context_;
  int rank_;
  int endpoint_;
  int lane_;
  int rank_index_;  // In the lane, whose leader has 0.
  int lane_rank_count_;
  std::uint64_t lane_entry_scale_ = 0;
  bool keeps_routines_ = true;        // A follower in a lane's batch needs only the output slots.
  std::minstd_rand eviction_random_;  // The same sequence on all ranks.
  std::vector<Entry> plans_;          // The most recently used is first.
  std::unique_ptr<CachedPlan> commit_plan_;
};

}  // namespace rankscan::protocol
