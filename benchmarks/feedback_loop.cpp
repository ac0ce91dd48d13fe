// The worst case of the step loop's prediction: each change of the parameters decides when the next one happens, so no
// step after a misprediction is of any use. It scans 8 affine maps in each step, and does no other work.
#include <fmt/core.h>
#include <xxhash.h>

#include <CLI/CLI.hpp>

#include "common/process_metrics.hpp"
#include "loop_record.hpp"
#include "rankscan/rankscan.hpp"

namespace rankscan::benchmarks {
namespace {

void run_benchmark(StepLoopOptions options, std::uint64_t change_percent) {
  Communicator communicator = Communicator::connect();
  double start_seconds = 0;
  options.on_start = [&](std::uint64_t /*first_step*/) { start_seconds = apps::get_monotonic_seconds(); };
  const auto get_parameter = [](std::uint64_t /*step*/, std::span<const AffineMap> carry) { return carry[0].counter; };
  const auto fold = [&](std::uint64_t step, std::int64_t parameter, std::span<AffineMap> input) {
    const std::uint64_t hash = XXH3_64bits_withSeed(&step, sizeof(step), parameter);
    input[step % input.size()].translation[kCash] = parameter;
    if (communicator.rank() == 0 && hash % 100 < change_percent)
      input[0].counter = 1 + static_cast<std::int64_t>(hash >> 40U);
  };
  const auto apply = [](std::uint64_t step, std::int64_t /*parameter*/, std::span<AffineMap> state,
                        StepOutput& output) {
    output.add_to_digest(static_cast<std::uint64_t>(state[step % state.size()].translation[kCash]));
  };
  const auto result = StepLoop(communicator, make_affine_operator(), options)
                          .run(std::vector<AffineMap>(8), get_parameter, fold, apply);
  if (communicator.rank() == 0) {
    const auto record = make_loop_record(communicator, result, apps::get_monotonic_seconds() - start_seconds);
    fmt::print("{}\n", record.dump());
  }
}

}  // namespace
}  // namespace rankscan::benchmarks

int main(int argc, char** argv) try {
  rankscan::StepLoopOptions options{.step_count = 1000};
  std::uint64_t change_percent = 0;
  CLI::App app("Times a step loop whose parameters cannot be predicted; start it with rankscan run");
  app.add_option("--steps", options.step_count)->capture_default_str();
  app.add_option("--window", options.window, "The most steps in flight; automatic by default");
  app.add_option("--change-percent", change_percent, "The share of the steps whose parameters change")->required();
  CLI11_PARSE(app, argc, argv);
  rankscan::benchmarks::run_benchmark(options, change_percent);
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
