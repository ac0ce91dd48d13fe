#include "loop/model_program.hpp"

#include <fmt/core.h>
#include <gtest/gtest.h>
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <stdexcept>

namespace rankscan::test {
namespace {

constexpr std::uint64_t kMaxLoad = 2;

template <typename... Words>
std::uint64_t hash_words(Words... words) {
  const std::array values{static_cast<std::uint64_t>(words)...};
  return XXH3_64bits(values.data(), sizeof(values));
}

std::uint64_t get_parameters(const ModelProgram& program, std::uint64_t step, std::span<const LoadedMap> carry) {
  if (program.failures.contains({step, Callback::kGetParameters, 0})) throw std::runtime_error("injected");
  const std::uint64_t hash = hash_words(carry[0].offset);
  return hash % 100 < program.change_percent ? hash : 0;
}

void fold_step(const ModelProgram& program, std::uint64_t step, int rank, std::uint64_t parameters,
               std::span<LoadedMap> input) {
  if (program.failures.contains({step, Callback::kFold, rank})) throw std::runtime_error("injected");
  for (std::size_t index = 0; index < input.size(); ++index) {
    const std::uint64_t hash =
        hash_words(program.seed, step, rank, index, index > 0 || program.has_feedback ? parameters : 0);
    input[index] = combine_maps(input[index], {hash | 1U, hash_words(hash)});
  }
  input.back().load = program.failures.contains({step, Callback::kOperator, 0}) ? kMaxLoad : 0;
}

// Returns 0 to 2 records.
std::vector<std::uint64_t> apply_step(const ModelProgram& program, std::uint64_t step, int rank,
                                      std::uint64_t parameters, std::span<const LoadedMap> state) {
  if (program.failures.contains({step, Callback::kApply, rank})) throw std::runtime_error("injected");
  const std::uint64_t hash = hash_words(step, rank, parameters, XXH3_64bits(state.data(), state.size_bytes()));
  return std::vector<std::uint64_t>(hash % 3, hash);
}

// `location` describes the function that is running, as the loop's error message does.
void run_sequential_step(const ModelProgram& program, std::uint64_t step, int rank_count, SequentialRun& run,
                         std::string& location) {
  std::vector<LoadedMap>& carry = run.result.carry;
  run.first_elements.push_back(carry[0]);
  location = "get_parameters failed";
  const std::uint64_t parameters = run.parameters.emplace_back(get_parameters(program, step, carry));
  std::vector inputs(rank_count, std::vector<LoadedMap>(carry.size()));
  for (int rank = 0; rank < rank_count; ++rank) {
    location = fmt::format("fold failed on rank {}", rank);
    fold_step(program, step, rank, parameters, inputs[rank]);
  }
  location = "the operator of the scan failed";
  LoadedMap total;
  for (const std::vector<LoadedMap>& input : inputs) total = combine_maps(total, input.back());
  for (int rank = 0; rank < rank_count; ++rank) {
    location = fmt::format("apply failed on rank {}", rank);
    for (const std::uint64_t record : apply_step(program, step, rank, parameters, carry)) {
      run.result.digest += run.output.emplace_back(record);
    }
    std::ranges::transform(carry, inputs[rank], carry.begin(), combine_maps);
  }
}

}  // namespace

LoadedMap combine_maps(const LoadedMap& lower, const LoadedMap& upper) {
  if (lower.load + upper.load > kMaxLoad) throw std::overflow_error("overload");
  return {upper.scale * lower.scale, upper.scale * lower.offset + upper.offset, lower.load + upper.load};
}

ModelProgram generate_program(std::mt19937_64& random) {
  constexpr std::array<std::uint64_t, 5> kChangePercents{0, 1, 10, 50, 100};
  return {.seed = random(),
          .step_count = random() % 3 == 0 ? 150 + random() % 100 : random() % 40,
          .element_count = 1 + random() % 9,
          .change_percent = kChangePercents.at(random() % kChangePercents.size()),
          .has_feedback = random() % 2 == 0,
          .fails_when_mispredicted = random() % 2 == 0};
}

void add_random_failures(std::mt19937_64& random, int rank_count, ModelProgram& program) {
  program.step_count += 3;
  const std::uint64_t first_step = random() % (program.step_count - 2);
  for (std::uint64_t count = 1 + random() % 4; count > 0; --count) {
    const auto callback = static_cast<Callback>(random() % 4);
    const bool has_rank = callback == Callback::kFold || callback == Callback::kApply;
    const int rank = has_rank ? static_cast<int>(random() % rank_count) : 0;
    program.failures.emplace(first_step + random() % 3, callback, rank);
  }
}

void PrintTo(const ModelResult& result, std::ostream* stream) {
  *stream << fmt::format("error '{}', digest {:x}, carry hash {:x}", result.error, result.digest,
                         XXH3_64bits(result.carry.data(), std::span(result.carry).size_bytes()));
}

SequentialRun run_sequentially(const ModelProgram& program, int rank_count) {
  SequentialRun run;
  run.result.carry.assign(program.element_count, {3, program.seed});
  std::string location;
  for (std::uint64_t step = 0; step < program.step_count && run.result.error.empty(); ++step) {
    try {
      run_sequential_step(program, step, rank_count, run, location);
    } catch (const std::exception& error) {
      run.result = {fmt::format("step {}: {}: {}", step, location, error.what())};
    }
  }
  return run;
}

std::uint64_t ModelRules::predict_parameters(std::uint64_t step, std::span<const LoadedMap> carry) const {
  const bool is_true = step < expected.first_elements.size() && carry[0] == expected.first_elements[step];
  if (program.fails_when_mispredicted && !is_true && step % 7 == 0) throw std::runtime_error("speculative");
  return get_parameters(program, step, carry);
}

void ModelRules::fold_input(std::uint64_t step, std::uint64_t parameters, std::span<LoadedMap> input) const {
  fold_step(program, step, rank, parameters, input);
  const bool is_true = step < expected.parameters.size() && parameters == expected.parameters[step];
  if (program.fails_when_mispredicted && !is_true) {
    if (step % 3 == 0 && rank == 0) throw std::runtime_error("speculative");
    // The first overflows in the scan, and the second in the estimate of a later carry.
    if (step % 3 == 1 || rank == 0) input.back().load = kMaxLoad;
  }
}

void ModelRules::apply_state(std::uint64_t step, std::uint64_t parameters, std::span<LoadedMap> state,
                             StepOutput& output) const {
  EXPECT_TRUE(step >= expected.parameters.size() || parameters == expected.parameters[step]) << "step " << step;
  for (const std::uint64_t record : apply_step(program, step, rank, parameters, state)) {
    output.append_record(record);
    output.add_to_digest(record);
  }
  std::ranges::fill(state, LoadedMap{0, 0, kMaxLoad});
}

LoopRun run_on_loop(Communicator& communicator, const ModelProgram& program, StepLoopOptions options,
                    const std::function<void(Callback)>& on_call) {
  const SequentialRun expected = run_sequentially(program, communicator.size());
  const ModelRules rules{program, expected, communicator.rank()};
  std::uint64_t next_step = 0;
  options.step_count = program.step_count;
  options.on_start = [&](std::uint64_t first_step) { next_step = first_step; };
  const auto combine = [&](const LoadedMap& lower, const LoadedMap& upper) {
    on_call(Callback::kOperator);
    return combine_maps(lower, upper);
  };
  const auto predict = [&](std::uint64_t step, std::span<const LoadedMap> carry) {
    on_call(Callback::kGetParameters);
    return rules.predict_parameters(step, carry);
  };
  const auto fold = [&](std::uint64_t step, std::uint64_t parameters, std::span<LoadedMap> input) {
    on_call(Callback::kFold);
    rules.fold_input(step, parameters, input);
  };
  const auto apply = [&](std::uint64_t step, std::uint64_t parameters, std::span<LoadedMap> state, StepOutput& output) {
    on_call(Callback::kApply);
    EXPECT_TRUE(step == next_step++ || communicator.get_recovery_count() > 0 || program.repairs_output)
        << "step " << step;
    rules.apply_state(step, parameters, state, output);
  };
  try {
    StepLoop loop(communicator, make_operator("loaded", LoadedMap{}, combine, {.is_exact = true}), options);
    const auto result =
        loop.run(std::vector<LoadedMap>(program.element_count, {3, program.seed}), predict, fold, apply);
    return {{"", result.carry, result.digest}, result};
  } catch (const Error& error) {
    return {{error.status().message()}};
  }
}

std::vector<std::uint64_t> read_output(const std::filesystem::path& directory) {
  OutputReader reader(directory, {.allows_partial = true});
  std::vector<std::uint64_t> records;
  for (std::uint64_t record = 0; reader.read(std::as_writable_bytes(std::span(&record, 1))) > 0;) {
    records.push_back(record);
  }
  return records;
}

}  // namespace rankscan::test
