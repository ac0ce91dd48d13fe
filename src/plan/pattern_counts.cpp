#include "plan/pattern_counts.hpp"

#include <algorithm>
#include <bit>

#include "plan/blocks.hpp"
#include "plan/generators/generators.hpp"

namespace rankscan::plan {
namespace {

using Load = PatternCounts::Load;

Load make_load(double messages, double vectors, double applications) { return {messages, vectors, applications}; }

// In a message from a parent to a typical child. The total of a reduce travels along one path at most.
int count_downward_vectors(const PatternNeeds& needs) {
  return (needs.prefix ? 1 : 0) + (needs.total && !needs.is_reduce ? 1 : 0);
}

void add_tree_broadcast(int endpoint_count, PatternCounts& counts) {
  for (const int radix : choose_level_radices(endpoint_count, counts.radix)) {
    ++counts.rounds;
    counts.ports = std::max(counts.ports, radix - 1);
    counts.critical_path.messages += radix / 2.0;
    counts.critical_path.vectors += radix / 2.0;
  }
  ++counts.received_messages;
  ++counts.received_vectors;
  ++counts.mean_endpoint.messages;
  ++counts.mean_endpoint.vectors;
}

void count_window_scan(int endpoint_count, const PatternNeeds& needs, PatternCounts& counts) {
  const bool wraps_payload = needs.total && counts.algorithm == Algorithm::kCirculant;
  const bool wraps = wraps_payload || (needs.synchronization && !needs.total);
  double unwrapped_messages = 0;
  int inclusive_round_count = 0;
  int window = 0;
  for (const int digit : build_window_schedule(counts.algorithm, endpoint_count, counts.radix)) {
    const std::vector<WindowPort> ports = list_window_ports(endpoint_count, counts.radix, window, digit);
    for (const WindowPort& port : ports) {
      unwrapped_messages += 1 - static_cast<double>(port.skip) / endpoint_count;
    }
    ++counts.rounds;
    counts.ports = std::max(counts.ports, static_cast<int>(ports.size()));
    counts.received_messages += static_cast<int>(ports.size());
    inclusive_round_count += digit > 0 ? 1 : 0;
    window = window * counts.radix + digit;
  }
  // Only the message that crosses endpoint 0 has two vectors, and an endpoint receives one such message at most.
  counts.received_vectors = counts.received_messages + (wraps_payload ? 1 : 0);
  counts.applications = counts.received_vectors + inclusive_round_count + (needs.total ? 1 : 0) - 1;
  counts.critical_path = make_load(counts.received_messages, counts.received_vectors, counts.applications);
  counts.mean_endpoint = make_load(wraps ? counts.received_messages : unwrapped_messages,
                                   wraps_payload ? counts.received_vectors : unwrapped_messages, counts.applications);
  if (needs.total && !wraps_payload) add_tree_broadcast(endpoint_count, counts);
  counts.busiest_endpoint = counts.critical_path;
}

void count_butterfly(int endpoint_count, const PatternNeeds& needs, PatternCounts& counts) {
  int part_count = 1;
  int sent_messages = 0;
  for (const int radix : choose_level_radices(endpoint_count, counts.radix)) {
    part_count *= radix;
    const int least_part_size = endpoint_count / part_count;
    const bool is_uneven = least_part_size > 0 && endpoint_count % part_count != 0;
    const int ports = radix - 1 + (is_uneven ? std::min(radix - 1, (radix - 1) / least_part_size + 1) : 0);
    ++counts.rounds;
    counts.ports = std::max(counts.ports, ports);
    counts.received_messages += radix - 1;
    sent_messages += ports;
  }
  counts.received_vectors = counts.received_messages;
  counts.applications = counts.received_messages + (needs.prefix ? counts.rounds : 0);
  const double messages = (sent_messages + counts.received_messages) / 2.0;
  counts.critical_path = counts.busiest_endpoint = make_load(messages, messages, counts.applications);
  counts.mean_endpoint = make_load(counts.received_messages, counts.received_vectors, counts.applications);
}

void count_tree(int endpoint_count, const PatternNeeds& needs, PatternCounts& counts) {
  const std::vector<int> radices = choose_level_radices(endpoint_count, counts.radix);
  const auto level_count = static_cast<int>(radices.size());
  int gathered = 0;
  for (const int radix : radices) {
    counts.ports = std::max(counts.ports, radix - 1);
    gathered += radix - 1;
  }
  if (needs.is_reduce && !needs.synchronization) {
    counts.rounds = level_count;
    counts.received_messages = counts.received_vectors = counts.applications = gathered;
    const double messages = (gathered + level_count) / 2.0;
    counts.critical_path = counts.busiest_endpoint = make_load(messages, messages, gathered);
    counts.mean_endpoint = make_load(1, 1, 1);
    return;
  }
  const int exchanged = radices.front() - 1;
  const int scattered = gathered - exchanged;
  const int scattered_vectors = count_downward_vectors(needs);
  counts.rounds = 2 * level_count - 1;
  counts.received_messages = counts.received_vectors = gathered;
  counts.applications = gathered + (needs.prefix ? scattered + 1 : 0);
  const double branch_messages = (scattered + level_count - 1) / 2.0;
  counts.critical_path = make_load(exchanged + 2 * branch_messages,
                                   exchanged + (1 + scattered_vectors) * branch_messages, counts.applications);
  counts.busiest_endpoint = counts.critical_path;
  const double top_share = static_cast<double>(radices.front()) / endpoint_count;
  const double mean_messages = top_share * exchanged + 2 * (1 - top_share);
  counts.mean_endpoint =
      make_load(mean_messages, top_share * exchanged + (1 + scattered_vectors) * (1 - top_share), mean_messages);
}

void count_binary_tree(int endpoint_count, const PatternNeeds& needs, PatternCounts& counts) {
  const int height = static_cast<int>(std::bit_width(static_cast<unsigned>(endpoint_count) + 1)) - 1;
  const int down_vectors = count_downward_vectors(needs);
  counts.ports = counts.radix == 2 ? 1 : 2;
  counts.hops = 2 * height;
  counts.rounds = 2 * counts.hops / counts.ports;
  counts.received_messages = 3;
  counts.received_vectors = 4;
  counts.applications = needs.prefix ? 4 : 2;
  counts.critical_path = make_load(3 * height, 1.5 * height * (1 + down_vectors), (needs.prefix ? 3 : 2) * height);
  counts.mean_endpoint = make_load(2, 1 + down_vectors, counts.applications / 2.0);
  counts.busiest_endpoint = counts.algorithm == Algorithm::kTwoTree
                                ? counts.mean_endpoint
                                : make_load(3, 1.5 * (1 + down_vectors), counts.applications);
}

void count_linear(int endpoint_count, const PatternNeeds& needs, PatternCounts& counts) {
  const int link_count = endpoint_count - 1;
  counts.rounds = 2 * link_count;
  counts.ports = counts.applications = 1;
  counts.received_messages = 2;
  counts.received_vectors = needs.total ? 2 : 1;
  counts.critical_path = make_load(counts.rounds, link_count * counts.received_vectors, link_count);
  counts.mean_endpoint = counts.busiest_endpoint = make_load(2, counts.received_vectors, 1);
}

void count_all_gather(int endpoint_count, PatternCounts& counts) {
  counts.rounds = counts.received_messages = compute_ceil_log(2, endpoint_count);
  counts.ports = 1;
  counts.received_vectors = counts.applications = endpoint_count - 1;
  counts.critical_path = counts.busiest_endpoint = counts.mean_endpoint =
      make_load(counts.rounds, counts.received_vectors, counts.applications);
}

}  // namespace

PatternCounts count_pattern(Algorithm algorithm, int endpoint_count, int radix, const PatternNeeds& needs) {
  PatternCounts counts{.algorithm = algorithm, .radix = radix, .endpoint_count = endpoint_count};
  if (endpoint_count == 1) return counts;
  if (is_window_schedule(algorithm)) {
    count_window_scan(endpoint_count, needs, counts);
  } else if (algorithm == Algorithm::kButterfly) {
    count_butterfly(endpoint_count, needs, counts);
  } else if (algorithm == Algorithm::kTree) {
    count_tree(endpoint_count, needs, counts);
  } else if (algorithm == Algorithm::kLinear) {
    count_linear(endpoint_count, needs, counts);
  } else if (algorithm == Algorithm::kAllGather) {
    count_all_gather(endpoint_count, counts);
  } else {
    count_binary_tree(endpoint_count, needs, counts);
  }
  if (counts.hops == 0) counts.hops = counts.rounds;
  return counts;
}

}  // namespace rankscan::plan
