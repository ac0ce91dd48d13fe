// The replay's arithmetic for the 32 ranks of one core of the generated night, in place and without the scan. The
// argument is the book count.
#include <benchmark/benchmark.h>

#include "loop/block/block_operator.hpp"
#include "rankscan/step_loop.hpp"
#include "replay/kernel/step_kernel.hpp"

namespace rankscan::replay {
namespace {

constexpr std::uint64_t kLaneRankCount = 32;

template <bool kIsFold, bool kIsSparse>
void run_kernel(benchmark::State& state) {
  const auto book_count = static_cast<std::uint32_t>(state.range(0));
  const Partition partition{3'000'000'000, 20'000, 4096, true};
  StepKernel kernel({.event_count = partition.event_count, .book_count = book_count});
  const FeeRate fee_rate{25'000};
  auto get_parameters = [](std::uint64_t /*step*/, std::span<const AffineMap> /*carry*/) { return std::uint64_t{0}; };
  std::uint64_t event_count = 0;
  auto visit_events = [&](std::uint64_t step, std::uint64_t rank, auto maps, auto&... /*output*/) {
    const EventRange range = partition.get_range(step, rank);
    if constexpr (kIsFold) {
      kernel.fold_events(range, {&fee_rate, 1}, maps);
    } else {
      benchmark::DoNotOptimize(kernel.replay_events(range, {&fee_rate, 1}, maps, nullptr));
    }
    event_count += range.end - range.begin;
  };
  using Visitor = decltype(visit_events);
  std::conditional_t<kIsSparse,
                     rankscan::detail::TypedSparseProgram<AffineMap, decltype(get_parameters), Visitor, Visitor>,
                     rankscan::detail::TypedStepProgram<AffineMap, decltype(get_parameters), Visitor, Visitor>>
      program(get_parameters, visit_events, visit_events);
  const AffineOperator affine_operator = make_affine_operator();
  const loop::BlockOperator operation(affine_operator.get_view(), book_count * sizeof(AffineMap), kIsSparse);
  const AlignedBuffer block = operation.allocate_blocks(1);
  std::uint64_t step = 0;
  for ([[maybe_unused]] auto iteration : state) {
    step = (step + 1) % partition.step_count;
    operation.initialize_input(step, block.get());
    for (std::uint64_t rank = 0; rank < kLaneRankCount; ++rank)
      operation.fold_block(program, {.step = step}, &rank, block.get());
    if constexpr (kIsFold) operation.finish_block(block.get());
  }
  state.counters["event_time"] = {static_cast<double>(event_count),
                                  benchmark::Counter::kIsRate | benchmark::Counter::kInvert};
}

BENCHMARK(run_kernel<true, false>)->Name("fold")->Arg(8)->Arg(64)->Arg(512)->Arg(4096);
BENCHMARK(run_kernel<false, false>)->Name("apply")->Arg(8)->Arg(64)->Arg(512)->Arg(4096);
BENCHMARK(run_kernel<true, true>)->Name("sparse_fold")->Arg(64)->Arg(512)->Arg(4096);
BENCHMARK(run_kernel<false, true>)->Name("sparse_apply")->Arg(64)->Arg(512)->Arg(4096);

}  // namespace
}  // namespace rankscan::replay

BENCHMARK_MAIN();
