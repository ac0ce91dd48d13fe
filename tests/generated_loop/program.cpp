#include "generated_loop/program.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <stdexcept>

#include "rankscan/step_program.hpp"
#include "simulation/random.hpp"

namespace rankscan::generated {
namespace {

using simulation::Random;

constexpr std::int64_t kMaxInputSum = 100;

template <typename... Words>
std::uint64_t hash_words(Words... words) {
  std::uint64_t hash = sizeof...(words);
  ((hash = simulation::mix_bits(hash * 3 + static_cast<std::uint64_t>(words))), ...);
  return hash;
}

RangeValue combine_unchecked(const RangeValue& lower, const RangeValue& upper, bool is_exact) {
  if (lower.begin == lower.end) return upper;
  if (upper.begin == upper.end) return lower;
  return {.begin = lower.begin,
          .end = upper.end,
          .scale = upper.scale * lower.scale,
          .offset = upper.scale * lower.offset + upper.offset,
          .sum = lower.sum + upper.sum,
          .tree_hash = is_exact ? 0 : hash_words(lower.tree_hash, upper.tree_hash)};
}

// The operator without its exceptions.
RangeValue combine_with_defects(const LoopSpec& spec, const RangeValue& lower, const RangeValue& upper, bool is_exact) {
  RangeValue result = combine_unchecked(lower, upper, is_exact);
  if (!spec.false_promise) return result;
  const FalsePromise& promise = *spec.false_promise;
  const std::uint64_t position = 1 + promise.step * spec.partition_count + promise.partition;
  if (promise.kind == PromiseKind::kNotAssociative && upper.end - upper.begin > 1 && upper.begin <= position &&
      position < upper.end) {
    result.offset += hash_words(upper.begin, upper.end);
  }
  if (promise.kind == PromiseKind::kIdentityChanges && upper.begin == upper.end && lower.end == position + 1) {
    ++result.offset;
  }
  return result;
}

StepInterval draw_interval(Random& random, std::uint64_t step_count, std::uint64_t length) {
  const std::uint64_t begin = random.draw_between(step_count / 3, step_count);
  return {begin, begin + length};
}

void draw_failures(Random& random, LoopSpec& spec) {
  const std::uint64_t input_count = spec.step_count * spec.partition_count;
  spec.fails_when_mispredicted = random.draw_percent(40);
  if (random.draw_percent(25)) {
    spec.operand_failure_period = 1 + input_count * spec.element_count / random.draw_one_of({1, 4, 30});
  }
  if (random.draw_percent(25)) {
    // About the extreme of a random walk of that length, so that partial sums often exceed it where no state does.
    const double deviation = std::sqrt(static_cast<double>(input_count));
    spec.max_sum = kMaxInputSum + std::llround(deviation * random.draw_between(20, 150));
  }
  if (spec.step_count > 0 && random.draw_percent(12)) {
    spec.failure = {random.draw_between<std::uint64_t>(0, spec.step_count - 1),
                    random.draw_one_of({Function::kGetParameters, Function::kFold, Function::kApply}),
                    random.draw_index(spec.partition_count)};
  }
}

// It has its own generator, so that it changes no other property of a seed's program.
void draw_promise(LoopSpec& spec) {
  Random random(spec.seed);
  spec.is_in_place = random.draw_percent(50);
  const bool do_errors_cancel = random.draw_one_of({true, false, false, false});
  if (spec.is_in_place && spec.step_count > 0 && random.draw_percent(20)) {
    spec.false_promise = {.step = random.draw_between<std::uint64_t>(0, spec.step_count - 1)};
    spec.false_promise->kind = random.draw_one_of({PromiseKind::kFoldOverwrites, PromiseKind::kApplyOmitsInput});
    spec.false_promise->partition = random.draw_index(spec.partition_count);
    if (do_errors_cancel) spec.false_promise->kind = PromiseKind::kErrorsCancel;
    if (!spec.is_exact) spec.false_promise.reset();  // is_in_place then has no effect.
  }
  spec.is_sparse = spec.is_in_place && random.draw_percent(40);
}

void add_false_promise(LoopSpec& spec) {
  Random random(~spec.seed);
  spec.step_count = std::max<std::uint64_t>(spec.step_count, 1);
  const FalsePromise promise{
      .kind = static_cast<PromiseKind>(random.draw_index(static_cast<int>(PromiseKind::kCarryParameters) + 1)),
      .step = random.draw_between<std::uint64_t>(0, spec.step_count - 1),
      .partition = random.draw_index(spec.partition_count)};
  spec.false_promise = promise;
  if (spec.has_partition_option && promise.is_about_parameters())
    spec.false_promise.reset();  // Only a rank can have its own.
  spec.is_exact = spec.is_exact || !promise.is_about_parameters();
  spec.is_in_place = spec.is_in_place || promise.is_about_in_place();
}

LoopSpec draw_loop(Random& random, int partition_count, ProgramOptions options) {
  LoopSpec spec{.seed = random.draw_bits(),
                .partition_count = partition_count,
                .step_count = random.draw_between<std::uint64_t>(0, random.draw_one_of({3, 12, 60, 400})),
                .element_count = random.draw_one_of<std::size_t>({1, 1, 2, 3, 9, 30}),
                .window = random.draw_one_of<std::uint64_t>({kAutoWindow, kAutoWindow, kAutoWindow, 1, 2, 7, 64}),
                .is_blocking = random.draw_percent(20),
                .is_exact = random.draw_percent(65),
                .touched_percent = random.draw_one_of<std::uint64_t>({100, 100, 30, 3}),
                .change_percent = random.draw_one_of<std::uint64_t>({0, 0, 2, 10, 50, 100}),
                .has_feedback = random.draw_percent(50)};
  if (spec.window == 64 && spec.seed % 2 == 0) spec.window = 128;  // Several hosts then have four batches in flight.
  if (options.suits_chaining) {
    spec.step_count = std::max(spec.step_count, random.draw_between<std::uint64_t>(5, 100));
    if (spec.window == 1) spec.window = 12;
    spec.is_exact = true;
    spec.change_percent /= 10;
  }
  draw_failures(random, spec);
  if (random.draw_percent(20)) {
    spec.costly_steps = draw_interval(random, spec.step_count, 60);
    spec.costly_function = random.draw_one_of({Function::kFold, Function::kApply});
    if (random.draw_percent(50)) spec.costly_partition = random.draw_index(partition_count);
  }
  if (random.draw_percent(20)) spec.long_output_steps = draw_interval(random, spec.step_count, 20);
  if (options.allows_in_place) draw_promise(spec);
  spec.has_uniform_parameters = options.has_uniform_parameters;
  spec.has_partition_option = options.has_partitions;
  spec.has_step_function =
      options.has_partitions && spec.is_in_place && spec.has_uniform_parameters && spec.seed % 4 != 0;
  return spec;
}

using Vector = std::vector<RangeValue>;

Vector combine_rounding(Vector lower, const Vector& upper) {
  for (std::size_t index = 0; index < lower.size(); ++index)
    lower[index] = combine_unchecked(lower[index], upper[index], false);
  return lower;
}

// The canonical tree, as docs/internals/algorithms.md defines it. `inputs` begins at partition 0, or is a node.
Vector combine_canonically(std::span<const Vector> inputs) {
  if (inputs.size() == 1) return inputs.front();
  const std::size_t count = inputs.size();
  const std::size_t upper_count = std::has_single_bit(count) ? count / 2 : std::size_t{1} << std::countr_zero(count);
  return combine_rounding(combine_canonically(inputs.first(count - upper_count)),
                          combine_canonically(inputs.last(upper_count)));
}

void add_tree_hashes(ExpectedLoop& loop, Vector carry) {
  const LoopSpec& spec = loop.spec;
  for (std::uint64_t step = 0; step < spec.step_count; ++step) {
    std::vector<Vector> inputs;
    Vector state = carry;
    for (int partition = 0; partition < spec.partition_count; ++partition) {
      const std::uint64_t parameters = loop.parameters[step * spec.partition_count + partition];
      loop.tree_hashes.push_back(hash_trees(
          spec.is_sparse ? copy_elements(state, spec.list_touched_indices(step, partition, parameters)) : state));
      spec.fold_input(step, partition, parameters, inputs.emplace_back(spec.element_count));
      state = combine_rounding(carry, combine_canonically(inputs));
    }
    carry = state;
  }
  loop.tree_hashes.push_back(hash_trees(carry));
}

ExpectedLoop run_sequentially(const LoopSpec& drawn_spec, std::uint64_t previous_digest) {
  ExpectedLoop loop{.spec = drawn_spec};
  LoopSpec& spec = loop.spec;
  std::vector<RangeValue> state = spec.make_initial(previous_digest);
  for (std::uint64_t step = 0; step < spec.step_count; ++step) {
    const std::vector<RangeValue> carry = state;
    loop.carry_hashes.push_back(hash_state(carry));
    if (spec.false_promise && spec.false_promise->step == step) spec.false_promise->carry_hash = hash_state(carry);
    bool has_failed = spec.failure && spec.failure->step == step;
    for (int partition = 0; partition < spec.partition_count; ++partition) {
      const std::uint64_t parameters =
          loop.parameters.emplace_back(spec.get_parameters(step, spec.has_uniform_parameters ? 0 : partition, carry));
      const auto visible_state =
          spec.is_sparse ? copy_elements(state, spec.list_touched_indices(step, partition, parameters)) : state;
      loop.digest += loop.state_hashes.emplace_back(hash_state(visible_state, parameters));
      spec.advance_state(step, partition, parameters, state, /*can_throw=*/false);
      for (const RangeValue& value : state) has_failed = has_failed || std::abs(value.sum) > spec.max_sum;
    }
    if (has_failed && !loop.failed_step) loop.failed_step = step;
  }
  loop.carry_hash = hash_state(state);
  if (!spec.is_exact) add_tree_hashes(loop, spec.make_initial(previous_digest));
  return loop;
}

}  // namespace

bool LoopSpec::has_failure(std::uint64_t step, Function function, int partition) const {
  return failure && failure->step == step && failure->function == function &&
         (failure->partition == partition || function == Function::kGetParameters);
}

bool LoopSpec::breaks_promise(PromiseKind kind, std::uint64_t step, int partition) const {
  return false_promise && false_promise->kind == kind && false_promise->step == step &&
         false_promise->partition == partition;
}

RangeValue LoopSpec::combine_values(const RangeValue& lower, const RangeValue& upper) const {
  const RangeValue result = combine_with_defects(*this, lower, upper, is_exact);
  if (std::abs(result.sum) > max_sum) throw std::overflow_error("the sum exceeds max_sum");
  const bool has_identity = lower.begin == lower.end || upper.begin == upper.end;
  const bool is_sequential = lower.begin == 0 && upper.end - upper.begin == 1;
  if (operand_failure_period != 0 && !has_identity && !is_sequential &&
      hash_words(lower.offset, upper.offset) % operand_failure_period == 0) {
    throw std::domain_error("the operands were chosen to fail");
  }
  return result;
}

std::vector<RangeValue> LoopSpec::make_initial(std::uint64_t previous_digest) const {
  return std::vector<RangeValue>(element_count, {.begin = 0, .end = 1, .scale = 3, .offset = previous_digest});
}

std::uint64_t LoopSpec::get_parameters(std::uint64_t step, int rank, std::span<const RangeValue> carry) const {
  const std::uint64_t hash = hash_words(carry[0].offset);
  const bool deviates =
      breaks_promise(PromiseKind::kRankParameters, step, rank) ||
      (breaks_promise(PromiseKind::kCarryParameters, step, rank) && hash_state(carry) == false_promise->carry_hash);
  return (hash % 100 < change_percent ? hash : 0) + (deviates ? 1 : 0);
}

void LoopSpec::fold_input(std::uint64_t step, int partition, std::uint64_t parameters,
                          std::span<RangeValue> input) const {
  const std::uint64_t position = 1 + step * partition_count + partition;
  for (std::size_t index = 0; index < input.size(); ++index) {
    const std::uint64_t hash = hash_words(seed, position, index, index > 0 || has_feedback ? parameters : 0);
    if (hash % 100 >= touched_percent) continue;
    const std::uint64_t offset = hash_words(hash);
    input[index] = {position, position + 1, hash | 1U, offset,
                    static_cast<std::int64_t>(offset % (2 * kMaxInputSum + 1)) - kMaxInputSum};
  }
}

void LoopSpec::advance_state(std::uint64_t step, int partition, std::uint64_t parameters, std::span<RangeValue> state,
                             bool can_throw) const {
  if (breaks_promise(PromiseKind::kApplyOmitsInput, step, partition)) return;
  if (breaks_promise(PromiseKind::kErrorsCancel, step, partition - 1)) --state[0].offset;
  std::vector<RangeValue> input(state.size());
  fold_input(step, partition, parameters, input);
  for (std::size_t index = 0; index < state.size(); ++index) {
    if (is_sparse && input[index] == RangeValue{}) continue;
    state[index] = can_throw ? combine_values(state[index], input[index])
                             : combine_with_defects(*this, state[index], input[index], true);
  }
  if (breaks_promise(PromiseKind::kErrorsCancel, step, partition)) ++state[0].offset;
}

std::vector<std::size_t> LoopSpec::list_touched_indices(std::uint64_t step, int partition,
                                                        std::uint64_t parameters) const {
  std::vector<RangeValue> input(element_count);
  fold_input(step, partition, parameters, input);
  const bool has_error = breaks_promise(PromiseKind::kErrorsCancel, step, partition) ||
                         breaks_promise(PromiseKind::kErrorsCancel, step, partition - 1);
  std::vector<std::size_t> indices;
  for (std::size_t index = 0; index < element_count; ++index) {
    if (input[index] != RangeValue{} || (index == 0 && has_error)) indices.push_back(index);
  }
  std::ranges::sort(indices, {}, [&](std::size_t index) { return input[index].offset; });
  return indices;
}

std::size_t LoopSpec::count_records(std::uint64_t step, std::uint64_t state_hash) const {
  return state_hash % 3 + (long_output_steps.contains(step) ? 20'000 : 0);
}

std::uint64_t hash_state(std::span<const RangeValue> state, std::uint64_t parameters) {
  std::uint64_t hash = parameters;
  for (const RangeValue& value : state) {
    hash = hash_words(hash, value.begin, value.end, value.scale, value.offset, value.sum);
  }
  return hash;
}

std::uint64_t hash_trees(std::span<const RangeValue> state) {
  std::uint64_t hash = 0;
  for (const RangeValue& value : state) hash = hash_words(hash, value.tree_hash);
  return hash;
}

std::vector<std::uint64_t> ExpectedLoop::list_records(std::uint64_t step_count) const {
  std::vector<std::uint64_t> records;
  for (std::size_t index = 0; index < step_count * spec.partition_count; ++index) {
    const std::uint64_t hash = state_hashes.at(index);
    records.insert(records.end(), spec.count_records(index / spec.partition_count, hash), hash);
  }
  return records;
}

int draw_partition_count(std::uint64_t seed, int rank_count) {
  Random random(seed * 7 + 1);
  const int smaller_count = random.draw_between(1, rank_count);
  const int larger_count = random.draw_between(rank_count, 3 * rank_count + 9);
  return random.draw_one_of(
      {smaller_count, smaller_count, rank_count, 2 * rank_count, larger_count, larger_count, larger_count});
}

std::vector<ExpectedLoop> generate_program(std::uint64_t seed, int partition_count, ProgramOptions options) {
  Random random(seed);
  LoopSpec first_spec = draw_loop(random, partition_count, options);
  if (options.has_false_promise) add_false_promise(first_spec);
  std::vector<ExpectedLoop> program{run_sequentially(first_spec, 0)};
  for (int count = random.draw_one_of({0, 0, 1, 2}); count > 0; --count) {
    // Loops with equal options are the hardest to tell apart after a restart.
    LoopSpec spec = random.draw_percent(50) ? program.back().spec : draw_loop(random, partition_count, options);
    spec.seed = random.draw_bits();
    program.push_back(run_sequentially(spec, program.back().digest));
  }
  return program;
}

std::string describe_program(std::span<const ExpectedLoop> program) {
  std::string text;
  for (const ExpectedLoop& loop : program) {
    const LoopSpec& spec = loop.spec;
    text += fmt::format(
        "  loop: {} steps, {} elements ({}% touched), window {}, is_blocking {}, is_exact {}, change_percent {}, "
        "has_feedback {}, fails_when_mispredicted {}, operand_failure_period {}, max_sum {}, costly steps {}..{} in "
        "function {} on partition {}, long output in steps {}..{}",
        spec.step_count, spec.element_count, spec.touched_percent, spec.window, spec.is_blocking, spec.is_exact,
        spec.change_percent, spec.has_feedback, spec.fails_when_mispredicted, spec.operand_failure_period, spec.max_sum,
        spec.costly_steps.begin, spec.costly_steps.end, static_cast<int>(spec.costly_function),
        spec.costly_partition.value_or(-1), spec.long_output_steps.begin, spec.long_output_steps.end);
    if (spec.failure) {
      text += fmt::format(", function {} throws in step {} on partition {}", static_cast<int>(spec.failure->function),
                          spec.failure->step, spec.failure->partition);
    }
    if (spec.is_in_place) text += ", in place";
    if (spec.has_uniform_parameters) text += ", uniform parameters";
    if (spec.has_partition_option) text += fmt::format(", {} partitions", spec.partition_count);
    if (spec.has_step_function) text += ", step function";
    if (spec.is_sparse) text += ", sparse";
    if (const std::optional<FalsePromise>& promise = spec.false_promise) {
      text += fmt::format(", false promise {} in step {} on partition {}", static_cast<int>(promise->kind),
                          promise->step, promise->partition);
    }
    if (loop.failed_step) text += fmt::format(", the sequential program fails in step {}", *loop.failed_step);
    text += '\n';
  }
  return text;
}

}  // namespace rankscan::generated
