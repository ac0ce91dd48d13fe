#include "protocol/engine/plan_cache.hpp"

#include <xxhash.h>

#include <algorithm>
#include <utility>

#include "plan/collective_traits.hpp"
#include "protocol/shared_region/shared_region.hpp"

namespace rankscan::protocol {
namespace {

// The latest plans are never evicted: executions in flight execute them.
constexpr int kProtectedPlanCount = 16;
static_assert(kMaxBatchConcurrency <= kProtectedPlanCount);
// The first calls measure page faults and cold caches too. A plan that has not agreed a cost by the limit never will.
constexpr std::uint32_t kMinCalibrationUses = 4;
constexpr std::uint32_t kMaxCalibrationUses = 256;

bool uses_operator(Collective collective) {
  return collective != Collective::kBarrier && collective != Collective::kBroadcast;
}

bool can_calibrate(const plan::Plan& plan) { return plan.is_synchronizing && !plan.is_pipelined; }

// Another lane reads a value only after a signal that follows its write.
bool is_slot_private(const plan::LaneRoutine& routine, plan::ValueRef slot) {
  bool is_written = false;
  for (const plan::Instruction& instruction : routine.instructions) {
    const auto values = std::span(routine.message_values).subspan(instruction.first_value, instruction.value_count);
    const bool is_in_message = std::ranges::find(values, slot) != values.end();
    if (instruction.opcode == plan::Opcode::kSend && is_in_message) return false;
    if (instruction.opcode == plan::Opcode::kSignal && is_written) return false;
    is_written |= is_in_message || instruction.result == slot;
  }
  return is_written;
}

plan::CallShape make_planned_shape(const CachedPlan& cached, std::uint64_t lane_entry_scale) {
  plan::CallShape shape = make_call_shape(cached.signature, lane_entry_scale);
  shape.count = cached.planned_count;
  if (cached.application_ns != 0) shape.application_ns = cached.application_ns;
  shape.sliced_application_ns = cached.sliced_application_ns;
  return shape;
}

}  // namespace

PlanCache::PlanCache(const plan::PlanningContext& context, int rank)
    : context_(context),
      rank_(rank),
      endpoint_(context.topology.find_endpoint(rank)),
      lane_(context.topology.endpoints[endpoint_].find_lane(rank)),
      rank_index_(rank - context.topology.endpoints[endpoint_].get_first_rank(lane_)),
      lane_rank_count_(context.topology.endpoints[endpoint_].get_rank_count(lane_)) {}

PlanCache::PlanCache(const SharedRegion& region, const LaneView& lane, int rank)
    : PlanCache(region.get_planning_context(detail::BatchScope::kLane), lane.index) {
  lane_entry_scale_ = region.get_settings().lane_entry_scale;
  keeps_routines_ = rank == lane.first_rank;
}

[[gnu::hot]] CachedPlan& PlanCache::find_plan(const Call& call, const BatchInput& batch) {
  const Signature signature = make_signature(call, batch);
  if (latest_plan_ == nullptr || latest_plan_->signature != signature) latest_plan_ = &find_other_plan(signature);
  return *latest_plan_;
}

CachedPlan& PlanCache::find_other_plan(const Signature& signature) {
  Signature planned = signature;
  planned.count = plan::round_up_count(context_.settings, make_call_shape(signature));
  const std::uint64_t key = XXH3_64bits(&planned, sizeof planned);
  auto found = std::ranges::find(plans_, key, &Entry::key);
  if (found == plans_.end()) {
    Entry entry{key, create_plan(planned)};
    // Evicting the oldest plan would make every call miss in a cycle of kMaxPlanCount + 1 shapes.
    if (plans_.size() == kMaxPlanCount) {
      plans_.erase(plans_.end() - 1 - static_cast<int>(eviction_random_() % (kMaxPlanCount - kProtectedPlanCount)));
    }
    found = plans_.insert(plans_.end(), std::move(entry));
  }
  std::rotate(plans_.begin(), found, found + 1);
  CachedPlan& cached = *plans_.front().cached;
  // Only batches overlap, and their counts are not rounded. So no execution in flight uses a plan whose count changes.
  if (cached.signature != signature) {
    cached.signature = signature;
    update_derived_fields(cached);
  }
  return cached;
}

std::unique_ptr<CachedPlan> PlanCache::create_plan(const Signature& signature) const {
  auto cached = std::make_unique<CachedPlan>();
  cached->signature = signature;
  cached->uses_lane_entry = lane_entry_scale_ != 0;
  cached->input_slot = rank_index_;
  cached->planned_count = signature.count;
  install_plan(*cached, plan::choose_plan(context_, make_planned_shape(*cached, lane_entry_scale_)));
  // Adapting replaces the plan, which an overlapping batch could be executing.
  cached->is_calibrating = signature.batch_concurrency <= 1 && signature.batch_planning.costs.application_level == 0 &&
                           uses_operator(signature.collective) && signature.count != 0 && can_calibrate(cached->plan);
  return cached;
}

CachedPlan& PlanCache::get_commit_plan() {
  if (!commit_plan_) {
    auto cached = std::make_unique<CachedPlan>();
    cached->signature.is_inserted = 1;
    install_plan(*cached, plan::choose_commit_plan(context_));
    commit_plan_ = std::move(cached);
  }
  return *commit_plan_;
}

void PlanCache::record_calibration(CachedPlan& cached, std::uint32_t agreed_application_ns) const {
  ++cached.use_count;
  if (cached.use_count >= kMinCalibrationUses && agreed_application_ns != kUnknownCost) {
    const bool was_sliced = cached.plan.slice_elements != 0;
    cached.application_ns = std::max(agreed_application_ns, 1U);
    install_plan(cached, plan::choose_plan(context_, make_planned_shape(cached, lane_entry_scale_)));
    cached.is_calibrating = was_sliced && cached.plan.slice_elements == 0 && can_calibrate(cached.plan);
    if (cached.is_calibrating) {
      cached.sliced_application_ns = cached.application_ns;
      cached.measured_application_ns = kUnknownCost;
      cached.use_count = 0;
    }
  }
  if (cached.use_count >= kMaxCalibrationUses) cached.is_calibrating = false;
}

OutputSlots PlanCache::get_output_slots(const CachedPlan& cached, int variant) const {
  const Collective collective = cached.plan.collective;
  OutputSlots outputs;
  if (cached.routines.empty()) {
    if (plan::has_prefix(collective)) outputs.prefix = rank_index_;
    if (plan::has_total_output(cached.plan, {rank_, rank_ + 1})) outputs.total = lane_rank_count_;
    return outputs;
  }
  const plan::LaneRoutine& routine = cached.routines[variant];
  if (!routine.prefixes.empty()) outputs.prefix = routine.prefixes[rank_index_].slot;
  if (cached.signature.collective != Collective::kReduce || cached.signature.root == rank_) {
    outputs.total = routine.total.slot;
  }
  return outputs;
}

plan::CallShape make_call_shape(const Signature& signature, std::uint64_t lane_entry_scale) {
  const bool uses_lane_entry = signature.batch_scope == detail::BatchScope::kLane && lane_entry_scale != 0;
  const auto [chaining, costs] = signature.batch_planning;
  return {.collective = signature.collective,
          .commit = signature.commit,
          .root = signature.root,
          .count = signature.count,
          .element_bytes = std::max<std::uint64_t>(signature.element_bytes, 1),
          .element_alignment = signature.element_alignment,
          .can_fail = signature.can_fail != 0,
          .is_builtin = signature.is_builtin != 0,
          .is_exact = signature.is_exact != 0,
          .is_element_wise = signature.is_element_wise != 0,
          .application_ns = static_cast<double>(signature.count) *
                            static_cast<double>(detail::ElementCosts::convert_to_value(costs.application_level)),
          .is_batch = signature.batch_concurrency != 0,
          .concurrency = std::max<int>(signature.batch_concurrency, 1),
          .memory_scale = uses_lane_entry ? lane_entry_scale : 1,
          .chaining = chaining,
          .encoded_input_bytes = detail::ElementCosts::convert_to_value(costs.input_level),
          .encoded_carry_bytes = detail::ElementCosts::convert_to_value(costs.carry_level)};
}

std::vector<plan::LaneRoutine> PlanCache::build_routines(const plan::Plan& chosen) const {
  // A routine grows with the lane, so a copy for each rank would take quadratic time and memory on their one core.
  if (rank_index_ != 0 && plan::is_lane_in_place(chosen, lane_rank_count_)) return {};
  std::vector<plan::LaneRoutine> routines(chosen.variant_count);
  for (int variant = 0; variant < chosen.variant_count; ++variant) {
    routines[variant] = plan::build_lane_routine(context_.topology, chosen, variant, endpoint_, lane_);
  }
  return routines;
}

void PlanCache::install_plan(CachedPlan& cached, const plan::Plan& chosen) const {
  if (cached.routines.empty() || chosen != cached.plan) cached.routines = build_routines(chosen);
  cached.plan = chosen;
  update_derived_fields(cached);
  cached.private_outputs.clear();
  for (int variant = 0; chosen.is_pipelined && lane_rank_count_ == 1 && variant < chosen.variant_count; ++variant) {
    OutputSlots& outputs = cached.private_outputs.emplace_back(get_output_slots(cached, variant));
    const bool is_one_slot = outputs.prefix == outputs.total;
    for (int* slot : {&outputs.prefix, &outputs.total}) {
      if (*slot < 0 || is_one_slot || !is_slot_private(cached.routines[variant], {lane_, *slot}))
        *slot = plan::ValueRef::kAbsent;
    }
  }
  if (!keeps_routines_) cached.routines.clear();
}

void PlanCache::update_derived_fields(CachedPlan& cached) const {
  const Signature& signature = cached.signature;
  // Ranks with different plans would misread each other's values, so they must mismatch.
  cached.hash =
      XXH3_64bits_withSeed(&signature, sizeof signature, plan::hash_plan(cached.plan) + cached.application_ns);
  cached.segment_elements = cached.plan.is_pipelined ? cached.plan.segment_elements : signature.count;
  cached.stride = round_up(cached.segment_elements * signature.element_bytes,
                           std::max<std::uint64_t>(kCacheLineBytes, signature.element_alignment));
  cached.is_in_place = plan::is_lane_in_place(cached.plan, lane_rank_count_);
  for (std::vector<BoundInstruction>& routine : cached.bound_routines) routine.clear();
  cached.first_outputs = get_output_slots(cached, 0);
}

}  // namespace rankscan::protocol
