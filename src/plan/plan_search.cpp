#include "plan/plan_search.hpp"

#include <algorithm>
#include <cmath>
#include <limits>
#include <optional>
#include <tuple>
#include <utility>

#include "plan/limits.hpp"
#include "plan/partial.hpp"
#include "plan/plan_options.hpp"

namespace rankscan::plan {
namespace {

// The temporaries of the three levels, the endpoint's prefix and the total.
constexpr int kBaseSlotCount = 8;

struct ConfirmOption {
  PatternCounts counts;
  double duration_ns = 0;
};

// Fastest first.
std::vector<ConfirmOption> list_confirm_options(const PlanningContext& context, const CostModel& barrier_model,
                                                bool uses_gateways) {
  std::vector<ConfirmOption> options;
  for (const PatternCounts& counts : list_confirm_patterns(context, uses_gateways)) {
    options.push_back({counts, barrier_model.estimate_endpoints(counts).latency_ns});
  }
  std::ranges::stable_sort(options, {}, &ConfirmOption::duration_ns);
  return options;
}

int count_lane_slots(const Plan& plan, LaneShape shape, int lane_count) {
  if (shape == LaneShape::kSliced) return (plan.is_chained() ? 1 : 2) * lane_count;
  if (shape == LaneShape::kAllGather) return 2 * lane_count;
  return shape == LaneShape::kCentral ? lane_count : compute_ceil_log(2, lane_count) + 1;
}

// An upper bound on those of one lane in the scan between lanes, and to extend the endpoint's prefix.
double count_lane_applications(const Plan& plan, LaneOption lanes, int lane_count, int rank_count) {
  switch (lanes.shape) {
    case LaneShape::kSliced: {
      const double share =
          std::min(1.0, static_cast<double>(lanes.slice_elements) / static_cast<double>(plan.segment_elements));
      // An owner resolves its slice and, unless that is the only one, extends the summary. Each lane extends the
      // carries.
      if (plan.is_chained()) return (lane_count + (share < 1 ? 2 : 0)) * share + 1;
      return (plan.payload == Payload::kCanonical ? 2 : 1) * (lane_count - 1) * share;
    }
    case LaneShape::kAllGather:
      // A canonical prefix is no intermediate value of the total.
      return lane_count - 1 + (plan.payload == Payload::kCanonical ? compute_ceil_log(2, lane_count) : 0);
    case LaneShape::kFenwick:
      return 3 * compute_ceil_log(2, rank_count);  // The nodes above the lane, its first prefix, and the total.
    case LaneShape::kButterfly:
      return lanes.radix * compute_ceil_log(lanes.radix, lane_count);
    case LaneShape::kSklansky:
      return compute_ceil_log(2, lane_count) + 1;
    case LaneShape::kChain:
      return std::min(2, lane_count - 1);
    default:
      return lane_count - 1;
  }
}

Plan complete_plan(Plan plan, const PatternCounts& counts, LaneOption lanes, int pipeline_depth) {
  plan.algorithm = counts.algorithm;
  plan.radix = counts.radix;
  plan.endpoint_slice_count = counts.slice_count;
  plan.summary_radix = counts.summary_radix;
  plan.pipeline_depth = pipeline_depth;
  plan.variant_count = plan.is_pipelined && counts.algorithm == Algorithm::kTwoTree ? 2 : 1;
  plan.lane_shape = lanes.shape;
  plan.lane_radix = lanes.radix;
  plan.slice_elements = lanes.slice_elements;
  if (lanes.shape == LaneShape::kSliced) {
    plan.is_synchronizing = true;
    plan.synchronizes_compute = plan.is_chained();
  }
  if (plan.prepares_first()) plan.synchronizes_compute = false;
  if (lanes.shape == LaneShape::kSliced && plan.is_chained()) {
    // Every slice needs a step, so the steps are divided evenly.
    plan.endpoint_slice_count =
        static_cast<int>((plan.segment_elements - 1) / std::exchange(plan.slice_elements, 0) + 1);
  }
  return plan;
}

bool is_between_machines(const CostParameters& costs) { return costs.load_factor > 1; }

// The number of segments whose messages fit the socket buffer.
double compute_buffer_capacity(const CostParameters& costs, double received_vectors, double vector_bytes) {
  return get_usable_buffer_bytes(costs) / std::max(1.0, received_vectors * vector_bytes);
}

// The segments of a two-tree alternate between its trees, so a pipeline receives the mean of both. A segment of
// another tree is either on its way up or on its way down.
// Between machines, half of a sliced tree's segments are assumed to wait at other endpoints.
double count_buffered_vectors(const CostParameters& costs, const PatternCounts& counts) {
  if (counts.algorithm == Algorithm::kTwoTree) return counts.mean_endpoint.vectors;
  const double share = is_between_machines(costs) && counts.slice_count > 1 ? 0.5 : 1;
  return share * std::max(counts.scattered_vectors, counts.received_vectors - counts.scattered_vectors);
}

// The largest slice, as a multiple of the mean.
double compute_slice_imbalance(const PatternCounts& counts, std::uint64_t element_count) {
  if (counts.slice_count == 1) return 1;
  const double mean_elements = static_cast<double>(element_count) / counts.slice_count;
  return std::ceil(mean_elements) / mean_elements;
}

int choose_pipeline_depth(double buffer_capacity, int max_depth) {
  return static_cast<int>(std::clamp<double>(buffer_capacity, 1, max_depth));
}

// No other lane has more slots beyond those of its ranks than kNetworkLane.
bool do_routines_fit_memory(const Topology& topology, const Plan& plan, std::uint64_t slot_bytes) {
  for (int variant = 0; variant < plan.variant_count; ++variant) {
    for (int endpoint = 0; endpoint < topology.get_endpoint_count(); ++endpoint) {
      const LaneRoutine routine = build_lane_routine(topology, plan, variant, endpoint, kNetworkLane);
      std::uint64_t received_count = 0;
      for (const Instruction& instruction : routine.instructions) {
        if (instruction.opcode == Opcode::kReceive) received_count += instruction.value_count;
      }
      const int rank_count = topology.endpoints[endpoint].get_rank_count(kNetworkLane);
      if (received_count * slot_bytes > kSpareLaneBytes ||
          !fits_lane_memory(routine.slot_count, rank_count, slot_bytes)) {
        return false;
      }
    }
  }
  return true;
}

class PlanSearch {
 public:
  PlanSearch(const PlanningContext& context, const CallShape& shape, const Plan& prototype,
             const CostParameters& depth_costs, MemoryCheck memory_check)
      : context_(context),
        shape_(shape),
        depth_costs_(depth_costs),
        memory_check_(memory_check),
        size_(find_largest_endpoint(context.topology)),
        geometry_(context.topology, prototype),
        barrier_model_(context, size_, shape, 0),
        confirms_(list_confirm_options(context, barrier_model_, prototype.uses_gateways)),
        round_bound_(compute_round_bound(shape.collective, context.topology.get_rank_count())),
        application_bound_(compute_application_bound(geometry_.get_rank_count(), prototype.payload) *
                           geometry_.get_max_endpoints_per_member()) {}

  void add_unpipelined_plans(Plan plan) {
    plan.segment_elements = shape_.count;
    plan.confirm_lane_shape = barrier_model_.choose_confirm_lane_shape();
    add_plans(plan, list_compute_patterns(context_.settings, shape_, plan, geometry_));
  }

  void add_pipelined_plans(Plan plan, const std::vector<std::uint64_t>& segment_sizes) {
    plan.is_pipelined = plan.is_synchronizing = plan.synchronizes_compute = true;
    plan.has_confirm = false;
    const std::vector<PatternCounts> patterns = list_compute_patterns(context_.settings, shape_, plan, geometry_);
    for (const std::uint64_t segment_elements : segment_sizes) {
      plan.segment_elements = segment_elements;
      plan.segment_count = (shape_.count - 1) / segment_elements + 1;
      add_plans(plan, patterns);
    }
  }

  std::vector<Candidate> take_candidates() { return std::move(candidates_); }

 private:
  struct TimedLaneOption {
    LaneOption option;
    Duration duration;
    double applications = 0;
  };

  void add_plans(const Plan& prototype, const std::vector<PatternCounts>& patterns) {
    const CostModel model(context_, size_, shape_, prototype.segment_elements);
    const PatternNeeds needs = get_pattern_needs(prototype);
    std::vector<TimedLaneOption> lane_options;
    for (const LaneOption option : list_lane_options(context_, shape_, prototype, size_.lane_count)) {
      Duration duration = model.estimate_ranks(needs) + model.estimate_lanes(option, needs);
      // In these two shapes, the last signal is the confirm barrier.
      if (prototype.has_confirm && option.shape != LaneShape::kSliced && option.shape != LaneShape::kAllGather) {
        duration = duration + barrier_model_.estimate_confirm_lanes();
      }
      lane_options.push_back(
          {option, duration, count_lane_applications(prototype, option, size_.lane_count, geometry_.get_rank_count())});
    }
    for (const PatternCounts& counts : patterns) {
      if (counts.slice_count > 1 && std::cmp_greater(counts.slice_count, prototype.segment_elements)) continue;
      if (const auto best = find_best_candidate(model, prototype, counts, lane_options)) {
        add_confirmed_plans(*best, counts);
      }
    }
  }

  // Returns nullopt if no lane option fits the memory.
  [[nodiscard]] std::optional<Candidate> find_best_candidate(const CostModel& model, const Plan& prototype,
                                                             const PatternCounts& counts,
                                                             const std::vector<TimedLaneOption>& lane_options) const {
    const double imbalance = compute_slice_imbalance(counts, prototype.segment_elements);
    PatternCounts largest_slices = counts;
    largest_slices.critical_path.vectors *= imbalance;
    largest_slices.busiest_endpoint.vectors *= imbalance;
    if (shape_.is_batch) {
      largest_slices.critical_path.applications *= imbalance;
      largest_slices.busiest_endpoint.applications *= imbalance;
    }
    const Duration network = model.estimate_endpoints(largest_slices);
    const auto vector_bytes = static_cast<double>(prototype.segment_elements * shape_.element_bytes);
    // The pipeline depth affects no bit, so it follows the real buffer even if the estimate uses fixed costs.
    const double actual_capacity =
        compute_buffer_capacity(depth_costs_, count_buffered_vectors(depth_costs_, counts), vector_bytes);
    const double capacity =
        compute_buffer_capacity(context_.costs, count_buffered_vectors(context_.costs, counts), vector_bytes);
    std::optional<Candidate> best;
    for (const auto& [option, local, lane_applications] : lane_options) {
      const int max_depth = model.get_max_pipeline_depth(option);
      const int pipeline_depth = choose_pipeline_depth(capacity, max_depth);
      Duration segment = local + network + model.estimate_cache_misses(pipeline_depth);
      segment.busy_ns -= model.estimate_lane_overlap_ns(option, get_pattern_needs(prototype), network);
      double estimated_ns = estimate_call(prototype, counts, segment, pipeline_depth);
      if (prototype.is_pipelined && capacity < 1) estimated_ns *= kOverflowFactor / capacity;
      const int excess_applications = count_excess_applications(imbalance * counts.applications + lane_applications);
      if (prototype.is_chained() && excess_applications > 0) continue;
      const bool is_better = !best || std::pair(excess_applications, estimated_ns) <
                                          std::pair(best->excess_applications, best->estimated_ns);
      if (is_better && fits_memory(prototype, counts, option)) {
        best = {complete_plan(prototype, counts, option, choose_pipeline_depth(actual_capacity, max_depth)),
                counts.rounds,
                counts.ports,
                0,
                estimated_ns,
                excess_applications};
      }
    }
    return best;
  }

  // Adds the fastest barrier, then each slower one that saves excess rounds or ports.
  void add_confirmed_plans(Candidate candidate, const PatternCounts& compute) {
    if (!candidate.plan.has_confirm) {
      candidate.excess_rounds = std::max(0, candidate.rounds - round_bound_);
      candidates_.push_back(candidate);
      return;
    }
    std::pair least{std::numeric_limits<int>::max(), 0};
    for (const auto& [confirm, duration_ns] : confirms_) {
      const int rounds = compute.rounds + confirm.rounds;
      const std::pair excess_and_ports{std::max(0, rounds - round_bound_), std::max(compute.ports, confirm.ports)};
      if (excess_and_ports >= least || compute.received_messages + confirm.received_messages > kMaxReceiveCount) {
        continue;
      }
      least = excess_and_ports;
      Candidate& confirmed = candidates_.emplace_back(candidate);
      confirmed.plan.confirm_algorithm = confirm.algorithm;
      confirmed.plan.confirm_radix = confirm.radix;
      confirmed.rounds = rounds;
      std::tie(confirmed.excess_rounds, confirmed.ports) = excess_and_ports;
      confirmed.estimated_ns += duration_ns;
    }
  }

  [[nodiscard]] double estimate_call(const Plan& plan, const PatternCounts& counts, Duration segment,
                                     int pipeline_depth) const {
    // Calls in flight hide part of each other's waits.
    if (!plan.is_pipelined) return segment.busy_ns + (segment.latency_ns - segment.busy_ns) / shape_.concurrency;
    // Between machines the waits vary widely, so the same holds for the segments in flight.
    const double interval_ns = is_between_machines(context_.costs)
                                   ? segment.busy_ns + (segment.latency_ns - segment.busy_ns) / pipeline_depth
                                   : std::max(segment.busy_ns, segment.latency_ns / pipeline_depth);
    const auto interval_count = static_cast<double>(plan.segment_count - 1);
    // Each endpoint of a two-tree is a leaf in half of the segments, so it works while the pipeline fills.
    const bool overlaps_fill = counts.algorithm == Algorithm::kTwoTree;
    const double overlap_ns = overlaps_fill ? std::min(segment.latency_ns, interval_count * segment.busy_ns) / 2 : 0;
    return segment.latency_ns + interval_count * interval_ns - overlap_ns +
           barrier_model_.estimate_ranks({}).latency_ns + confirms_.front().duration_ns;
  }

  // The bound does not restrict a user who names an algorithm, a radix or a lane shape.
  [[nodiscard]] int count_excess_applications(double applications) const {
    const PlanSettings& settings = context_.settings;
    if (settings.algorithm != Algorithm::kAuto || settings.radix != 0 || settings.lane_shape != LaneShape::kAuto)
      return 0;
    return std::max(0, static_cast<int>(std::ceil(applications)) - application_bound_);
  }

  [[nodiscard]] bool fits_memory(const Plan& plan, const PatternCounts& counts, LaneOption lanes) const {
    if (memory_check_ == MemoryCheck::kNone) return true;
    // The lane level exports the nodes of a lane and the prefixes of the endpoint, and a gateway those of its host.
    const int size_count = geometry_.is_canonical() ? compute_ceil_log(2, size_.lane_count * size_.ranks_per_lane) : 0;
    const int slot_count = counts.slots + (2 + counts.endpoints_per_member) * (size_count + 1) +
                           count_lane_slots(plan, lanes.shape, size_.lane_count) + kBaseSlotCount;
    const std::uint64_t slot_bytes = compute_slot_bytes(shape_, plan.segment_elements);
    if (slot_count * slot_bytes <= kSpareLaneBytes) return true;
    // Slices fill little of their slots and of the mailbox, and can use what the lane's ranks leave of their two slots.
    const int rank_count = geometry_.get_min_network_lane_ranks();
    const int rank_slot_count = is_lane_in_place(plan, rank_count) ? rank_count / 2 : 2 * rank_count;
    if (counts.slice_count > 1 && fits_lane_memory(rank_count + rank_slot_count + slot_count, rank_count, slot_bytes) &&
        2 * counts.received_vectors * static_cast<double>(slot_bytes) <= kSpareLaneBytes) {
      return true;
    }
    return memory_check_ == MemoryCheck::kExact &&
           do_routines_fit_memory(context_.topology, complete_plan(plan, counts, lanes, 1), slot_bytes);
  }

  const PlanningContext& context_;
  const CallShape& shape_;
  const CostParameters& depth_costs_;
  MemoryCheck memory_check_;
  EndpointSize size_;
  PatternGeometry geometry_;
  CostModel barrier_model_;
  std::vector<ConfirmOption> confirms_;
  int round_bound_;
  int application_bound_;
  std::vector<Candidate> candidates_;
};

}  // namespace

std::vector<Candidate> search_plans(const PlanningContext& context, const CallShape& shape, const Plan& prototype,
                                    const CostParameters& depth_costs, MemoryCheck memory_check) {
  PlanSearch search(context, shape, prototype, depth_costs, memory_check);
  if (can_run_unpipelined(context, shape)) search.add_unpipelined_plans(prototype);
  const std::vector<std::uint64_t> segment_sizes = list_segment_sizes(context, shape);
  if (!segment_sizes.empty() && prototype.agreement != Agreement::kSurvivors) {
    search.add_pipelined_plans(prototype, segment_sizes);
  }
  return search.take_candidates();
}

void add_fastest_confirm(const PlanningContext& context, Plan& plan) {
  const CostModel model(context, find_largest_endpoint(context.topology), {}, 0);
  const PatternCounts fastest = list_confirm_options(context, model, plan.uses_gateways).front().counts;
  plan.has_confirm = plan.is_synchronizing = true;
  plan.confirm_algorithm = fastest.algorithm;
  plan.confirm_radix = fastest.radix;
  plan.confirm_lane_shape = model.choose_confirm_lane_shape();
}

}  // namespace rankscan::plan
