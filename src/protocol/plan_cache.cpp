#include "protocol/plan_cache.hpp"

#include <xxhash.h>

#include <algorithm>

#include "protocol/shared_region.hpp"

namespace rankscan::protocol {
namespace {

constexpr std::size_t kMaxPlanCount = 64;
// The first calls measure page faults and cold caches too. A plan that has not agreed a cost by the limit never will.
constexpr std::uint32_t kMinCalibrationUses = 4;
constexpr std::uint32_t kMaxCalibrationUses = 256;

bool uses_operator(Collective collective) {
  return collective != Collective::kBarrier && collective != Collective::kBroadcast;
}

bool can_calibrate(const plan::Plan& plan) { return plan.is_synchronizing && !plan.is_pipelined; }

// With a predicate this is an inline loop; memcmp would add the C library's pages to every step.
bool has_same_name(std::string_view first, std::string_view second) {
  return std::ranges::equal(first, second, [](char left, char right) { return left == right; });
}

// Equivalent to comparing with make_signature(call), without hashing the operator's name.
[[gnu::hot]] bool matches(const CachedPlan& cached, const Call& call, int batch_concurrency) {
  const Signature& signature = cached.signature;
  if (!uses_operator(call.collective)) return signature == make_signature(call);
  const OperatorView& operation = call.operation;
  return signature.collective == call.collective && signature.commit == call.commit && signature.count == call.count &&
         signature.batch_concurrency == batch_concurrency && signature.element_bytes == operation.element_bytes &&
         signature.element_alignment == operation.element_alignment &&
         (call.collective != Collective::kReduce || signature.root == call.root) &&
         (signature.can_fail != 0) == operation.can_fail && (signature.is_exact != 0) == operation.is_exact &&
         (signature.is_element_wise != 0) == operation.is_element_wise &&
         has_same_name(cached.operator_name, operation.name);
}

}  // namespace

PlanCache::PlanCache(const plan::PlanningContext& context, int rank)
    : context_(context),
      rank_(rank),
      endpoint_(context.topology.find_endpoint(rank)),
      lane_(context.topology.endpoints[endpoint_].find_lane(rank)) {}

[[gnu::hot]] CachedPlan& PlanCache::find_plan(const Call& call, int batch_concurrency) {
  if (latest_plan_ == nullptr || !matches(*latest_plan_, call, batch_concurrency))
    latest_plan_ = &find_other_plan(call, batch_concurrency);
  return *latest_plan_;
}

CachedPlan& PlanCache::find_other_plan(const Call& call, int batch_concurrency) {
  auto found =
      std::ranges::find_if(plans_, [&](const auto& cached) { return matches(*cached, call, batch_concurrency); });
  if (found == plans_.end()) {
    auto cached = std::make_unique<CachedPlan>();
    cached->signature = make_signature(call);
    cached->signature.batch_concurrency = static_cast<std::uint8_t>(batch_concurrency);
    cached->operator_name = call.operation.name;
    choose_plan(*cached, 0);
    // Calibration replaces the plan, which an overlapping batch could be executing.
    cached->is_calibrating =
        batch_concurrency <= 1 && uses_operator(call.collective) && call.count != 0 && can_calibrate(cached->plan);
    if (plans_.size() == kMaxPlanCount) plans_.pop_back();
    found = plans_.insert(plans_.end(), std::move(cached));
  }
  std::rotate(plans_.begin(), found, found + 1);
  return *plans_.front();
}

CachedPlan& PlanCache::get_commit_plan() {
  if (!commit_plan_) {
    auto cached = std::make_unique<CachedPlan>();
    cached->signature.is_inserted = 1;
    install_plan(*cached, plan::choose_commit_plan(context_), 0);
    commit_plan_ = std::move(cached);
  }
  return *commit_plan_;
}

void PlanCache::record_use(CachedPlan& cached, std::uint32_t agreed_application_ns) {
  ++cached.use_count;
  if (cached.use_count >= kMinCalibrationUses && agreed_application_ns != kUnknownCost) {
    const std::uint32_t application_ns = std::max(agreed_application_ns, 1U);
    const bool was_sliced = cached.plan.slice_elements != 0;
    choose_plan(cached, application_ns);
    cached.is_calibrating = was_sliced && cached.plan.slice_elements == 0 && can_calibrate(cached.plan);
    if (cached.is_calibrating) {
      cached.sliced_application_ns = application_ns;
      cached.measured_application_ns = kUnknownCost;
      cached.use_count = 0;
    }
  }
  if (cached.use_count >= kMaxCalibrationUses) cached.is_calibrating = false;
}

OutputSlots PlanCache::get_output_slots(const CachedPlan& cached, int variant) const {
  const plan::LaneProgram& program = cached.programs[variant];
  OutputSlots outputs;
  if (!program.prefixes.empty()) {
    outputs.prefix = program.prefixes[rank_ - context_.topology.endpoints[endpoint_].get_first_rank(lane_)].slot;
  }
  if (cached.signature.collective != Collective::kReduce || cached.signature.root == rank_) {
    outputs.total = program.total.slot;
  }
  return outputs;
}

plan::CallShape make_call_shape(const Signature& signature) {
  return {.collective = signature.collective,
          .commit = signature.commit,
          .root = signature.root,
          .count = signature.count,
          .element_bytes = std::max<std::uint64_t>(signature.element_bytes, 1),
          .element_alignment = signature.element_alignment,
          .can_fail = signature.can_fail != 0,
          .is_exact = signature.is_exact != 0,
          .is_element_wise = signature.is_element_wise != 0,
          .is_batch = signature.batch_concurrency != 0,
          .concurrency = std::max<int>(signature.batch_concurrency, 1)};
}

void PlanCache::choose_plan(CachedPlan& cached, std::uint32_t application_ns) const {
  plan::CallShape shape = make_call_shape(cached.signature);
  shape.application_ns = application_ns;
  shape.sliced_application_ns = cached.sliced_application_ns;
  install_plan(cached, plan::choose_plan(context_, shape), application_ns);
}

void PlanCache::install_plan(CachedPlan& cached, const plan::Plan& chosen, std::uint32_t application_ns) const {
  const Signature& signature = cached.signature;
  cached.hash = XXH3_64bits_withSeed(&signature, sizeof signature, application_ns);
  if (!cached.programs.empty() && chosen == cached.plan) return;
  cached.plan = chosen;
  cached.segment_elements = chosen.is_pipelined ? chosen.segment_elements : signature.count;
  cached.stride = round_up(cached.segment_elements * signature.element_bytes,
                           std::max<std::uint64_t>(kCacheLineBytes, signature.element_alignment));
  cached.programs.clear();
  for (int variant = 0; variant < chosen.variant_count; ++variant) {
    cached.programs.push_back(plan::build_lane_program(context_.topology, chosen, variant, endpoint_, lane_));
  }
  cached.is_in_place = cached.programs.front().is_in_place;
  cached.first_outputs = get_output_slots(cached, 0);
}

}  // namespace rankscan::protocol
