// One-ported all-gather of the endpoint inputs, followed by a local fold from left to right.
//
// Invariant: after round i, endpoint r has the inputs of the min(2^(i + 1), h) endpoints that end at r, cyclically.
// It takes ceil(log2 h) rounds, h - 1 received inputs and h - 1 applications on each endpoint.
#include "plan/all_gather.hpp"

#include <algorithm>

#include "plan/blocks.hpp"
#include "plan/generators/generators.hpp"

namespace rankscan::plan {
namespace {

int count_input_values(const Topology& topology, const Plan& plan, int endpoint) {
  const EndpointLayout& layout = topology.endpoints[endpoint];
  return count_values(plan, topology.get_rank_count(), {layout.first_rank, layout.first_rank + layout.rank_count});
}

}  // namespace

GatherMessage describe_gather_message(int endpoint_count, int receiver, int round) {
  const int skip = 1 << round;
  const int input_count = std::min(skip, endpoint_count - skip);
  const int sender = (receiver - skip + endpoint_count) % endpoint_count;
  return {sender, (sender - input_count + 1 + endpoint_count) % endpoint_count, input_count};
}

int count_gathered_values(const Topology& topology, const Plan& plan, int end_endpoint) {
  int value_count = 0;
  for (int endpoint = 0; endpoint < end_endpoint; ++endpoint) {
    value_count += count_input_values(topology, plan, endpoint);
  }
  return value_count;
}

std::vector<ValueRef> locate_gathered_values(const Topology& topology, const Plan& plan, int endpoint) {
  std::vector<ValueRef> locations(count_gathered_values(topology, plan, topology.get_endpoint_count()));
  int slot = topology.endpoints[endpoint].get_rank_count(kNetworkLane);
  for (ValueRef& location : locations) location = {kNetworkLane, slot++};
  return locations;
}

ScanResult emit_all_gather(EndpointGroup& group, const ScanRequest& request, int first_slot) {
  PartialAlgebra& algebra = group.get_algebra();
  RoutineBuilder& builder = algebra.get_builder();
  const int size = group.get_size();
  const int index = group.get_index();
  std::vector<int> offsets{0};
  for (int endpoint = 0; endpoint < size; ++endpoint) {
    offsets.push_back(offsets.back() + algebra.count_values(group.get_ranks({endpoint, endpoint + 1})));
  }
  const auto list_offsets = [&](const GatherMessage& message) {
    std::vector<int> message_offsets;
    for (int input = 0; input < message.input_count; ++input) {
      const int source = (message.first_endpoint + input) % size;
      for (int offset = offsets[source]; offset < offsets[source + 1]; ++offset) {
        message_offsets.push_back(offset);
      }
    }
    return message_offsets;
  };
  std::vector<Value> gathered(offsets.back());
  const auto store_values = [&](const std::vector<int>& value_offsets, const std::vector<Value>& values) {
    for (std::size_t value = 0; value < values.size(); ++value) {
      gathered[value_offsets[value]] = builder.export_value(values[value], first_slot + value_offsets[value]);
    }
  };

  std::vector<Value> values;
  algebra.append_values(request.input, values);
  store_values(list_offsets({.first_endpoint = index, .input_count = 1}), values);
  for (int round = 0; round < compute_ceil_log(2, size); ++round) {
    group.advance_rounds(1);
    const int receiver = (index + (1 << round)) % size;
    values = list_offsets(describe_gather_message(size, receiver, round));
    std::transform(values.begin(), values.end(), values.begin(), [&](int offset) { return gathered[offset]; });
    builder.send(receiver, group.get_round(), values);
    const GatherMessage message = describe_gather_message(size, index, round);
    const std::vector<int> value_offsets = list_offsets(message);
    store_values(value_offsets,
                 builder.receive(message.sender, group.get_round(), static_cast<int>(value_offsets.size())));
  }

  ScanResult result;
  for (int endpoint = 0; endpoint < size; ++endpoint) {
    const auto input = std::span(gathered).subspan(offsets[endpoint], offsets[endpoint + 1] - offsets[endpoint]);
    result.prefix = endpoint == index ? result.total : result.prefix;
    result.total = algebra.combine(result.total, algebra.assemble(group.get_ranks({endpoint, endpoint + 1}), input));
    result.inclusive = endpoint == index ? result.total : result.inclusive;
  }
  return result;
}

}  // namespace rankscan::plan
