// Chooses a plan and generates its lane routines. Pure functions: equal arguments give equal results on every rank.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "context/batch_chain.hpp"
#include "plan/routine.hpp"
#include "plan/topology.hpp"
#include "rankscan/call.hpp"
#include "rankscan/options.hpp"

namespace rankscan::plan {

// The message pattern between endpoints.
enum class Algorithm : std::uint8_t {
  kAuto,
  kTwoPhase,
  kShiftDoubling,
  k123Doubling,
  kDoubling,
  kCirculant,
  kButterfly,
  kTree,
  kSlicedTree,
  kStar,
  kBinaryTree,
  kTwoTree,
  kLinear,
  kAllGather,
  kChainedTree,  // Only as a setting: the sliced tree, which chains every batch that it can.
};

// The pattern between the lanes of an endpoint.
enum class LaneShape : std::uint8_t {
  kAuto,
  kCentral,
  kButterfly,
  kSklansky,
  kChain,
  kFenwick,  // For canonical plans only.
  kSliced,   // For one endpoint whose lanes have one rank each. It can be canonical too.
  // For the same layout: every lane folds all inputs by itself. In a plan with has_confirm, a lane prepares before it
  // signals its input, so that one signal is the confirm barrier too. It can be canonical.
  kAllGather,
};

// What the values of a plan are.
enum class Payload : std::uint8_t {
  kNone,       // A barrier, or a call without elements. The routines have no outputs.
  kRootInput,  // A broadcast: a rank range has a value only if it contains the root.
  kCombined,   // One vector for each rank range.
  kCanonical,  // One vector for each maximal aligned power-of-two block of a rank range.
};

using detail::Chaining;

// The scan of a chained plan's summaries.
inline constexpr Algorithm kSummaryAlgorithm = Algorithm::kTwoPhase;

std::string_view get_algorithm_name(Algorithm algorithm);
std::optional<Algorithm> parse_algorithm(std::string_view name);
std::vector<std::string> list_algorithm_names();
std::string_view get_lane_shape_name(LaneShape shape);
std::optional<LaneShape> parse_lane_shape(std::string_view name);
std::string_view get_parenthesisation_name(Parenthesisation parenthesisation);
std::optional<Parenthesisation> parse_parenthesisation(std::string_view name);

// What the user can force. Trivially copyable.
struct PlanSettings {
  Algorithm algorithm = Algorithm::kAuto;
  Agreement agreement = Agreement::kUniform;
  int max_ports = 0;  // 0 for no limit.
  // The planner chooses each of the following unless it is set.
  int radix = 0;  // Of the pattern between endpoints, from 2. Radix k takes k - 1 ports.
  LaneShape lane_shape = LaneShape::kAuto;
  int lane_radix = 0;               // Of LaneShape::kButterfly, from 2.
  std::uint64_t segment_bytes = 0;  // Pipelines every element-wise vector that is longer.
  Parenthesisation parenthesisation = Parenthesisation::kAuto;

  bool operator==(const PlanSettings&) const = default;
};

// Measured when the job starts, then pinned. Trivially copyable.
struct CostParameters {
  double latency_ns = 20'000;          // One hop between endpoints, wake-up included.
  double message_overhead_ns = 4'000;  // Each further message that an endpoint sends and receives in a round.
  double byte_ns = 1;                  // Each payload byte between endpoints, encryption included.
  double load_factor = 1;              // A hop and a byte take this many times longer while all endpoints communicate.
  double lanes_per_core = 1;           // Above 1 if lanes share cores, as virtual nodes and `--flat` can.
  std::uint64_t receive_buffer_bytes = 212'992;  // The least socket buffer; it bounds the pipeline depth.
};

// Endpoints on one machine that have a core each. They spin, so a hop costs little beyond its system calls.
inline constexpr CostParameters kLoopbackCosts{.latency_ns = 16'000, .message_overhead_ns = 12'000, .byte_ns = 1.5};

struct CallShape {
  Collective collective = Collective::kBarrier;  // kBarrier is planned as an all-reduce without payload.
  Commit commit = Commit::kBlocking;
  int root = 0;
  std::uint64_t count = 0;
  std::uint64_t element_bytes = 1;
  std::uint64_t element_alignment = 1;
  bool can_fail = false;
  bool is_builtin = false;  // The library's own operator: it is fast, and has no test of is_exact.
  bool is_exact = true;     // If false, the parenthesisation depends on no measured cost.
  bool is_element_wise = true;
  double application_ns = 0;  // One application on the whole vector as the ranks agreed it, or 0 before they have.
  // The same, extrapolated from applications on slices, or 0. It is greater if part of the cost is per call.
  double sliced_application_ns = 0;
  // The vector concatenates those of fused steps. It is never pipelined, and an inexact operator always gets the
  // canonical tree, so that no bit depends on the batch size.
  bool is_batch = false;
  int concurrency = 1;  // Calls of this shape in flight. The planner minimises the interval between their ends.
  std::uint64_t memory_scale = 1;  // Multiplies the size of an unpipelined vector, and the memory of routine.hpp.
  Chaining chaining = Chaining::kNone;
  // The size of an element in a message, or 0 for element_bytes: of an endpoint's input, and of the carry.
  std::uint64_t encoded_input_bytes = 0;
  std::uint64_t encoded_carry_bytes = 0;

  // If true, all ranks parenthesise the total alike. The operator of a batch can then mark a failure in its result,
  // and all ranks find the same mark in the total.
  [[nodiscard]] bool needs_uniform_total() const noexcept { return !is_exact || (is_batch && can_fail); }
};

// Trivially copyable: the agent reads it from shared memory and regenerates a routine to retransmit a message.
// The generators add the fields that they need.
struct Plan {
  Algorithm algorithm = Algorithm::kAuto;
  Collective collective = Collective::kBarrier;
  int root = 0;
  // The end of every lane's routine depends on the start of every lane's. A pipelined plan always is.
  bool is_synchronizing = false;
  // The routines end with a confirm barrier: the end of each depends on every lane's kPrepare.
  bool has_confirm = false;
  // A pipelined plan runs once for each segment, without kPrepare; the engine then runs the commit plan.
  bool is_pipelined = false;
  std::uint64_t segment_count = 1;
  std::uint64_t segment_elements = 0;  // The last segment may have fewer.
  int pipeline_depth = 1;              // Segments in flight, at most kMaxPipelineDepth.
  int variant_count = 1;               // Segment i runs variant i % variant_count.

  // The level that the plan implements: calls that kSurvivors cannot serve get kUniform.
  Agreement agreement = Agreement::kUniform;
  Payload payload = Payload::kNone;
  bool has_compute = true;            // False for the commit plan.
  bool synchronizes_compute = false;  // Every lane's kPrepare depends on the start of every lane.
  bool uses_gateways = false;         // The members of the patterns between endpoints are the gateways.
  int radix = 2;
  LaneShape lane_shape = LaneShape::kCentral;
  int lane_radix = 2;
  std::uint64_t slice_elements = 0;  // LaneShape::kSliced only, unless it is chained.
  int endpoint_slice_count = 1;      // The slices, of nearly equal size, of the pattern between endpoints.
  Chaining chaining = Chaining::kNone;
  int summary_radix = 2;
  Algorithm confirm_algorithm = Algorithm::kCirculant;
  int confirm_radix = 2;
  LaneShape confirm_lane_shape = LaneShape::kCentral;  // kButterfly is all-to-all, and needs a single endpoint.

  [[nodiscard]] bool is_chained() const { return chaining != Chaining::kNone; }
  // The operator's applications follow kPrepare, and the routine has no further barrier.
  [[nodiscard]] bool prepares_first() const { return lane_shape == LaneShape::kAllGather && has_confirm; }
  // Where every prefix starts.
  [[nodiscard]] int get_origin() const { return is_chained() ? kCarryRank : 0; }
  bool operator==(const Plan&) const = default;
};

// Covers every field.
std::uint64_t hash_plan(const Plan& plan);

// The part of each of its vectors that an instruction touches.
struct Extent {
  std::uint64_t offset = 0;
  std::uint64_t byte_count = 0;
  std::uint64_t element_count = 0;
};

// `element_count` is that of the execution, at most plan.segment_elements.
inline Extent get_extent(const Plan& plan, const Instruction& instruction, std::uint64_t element_count,
                         std::uint64_t element_bytes) {
  if (instruction.slices.is_empty()) return {0, element_count * element_bytes, element_count};
  if (instruction.slices == kSummarySlices) return {0, element_bytes, 1};
  const auto get_first_element = [&](std::uint64_t slice) {
    return plan.slice_elements != 0 ? std::min(slice * plan.slice_elements, element_count)
                                    : slice * element_count / plan.endpoint_slice_count;
  };
  const std::uint64_t first = get_first_element(instruction.slices.first);
  const std::uint64_t count = get_first_element(instruction.slices.end) - first;
  return {first * element_bytes, count * element_bytes, count};
}

struct PlanningContext {
  Topology topology;
  PlanSettings settings;
  CostParameters costs;
  bool has_timeout = true;
};

// Short vectors of similar lengths share one plan, which is chosen for the greatest of them. Returns that length: at
// most a quarter above shape.count.
std::uint64_t round_up_count(const PlanSettings& settings, const CallShape& shape);

// Throws Error(kInvalidArgument) if the settings cannot serve the call, or the call exceeds a limit of routine.hpp.
Plan choose_plan(const PlanningContext& context, const CallShape& shape);

// The greatest `count` of a batch of this shape at which the limits on memory exclude no plan that is much faster. It
// is a power-of-two fraction of memory_scale * kMaxSegmentBytes, and depends on no measured cost. It can be 0 only if
// an element exceeds kMaxSegmentBytes.
std::uint64_t find_max_batch_elements(const PlanningContext& context, CallShape shape);

// Whether a batch has a chained plan within the round bound, the application bound and the limits on memory, and that
// plan is faster than an unchained one after which each lane combines the carry with its prefix and with the total.
// A setting that names an algorithm overrides the estimates.
bool should_chain(const PlanningContext& context, const CallShape& shape);

// A plan that the planner considered.
struct Candidate {
  Plan plan;
  int rounds = 0;  // Upper bounds, confirm barrier included.
  int ports = 0;
  int excess_rounds = 0;  // Beyond the round bound. Only a forced setting, or a pipeline, makes it positive.
  double estimated_ns = 0;
  int excess_applications = 0;  // An upper bound on those beyond the application bound; 0 if the plan is forced.
};

// The best candidate of each algorithm, unpipelined and pipelined, in order of preference. choose_plan takes the first.
std::vector<Candidate> rank_candidates(const PlanningContext& context, const CallShape& shape);

// kPrepare, then a confirm barrier. It commits deferred and pipelined calls, and provides flow control.
Plan choose_commit_plan(const PlanningContext& context);

LaneRoutine build_lane_routine(const Topology& topology, const Plan& plan, int variant, int endpoint, int lane);

}  // namespace rankscan::plan
