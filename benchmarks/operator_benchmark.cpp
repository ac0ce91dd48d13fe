// The cost of one application of each operator, with operands in cache. An item is one element.
#include <benchmark/benchmark.h>

#include <random>
#include <vector>

#include "operators/affine_kernels.hpp"
#include "operators/builtin_kernels.hpp"
#include "rankscan/rounding_affine.hpp"

namespace rankscan::operators {
namespace {

// Like the replay's: prices up to 2^50 in the first column, and translations beyond 64 bits.
std::vector<AffineMap> make_replay_maps(std::size_t count, std::uint64_t seed) {
  std::mt19937_64 random(seed);
  const auto draw_signed = [&](int bit_count) { return static_cast<std::int64_t>(random()) >> (64 - bit_count); };
  std::vector<AffineMap> maps(count);
  for (AffineMap& map : maps) {
    const std::int64_t settlement = draw_signed(1);
    map = {.linear = {{{2 + draw_signed(2), 0, 0},
                       {draw_signed(51), 1, settlement},
                       {draw_signed(30), 0, 1 + settlement}}},
           .counter = 100,
           .translation = {draw_signed(48), Int128{draw_signed(50)} * draw_signed(48),
                           Int128{draw_signed(50)} * draw_signed(36)}};
  }
  return maps;
}

std::size_t decline_all(const AffineMap* /*lower*/, const AffineMap* /*upper*/, AffineMap* /*result*/,
                        std::size_t /*count*/) noexcept {
  return 0;
}

template <typename Function>
void measure_items(benchmark::State& state, const Function& apply) {
  for ([[maybe_unused]] const auto iteration : state) {
    apply();
    benchmark::ClobberMemory();
  }
  state.SetItemsProcessed(state.iterations() * state.range(0));
}

void measure_affine(benchmark::State& state, AffineKernel kernel) {
  const std::vector<AffineMap> lower = make_replay_maps(state.range(0), 1);
  const std::vector<AffineMap> upper = make_replay_maps(state.range(0), 2);
  std::vector<AffineMap> result(lower.size());
  measure_items(state, [&] { compose_with_kernel(kernel, lower, upper, result); });
}
BENCHMARK_CAPTURE(measure_affine, exact, decline_all)->Arg(8)->Arg(64);
BENCHMARK_CAPTURE(measure_affine, scalar, compose_scalar)->Arg(8)->Arg(64);
BENCHMARK_CAPTURE(measure_affine, dispatched, select_affine_kernel(detect_instruction_set()))->Arg(8)->Arg(64);

void measure_special_affine(benchmark::State& state, bool is_translation, AffineKernel kernel) {
  std::vector<AffineMap> lower = make_replay_maps(state.range(0), 1);
  std::vector<AffineMap> upper = make_replay_maps(state.range(0), 2);
  for (AffineMap& map : is_translation ? upper : lower)
    map.linear = is_translation ? AffineMap{}.linear : decltype(map.linear){};
  std::vector<AffineMap> result(lower.size());
  measure_items(state, [&] { compose_with_kernel(kernel, lower, upper, result); });
}
BENCHMARK_CAPTURE(measure_special_affine, translation_scalar, true, compose_scalar)->Arg(8);
BENCHMARK_CAPTURE(measure_special_affine, constant_scalar, false, compose_scalar)->Arg(8);
BENCHMARK_CAPTURE(measure_special_affine, translation, true, select_affine_kernel(detect_instruction_set()))->Arg(8);
BENCHMARK_CAPTURE(measure_special_affine, constant, false, select_affine_kernel(detect_instruction_set()))->Arg(8);

template <typename T>
void measure_view(benchmark::State& state, const OperatorView& view) {
  const std::vector<T> lower(state.range(0));
  const std::vector<T> upper(state.range(0));
  std::vector<T> result(state.range(0));
  measure_items(state, [&] { view.apply(view.context, lower.data(), upper.data(), result.data(), result.size()); });
}

void measure_rounding_affine(benchmark::State& state) {
  measure_view<RoundingAffineMap>(state, make_rounding_affine_operator().get_view());
}
BENCHMARK(measure_rounding_affine)->Arg(8)->Arg(64);

// The second argument is the InstructionSet.
void measure_float64(benchmark::State& state, BuiltinOperator kind) {
  measure_view<double>(
      state, find_builtin_kernel(kind, DataType::kFloat64, static_cast<InstructionSet>(state.range(1))).value());
}

void add_instruction_sets(benchmark::internal::Benchmark* registration) {
  registration->ArgsProduct({{1024}, benchmark::CreateDenseRange(0, static_cast<int>(detect_instruction_set()), 1)});
}
BENCHMARK_CAPTURE(measure_float64, sum, BuiltinOperator::kSum)->Apply(add_instruction_sets);
BENCHMARK_CAPTURE(measure_float64, min, BuiltinOperator::kMin)->Apply(add_instruction_sets);

}  // namespace
}  // namespace rankscan::operators

BENCHMARK_MAIN();
