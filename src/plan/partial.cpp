#include "plan/partial.hpp"

#include <algorithm>
#include <bit>
#include <cassert>

#include "plan/collective_traits.hpp"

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

// Passes the end of each prefix that count_prefix_values describes to `visit`.
template <typename Visit>
void visit_prefix_ends(const Plan& plan, Range run, Visit visit) {
  if (!has_prefix(plan.collective) || run.first == plan.get_origin()) return;
  if (plan.payload == Payload::kCombined) visit(run.first);
  if (plan.payload != Payload::kCanonical) return;
  // An inclusive scan extends no prefix of odd length.
  const int shift = is_exclusive_scan(plan.collective) ? 0 : 1;
  for (int end = run.first + shift * (run.first % 2); end < run.end + shift; end += get_lowest_bit(end)) visit(end);
}

}  // namespace

int count_canonical_nodes(Range ranks) {
  // The nodes grow up to the most aligned rank of the range, and shrink after it.
  const auto first = static_cast<unsigned>(ranks.first);
  const auto end = static_cast<unsigned>(ranks.end);
  const unsigned middle = end & ~(std::bit_floor(first ^ end) - 1);
  return std::popcount(middle - first) + std::popcount(end - middle);
}

int count_prefix_values(const Plan& plan, Range run) {
  int value_count = 0;
  visit_prefix_ends(plan, run, [&](int /*end*/) { ++value_count; });
  return value_count;
}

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
  return count_canonical_nodes(ranks);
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

Partial PartialAlgebra::restrict_prefix(const Partial& prefix, const Partial& run) {
  if (plan_.chaining != Chaining::kRestrictedPrefixes) return prefix;
  assert(prefix.ranks.end == run.ranks.first);
  return {prefix.ranks, builder_.restrict_prefix(prefix.value, run.value)};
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

std::vector<Value> PartialAlgebra::list_values(std::span<const Partial> partials) {
  std::vector<Value> values;
  for (const Partial& partial : partials) append_values(partial, values);
  return values;
}

Partial PartialAlgebra::assemble_prefix(Range run, std::span<const Value> values) {
  if (!has_prefix(plan_.collective)) return {};
  if (!is_canonical()) return assemble({plan_.get_origin(), run.first}, values);
  auto value = values.begin();
  visit_prefix_ends(plan_, run, [&](int end) { canonical_values_.emplace(make_key({0, end}), *value++); });
  return {{0, run.first}};
}

void PartialAlgebra::append_prefix_values(const Partial& prefix, Range run, std::vector<Value>& values) {
  visit_prefix_ends(plan_, run,
                    [&](int end) { values.push_back(is_canonical() ? evaluate_prefix(end) : prefix.value); });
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
