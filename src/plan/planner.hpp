// Chooses a plan and generates its lane programs. Pure functions: equal arguments give equal results on every rank.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "plan/program.hpp"
#include "plan/topology.hpp"
#include "rankscan/call.hpp"
#include "rankscan/options.hpp"

namespace rankscan::plan {

// The message pattern between endpoints.
enum class Algorithm : std::uint8_t {
  kAuto,
};

std::string_view get_algorithm_name(Algorithm algorithm);
std::optional<Algorithm> parse_algorithm(std::string_view name);

// What the user can force. Trivially copyable.
struct PlanSettings {
  Algorithm algorithm = Algorithm::kAuto;
  Agreement agreement = Agreement::kUniform;
  int max_ports = 0;  // 0 for no limit.

  bool operator==(const PlanSettings&) const = default;
};

// Measured when the job starts, then pinned. Trivially copyable.
struct CostParameters {
  double latency_ns = 20'000;                    // One hop between endpoints, wake-up included.
  double message_overhead_ns = 4'000;            // Each further message that an endpoint sends and receives in a round.
  double byte_ns = 1;                            // Each payload byte between endpoints, encryption included.
  double lanes_per_core = 1;                     // Above 1 if lanes share cores, as virtual nodes and `--flat` can.
  std::uint64_t receive_buffer_bytes = 212'992;  // The least socket buffer; it bounds the pipeline window.
};

struct CallShape {
  Collective collective = Collective::kBarrier;  // kBarrier is planned as an all-reduce without payload.
  Commit commit = Commit::kBlocking;
  int root = 0;
  std::uint64_t count = 0;
  std::uint64_t element_bytes = 1;
  std::uint64_t element_alignment = 1;
  bool can_fail = false;
  bool is_exact = true;  // If false, the parenthesisation depends on no measured cost, and all totals share one.
  bool is_element_wise = true;
  double application_ns = 0;  // One application on the whole vector as the ranks agreed it, or 0 before they have.
};

// Trivially copyable: the agent reads it from shared memory and regenerates a program to retransmit a message.
// The generators add the fields that they need.
struct Plan {
  Algorithm algorithm = Algorithm::kAuto;
  Collective collective = Collective::kBarrier;
  int root = 0;
  // The end of every lane's program depends on the start of every lane's. A pipelined plan always is.
  bool is_synchronizing = false;
  // The programs end with a confirm barrier: the end of each depends on every lane's kPrepare.
  bool has_confirm = false;
  // A pipelined plan runs once for each segment, without kPrepare; the engine then runs the commit plan.
  bool is_pipelined = false;
  std::uint64_t segment_count = 1;
  std::uint64_t segment_elements = 0;  // The last segment may have fewer.
  int window = 1;                      // Segments in flight, at most kMaxWindow.
  int variant_count = 1;               // Segment i runs variant i % variant_count.

  bool operator==(const Plan&) const = default;
};

struct PlanningContext {
  Topology topology;
  PlanSettings settings;
  CostParameters costs;
};

// Throws Error(kInvalidArgument) if the settings cannot serve the call, or the call exceeds a limit of program.hpp.
Plan choose_plan(const PlanningContext& context, const CallShape& shape);

// kPrepare, then a confirm barrier. It commits deferred and pipelined calls, and provides flow control.
Plan choose_commit_plan(const PlanningContext& context);

LaneProgram build_lane_program(const Topology& topology, const Plan& plan, int variant, int endpoint, int lane);

}  // namespace rankscan::plan
