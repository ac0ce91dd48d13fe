// The values, the operator and the sequential reference of simulated calls.
#pragma once

#include <cstdint>
#include <functional>
#include <vector>

#include "simulation/scenario.hpp"

namespace rankscan::simulation {

// The map x -> scale * x + offset modulo 2^64, which is exactly associative and not commutative. An inexact operator
// also sets `tree` to a hash of the parenthesisation: the worst case of a rounding operator.
struct Element {
  std::uint64_t scale = 1;
  std::uint64_t offset = 0;
  std::uint64_t tree = 0;

  bool operator==(const Element&) const = default;
};

using Vector = std::vector<Element>;

inline constexpr Element kUnwritten{0xDEAD, 0xDEAD, 0xDEAD};

struct OperatorContext {
  bool is_exact = true;
  std::function<void(const Element& first_result)> on_application;  // It may throw.
};

OperatorView make_operator_view(const CallSpec& spec, const OperatorContext& context);

// Rank -1 gives the initial value.
Vector make_input(const Job& job, int call, int rank, std::uint64_t count);

bool has_prefix(const CallSpec& spec);
bool has_total(const CallSpec& spec, int rank);

// The plan of the first use of a call. Throws Error if the job's settings cannot serve it.
plan::Plan choose_plan(const Job& job, const CallSpec& spec);

struct ExpectedOutputs {
  std::vector<Vector> prefixes;  // By rank.
  Vector total;
  std::vector<Vector> exchanged;  // By rank.
};

// A sequential fold. Every `tree` is 0.
ExpectedOutputs compute_expected_outputs(const Job& job, int call);

}  // namespace rankscan::simulation
