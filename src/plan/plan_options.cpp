#include "plan/plan_options.hpp"

#include <algorithm>
#include <numeric>

#include "plan/generators/sliced.hpp"
#include "plan/limits.hpp"

namespace rankscan::plan {
namespace {

constexpr std::uint64_t kMinSegmentBytes = 8192;
constexpr std::uint64_t kMinNetworkSegmentBytes = 16384;  // Shorter ones were slower.
// More slices save under 5% of the bytes, and the verifier executes each.
constexpr std::uint64_t kMaxSliceCount = 64;

// The least radix for each round count, since a greater one only adds messages.
std::vector<int> list_radices(int member_count, int forced_radix) {
  if (forced_radix > 0) return {std::min(forced_radix, std::max(member_count, 2))};
  std::vector<int> radices{2};
  for (int round_count = compute_ceil_log(2, member_count) - 1; round_count > 0; --round_count) {
    int radix = radices.back();
    while (radix <= kMaxReceiveCount && compute_ceil_log(radix, member_count) > round_count) ++radix;
    if (radix != radices.back() && radix <= kMaxReceiveCount) radices.push_back(radix);
  }
  return radices;
}

std::vector<int> list_algorithm_radices(const PlanSettings& settings, Algorithm algorithm,
                                        const std::vector<int>& radices) {
  if (algorithm == Algorithm::kStar && settings.radix == 0) {
    const int max_radix = settings.max_ports == 0 ? kMaxStarRadix : std::min(kMaxStarRadix, settings.max_ports + 1);
    return {*(std::ranges::upper_bound(radices, max_radix) - 1)};
  }
  if (algorithm == Algorithm::kBinaryTree || algorithm == Algorithm::kTwoTree) {
    return {settings.max_ports == 1 || settings.radix == 2 ? 2 : 3};
  }
  // Without agreement, a schedule that the user names is the one-ported schedule of the papers.
  const bool is_one_ported = is_interval_schedule(settings.algorithm) && settings.agreement == Agreement::kNone &&
                             settings.max_ports == 0 && settings.radix == 0;
  if (is_one_ported || algorithm == Algorithm::kLinear || algorithm == Algorithm::kAllGather) return {2};
  return radices;
}

// In order of preference among equal estimates.
std::vector<Algorithm> list_algorithms(const PlanSettings& settings, const Plan& plan) {
  using enum Algorithm;
  if (plan.agreement == Agreement::kSurvivors) return {kAllGather};
  if (settings.algorithm == kChainedTree) return {kSlicedTree};
  if (settings.algorithm != kAuto) return {settings.algorithm};
  if (has_total(plan.collective))
    return {kCirculant, kButterfly, kTree, kSlicedTree, kStar, kLinear, kTwoTree, kBinaryTree};
  if (plan.collective == Collective::kInclusiveScan) {
    return {kDoubling, kButterfly, kTree, kSlicedTree, kStar, kLinear, kTwoTree, kBinaryTree};
  }
  return {kTwoPhase, kShiftDoubling, kButterfly, kTree, kSlicedTree, kStar, kLinear, kTwoTree, kBinaryTree};
}

void add_pattern(const PlanSettings& settings, const PatternCounts& counts, std::vector<PatternCounts>& patterns) {
  if ((settings.max_ports == 0 || counts.ports <= settings.max_ports) && counts.received_messages <= kMaxReceiveCount) {
    patterns.push_back(counts);
  }
}

// Slices the lowest level, the lowest two, and so on. Each further level saves fewer bytes, and adds messages.
std::vector<int> list_slice_counts(const CallShape& shape, Algorithm algorithm, int member_count, int radix) {
  std::vector<int> counts{1};
  if (algorithm != Algorithm::kSlicedTree || !shape.is_element_wise || shape.count <= 1) return counts;
  for (const int factor :
       choose_slice_factors(member_count, radix, static_cast<int>(std::min(shape.count, kMaxSliceCount)))) {
    if (factor > 1) counts.push_back(counts.back() * factor);
  }
  return counts;
}

// Only the sliced tree and, on one endpoint, the sliced lane shape have an owner for each slice. Summaries change the
// parenthesisation, so the operator is exact.
std::vector<PatternCounts> list_chained_patterns(const PlanSettings& settings, const CallShape& shape, const Plan& plan,
                                                 PatternGeometry& geometry) {
  constexpr Algorithm kAlgorithm = Algorithm::kSlicedTree;
  const int member_count = geometry.get_member_count();
  if (!shape.is_exact || plan.payload != Payload::kCombined ||
      (settings.algorithm != Algorithm::kAuto && settings.algorithm != Algorithm::kChainedTree)) {
    return {};
  }
  if (member_count == 1) return {count_pattern(kAlgorithm, geometry, 2, get_pattern_needs(plan), 1)};
  const EncodedSizes sizes = estimate_encoded_sizes(shape, member_count);
  const int round_bound = compute_round_bound(plan.collective, geometry.get_rank_count());
  std::vector<PatternCounts> patterns;
  for (const int radix : list_radices(member_count, settings.radix)) {
    for (const int slice_count : list_slice_counts(shape, kAlgorithm, member_count, radix)) {
      const PatternCounts tree = count_pattern(kAlgorithm, geometry, radix, get_pattern_needs(plan), slice_count);
      for (const int summary_radix : list_radices(tree.slice_count, 0)) {
        const PatternCounts counts =
            add_carry_chain(tree, summary_radix, shape.count, sizes.carry_bytes / sizes.mean_bytes);
        if (counts.rounds <= round_bound) add_pattern(settings, counts, patterns);
      }
    }
  }
  return patterns;
}

bool has_operator(const Plan& plan) {
  return plan.payload == Payload::kCombined || plan.payload == Payload::kCanonical;
}

bool has_lane_for_each_rank(const Topology& topology) {
  return topology.get_rank_count() > 1 && topology.endpoints.front().lane_count == topology.get_rank_count();
}

bool can_slice(const Topology& topology, const CallShape& shape, const Plan& plan) {
  return has_operator(plan) && shape.is_element_wise && plan.agreement != Agreement::kSurvivors &&
         has_lane_for_each_rank(topology);
}

// With a confirm barrier, the applications follow the commit. So none may throw, as the test of a user's is_exact can,
// and no timeout may have to interrupt them. The timeout must not affect the parenthesisation.
bool can_gather_inputs(const PlanningContext& context, const CallShape& shape, const Plan& plan) {
  if (!has_lane_for_each_rank(context.topology) || plan.is_pipelined || shape.is_batch ||
      plan.agreement == Agreement::kSurvivors || !plan.synchronizes_compute) {
    return false;
  }
  if (!plan.has_confirm || !has_operator(plan)) return true;
  const bool is_unchecked = !shape.is_exact && plan.payload == Payload::kCanonical;
  return !shape.can_fail && (shape.is_builtin || (is_unchecked && !context.has_timeout));
}

std::uint64_t count_segment_elements(const CallShape& shape, std::uint64_t segment_bytes) {
  return std::max<std::uint64_t>(1, std::min(segment_bytes, kMaxSegmentBytes) / shape.element_bytes);
}

}  // namespace

PatternNeeds get_pattern_needs(const Plan& plan) {
  return {.prefix = has_prefix(plan.collective),
          .total = has_total(plan.collective),
          .synchronization = plan.synchronizes_compute,
          .is_reduce = plan.collective == Collective::kReduce,
          .is_chained = plan.is_chained()};
}

std::vector<PatternCounts> list_compute_patterns(const PlanSettings& settings, const CallShape& shape, const Plan& plan,
                                                 PatternGeometry& geometry) {
  if (plan.is_chained()) return list_chained_patterns(settings, shape, plan, geometry);
  const int member_count = geometry.get_member_count();
  // Each endpoint of the circulant graph parenthesises the total differently.
  const bool excludes_circulant = shape.needs_uniform_total() && plan.payload == Payload::kCombined &&
                                  has_total(plan.collective) && member_count > 1;
  const std::vector<int> radices = list_radices(member_count, settings.radix);
  std::vector<PatternCounts> patterns;
  for (const Algorithm algorithm : list_algorithms(settings, plan)) {
    if (algorithm == Algorithm::kCirculant && excludes_circulant) continue;
    if (plan.uses_gateways && !is_block_pattern(algorithm)) continue;
    for (const int radix : list_algorithm_radices(settings, algorithm, radices)) {
      for (const int slice_count : list_slice_counts(shape, algorithm, member_count, radix)) {
        PatternCounts counts = count_pattern(algorithm, geometry, radix, get_pattern_needs(plan), slice_count);
        if (algorithm == Algorithm::kDoubling && plan.collective == Collective::kInclusiveScan &&
            member_count == geometry.get_rank_count()) {
          counts.critical_path.applications = counts.mean_endpoint.applications = counts.received_messages;
        }
        // With one slice it is the tree.
        if (algorithm == Algorithm::kSlicedTree && counts.slice_count == 1 && settings.algorithm == Algorithm::kAuto)
          continue;
        add_pattern(settings, counts, patterns);
      }
    }
    if (member_count == 1) break;
  }
  return patterns;
}

std::vector<PatternCounts> list_confirm_patterns(const PlanningContext& context, bool uses_gateways) {
  PatternGeometry geometry(context.topology, {.uses_gateways = uses_gateways});
  const std::vector<int> radices = list_radices(geometry.get_member_count(), 0);
  std::vector<PatternCounts> patterns;
  for (const Algorithm algorithm : {Algorithm::kCirculant, Algorithm::kTree}) {
    for (const int radix : radices) {
      add_pattern(context.settings, count_pattern(algorithm, geometry, radix, {.total = true}), patterns);
    }
  }
  if (is_bound_by_stalls(context.costs, geometry.get_member_count())) {
    add_pattern(context.settings, count_pattern(Algorithm::kStar, geometry, radices.back(), {.total = true}), patterns);
  }
  return patterns;
}

std::vector<LaneOption> list_lane_options(const PlanningContext& context, const CallShape& shape, const Plan& plan,
                                          int lane_count) {
  if (plan.is_chained() && PatternGeometry(context.topology, plan).get_member_count() == 1) {
    const LaneShape forced = context.settings.lane_shape;
    // Restricting the prefixes saves only messages, and would take more memory traffic than an unchained batch.
    if (!can_slice(context.topology, shape, plan) || plan.has_confirm || plan.chaining != Chaining::kWholePrefixes ||
        (forced != LaneShape::kAuto && forced != LaneShape::kSliced))
      return {};
    return {{.shape = LaneShape::kSliced, .slice_elements = (plan.segment_elements - 1) / lane_count + 1}};
  }
  std::vector<LaneOption> options{{LaneShape::kFenwick}};
  if (plan.payload != Payload::kCanonical) {
    options = {{LaneShape::kCentral}, {LaneShape::kSklansky}, {LaneShape::kChain}};
    for (const int radix : list_radices(lane_count, context.settings.lane_radix)) {
      options.push_back({LaneShape::kButterfly, radix});
    }
  }
  if (can_slice(context.topology, shape, plan)) {
    options.push_back(
        {.shape = LaneShape::kSliced,
         .slice_elements = choose_slice_elements(plan.segment_elements, shape.element_bytes, lane_count)});
  }
  if (can_gather_inputs(context, shape, plan)) options.push_back({LaneShape::kAllGather, lane_count});
  // A forced shape applies to the calls that it can serve.
  const LaneShape forced = context.settings.lane_shape;
  if (std::ranges::find(options, forced, &LaneOption::shape) != options.end()) {
    std::erase_if(options, [&](LaneOption option) { return option.shape != forced; });
  }
  return options;
}

bool can_run_unpipelined(const PlanningContext& context, const CallShape& shape) {
  const bool is_forced = context.settings.segment_bytes > 0 && !list_segment_sizes(context, shape).empty();
  return !is_forced && shape.count * shape.element_bytes <= shape.memory_scale * kMaxSegmentBytes;
}

std::vector<std::uint64_t> list_segment_sizes(const PlanningContext& context, const CallShape& shape) {
  const PlanSettings& settings = context.settings;
  const std::uint64_t bytes = shape.count * shape.element_bytes;
  if (!shape.is_element_wise || shape.is_batch) return {};
  std::vector<std::uint64_t> sizes;
  if (settings.segment_bytes > 0) {
    sizes.push_back(count_segment_elements(shape, settings.segment_bytes));
  } else if (bytes > kMaxSegmentBytes || (bytes >= kMinPipelinedBytes && shape.count > kMaxUnpipelinedElements)) {
    const bool has_network = context.topology.get_endpoint_count() > 1;
    const std::uint64_t min_bytes = has_network ? kMinNetworkSegmentBytes : kMinSegmentBytes;
    for (std::uint64_t segment_bytes = min_bytes; segment_bytes <= kMaxSegmentBytes; segment_bytes *= 2) {
      // A segment of whole cache lines can be computed in the call's staging memory.
      const std::uint64_t granule = 64 / std::gcd<std::uint64_t>(64, shape.element_bytes);
      const std::uint64_t element_count = count_segment_elements(shape, segment_bytes);
      sizes.push_back(element_count < 8 * granule ? element_count : element_count / granule * granule);
    }
  }
  std::erase_if(sizes, [&](std::uint64_t element_count) { return element_count >= shape.count; });
  return sizes;
}

}  // namespace rankscan::plan
