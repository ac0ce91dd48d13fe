// Composes a lane's routine from three levels (ranks, lanes, endpoints), then kPrepare and the confirm barrier.
#include <utility>

#include "plan/all_gather.hpp"
#include "plan/collective_traits.hpp"
#include "plan/gateway_link.hpp"
#include "plan/generators/exchange.hpp"
#include "plan/generators/generators.hpp"
#include "plan/generators/sliced.hpp"
#include "plan/planner.hpp"

namespace rankscan::plan {
namespace {

ScanResult emit_endpoint_scan(EndpointGroup& endpoints, const ScanRequest& request, Algorithm algorithm, int variant,
                              int input_count) {
  switch (algorithm) {
    case Algorithm::kButterfly:
      return emit_butterfly(endpoints, request);
    case Algorithm::kTree:
    case Algorithm::kSlicedTree:
    case Algorithm::kStar:
      return emit_tree(endpoints, request, algorithm);
    case Algorithm::kBinaryTree:
    case Algorithm::kTwoTree:
      return emit_binary_tree(endpoints, request, variant);
    case Algorithm::kLinear:
      return emit_linear(endpoints, request);
    case Algorithm::kAllGather:
      return emit_all_gather(endpoints, request, input_count);
    default:
      return emit_interval_scan(endpoints, request, algorithm);
  }
}

ScanResult emit_lane_scan(LaneGroup& lanes, const ScanRequest& request, LaneShape shape) {
  switch (shape) {
    case LaneShape::kButterfly:
    case LaneShape::kAllGather:  // Its radix is the lane count.
      return emit_butterfly(lanes, request);
    case LaneShape::kSklansky:
      return emit_sklansky(lanes, request);
    case LaneShape::kChain:
      return emit_chain(lanes, request);
    case LaneShape::kFenwick:
      return emit_fenwick(lanes, request);
    default:
      return emit_central(lanes, request);
  }
}

class LaneComposer {
 public:
  LaneComposer(const Topology& topology, const Plan& plan, int variant, int endpoint, int lane)
      : topology_(topology),
        plan_(plan),
        layout_(topology.endpoints[endpoint]),
        variant_(variant),
        endpoint_(endpoint),
        builder_(lane, layout_.get_rank_count(lane), is_lane_in_place(plan, layout_.get_rank_count(lane))),
        algebra_(builder_, plan, topology.get_rank_count()),
        link_(algebra_, topology, plan, endpoint),
        lanes_(algebra_, layout_, lane, count_reserved_keys()),
        endpoints_(algebra_, topology, endpoint, 0) {}

  LaneRoutine compose() && {
    if (plan_.prepares_first()) builder_.prepare();
    if (plan_.has_compute) {
      const std::vector<Partial> inputs = list_inputs();
      Partial lane_total;
      for (const Partial& input : inputs) {
        lane_total = algebra_.combine(lane_total, input);
      }
      algebra_.list_values({&lane_total, 1});  // Computes the canonical nodes while all inputs are intact.
      ScanResult result = scan_lane_totals(lane_total);
      result.prefix = algebra_.restrict_prefix(result.prefix, lane_total);
      if (plan_.payload != Payload::kNone) {
        emit_outputs(inputs, result);
      }
    }
    if (!plan_.prepares_first()) {
      if (!plan_.is_pipelined) builder_.prepare();
      if (plan_.has_confirm) emit_confirm();
    }
    return std::move(builder_).finish();
  }

 private:
  // The slots that follow the rank inputs hold the all-gather's endpoint inputs, or an in-place routine's total and
  // the exports of the gateway link.
  [[nodiscard]] int count_reserved_keys() const {
    if (plan_.algorithm == Algorithm::kAllGather) {
      return count_gathered_values(topology_, plan_, topology_.get_endpoint_count());
    }
    const int max_lane_rank_count = (layout_.rank_count - 1) / layout_.lane_count + 1;
    return std::max(link_.get_end_key(), is_lane_in_place(plan_, max_lane_rank_count) ? 1 : 0);
  }

  [[nodiscard]] bool has_network() const { return endpoints_.get_size() > 1; }
  [[nodiscard]] bool is_network_lane() const { return lanes_.get_index() == kNetworkLane; }
  [[nodiscard]] bool is_reduce() const { return plan_.collective == Collective::kReduce; }
  [[nodiscard]] Range get_lane_ranks() const { return lanes_.get_ranks({lanes_.get_index(), lanes_.get_index() + 1}); }

  std::vector<Partial> list_inputs() {
    const Range ranks = get_lane_ranks();
    std::vector<Partial> inputs;
    inputs.reserve(ranks.get_size());
    for (int rank = ranks.first; rank < ranks.end; ++rank) {
      Value input = builder_.refer_to({lanes_.get_index(), rank - ranks.first});
      // A canonical leaf whose sibling is in another lane leaves this one, so it must outlive its slot.
      const int sibling = rank + 1 - 2 * (rank % 2);
      if (algebra_.is_canonical() && is_lane_in_place(plan_, ranks.get_size()) && !ranks.contains(sibling)) {
        input = builder_.copy_value(input);
      }
      const Range own{rank, rank + 1};
      inputs.push_back(algebra_.assemble(own, std::span(&input, algebra_.count_values(own))));
    }
    return inputs;
  }

  [[nodiscard]] ScanRequest make_request(const Partial& input, int radix, int root) const {
    return {.input = input,
            .needs_prefix = has_prefix(plan_.collective),
            .needs_total = has_total(plan_.collective),
            .must_synchronize = plan_.synchronizes_compute || plan_.prepares_first(),
            .root = is_reduce() ? root : -1,
            .radix = radix};
  }

  // Returns this lane's prefix and the total, both over all ranks of the communicator.
  ScanResult scan_lane_totals(const Partial& lane_total) {
    if (lanes_.get_size() == 1) {
      return scan_endpoint_totals(lane_total);
    }
    if (!has_network() && plan_.lane_shape != LaneShape::kCentral) {
      return emit_lane_scan(lanes_, make_request(lane_total, plan_.lane_radix, layout_.find_lane(plan_.root)),
                            plan_.lane_shape);
    }
    const ScanRequest request{.input = lane_total,
                              .needs_prefix = has_prefix(plan_.collective),
                              .needs_total = has_network() || has_total(plan_.collective),
                              .root = kNetworkLane,
                              .radix = plan_.lane_radix};
    const ScanResult local = emit_lane_scan(lanes_, request, plan_.lane_shape);
    if (!is_network_lane() && link_.has_peers()) lanes_.signal();
    const ScanResult global = distribute_result(is_network_lane() ? scan_endpoint_totals(local.total) : ScanResult{});
    return {.prefix = request.needs_prefix ? algebra_.combine(global.prefix, local.prefix) : Partial{},
            .total = global.total};
  }

  ScanResult scan_endpoint_totals(const Partial& endpoint_total) {
    if (!has_network()) {
      return {.inclusive = endpoint_total, .total = endpoint_total};
    }
    if (link_.is_attached()) return link_.exchange_with_gateway(lanes_, endpoint_total);
    ScanRequest request =
        make_request(endpoint_total, plan_.radix, endpoints_.find_member(topology_.find_endpoint(plan_.root)));
    request.slice_count = plan_.endpoint_slice_count;
    request.attached_inputs = link_.gather_totals();
    if (plan_.payload == Payload::kNone) {
      request.input = {endpoints_.get_ranks({endpoints_.get_index(), endpoints_.get_index() + 1})};
      request.attached_inputs.clear();
    }
    ScanResult result =
        emit_endpoint_scan(endpoints_, request, plan_.algorithm, variant_, layout_.get_rank_count(kNetworkLane));
    link_.scatter_results(lanes_, result);
    return result;
  }

  // Passes the endpoint's prefix and the total from kNetworkLane to the other lanes.
  ScanResult distribute_result(const ScanResult& result) {
    const Range total_ranks = has_total_output(plan_, lanes_.get_all_ranks()) ? endpoints_.get_all_ranks() : Range{};
    const int prefix_key = lanes_.reserve_keys(algebra_.count_prefix_values(layout_.get_ranks()));
    const int total_key = lanes_.reserve_keys(1);
    if (is_network_lane()) {
      lanes_.export_prefix(result.prefix, prefix_key);
      lanes_.export_partial(total_ranks.is_empty() ? Partial{} : result.total, total_key);
      lanes_.signal();
      return result;
    }
    // In the central shape this lane is already one signal ahead of kNetworkLane.
    if (plan_.lane_shape != LaneShape::kCentral) {
      lanes_.signal();
    }
    if (!is_reduce() || plan_.synchronizes_compute || has_total_output(plan_, get_lane_ranks())) {
      lanes_.await(kNetworkLane);
    }
    return {.prefix = lanes_.import_prefix(kNetworkLane, prefix_key),
            .total = lanes_.import_partial(kNetworkLane, total_ranks, total_key)};
  }

  void emit_outputs(const std::vector<Partial>& inputs, const ScanResult& result) {
    // Canonical values are computed on first use, which must come before an output overwrites one of their operands.
    const Value total = has_total_output(plan_, get_lane_ranks()) ? algebra_.evaluate(result.total) : kNoValue;
    if (has_prefix(plan_.collective)) {
      Partial exclusive = result.prefix;
      for (const Partial& input : inputs) {
        const bool is_known = result.inclusive.ranks == Range{0, input.ranks.end};
        const Partial inclusive = is_known ? result.inclusive : algebra_.combine(exclusive, input);
        if (&input != &inputs.back()) algebra_.evaluate(inclusive);
        builder_.add_prefix(algebra_.evaluate(is_exclusive_scan(plan_.collective) ? exclusive : inclusive));
        exclusive = inclusive;
      }
    }
    if (total != kNoValue) builder_.set_total(total);
  }

  void emit_confirm() {
    if (lanes_.get_size() > 1 && plan_.confirm_lane_shape == LaneShape::kButterfly) {
      lanes_.signal();
      for (int distance = 1; distance < lanes_.get_size(); ++distance) {
        lanes_.await((lanes_.get_index() + distance) % lanes_.get_size());
      }
    } else if (is_network_lane()) {
      for (int lane = 1; lane < lanes_.get_size(); ++lane) {
        lanes_.await(lane, 1);
      }
      if (link_.is_attached()) lanes_.signal();
      link_.await_confirmations();
      if (!link_.is_attached()) emit_endpoint_barrier();
      if (lanes_.get_size() > 1 || (link_.has_peers() && !link_.is_attached())) lanes_.signal();
    } else {
      lanes_.signal();
      lanes_.await(kNetworkLane, link_.is_attached() ? 1 : 0);
    }
  }

  void emit_endpoint_barrier() {
    if (!has_network()) {
      return;
    }
    PartialAlgebra payload_free(builder_, Plan{.payload = Payload::kNone, .uses_gateways = plan_.uses_gateways},
                                topology_.get_rank_count());
    EndpointGroup group(payload_free, topology_, endpoint_, endpoints_.get_round() + 1);
    const ScanRequest request{.input = {group.get_ranks({group.get_index(), group.get_index() + 1})},
                              .needs_total = true,
                              .radix = plan_.confirm_radix};
    emit_endpoint_scan(group, request, plan_.confirm_algorithm, 0, 0);
  }

  const Topology& topology_;
  const Plan& plan_;
  const EndpointLayout& layout_;
  int variant_;
  int endpoint_;
  RoutineBuilder builder_;
  PartialAlgebra algebra_;
  GatewayLink link_;
  LaneGroup lanes_;
  EndpointGroup endpoints_;
};

}  // namespace

LaneRoutine build_lane_routine(const Topology& topology, const Plan& plan, int variant, int endpoint, int lane) {
  if (is_exchange(plan.collective)) return build_exchange_routine(topology, plan, endpoint, lane);
  if (plan.lane_shape == LaneShape::kSliced) return build_sliced_routine(plan, topology.endpoints[0].lane_count, lane);
  return LaneComposer(topology, plan, variant, endpoint, lane).compose();
}

}  // namespace rankscan::plan
