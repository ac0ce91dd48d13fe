// A seeded family of step programs, and the sequential loop that defines their results.
#pragma once

#include <cstdint>
#include <functional>
#include <random>
#include <set>
#include <span>
#include <string>
#include <tuple>
#include <vector>

#include "rankscan/step_loop.hpp"

namespace rankscan::test {

// x -> scale * x + offset, modulo 2^64. The operator throws if the sum of two loads exceeds 2.
struct LoadedMap {
  std::uint64_t scale = 1;
  std::uint64_t offset = 0;
  std::uint64_t load = 0;

  friend bool operator==(const LoadedMap&, const LoadedMap&) = default;
};

LoadedMap combine_maps(const LoadedMap& lower, const LoadedMap& upper);

enum class Callback : std::uint8_t { kGetParameters, kFold, kOperator, kApply };

struct ModelProgram {
  std::uint64_t seed = 1;
  std::uint64_t step_count = 100;
  std::size_t element_count = 2;
  // The share of the steps whose parameters are not 0.
  std::uint64_t change_percent = 10;
  // If set, the parameters affect the element from which later parameters are derived, so no estimate predicts them.
  bool has_feedback = true;
  // If set, get_parameters, fold or the operator throws for some arguments that the sequential loop never passes.
  bool fails_when_mispredicted = false;
  // If set, `apply` also sees earlier steps, whose output was lost.
  bool repairs_output = false;
  // The step, the function and the rank of each failure that the sequential loop would raise.
  std::set<std::tuple<std::uint64_t, Callback, int>> failures{};
};

ModelProgram generate_program(std::mt19937_64& random);
// Adds one to four failures within three consecutive steps.
void add_random_failures(std::mt19937_64& random, int rank_count, ModelProgram& program);

struct ModelResult {
  std::string error;  // If it is not empty, the other fields are.
  std::vector<LoadedMap> carry{};
  std::uint64_t digest = 0;

  friend bool operator==(const ModelResult&, const ModelResult&) = default;
};

void PrintTo(const ModelResult& result, std::ostream* stream);

struct SequentialRun {
  ModelResult result;
  std::vector<std::uint64_t> output;      // Of all ranks, in order.
  std::vector<LoadedMap> first_elements;  // Of the carry before each step.
  std::vector<std::uint64_t> parameters;  // Of each step.
};

// Executes all ranks in this process, without the library.
SequentialRun run_sequentially(const ModelProgram& program, int rank_count);

// The three functions of one rank. They compare their arguments with `expected` to recognize a misprediction.
struct ModelRules {
  const ModelProgram& program;
  const SequentialRun& expected;
  int rank;

  [[nodiscard]] std::uint64_t predict_parameters(std::uint64_t step, std::span<const LoadedMap> carry) const;
  void fold_input(std::uint64_t step, std::uint64_t parameters, std::span<LoadedMap> input) const;
  void apply_state(std::uint64_t step, std::uint64_t parameters, std::span<LoadedMap> state, StepOutput& output) const;
};

struct LoopRun {
  ModelResult result;
  StepLoopSummary summary{};
};

// Collective. Calls `on_call` before each of the program's functions. Fails the test if `apply` gets predicted
// parameters, or steps out of order without a recovery.
LoopRun run_on_loop(
    Communicator& communicator, const ModelProgram& program, StepLoopOptions options,
    const std::function<void(Callback)>& on_call = [](Callback /*callback*/) {});

std::vector<std::uint64_t> read_output(const std::filesystem::path& directory);

}  // namespace rankscan::test
