// Times batches and call groups of affine maps without a step loop. Run it with `rankscan run`.
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <chrono>
#include <vector>

#include "rankscan/rankscan.hpp"

namespace rankscan::benchmarks {
namespace {

using Clock = std::chrono::steady_clock;

struct Options {
  std::size_t map_count = 8;
  std::vector<std::size_t> step_counts{256};
  std::vector<int> concurrencies{2};
  std::vector<int> group_sizes;
  int iteration_count = 20;
  int work_count = 0;
};

double get_elapsed_ms(Clock::time_point start) {
  return std::chrono::duration<double, std::milli>(Clock::now() - start).count();
}

// A chain of multiplications, which unlike a timed wait takes as much processor time on a shared core.
void run_work(std::uint64_t multiplication_count) {
  std::uint64_t value = 3;
  for (std::uint64_t index = 0; index < multiplication_count; ++index) {
    value *= value;
    asm volatile("" : "+r"(value));
  }
}

void check_counters(std::span<const AffineMap> maps, int expected) {
  for (const AffineMap& map : maps) {
    if (map.counter != expected)
      throw std::runtime_error(fmt::format("a counter is {}; expected {}", map.counter, expected));
  }
}

// Returns the times between consecutive results, in ms. A concurrency of 0 stands for ordinary deferred calls.
std::vector<double> run_batches(Communicator& world, const Options& options, std::size_t step_count, int concurrency,
                                int batch_count) {
  const AffineOperator operation = make_affine_operator();
  const Batch batch{operation.get_view(), step_count * options.map_count, concurrency};
  std::vector<AffineMap> maps(concurrency == 0 ? batch.count : 0);
  const InputWriter write_input = [&](std::span<std::byte> input) {
    run_work(step_count * options.work_count);
    std::uninitialized_fill_n(reinterpret_cast<AffineMap*>(input.data()), batch.count, AffineMap{.counter = 1});
  };
  const auto start_request = [&] {
    if (concurrency != 0) return world.start_batch(batch, write_input);
    write_input(std::as_writable_bytes(std::span(maps)));
    return world.start_exclusive_scan_with_total(maps, {}, {}, operation, Commit::kDeferred);
  };
  const int depth = std::max(concurrency, 1);
  std::vector<Request> requests(2 * depth);
  std::vector<double> intervals;
  intervals.reserve(batch_count);
  Clock::time_point start = Clock::now();
  for (int index = 0; index < batch_count + depth; ++index) {
    Request& request = requests[index % requests.size()];
    if (index >= depth) {
      const Provisional value = requests[(index - depth) % requests.size()].wait_provisional();
      value.status.throw_if_failed();
      request.wait().throw_if_failed();
      check_counters(value.get_prefix<AffineMap>(), world.rank());
      check_counters(value.get_total<AffineMap>(), world.size());
      intervals.push_back(get_elapsed_ms(std::exchange(start, Clock::now())));
    }
    if (index < batch_count) request = start_request();
  }
  return intervals;
}

void time_batches(Communicator& world, const Options& options, std::size_t step_count, int concurrency) {
  constexpr int kWarmupCount = 8;
  run_batches(world, options, step_count, concurrency, kWarmupCount);
  world.reset_statistics();
  const Clock::time_point start = Clock::now();
  std::vector<double> intervals = run_batches(world, options, step_count, concurrency, options.iteration_count);
  const double mean_ms = get_elapsed_ms(start) / options.iteration_count;
  if (world.rank() != 0) return;
  std::ranges::sort(intervals);
  const Statistics statistics = world.get_statistics();
  fmt::print(
      "steps {} concurrency {}: {:.1f} us a step; batch mean {:.4f} p50 {:.4f} p99 {:.4f} ms; {}, {} rounds, {} "
      "retransmission requests\n",
      step_count, concurrency, 1000 * mean_ms / static_cast<double>(step_count), mean_ms,
      intervals[intervals.size() / 2], intervals[intervals.size() * 99 / 100], world.get_algorithm_name(),
      statistics.max_rounds, statistics.retransmission_requests);
}

void time_groups(Communicator& world, const Options& options, int call_count) {
  const AffineOperator operation = make_affine_operator();
  const std::vector<AffineMap> input(options.map_count, {.counter = 1});
  std::vector<std::vector<AffineMap>> prefixes(call_count, input);
  std::vector<Request> requests(call_count);
  world.barrier().throw_if_failed();
  const Clock::time_point start = Clock::now();
  for (int iteration = 0; iteration < options.iteration_count; ++iteration) {
    if (call_count > 1) world.begin_group();
    for (int index = 0; index < call_count; ++index) {
      requests[index] = world.start_exclusive_scan(input, prefixes[index], operation);
    }
    if (call_count > 1) world.end_group();
    for (Request& request : requests) request.wait().throw_if_failed();
  }
  const double mean_ms = get_elapsed_ms(start) / options.iteration_count;
  for (const std::vector<AffineMap>& prefix : prefixes) check_counters(prefix, world.rank());
  if (world.rank() == 0) fmt::print("{} calls: {:.3f} ms\n", call_count, mean_ms);
}

}  // namespace
}  // namespace rankscan::benchmarks

int main(int argument_count, char** arguments) {  // NOLINT(bugprone-exception-escape)
  rankscan::benchmarks::Options options;
  CLI::App app("Times batches and call groups");
  app.option_defaults()->always_capture_default()->delimiter(',');
  app.add_option("--maps", options.map_count, "Maps of one step or call")->check(CLI::PositiveNumber);
  app.add_option("--steps", options.step_counts, "Steps of one batch")->check(CLI::PositiveNumber);
  app.add_option("--concurrency", options.concurrencies, "Batches in flight; 0 times ordinary deferred calls")
      ->check(CLI::Range(0, rankscan::kMaxBatchConcurrency));
  app.add_option("--work", options.work_count, "Multiplications of each rank for each step")
      ->check(CLI::NonNegativeNumber);
  app.add_option("--group", options.group_sizes, "Time groups of this many calls instead of batches")
      ->check(CLI::PositiveNumber);
  app.add_option("--iterations", options.iteration_count, "Timed batches or groups")->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argument_count, arguments);
  rankscan::Communicator world = rankscan::Communicator::connect();
  for (const int call_count : options.group_sizes) time_groups(world, options, call_count);
  if (!options.group_sizes.empty()) return 0;
  for (const std::size_t step_count : options.step_counts) {
    for (const int concurrency : options.concurrencies) time_batches(world, options, step_count, concurrency);
  }
}
