// The values that generators handle: combinations of consecutive ranks' inputs.
//
// A generator names rank ranges and combines adjacent ones; the payload kind decides which vectors represent a range.
// So each generator also yields a barrier, a broadcast and a canonical plan.
#pragma once

#include <cstdint>
#include <span>
#include <unordered_map>
#include <vector>

#include "plan/planner.hpp"
#include "plan/routine_builder.hpp"

namespace rankscan::plan {

// The combination of the inputs of `ranks`. The default is the identity, and is sent without payload.
struct Partial {
  Range ranks;
  Value value = kNoValue;  // Unused with Payload::kCanonical, which finds vectors by their range.
};

// The maximal aligned power-of-two blocks of `ranks`, in rank order. There are at most 2 log2(size) + 1.
std::vector<Range> list_canonical_nodes(Range ranks);

int count_canonical_nodes(Range ranks);

// The vectors from which the owner of a run's inputs derives the prefixes of all its ranks. That is one prefix, unless
// the run starts at the plan's origin. In a canonical plan it is each prefix that ends in the run with a node that
// starts before it.
int count_prefix_values(const Plan& plan, Range run);

// The vectors that represent `ranks` in a plan of `rank_count` ranks.
int count_values(const Plan& plan, int rank_count, Range ranks);

class PartialAlgebra {
 public:
  // The canonical nodes and prefixes that the lane has, by range. They are computed on first use.
  using CanonicalValues = std::unordered_map<std::uint64_t, Value>;

  PartialAlgebra(RoutineBuilder& builder, const Plan& plan, int rank_count)
      : builder_(builder), plan_(plan), rank_count_(rank_count) {}

  [[nodiscard]] RoutineBuilder& get_builder() const { return builder_; }
  [[nodiscard]] const Plan& get_plan() const { return plan_; }
  [[nodiscard]] bool is_canonical() const { return plan_.payload == Payload::kCanonical; }
  [[nodiscard]] int count_values(Range ranks) const { return plan::count_values(plan_, rank_count_, ranks); }
  [[nodiscard]] int count_prefix_values(Range run) const { return plan::count_prefix_values(plan_, run); }
  // The rank whose unmodified input represents `ranks`, or -1.
  [[nodiscard]] int find_input_rank(Range ranks) const;

  // The operands are adjacent, or one is empty.
  Partial combine(const Partial& lower, const Partial& upper);
  // The part of `prefix` that the ranks of `run` need. That is all of it, unless the plan restricts prefixes.
  Partial restrict_prefix(const Partial& prefix, const Partial& run);
  // `values` has count_values(ranks) entries.
  Partial assemble(Range ranks, std::span<const Value> values);
  void append_values(const Partial& partial, std::vector<Value>& values);
  std::vector<Value> list_values(std::span<const Partial> partials);
  // The same for the count_prefix_values(run) vectors of `prefix`, which ends where `run` starts.
  Partial assemble_prefix(Range run, std::span<const Value> values);
  void append_prefix_values(const Partial& prefix, Range run, std::vector<Value>& values);
  // The single vector of a range that starts at rank 0, or kNoValue if it is empty.
  Value evaluate(const Partial& partial);

  [[nodiscard]] const CanonicalValues& get_canonical_values() const { return canonical_values_; }
  void set_canonical_values(CanonicalValues values) { canonical_values_ = std::move(values); }

 private:
  Value evaluate_node(Range node);
  Value evaluate_prefix(int end);

  RoutineBuilder& builder_;
  Plan plan_;
  int rank_count_;
  CanonicalValues canonical_values_;
};

}  // namespace rankscan::plan
