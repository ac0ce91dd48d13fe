#include "plan/partial.hpp"

#include <algorithm>
#include <bit>
#include <cassert>

namespace rankscan::plan {
namespace {

std::uint64_t make_key(Range range) {
  return (static_cast<std::uint64_t>(range.first) << 32U) | static_cast<std::uint64_t>(range.end);
}

int get_lowest_bit(int value) { return 1 << std::countr_zero(static_cast<unsigned>(value)); }

int get_first_node_size(Range ranks) {
  const auto largest = static_cast<int>(std::bit_floor(static_cast<unsigned>(ranks.get_size())));
  return ranks.first == 0 ? largest : std::min(largest, get_lowest_bit(ranks.first));
}

}  // namespace

std::vector<Range> list_canonical_nodes(Range ranks) {
  std::vector<Range> nodes;
  for (; !ranks.is_empty(); ranks.first = nodes.back().end) {
    nodes.push_back({ranks.first, ranks.first + get_first_node_size(ranks)});
  }
  return nodes;
}

int count_values(const Plan& plan, int rank_count, Range ranks) {
  if (ranks.is_empty() || plan.payload == Payload::kNone) {
    return 0;
  }
  if (plan.payload == Payload::kRootInput) {
    return ranks.contains(plan.root) ? 1 : 0;
  }
  // Nothing extends the total, so its canonical nodes are folded before they are sent.
  if (plan.payload == Payload::kCombined || ranks.get_size() == rank_count) {
    return 1;
  }
  int node_count = 0;
  for (; !ranks.is_empty(); ranks.first += get_first_node_size(ranks)) {
    ++node_count;
  }
  return node_count;
}

int PartialAlgebra::find_input_rank(Range ranks) const {
  if (count_values(ranks) == 0) {
    return -1;
  }
  if (plan_.payload == Payload::kRootInput) {
    return plan_.root;
  }
  return ranks.get_size() == 1 ? ranks.first : -1;
}

Partial PartialAlgebra::combine(const Partial& lower, const Partial& upper) {
  if (lower.ranks.is_empty() || upper.ranks.is_empty()) {
    return lower.ranks.is_empty() ? upper : lower;
  }
  assert(lower.ranks.end == upper.ranks.first);
  return {{lower.ranks.first, upper.ranks.end}, builder_.combine(lower.value, upper.value)};
}

Partial PartialAlgebra::assemble(Range ranks, std::span<const Value> values) {
  if (!is_canonical() || values.empty()) {
    return {ranks, values.empty() ? kNoValue : values.front()};
  }
  if (values.size() == 1) {
    canonical_values_.emplace(make_key(ranks), values.front());
    return {ranks};
  }
  const std::vector<Range> nodes = list_canonical_nodes(ranks);
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    canonical_values_.emplace(make_key(nodes[index]), values[index]);
  }
  return {ranks};
}

void PartialAlgebra::append_values(const Partial& partial, std::vector<Value>& values) {
  if (count_values(partial.ranks) == 0) {
    return;
  }
  if (!is_canonical() || partial.ranks.get_size() == rank_count_) {
    values.push_back(evaluate(partial));
    return;
  }
  for (const Range node : list_canonical_nodes(partial.ranks)) {
    values.push_back(evaluate_node(node));
  }
}

Value PartialAlgebra::evaluate(const Partial& partial) {
  if (partial.ranks.is_empty()) {
    return kNoValue;
  }
  return is_canonical() ? evaluate_prefix(partial.ranks.end) : partial.value;
}

// NOLINTNEXTLINE(misc-no-recursion): the depth is log2 of the node size.
Value PartialAlgebra::evaluate_node(Range node) {
  if (node.get_size() == 1 || canonical_values_.contains(make_key(node))) {
    return canonical_values_.at(make_key(node));
  }
  const int middle = node.first + node.get_size() / 2;
  const Value lower = evaluate_node({node.first, middle});
  const Value upper = evaluate_node({middle, node.end});
  return canonical_values_[make_key(node)] = builder_.combine(lower, upper);
}

// NOLINTNEXTLINE(misc-no-recursion): the depth is the population count of `end`.
Value PartialAlgebra::evaluate_prefix(int end) {
  const Range last_node{end - get_lowest_bit(end), end};
  if (last_node.first == 0 || canonical_values_.contains(make_key({0, end}))) {
    return evaluate_node({0, end});
  }
  const Value lower = evaluate_prefix(last_node.first);
  const Value upper = evaluate_node(last_node);
  return canonical_values_[make_key({0, end})] = builder_.combine(lower, upper);
}

}  // namespace rankscan::plan
