// The replay's arithmetic for one rank of the generated night, without the scan. The argument is the book count.
#include <benchmark/benchmark.h>

#include "replay/kernel/step_kernel.hpp"

namespace rankscan::replay {
namespace {

template <bool kIsFold>
void run_kernel(benchmark::State& state) {
  const auto book_count = static_cast<std::uint32_t>(state.range(0));
  const Partition partition{3'000'000'000, 20'000, 4096, true};
  StepKernel kernel({.event_count = partition.event_count, .book_count = book_count});
  const std::vector<FeeRate> fee_rates(book_count, {25'000});
  const std::vector<AffineMap> identities(book_count);
  std::vector<AffineMap> maps;
  std::uint64_t step = 0;
  std::uint64_t event_count = 0;
  for ([[maybe_unused]] auto iteration : state) {
    const EventRange range = partition.get_range(step++ % partition.step_count, 0);
    maps = identities;
    if constexpr (kIsFold) {
      kernel.fold_events(range, fee_rates, maps);
    } else {
      benchmark::DoNotOptimize(kernel.replay_events(range, fee_rates, maps, nullptr));
    }
    event_count += range.end - range.begin;
  }
  state.counters["event_time"] = {static_cast<double>(event_count),
                                  benchmark::Counter::kIsRate | benchmark::Counter::kInvert};
}

BENCHMARK(run_kernel<true>)->Name("fold")->Arg(8)->Arg(64);
BENCHMARK(run_kernel<false>)->Name("apply")->Arg(8)->Arg(64);

}  // namespace
}  // namespace rankscan::replay

BENCHMARK_MAIN();
