// A seeded program of consecutive step loops, and the sequential computation that defines its results.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

namespace rankscan::generated {

// The combination of the inputs at the positions from `begin` to `end`. The initial carry has position 0, and the
// inputs follow in the order of steps and partitions. An empty range is the identity.
struct RangeValue {
  std::uint64_t begin = 0;
  std::uint64_t end = 0;
  std::uint64_t scale = 1;  // With `offset`, an affine map modulo 2^64, which does not commute.
  std::uint64_t offset = 0;
  std::int64_t sum = 0;
  std::uint64_t tree_hash = 0;  // Of the parenthesisation, which stands for rounding. 0 if the operator is exact.

  bool operator==(const RangeValue&) const = default;
};

enum class Function : std::uint8_t { kGetParameters, kFold, kApply };

struct InjectedFailure {
  std::uint64_t step = 0;
  Function function = Function::kFold;
  int partition = 0;
};

enum class PromiseKind : std::uint8_t {
  kFoldOverwrites,   // is_in_place: `fold` discards the vector that it gets.
  kApplyOmitsInput,  // is_in_place: `apply` leaves its state unchanged.
  kErrorsCancel,     // is_in_place: `apply` adds an error, which the next partition's `apply` removes.
  kNotAssociative,   // is_exact: the result is wrong if the upper operand has that input and another.
  kIdentityChanges,  // has_exact_identity: the identity changes a lower operand that ends with that input.
  kRankParameters,   // get_parameters has another value on that rank in that step.
  kCarryParameters,  // The same, but only for the true carry, so that no prediction shows it.
};

// The program's options are false for the input of `partition` in `step`.
struct FalsePromise {
  PromiseKind kind = PromiseKind::kFoldOverwrites;
  std::uint64_t step = 0;
  int partition = 0;
  std::uint64_t carry_hash = 0;  // Of the true carry before the step.

  [[nodiscard]] bool is_about_in_place() const { return kind <= PromiseKind::kErrorsCancel; }
  [[nodiscard]] bool is_about_parameters() const { return kind >= PromiseKind::kRankParameters; }
};

struct StepInterval {
  std::uint64_t begin = 0;
  std::uint64_t end = 0;

  [[nodiscard]] bool contains(std::uint64_t step) const { return begin <= step && step < end; }
};

struct LoopSpec {
  std::uint64_t seed = 0;
  int partition_count = 1;
  bool has_partition_option = false;  // Otherwise partition_count is the rank count.
  std::uint64_t step_count = 0;
  std::size_t element_count = 1;
  std::uint64_t window = 1;
  bool is_blocking = false;
  bool is_exact = true;
  std::uint64_t touched_percent = 100;  // Of a partition's elements; the others stay the identity.
  std::uint64_t change_percent = 0;     // Of the steps, whose parameters are not 0.
  bool has_feedback = false;            // The parameters affect the element from which later parameters are derived.
  bool fails_when_mispredicted = false;
  // If nonzero, the operator throws for one in this many operand pairs, but for none of the sequential program.
  std::uint64_t operand_failure_period = 0;
  std::int64_t max_sum = INT64_MAX;  // The operator throws if the magnitude of its result's sum is greater.
  std::optional<InjectedFailure> failure;
  StepInterval costly_steps;
  Function costly_function = Function::kFold;
  std::optional<int> costly_partition;  // All partitions if absent.
  StepInterval long_output_steps;
  bool is_in_place = false;
  bool is_sparse = false;  // `fold` and `apply` take views. It implies is_in_place.
  bool has_uniform_parameters = true;
  bool has_step_function = false;  // It implies is_in_place and has_uniform_parameters.
  std::optional<FalsePromise> false_promise;

  [[nodiscard]] bool can_operator_fail() const { return operand_failure_period != 0 || max_sum != INT64_MAX; }
  [[nodiscard]] bool has_failure(std::uint64_t step, Function function, int partition) const;
  [[nodiscard]] bool breaks_promise(PromiseKind kind, std::uint64_t step, int partition) const;
  [[nodiscard]] bool has_in_place_states() const { return is_in_place && is_exact; }

  // The operator.
  [[nodiscard]] RangeValue combine_values(const RangeValue& lower, const RangeValue& upper) const;
  // The remaining functions never throw. A loop's initial carry depends on the digest of the previous loop.
  [[nodiscard]] std::vector<RangeValue> make_initial(std::uint64_t previous_digest) const;
  [[nodiscard]] std::uint64_t get_parameters(std::uint64_t step, int rank, std::span<const RangeValue> carry) const;
  void fold_input(std::uint64_t step, int partition, std::uint64_t parameters, std::span<RangeValue> input) const;
  // Replaces `state` with the next partition's, as `apply` does in place and the operator otherwise. Only if
  // `can_throw`, it has the operator's exceptions.
  void advance_state(std::uint64_t step, int partition, std::uint64_t parameters, std::span<RangeValue> state,
                     bool can_throw) const;
  // The elements that fold_input or advance_state changes, in no particular order.
  [[nodiscard]] std::vector<std::size_t> list_touched_indices(std::uint64_t step, int partition,
                                                              std::uint64_t parameters) const;
  // The output of `apply` is this many copies of `state_hash`.
  [[nodiscard]] std::size_t count_records(std::uint64_t step, std::uint64_t state_hash) const;
};

// The result has the identity in all other elements. `Vector` is a container or a SparseView.
template <typename Vector>
std::vector<RangeValue> copy_elements(const Vector& vector, std::span<const std::size_t> indices) {
  std::vector<RangeValue> copy(vector.size());
  for (const std::size_t index : indices) copy[index] = vector[index];
  return copy;
}

// Covers every field except `tree_hash`.
std::uint64_t hash_state(std::span<const RangeValue> state, std::uint64_t parameters = 0);
std::uint64_t hash_trees(std::span<const RangeValue> state);

// The values continue beyond a failure, as if nothing had thrown.
struct ExpectedLoop {
  LoopSpec spec;
  std::vector<std::uint64_t> parameters;    // By step and then by partition.
  std::vector<std::uint64_t> carry_hashes;  // Of the carry before each step.
  std::vector<std::uint64_t> state_hashes;  // Of the arguments of `apply`, by step and then by partition.
  std::vector<std::uint64_t> tree_hashes;   // With a rounding operator: of those states, and then of the final carry.
  std::uint64_t carry_hash = 0;
  std::uint64_t digest = 0;
  std::optional<std::uint64_t> failed_step;

  // Of all partitions, in order.
  [[nodiscard]] std::vector<std::uint64_t> list_records(std::uint64_t step_count) const;
};

struct ProgramOptions {
  bool suits_chaining = false;  // The loops are exact, longer, never in lockstep, and their parameters change rarely.
  // These change no other property of a seed's program.
  bool allows_in_place = true;
  bool has_uniform_parameters = true;
  bool has_false_promise = false;  // The first loop has one of any kind, and the options that it needs.
  bool has_partitions = false;     // The loops set partition_count, and use `step` where they can.
};

// Fewer than rank_count, as many, a multiple or any other number.
int draw_partition_count(std::uint64_t seed, int rank_count);

// Draws one to three loops, and runs them partition after partition, without the library.
std::vector<ExpectedLoop> generate_program(std::uint64_t seed, int partition_count, ProgramOptions options = {});

std::string describe_program(std::span<const ExpectedLoop> program);

}  // namespace rankscan::generated
