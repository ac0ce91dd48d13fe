#include "plan/plan_search.hpp"

#include <algorithm>
#include <bit>
#include <limits>
#include <optional>
#include <tuple>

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
std::vector<ConfirmOption> list_confirm_options(const PlanningContext& context, const CostModel& barrier_model) {
  std::vector<ConfirmOption> options;
  for (const PatternCounts& counts : list_confirm_patterns(context)) {
    options.push_back({counts, barrier_model.estimate_endpoints(counts, 1).latency_ns});
  }
  std::ranges::stable_sort(options, {}, &ConfirmOption::duration_ns);
  return options;
}

int count_lane_slots(LaneShape shape, int lane_count) {
  if (shape == LaneShape::kSliced) return 2 * lane_count;
  return shape == LaneShape::kCentral ? lane_count : compute_ceil_log(2, lane_count) + 1;
}

Plan complete_plan(Plan plan, const PatternCounts& counts, LaneOption lanes, int window) {
  plan.algorithm = counts.algorithm;
  plan.radix = counts.radix;
  plan.window = window;
  plan.variant_count = plan.is_pipelined && counts.algorithm == Algorithm::kTwoTree ? 2 : 1;
  plan.lane_shape = lanes.shape;
  plan.lane_radix = lanes.radix;
  plan.slice_elements = lanes.slice_elements;
  if (lanes.shape == LaneShape::kSliced) {
    plan.is_synchronizing = true;
    plan.synchronizes_compute = false;
  }
  return plan;
}

// The number of segments whose messages fit the socket buffer.
double compute_buffer_capacity(const CostParameters& costs, double received_vectors, double vector_bytes) {
  return get_usable_buffer_bytes(costs) / std::max(1.0, received_vectors * vector_bytes);
}

// The segments of a two-tree alternate between its trees, so a window receives the mean of both.
double count_mean_received_vectors(const PatternCounts& counts) {
  return counts.algorithm == Algorithm::kTwoTree ? counts.mean_endpoint.vectors : counts.received_vectors;
}

int choose_window(double buffer_capacity, int max_window) {
  return static_cast<int>(std::clamp<double>(buffer_capacity, 1, max_window));
}

// No other lane has more slots beyond those of its ranks than kNetworkLane.
bool do_programs_fit_memory(const Topology& topology, const Plan& plan, std::uint64_t slot_bytes) {
  for (int variant = 0; variant < plan.variant_count; ++variant) {
    for (int endpoint = 0; endpoint < topology.get_endpoint_count(); ++endpoint) {
      const LaneProgram program = build_lane_program(topology, plan, variant, endpoint, kNetworkLane);
      std::uint64_t received_count = 0;
      for (const Instruction& instruction : program.instructions) {
        if (instruction.opcode == Opcode::kReceive) received_count += instruction.value_count;
      }
      const int rank_count = topology.endpoints[endpoint].get_rank_count(kNetworkLane);
      if (received_count * slot_bytes > kSpareLaneBytes || !fits_lane_memory(program, rank_count, slot_bytes)) {
        return false;
      }
    }
  }
  return true;
}

class PlanSearch {
 public:
  PlanSearch(const PlanningContext& context, const CallShape& shape, const CostParameters& window_costs,
             MemoryCheck memory_check)
      : context_(context),
        shape_(shape),
        window_costs_(window_costs),
        memory_check_(memory_check),
        size_(find_largest_endpoint(context.topology)),
        barrier_model_(context, size_, shape, 0),
        confirms_(list_confirm_options(context, barrier_model_)),
        round_bound_(compute_round_bound(shape.collective, context.topology.get_rank_count())) {}

  void add_unpipelined_plans(Plan plan) {
    plan.segment_elements = shape_.count;
    plan.confirm_lane_shape = barrier_model_.choose_confirm_lane_shape();
    add_plans(plan, list_compute_patterns(context_, plan, shape_.is_exact));
  }

  void add_pipelined_plans(Plan plan, const std::vector<std::uint64_t>& segment_sizes) {
    plan.is_pipelined = plan.is_synchronizing = plan.synchronizes_compute = true;
    plan.has_confirm = false;
    const std::vector<PatternCounts> patterns = list_compute_patterns(context_, plan, shape_.is_exact);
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
  };

  void add_plans(const Plan& prototype, const std::vector<PatternCounts>& patterns) {
    const CostModel model(context_, size_, shape_, prototype.segment_elements);
    const PatternNeeds needs = get_pattern_needs(prototype);
    std::vector<TimedLaneOption> lane_options;
    for (const LaneOption option : list_lane_options(context_, shape_, prototype, size_.lane_count)) {
      Duration duration = model.estimate_ranks(needs) + model.estimate_lanes(option, needs);
      // The second signal of a sliced plan is its confirm barrier.
      if (prototype.has_confirm && option.shape != LaneShape::kSliced) {
        duration = duration + barrier_model_.estimate_confirm_lanes();
      }
      lane_options.push_back({option, duration});
    }
    for (const PatternCounts& counts : patterns) {
      if (const auto best = find_best_candidate(model, prototype, counts, lane_options)) {
        add_confirmed_plans(*best, counts);
      }
    }
  }

  // Returns nullopt if no lane option fits the memory.
  [[nodiscard]] std::optional<Candidate> find_best_candidate(const CostModel& model, const Plan& prototype,
                                                             const PatternCounts& counts,
                                                             const std::vector<TimedLaneOption>& lane_options) const {
    const double node_count = estimate_nodes_per_vector(prototype, counts);
    const Duration network = model.estimate_endpoints(counts, node_count);
    const double vector_bytes = node_count * static_cast<double>(prototype.segment_elements * shape_.element_bytes);
    // The window affects no bit, so it follows the real buffer even if the estimate uses fixed costs.
    const double actual_capacity =
        compute_buffer_capacity(window_costs_, count_mean_received_vectors(counts), vector_bytes);
    const double capacity = compute_buffer_capacity(context_.costs, count_mean_received_vectors(counts), vector_bytes);
    std::optional<Candidate> best;
    for (const auto& [option, local] : lane_options) {
      const int max_window = model.get_max_window(option);
      const int window = choose_window(capacity, max_window);
      double estimated_ns =
          estimate_call(prototype, counts, local + network + model.estimate_cache_misses(window), window);
      if (prototype.is_pipelined && capacity < 1) estimated_ns *= kOverflowFactor / capacity;
      if ((!best || estimated_ns < best->estimated_ns) && fits_memory(prototype, counts, option)) {
        best = {complete_plan(prototype, counts, option, choose_window(actual_capacity, max_window)), counts.rounds,
                counts.ports, 0, estimated_ns};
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
                                     int window) const {
    if (!plan.is_pipelined) {
      return shape_.concurrency == 1 ? segment.latency_ns
                                     : std::max(segment.busy_ns, segment.latency_ns / shape_.concurrency);
    }
    const double interval_ns = std::max(segment.busy_ns, segment.latency_ns / window);
    const auto interval_count = static_cast<double>(plan.segment_count - 1);
    // Each endpoint of a two-tree is a leaf in half of the segments, so it works while the pipeline fills.
    const bool overlaps_fill = counts.algorithm == Algorithm::kTwoTree;
    const double overlap_ns = overlaps_fill ? std::min(segment.latency_ns, interval_count * segment.busy_ns) / 2 : 0;
    return segment.latency_ns + interval_count * interval_ns - overlap_ns +
           barrier_model_.estimate_ranks({}).latency_ns + confirms_.front().duration_ns;
  }

  // Samples one range that the pattern sends.
  [[nodiscard]] double estimate_nodes_per_vector(const Plan& plan, const PatternCounts& counts) const {
    if (plan.payload != Payload::kCanonical || context_.topology.get_endpoint_count() == 1) return 1;
    const Topology& topology = context_.topology;
    const int sample = 2 * topology.get_endpoint_count() / 3;
    Range members{topology.get_endpoint_count() / 3, sample + 1};
    if (counts.algorithm == Algorithm::kButterfly || counts.algorithm == Algorithm::kTree) {
      const Block top = list_enclosing_blocks(topology.get_endpoint_count(), counts.radix, sample).back();
      members = top.get_part(top.own_part);
    }
    const EndpointLayout& last = topology.endpoints[members.end - 1];
    return count_values(plan, topology.get_rank_count(),
                        {topology.endpoints[members.first].first_rank, last.first_rank + last.rank_count});
  }

  // An upper bound on the slots of a lane beyond three for each rank must fit kSpareLaneBytes.
  [[nodiscard]] bool fits_memory(const Plan& plan, const PatternCounts& counts, LaneOption lanes) const {
    const int max_nodes = plan.payload == Payload::kCanonical
                              ? 2 * static_cast<int>(std::bit_width<unsigned>(context_.topology.get_rank_count()))
                              : 1;

    // Joining two ranges creates one canonical node at most. The lane level exports two ranges, and folds one.
    const auto slot_count = static_cast<std::uint64_t>(max_nodes) * (counts.received_vectors + 3) + counts.applications;
    const std::uint64_t slot_bytes = compute_slot_bytes(shape_, plan.segment_elements);
    if ((slot_count + count_lane_slots(lanes.shape, size_.lane_count) + kBaseSlotCount) * slot_bytes <=
        kSpareLaneBytes) {
      return true;
    }
    return memory_check_ == MemoryCheck::kExact &&
           do_programs_fit_memory(context_.topology, complete_plan(plan, counts, lanes, 1), slot_bytes);
  }

  const PlanningContext& context_;
  const CallShape& shape_;
  const CostParameters& window_costs_;
  MemoryCheck memory_check_;
  EndpointSize size_;
  CostModel barrier_model_;
  std::vector<ConfirmOption> confirms_;
  int round_bound_;
  std::vector<Candidate> candidates_;
};

}  // namespace

std::vector<Candidate> search_plans(const PlanningContext& context, const CallShape& shape, const Plan& prototype,
                                    const CostParameters& window_costs, MemoryCheck memory_check) {
  PlanSearch search(context, shape, window_costs, memory_check);
  if (can_run_unpipelined(context, shape)) search.add_unpipelined_plans(prototype);
  const std::vector<std::uint64_t> segment_sizes = list_segment_sizes(context, shape);
  if (!segment_sizes.empty() && prototype.agreement != Agreement::kSurvivors) {
    search.add_pipelined_plans(prototype, segment_sizes);
  }
  return search.take_candidates();
}

void add_fastest_confirm(const PlanningContext& context, Plan& plan) {
  const CostModel model(context, find_largest_endpoint(context.topology), {}, 0);
  const PatternCounts fastest = list_confirm_options(context, model).front().counts;
  plan.has_confirm = plan.is_synchronizing = true;
  plan.confirm_algorithm = fastest.algorithm;
  plan.confirm_radix = fastest.radix;
  plan.confirm_lane_shape = model.choose_confirm_lane_shape();
}

}  // namespace rankscan::plan
