#include "cli/plan_command.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <fstream>
#include <memory>
#include <numeric>
#include <utility>

#include "agent/placement.hpp"
#include "bench/element_model.hpp"
#include "cli/call_options.hpp"
#include "cli/integer_range.hpp"
#include "cli/launch_options.hpp"
#include "cli/plan_report.hpp"
#include "system/process_info.hpp"
#include "system/system_error.hpp"
#include "transport/address.hpp"
#include "transport/udp_socket.hpp"

namespace rankscan::cli {
namespace {

// The verifier executes the routines of all ranks, and tracks dependencies between all pairs of lanes.
constexpr int kMaxLaneCount = 1 << 15;

struct PlanCommandOptions {
  int rank_count = 1;
  int node_count = 1;
  int virtual_node_count = 0;
  int core_count = 0;
  std::uint64_t batch_step_count = 0;
  CallOptions call;
  Nanoseconds latency_ns = static_cast<Nanoseconds>(plan::CostParameters().latency_ns);
  Nanoseconds message_overhead_ns = static_cast<Nanoseconds>(plan::CostParameters().message_overhead_ns);
  plan::CostParameters costs{.receive_buffer_bytes = 0};  // 0 selects that of this machine.
  bool has_link_costs = false;
  PlanOptions plan;
  std::string svg_path;
  bool is_json = false;
};

agent::HostCores assign_host_cores(const PlanCommandOptions& options, int host, int host_rank_count) {
  if (options.virtual_node_count > 0) {
    return agent::assign_cores(get_allowed_cores(0),
                               {options.rank_count, options.virtual_node_count, host, options.core_count});
  }
  // The machines that the plan is for can have more cores than this one.
  const std::vector<int> cores = options.core_count > 0 ? std::vector<int>(options.core_count) : get_allowed_cores(0);
  return agent::assign_cores(cores, {.machine_rank_count = host_rank_count});
}

// Lays the ranks out as the launcher does, and raises `costs.lanes_per_core`.
std::vector<plan::EndpointLayout> build_layouts(const PlanCommandOptions& options, plan::CostParameters& costs) {
  const int host_count = std::max(options.node_count, options.virtual_node_count);
  if (host_count > options.rank_count) {
    throw CLI::ValidationError("--nodes", fmt::format("{} exceeds the rank count {}", host_count, options.rank_count));
  }
  const plan::EndpointLayout hosts{.rank_count = options.rank_count, .lane_count = host_count};
  std::vector<plan::EndpointLayout> layouts;
  int lane_count = 0;
  for (int host = 0; host < host_count; ++host) {
    std::vector<int> ranks(hosts.get_rank_count(host));
    std::iota(ranks.begin(), ranks.end(), hosts.get_first_rank(host));
    const agent::HostCores cores = assign_host_cores(options, host, hosts.get_rank_count(host));
    const auto endpoints =
        agent::divide_into_endpoints(ranks, options.plan.is_flat, static_cast<int>(cores.cores.size()));
    costs.lanes_per_core = std::max(costs.lanes_per_core, agent::compute_lanes_per_core(cores, endpoints));
    for (const plan::EndpointLayout& endpoint : endpoints) {
      layouts.push_back(endpoint);
      lane_count += endpoint.lane_count;
    }
  }
  if (lane_count > kMaxLaneCount) {
    throw CLI::ValidationError(
        "-n", fmt::format("the plan has {} lanes; the verifier is limited to {}", lane_count, kMaxLaneCount));
  }
  return layouts;
}

std::uint64_t query_receive_buffer_bytes() {
  return transport::get_receive_buffer_bytes(transport::bind_udp_socket(transport::get_loopback_address()).get());
}

plan::CallShape make_shape(const CallOptions& options) {
  const OperatorView operation = bench::get_element_model(options.get_operator_kind()).operation;
  const Collective collective = options.get_collective();
  const bool uses_operator = collective != Collective::kBarrier && collective != Collective::kBroadcast;
  return {.collective = collective,
          .commit = options.get_commit(),
          .root = options.root,
          .count = options.get_element_count(),
          .element_bytes = operation.element_bytes,
          .element_alignment = operation.element_alignment,
          .can_fail = uses_operator && operation.can_fail,
          .is_builtin = uses_operator && operation.is_builtin,
          .is_exact = operation.is_exact,
          .application_ns = static_cast<double>(options.operator_cost_ns),
          .sliced_application_ns = static_cast<double>(options.operator_cost_ns)};
}

// The batch of a step loop, in which the call's vector is that of one step.
plan::CallShape make_batch_shape(const plan::PlanningContext& context, plan::CallShape shape,
                                 std::uint64_t step_count) {
  if (shape.count == 0 || shape.count > kMaxSegmentBytes / shape.element_bytes / step_count) {
    throw CLI::ValidationError("--batch", fmt::format("{} steps of {} elements are not between 1 and {} bytes",
                                                      step_count, shape.count, kMaxSegmentBytes));
  }
  shape.element_bytes *= std::exchange(shape.count, step_count);
  shape.application_ns = shape.sliced_application_ns *= static_cast<double>(step_count);
  shape.is_batch = true;
  shape.concurrency = 2;
  shape.chaining = plan::Chaining::kWholePrefixes;
  if (!plan::should_chain(context, shape)) shape.chaining = plan::Chaining::kNone;
  return shape;
}

// Unless an option sets a cost between endpoints, a job on one machine has the costs that its agents would use.
plan::CostParameters resolve_costs(const PlanCommandOptions& options) {
  plan::CostParameters costs = options.costs;
  costs.latency_ns = static_cast<double>(options.latency_ns);
  costs.message_overhead_ns = static_cast<double>(options.message_overhead_ns);
  if (!options.has_link_costs && options.node_count == 1 &&
      !assign_host_cores(options, 0, options.rank_count).is_oversubscribed) {
    costs = plan::kLoopbackCosts;
  }
  const std::uint64_t buffer_bytes = options.costs.receive_buffer_bytes;
  costs.receive_buffer_bytes = buffer_bytes == 0 ? query_receive_buffer_bytes() : buffer_bytes;
  return costs;
}

void show_plan(const PlanCommandOptions& options) {
  plan::CostParameters costs = resolve_costs(options);
  const std::vector<plan::EndpointLayout> layouts = build_layouts(options, costs);
  PlanReport report{options.call.collective, {{layouts}, options.plan.settings, costs}, make_shape(options.call)};
  if (options.batch_step_count > 0)
    report.shape = make_batch_shape(report.context, report.shape, options.batch_step_count);
  report.candidates = plan::rank_candidates(report.context, report.shape);
  report.verification = plan::verify_plan(report.context.topology, report.get_plan(), report.shape);
  if (!options.svg_path.empty()) {
    const std::string svg = format_plan_svg(report);
    if (!(std::ofstream(options.svg_path) << svg << std::flush)) {
      const int error_number = errno;
      throw_system_error(StatusCode::kInvalidArgument, error_number, "cannot write " + options.svg_path);
    }
  }
  fmt::print("{}", options.is_json ? format_plan_json(report) : format_plan_text(report));
}

void add_layout_options(CLI::App& command, PlanCommandOptions& options) {
  const CLI::Validator count_range = make_integer_range(1, kMaxRankCount);
  command.add_option("-n,--ranks", options.rank_count, "Number of ranks")->required()->transform(count_range);
  auto* const nodes = command.add_option("--nodes", options.node_count, "Number of machines")->transform(count_range);
  command.add_option("--virtual-nodes", options.virtual_node_count, "Number of hosts that share one machine")
      ->transform(count_range)
      ->excludes(nodes);
  command.add_option("--cores", options.core_count, "Cores of each host (default: this machine's)")
      ->transform(count_range);
}

void add_cost_options(CLI::App& command, PlanCommandOptions& options) {
  add_duration_option(command, "--operator-cost", options.call.operator_cost_ns, "One application on a whole vector");
  add_duration_option(command, "--latency", options.latency_ns, "One hop between endpoints");
  add_duration_option(command, "--message-overhead", options.message_overhead_ns, "Each further message of a round");
  command.add_option("--byte-ns", options.costs.byte_ns, "Nanoseconds for each byte between endpoints")
      ->check(CLI::Range(0.0, 1e6))
      ->capture_default_str();
  command
      .add_option("--receive-buffer", options.costs.receive_buffer_bytes,
                  "SO_RCVBUF of a socket (default: this machine's)")
      ->transform(make_integer_range(std::uint64_t{1}));
}

}  // namespace

void add_plan_command(CLI::App& app) {
  auto options = std::make_shared<PlanCommandOptions>();
  CLI::App* const command = app.add_subcommand("plan", "Show the plan of a call, and why it is chosen");
  add_layout_options(*command, *options);
  add_call_options(*command, options->call);
  command->add_option("--batch", options->batch_step_count, "Plan a batch of this many steps of a step loop")
      ->transform(make_integer_range(std::uint64_t{1}, kMaxSegmentBytes))
      ->excludes("--collective", "--commit");
  add_plan_options(*command, options->plan);
  add_cost_options(*command, *options);
  command->add_option("--svg", options->svg_path, "Draw the schedule into this file")->type_name("FILE");
  command->add_flag("--json", options->is_json, "Print one JSON object");
  command->callback([command, options] {
    options->has_link_costs =
        command->count("--latency") + command->count("--message-overhead") + command->count("--byte-ns") > 0;
    if (options->batch_step_count > 0) {
      options->call.collective = "exclusive-scan-with-total";
      options->call.commit = "deferred";
    }
    show_plan(*options);
  });
}

}  // namespace rankscan::cli
