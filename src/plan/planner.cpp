// Decides a call's payload kind and agreement level, and ranks the plans that the search finds for them.
#include "plan/planner.hpp"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <bit>
#include <tuple>
#include <utility>

#include "base/rounding_mode.hpp"
#include "plan/collective_traits.hpp"
#include "plan/cost_model.hpp"
#include "plan/limits.hpp"
#include "plan/pattern_counts.hpp"
#include "plan/plan_search.hpp"
#include "rankscan/status.hpp"

namespace rankscan::plan {
namespace {

constexpr CostParameters kLayoutCosts{.receive_buffer_bytes = std::uint64_t{1} << 22U};
constexpr CostParameters kSlowNetworkCosts{
    .latency_ns = 1.5e6, .message_overhead_ns = 1.5e5, .byte_ns = 16, .receive_buffer_bytes = std::uint64_t{1} << 23U};
constexpr double kMaxBatchSlowdown = 1.1;

template <typename... Arguments>
void check_argument(bool is_valid, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  if (!is_valid) throw Error(StatusCode::kInvalidArgument, fmt::format(format, std::forward<Arguments>(arguments)...));
}

void validate_arguments(const PlanningContext& context, const CallShape& shape) {
  const PlanSettings& settings = context.settings;
  check_argument(settings.max_ports >= 0, "max_ports {} is negative", settings.max_ports);
  for (const int radix : {settings.radix, settings.lane_radix}) {
    check_argument(radix == 0 || radix >= 2, "radix {} is less than 2", radix);
  }
  check_argument(shape.root >= 0 && shape.root < context.topology.get_rank_count(),
                 "root {} is not a rank of a communicator of size {}", shape.root, context.topology.get_rank_count());
  check_argument(shape.element_bytes >= 1 && shape.element_bytes <= shape.memory_scale * kMaxSegmentBytes,
                 "element_bytes {} is not between 1 and {}", shape.element_bytes,
                 shape.memory_scale * kMaxSegmentBytes);
  check_argument(shape.count <= kMaxCallBytes / shape.element_bytes,
                 "count {} of {}-byte elements exceeds the limit of {} bytes", shape.count, shape.element_bytes,
                 kMaxCallBytes);
  check_argument(shape.is_element_wise || shape.count * shape.element_bytes <= kMaxSegmentBytes,
                 "the vector has {} bytes, but an operator that is not element-wise is limited to {}",
                 shape.count * shape.element_bytes, kMaxSegmentBytes);
}

// In order of preference: a later entry serves the calls for which an earlier one has no plan.
std::vector<Payload> list_payloads(const PlanSettings& settings, const CallShape& shape) {
  if (shape.count == 0) return {Payload::kNone};
  if (shape.collective == Collective::kBroadcast) return {Payload::kRootInput};
  if (settings.parenthesisation == Parenthesisation::kCanonical || settings.lane_shape == LaneShape::kFenwick) {
    return {Payload::kCanonical};
  }
  if (!shape.needs_uniform_total()) return {Payload::kCombined};
  if (!shape.is_exact && (settings.parenthesisation != Parenthesisation::kLayout || shape.is_batch)) {
    return {Payload::kCanonical};
  }
  // The circulant graph gives all ranks one total only in its canonical form.
  return {Payload::kCombined, Payload::kCanonical};
}

// In order of preference, too.
std::vector<Agreement> list_agreements(const PlanSettings& settings, const CallShape& shape) {
  if (settings.agreement != Agreement::kSurvivors) return {settings.agreement};
  const bool allows_all_gather = settings.algorithm == Algorithm::kAuto ||
                                 settings.algorithm == Algorithm::kCirculant ||
                                 settings.algorithm == Algorithm::kAllGather;
  if (shape.can_fail || shape.commit == Commit::kDeferred || !allows_all_gather) return {Agreement::kUniform};
  return {Agreement::kSurvivors, Agreement::kUniform};
}

// In order of preference, too. A gateway may lack the memory for the vectors of all its endpoints.
std::vector<bool> list_gateway_uses(const PlanningContext& context, Agreement agreement) {
  const Algorithm algorithm = context.settings.algorithm;
  const bool allows_gateways =
      agreement != Agreement::kSurvivors &&
      (algorithm == Algorithm::kAuto || algorithm == Algorithm::kChainedTree || is_block_pattern(algorithm));
  if (allows_gateways && context.topology.has_attached_endpoints()) return {true, false};
  return {false};
}

Plan make_prototype(const CallShape& shape, Payload payload, Agreement agreement) {
  Plan plan{.collective = shape.collective, .root = shape.root, .agreement = agreement, .payload = payload};
  plan.chaining = shape.chaining;
  plan.has_confirm = agreement == Agreement::kUniform && shape.commit == Commit::kBlocking;
  // A decision commits what the answering hosts have prepared, so no lane may prepare before all have entered. A
  // deferred call also confirms its predecessor only if every lane depends on every lane.
  plan.synchronizes_compute =
      (has_total(shape.collective) && shape.collective != Collective::kReduce) || agreement != Agreement::kNone;
  plan.is_synchronizing = plan.synchronizes_compute || plan.has_confirm;
  return plan;
}

std::vector<Candidate> search_payloads(const PlanningContext& context, const CallShape& shape,
                                       MemoryCheck memory_check) {
  for (const Payload payload : list_payloads(context.settings, shape)) {
    PlanningContext search_context = context;
    CallShape search_shape = shape;
    // The pattern determines the bits of such a plan, so no measurement may influence it.
    if (!shape.is_exact && payload == Payload::kCombined) {
      search_context.costs = kLayoutCosts;
      search_shape.application_ns = search_shape.sliced_application_ns = 0;
    }
    for (const Agreement agreement : list_agreements(context.settings, shape)) {
      Plan prototype = make_prototype(shape, payload, agreement);
      for (const bool uses_gateways : list_gateway_uses(context, agreement)) {
        prototype.uses_gateways = uses_gateways;
        auto candidates = search_plans(search_context, search_shape, prototype, context.costs, memory_check);
        if (!candidates.empty()) return candidates;
      }
    }
  }
  return {};
}

bool has_plan_within_round_bound(const std::vector<Candidate>& candidates) {
  return std::ranges::any_of(candidates, [](const Candidate& candidate) {
    return candidate.plan.is_pipelined || candidate.excess_rounds == 0;
  });
}

std::vector<Candidate> find_candidates(const PlanningContext& context, const CallShape& shape) {
  std::vector<Candidate> candidates = search_payloads(context, shape, MemoryCheck::kUpperBound);
  if (!has_plan_within_round_bound(candidates)) candidates = search_payloads(context, shape, MemoryCheck::kExact);
  if (!has_plan_within_round_bound(candidates) && shape.is_exact && shape.needs_uniform_total()) {
    CallShape canonical_shape = shape;  // With few ports, only the circulant graph meets the round bound.
    canonical_shape.is_exact = false;
    std::vector<Candidate> canonical = search_payloads(context, canonical_shape, MemoryCheck::kExact);
    if (has_plan_within_round_bound(canonical)) return canonical;
  }
  if (!candidates.empty()) return candidates;
  const PlanSettings& settings = context.settings;
  throw Error(
      StatusCode::kInvalidArgument,
      fmt::format("no {}plan with algorithm {}, max_ports {}, radix {} and lane shape {} serves {} elements of {} "
                  "bytes on {} endpoints within the limits on ports, messages and memory",
                  shape.chaining == Chaining::kNone ? "" : "chained ", get_algorithm_name(settings.algorithm),
                  settings.max_ports, settings.radix, get_lane_shape_name(settings.lane_shape), shape.count,
                  shape.element_bytes, context.topology.get_endpoint_count()));
}

// Keeps the first of equally good candidates.
std::vector<Candidate> select_best_of_each_algorithm(const std::vector<Candidate>& candidates,
                                                     const PlanSettings& settings) {
  // A schedule that the user names gets no more ports than the round bound requires, unless the user offers them.
  const bool minimises_ports = is_interval_schedule(settings.algorithm) && settings.max_ports == 0;
  const auto get_preference = [&](const Candidate& candidate) {
    const bool is_pipelined = candidate.plan.is_pipelined;
    return std::tuple(is_pipelined, is_pipelined ? 0 : candidate.excess_rounds, candidate.excess_applications,
                      minimises_ports ? candidate.ports : 0, candidate.estimated_ns);
  };
  std::vector<Candidate> best;
  for (const Candidate& candidate : candidates) {
    const auto equivalent = std::ranges::find_if(best, [&](const Candidate& other) {
      return other.plan.algorithm == candidate.plan.algorithm && other.plan.is_pipelined == candidate.plan.is_pipelined;
    });
    if (equivalent == best.end()) {
      best.push_back(candidate);
    } else if (get_preference(candidate) < get_preference(*equivalent)) {
      *equivalent = candidate;
    }
  }
  std::ranges::stable_sort(best, {}, get_preference);
  return best;
}

// Clears what the collective does not use.
CallShape normalize_shape(CallShape shape) {
  if (shape.collective == Collective::kBarrier) shape.count = 0;
  if (shape.collective != Collective::kReduce && shape.collective != Collective::kBroadcast) shape.root = 0;
  if (shape.collective == Collective::kBroadcast) shape.is_element_wise = true;
  return shape;
}

std::uint64_t hash_fields(const auto&... fields) {
  const std::array words{static_cast<std::uint64_t>(fields)...};
  return XXH3_64bits(words.data(), sizeof words);
}

}  // namespace

std::uint64_t hash_plan(const Plan& plan) {
  return hash_fields(plan.algorithm, plan.collective, plan.root, plan.is_synchronizing, plan.has_confirm,
                     plan.is_pipelined, plan.segment_count, plan.segment_elements, plan.pipeline_depth,
                     plan.variant_count, plan.agreement, plan.payload, plan.has_compute, plan.synchronizes_compute,
                     plan.uses_gateways, plan.radix, plan.lane_shape, plan.lane_radix, plan.slice_elements,
                     plan.endpoint_slice_count, plan.chaining, plan.summary_radix, plan.confirm_algorithm,
                     plan.confirm_radix, plan.confirm_lane_shape);
}

std::uint64_t round_up_count(const PlanSettings& settings, const CallShape& shape) {
  if (shape.is_batch || settings.segment_bytes != 0 || shape.count >= kMinPipelinedBytes) return shape.count;
  const std::uint64_t granule = std::max<std::uint64_t>(1, std::bit_floor(shape.count) / 4);
  const std::uint64_t count = (shape.count + granule - 1) / granule * granule;
  return count * shape.element_bytes < kMinPipelinedBytes ? count : shape.count;
}

std::vector<Candidate> rank_candidates(const PlanningContext& context, const CallShape& shape) {
  const ScopedRoundToNearest rounding;
  CallShape planned_shape = normalize_shape(shape);
  validate_arguments(context, planned_shape);
  const std::uint64_t count = std::exchange(planned_shape.count, round_up_count(context.settings, planned_shape));
  std::vector<Candidate> ranked =
      select_best_of_each_algorithm(find_candidates(context, planned_shape), context.settings);
  // A pipeline is exempt from the round bound, but only if it is faster than the best plan that is not.
  const auto pipeline = std::ranges::find_if(ranked, [](const Candidate& other) { return other.plan.is_pipelined; });
  if (pipeline != ranked.end() && std::pair(pipeline->excess_applications, pipeline->estimated_ns) <
                                      std::pair(ranked.front().excess_applications, ranked.front().estimated_ns)) {
    std::rotate(ranked.begin(), pipeline, ranked.end());
  }
  for (Candidate& candidate : ranked)
    candidate.plan.segment_elements = std::min(candidate.plan.segment_elements, count);
  return ranked;
}

Plan choose_plan(const PlanningContext& context, const CallShape& shape) {
  return rank_candidates(context, shape).front().plan;
}

bool should_chain(const PlanningContext& context, const CallShape& shape) {
  const ScopedRoundToNearest rounding;
  const std::vector<Candidate> chained = search_payloads(context, shape, MemoryCheck::kUpperBound);
  if (chained.empty() || context.settings.algorithm == Algorithm::kChainedTree) return !chained.empty();
  CallShape unchained = shape;
  unchained.chaining = Chaining::kNone;
  const CostModel model(context, find_largest_endpoint(context.topology), shape, shape.count);
  return std::ranges::min(chained, {}, &Candidate::estimated_ns).estimated_ns <
         rank_candidates(context, unchained).front().estimated_ns + model.estimate_lane_chaining_ns();
}

std::uint64_t find_max_batch_elements(const PlanningContext& context, CallShape shape) {
  const ScopedRoundToNearest rounding;
  shape.is_batch = true;
  shape.commit = Commit::kDeferred;
  const std::uint64_t min_count = shape.element_bytes > kMaxSegmentBytes ? 0 : 1;
  for (shape.count = shape.memory_scale * kMaxSegmentBytes / shape.element_bytes; shape.count > min_count;
       shape.count /= 2) {
    // Fixed costs of a slow network rank the plans, so that the size does not exclude those that send few bytes.
    const PlanningContext reference{context.topology, context.settings, kSlowNetworkCosts};
    const std::vector<Candidate> fitting = search_payloads(reference, shape, MemoryCheck::kUpperBound);
    if (fitting.empty()) continue;
    const auto get_best = [&](const std::vector<Candidate>& candidates) {
      return select_best_of_each_algorithm(candidates, context.settings).front();
    };
    const Candidate best = get_best(fitting);
    const Candidate unlimited = get_best(search_payloads(reference, shape, MemoryCheck::kNone));
    if (best.plan.uses_gateways == unlimited.plan.uses_gateways && best.excess_rounds == unlimited.excess_rounds &&
        best.estimated_ns <= kMaxBatchSlowdown * unlimited.estimated_ns) {
      break;
    }
  }
  return shape.count;
}

Plan choose_commit_plan(const PlanningContext& context) {
  const ScopedRoundToNearest rounding;
  Plan plan{.has_compute = false, .uses_gateways = list_gateway_uses(context, context.settings.agreement).front()};
  add_fastest_confirm(context, plan);
  plan.algorithm = plan.confirm_algorithm;
  return plan;
}

}  // namespace rankscan::plan
