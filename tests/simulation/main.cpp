// rankscan_simulator: runs a range of seeds and reports violations and coverage.
#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "simulation/checker.hpp"
#include "simulation/simulation.hpp"

namespace {

struct Options {
  std::uint64_t first_seed = 0;
  std::uint64_t seed_count = 1000;
  int endpoint_count = 0;
  int max_violation_count = 1;
  bool is_survivors_only = false;
};

int run_seeds(const Options& options) {
  rankscan::simulation::Coverage coverage;
  int violation_count = 0;
  for (std::uint64_t index = 0; index < options.seed_count && violation_count < options.max_violation_count; ++index) {
    if (options.is_survivors_only && !rankscan::simulation::uses_survivors(options.first_seed + index)) continue;
    ++coverage["seeds"];
    try {
      rankscan::simulation::simulate_seed(options.first_seed + index, options.endpoint_count, coverage);
    } catch (const rankscan::simulation::Violation& violation) {
      fmt::print("violation of {}\n", violation.what());
      ++violation_count;
    }
  }
  for (const auto& [name, count] : coverage) fmt::print("{:>14} {}\n", count, name);
  fmt::print("{:>14} violations\n", violation_count);
  return violation_count == 0 ? 0 : 1;
}

}  // namespace

int main(int argument_count, char** arguments) {  // NOLINT(bugprone-exception-escape)
  Options options;
  CLI::App app("Deterministic fault simulation of the rankscan protocol");
  app.option_defaults()->always_capture_default();
  app.add_option("--first-seed", options.first_seed,
                 fmt::format("The first seed; jobs from seed {} run batches", rankscan::simulation::kFirstBatchSeed));
  app.add_option("--seeds", options.seed_count, "The number of consecutive seeds");
  app.add_option("--endpoints", options.endpoint_count, "The number of endpoints; 0 draws small layouts")
      ->check(CLI::Range(0, 16'384));
  app.add_option("--max-violations", options.max_violation_count, "Stop after this many violations")
      ->check(CLI::PositiveNumber);
  app.add_flag("--survivors-only", options.is_survivors_only, "Skip seeds without a plan for --agreement survivors")
      ->excludes("--endpoints");
  CLI11_PARSE(app, argument_count, arguments);
  return run_seeds(options);
}
